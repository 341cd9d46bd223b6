"""A proxy that keeps its cache must know the published replicas after a restart, also if its disk
was full for a moment. The manual says: no node that keeps its cache goes back to an older list,
also after a restart; "No read fails when the published replicas move", docs/replicas.md ("Workers
behind a proxy with --trust need no change").

Another program fills the proxy's disk while the operator moves the replica as docs/replicas.md
describes. The space is freed, and the proxy runs on for 20 s and several publishes. Then it is
restarted with SIGTERM. Expected: reads through it succeed. `control` leaves the disk free."""
import os
import signal
import time

from _site import IS_CONTROL, LoopDisk, create_proxies, time_read
from cluster_harness import Mount, read_text, run_scenario, run_setup_change, wait_until


def move_replica_with_full_disk(cluster):
    def change_replicas(*options):
        run_setup_change(
            "replicas", "change", cluster.origin.url, *options, "--key", cluster.keys / "root.key"
        )
        time.sleep(2)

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
    mount = Mount(cluster, "mount", [old_replica.url], ["--proxy", proxy.url]).start()
    disk.set_full(not IS_CONTROL)
    change_replicas("--add", old_replica.url)
    change_replicas("--add", new_replica.url)
    change_replicas("--remove", old_replica.url)
    disk.set_full(False)
    print(
        "the proxy's warnings:",
        *(
            line[25:200]
            for line in read_text(f"{proxy.directory}.log").splitlines()
            if "published replicas" in line
        ),
        sep="\n  ",
    )
    old_replica.stop()
    for index in range(4):
        revision = cluster.publish_tree(f"/next{index}", {"file": "next"})
        time.sleep(5)
    assert mount.get_revision() == revision, "the mount did not follow the move"
    assert (
        time_read(mount.path / "before/file", files["before"])[0] is None
    ), "the read before the restart failed"
    proxy.stop(signal.SIGTERM)
    proxy.start()
    revision = cluster.publish_tree("/last", {"file": "last"})
    has_adopted = wait_until(lambda: mount.get_revision() >= revision, 15)
    error, seconds = time_read(mount.path / "after/file", files["after"])
    print(
        f"the new replica serves revision {new_replica.get_revision()}, and the mount has"
        f" {mount.get_revision()}"
    )
    print(f"the read after the restart: {error or 'correct'} after {seconds:.1f} s")
    print(
        "the mount's last message:", read_text(f"{mount.path}.log").strip().splitlines()[-1][:400]
    )
    return "violations", (error is not None) + (not has_adopted)


run_scenario(move_replica_with_full_disk)
