"""The cache must keep a file that is in use (it evicts the least recently used files, and counts
the uses that the page cache answers), so that a new mount reads it in an outage.

A worker has read a small library. `zenith repack` moves it to a start pack. Programs then read 160
MiB of other files through a cache of 64 MiB, and the library after each 2 MiB. Expected: a new
mount reads the library offline. With the argument `control`, there is no repack."""
import os
import time

from _common import (
    IS_CONTROL,
    MIB,
    create_mount,
    create_random_files,
    list_unreadable_files,
    publish_release,
    repack_release,
    start_origin,
)
from cluster_harness import run_scenario, wait_until


def check_cache(cluster):
    start_origin(cluster)
    used_files, other_files = {"lib/library.so": os.urandom(48 << 10)}, create_random_files(
        80, 2 * MIB
    )
    publish_release(cluster, used_files["lib/library.so"])
    cluster.publish_tree("data", other_files)
    mount = create_mount(
        cluster, "worker", ["--cache-size", "64M", "--timeout", "2s", "--no-prefetch"]
    ).start()
    assert not list_unreadable_files(mount.path / "app/1.0", used_files)
    if not IS_CONTROL:
        repack_release(cluster)
    assert wait_until(
        lambda: mount.get_revision() == cluster.origin.get_revision()
    ), "the mount did not switch"
    for name, content in other_files.items():
        assert not list_unreadable_files(mount.path / "data", {name: content})
        assert not list_unreadable_files(mount.path / "app/1.0", used_files)
        time.sleep(0.4)
    cluster.origin.stop()
    mount.stop()
    mount.start()
    return "used files that were evicted", len(
        list_unreadable_files(mount.path / "app/1.0", used_files)
    )


run_scenario(check_cache)
