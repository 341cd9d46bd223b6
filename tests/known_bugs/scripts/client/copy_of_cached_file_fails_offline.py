"""With every server down, `cp` of a cached file must succeed (availability; also for files that a
publish has moved to other blocks). Needs GNU cp 9.0 or later, which calls lseek(SEEK_DATA).

A worker has read a library of 24 MiB. `zenith repack` moves a part of it to a start pack. Expected:
on a new mount in an outage, `cat` and `cp` both read it. With the argument `control`, there is no
repack."""
import os
import subprocess
import time

from _common import IS_CONTROL, MIB, create_mount, publish_release, repack_release, start_origin
from cluster_harness import run_scenario, wait_until


def check_copy(cluster):
    start_origin(cluster)
    publish_release(cluster, os.urandom(24 * MIB))
    mount = create_mount(cluster, "worker", ["--timeout", "2s"]).start()
    path = mount.path / "app/1.0/lib/library.so"
    subprocess.run(["cp", path, cluster.root / "first-copy"], check=True)
    if not IS_CONTROL:
        repack_release(cluster)
    assert wait_until(
        lambda: mount.get_revision() == cluster.origin.get_revision()
    ), "the mount did not switch"
    time.sleep(3)
    cluster.origin.stop()
    mount.stop()
    mount.start()
    results = {
        "cat": subprocess.run(["cat", path], capture_output=True),
        "cp": subprocess.run(["cp", path, cluster.root / "second-copy"], capture_output=True),
    }
    for name, result in results.items():
        print(f"{name} exited with {result.returncode}: {result.stderr.decode().strip()}")
    return "failed reads of the cached file", sum(
        result.returncode != 0 for result in results.values()
    )


run_scenario(check_copy)
