"""Expected: a program whose system calls all end within a second does not keep the live tree from
switching. Only a thread that gets no CPU time, or is blocked in another file system, may postpone a
switch.

A program polls a path under .zenith/revisions/N, and gets EIO each time, because `gc` has expired
N. Meanwhile five releases are published, and a link is moved to each. `control` omits the `gc`, so
the polls succeed."""
import subprocess
import sys
import time

from _standby_cluster import IS_CONTROL, isolate_state
from cluster_harness import ZENITH, Mount, read_text, run_scenario, run_zenith, wait_until

POLL_SOURCE = """
import os, sys, time
while True:
    start = time.monotonic()
    if os.access(sys.argv[1], os.F_OK):
        time.sleep(0.1)
    if time.monotonic() - start > 2:
        print("a call took over 2 s", flush=True)
"""


def run_switches(cluster):
    isolate_state(cluster)
    cluster.start_servers(1, "5s")
    replica = cluster.replicas[0]
    revision = cluster.publish_tree(
        "old",
        {
            f"include/header-{index * 2654435761 % (1 << 32):08x}.h": str(index)
            for index in range(6000)
        },
    )
    mount = Mount(cluster, "mount", [replica.url], ["--no-prefetch"]).start()
    job = subprocess.Popen([ZENITH, "run", mount.path, "--", "sleep", "100"])
    time.sleep(0.5)
    cluster.publish_tree("old", {"include/header.h": "new"})
    if not IS_CONTROL:
        run_zenith(
            "gc",
            cluster.origin.url,
            *cluster.publisher_key,
            "--keep",
            "0",
            "--grace",
            "0",
            check=True,
        )
        run_zenith("gc", replica.url, *cluster.publisher_key, "--grace", "0", check=True)
    path = mount.path / f".zenith/revisions/{revision}/old/include/header-9e3779b1.h"
    print("the polled path gives:", read_text(path))
    poller, late_count = subprocess.Popen([sys.executable, "-S", "-c", POLL_SOURCE, path]), 0
    try:
        for index in range(5):
            time.sleep(0.5)
            read_text(mount.path / "latest/version")
            revision, start = (
                cluster.publish_tree(
                    f"release{index}",
                    {"version": str(index)},
                    "--symlink",
                    f"latest=release{index}",
                ),
                time.monotonic(),
            )
            # The lifetime is 5 s, and the sync interval 10 s.
            is_shown = wait_until(lambda: mount.get_revision() >= revision, 16)
            print(
                f"revision {revision}: the live tree has {mount.get_revision()} after"
                f" {time.monotonic() - start:.1f} s"
            )
            late_count += not is_shown
    finally:
        poller.kill()
        job.kill()
    return "revisions that the live tree lacked after 16 s", late_count


run_scenario(run_switches)
