"""A proxy whose cache disk hangs must still follow a move of the published replicas. The manual
says: "No read fails when the published replicas move"; a proxy with --trust uses the list without a
restart, docs/failures.md ("If its cache disk hangs, a proxy or worker fetches the data again,
serves it from memory").

The file system of the proxy's cache is frozen, and reads go on. The operator then moves the replica
as docs/replicas.md describes: add the new one, remove the old one, stop the old one. Expected: the
mount behind the proxy reads new files and adopts the next publish. `control` leaves the disk
working."""
import os
import time

from _site import IS_CONTROL, LoopDisk, create_proxies, time_read
from cluster_harness import Mount, read_text, run_scenario, run_setup_change, wait_until


def move_replica_with_hung_disk(cluster):
    def change_replicas(*options):
        run_setup_change(
            "replicas", "change", cluster.origin.url, *options, "--key", cluster.keys / "root.key"
        )
        time.sleep(3)

    cluster.start_servers(0, lifetime="10s")
    old_replica, new_replica = (
        cluster.add_replica(name, cluster.origin) for name in ("old", "new")
    )
    files = {name: os.urandom(1_000_000) for name in ("before", "after")}
    for name, content in files.items():
        revision = cluster.publish_tree(f"/{name}", {"file": content})
    assert wait_until(lambda: old_replica.get_revision() == new_replica.get_revision() == revision)
    [proxy] = create_proxies(cluster, 1, [old_replica.url], ["--trust", cluster.keys / "root.pub"])
    disk = LoopDisk(cluster, "disk")
    proxy.directory.symlink_to(disk.path)
    proxy.start()
    change_replicas("--add", old_replica.url)
    mount = Mount(cluster, "mount", [old_replica.url], ["--proxy", proxy.url]).start()
    try:
        disk.set_frozen(not IS_CONTROL)
        assert (
            time_read(mount.path / "before/file", files["before"])[0] is None
        ), "the read before the move failed"
        change_replicas("--add", new_replica.url)
        change_replicas("--remove", old_replica.url)
        old_replica.stop()
        revision = cluster.publish_tree("/next", {"file": "next"})
        has_adopted = wait_until(lambda: mount.get_revision() >= revision, 20)
        error, seconds = time_read(mount.path / "after/file", files["after"])
        print(
            f"the new replica serves revision {new_replica.get_revision()}, and the mount has"
            f" {mount.get_revision()}"
        )
        print(
            f"the read after the move: {error or 'correct'} after {seconds:.1f} s; the proxy is"
            f" healthy: {proxy.is_healthy()}"
        )
        print(
            "the mount's last message:",
            read_text(f"{mount.path}.log").strip().splitlines()[-1][:400],
        )
    finally:
        disk.set_frozen(False)
    return "violations", (error is not None) + (not has_adopted)


run_scenario(move_replica_with_hung_disk)
