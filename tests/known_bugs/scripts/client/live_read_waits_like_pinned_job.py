"""A read of the live tree fails with EIO after 20 s without progress (docs/failures.md, Timeouts).
It waits longer only for a page for which a pinned job is waiting (docs/guarantees.md). Expected: in
an outage, with no job on the node, `cat` of an uncached file on the live tree ends within 60 s.

A file counts as pinned if a pinned job was the last to look it up, even if that job has ended, or
if a switch has replaced the open file of that job's revision. With the argument `control`, there is
neither such a job nor a switch."""
import os
import subprocess
import sys
import time

from cluster_harness import Mount, run_scenario, run_zenith, wait_until

IS_CONTROL = sys.argv[1:] == ["control"]
READ_TIMEOUT = int(os.environ.get("READ_TIMEOUT", 60))


def check_live_timeout(cluster):
    cluster.start_servers(1)
    cluster.publish_tree("app", {name: os.urandom(1 << 20) for name in ("shared", "replaced")})
    mount = Mount(cluster, "worker", [cluster.replicas[0].url]).start()
    shared_path = mount.path / "app/shared"
    shared_path.stat()
    replaced_file = open(mount.path / "app/replaced", "rb")
    if not IS_CONTROL:
        run_zenith("run", mount.path, "--", "stat", shared_path, check=True)
        revision = cluster.publish_tree("app", {"replaced": "new"}, "--overlay")
        assert wait_until(lambda: mount.get_revision() == revision)
    for node in (cluster.origin, *cluster.replicas):
        node.stop()

    start_time = time.monotonic()
    readers = {
        "a file that an ended job looked up": subprocess.Popen(
            ["cat", shared_path], stdout=subprocess.DEVNULL
        ),
        "an open file that a switch replaced": subprocess.Popen(
            ["cat"], stdin=replaced_file, stdout=subprocess.DEVNULL
        ),
    }
    wait_until(lambda: all(reader.poll() is not None for reader in readers.values()), READ_TIMEOUT)
    waiting_count = 0
    for description, reader in readers.items():
        outcome = "still waits" if reader.poll() is None else f"has exited with {reader.returncode}"
        print(
            f"after {time.monotonic() - start_time:.0f} s, the unpinned reader of"
            f" {description} {outcome}"
        )
        waiting_count += reader.poll() is None
        reader.kill()
    return f"live reads that wait for more than {READ_TIMEOUT} s", waiting_count


run_scenario(check_live_timeout)
