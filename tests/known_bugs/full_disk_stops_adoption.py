"""Every mount adopts a revision that a replica serves, also on a node that fills its disk
(docs/guarantees.md, freshness). Expected: with the cache's filesystem full, each publish reaches
the live tree within the lifetime (5 s) plus 10 s.

The record of the revision relies on overwriting a file in place, which needs space on btrfs, and a
`--tag` mount creates a file for each revision, which needs space on XFS. Once the cache has evicted
its last segment, the mount stays on an old revision. With the argument `control`, the disks are not
filled. Needs mkfs.xfs and mkfs.btrfs."""
import os
import subprocess
import sys

from cluster_harness import Mount, run_scenario, wait_until

IS_CONTROL = sys.argv[1:] == ["control"]
OPTIONS_BY_FILESYSTEM = {"xfs": ["--tag", "production"], "btrfs": []}
PUBLISH_COUNT = 6


def fill_filesystem(directory):
    with open(directory / "scratch", "ab", buffering=0) as file:
        for size in (1 << 20, 4096):
            try:
                while True:
                    file.write(os.urandom(size))
            except OSError:
                os.fsync(file.fileno())


def check_adoption(cluster):
    cluster.start_servers(1, lifetime="5s")
    cluster.publish_tree("app", {"version": "0"}, "--tag", "production")
    mounts = []
    for name, options in OPTIONS_BY_FILESYSTEM.items():
        mount, image_path = (
            Mount(cluster, name, [cluster.replicas[0].url], options),
            cluster.root / f"{name}.img",
        )
        mount.cache_directory.mkdir()
        subprocess.run(["truncate", "--size", "320M", image_path], check=True)
        subprocess.run([f"mkfs.{name}", "-q", image_path], check=True, stdout=subprocess.DEVNULL)
        subprocess.run(["mount", "-o", "loop", image_path, mount.cache_directory], check=True)
        mounts.append(mount.start())
    for index in range(1, PUBLISH_COUNT + 1):
        for mount in [] if IS_CONTROL else mounts:
            fill_filesystem(mount.cache_directory)
        revision = cluster.publish_tree(
            "app", {"version": str(index)}, "--tag", "production", "--move-tag"
        )
        wait_until(lambda: all(mount.get_revision() == revision for mount in mounts), 15)
    stale_count = 0
    for mount in mounts:
        print(
            f"{mount.name}: revision {mount.get_revision()}; expected {revision};"
            f" {mount.get_status()['problem']}"
        )
        stale_count += mount.get_revision() != revision
        mount.stop()
        subprocess.run(["umount", "--lazy", mount.cache_directory])
    return "stale mounts", stale_count


run_scenario(check_adoption)
