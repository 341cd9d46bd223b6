"""Expected: a purge changes no other file, also for a `--tag` mount that runs on the tree from
before it (docs/guarantees.md, purge; docs/recovery.md, A secret is published). Needs FUSE. Trigger:
1,030 purges each take one file out of the same pack. With `control`, there are 1,020."""
import os
import time

from _common import IS_CONTROL, describe_result, isolate_state, require_change, run_change
from cluster_harness import Mount, run_scenario

PURGE_COUNT = 1020 if IS_CONTROL else 1030


def purge_files_of_one_pack(cluster):
    isolate_state(cluster, uses_tmpfs=True)
    cluster.start_servers(0, lifetime="5s")
    content = os.urandom(3000)
    cluster.publish_tree(
        "app/v1",
        {**{f"secret{index:04}": os.urandom(100) for index in range(PURGE_COUNT)}, "kept": content},
        "--tag",
        "stable",
    )
    mount = Mount(cluster, "mount", [cluster.origin.url], ["--tag", "stable"]).start()
    os.stat(mount.path / "app/v1/kept")
    for index in range(PURGE_COUNT):
        result = run_change(
            cluster, "purge", f"app/v1/secret{index:04}", "--quick", "--timeout", "0s"
        )
        if result.returncode not in (0, 3):
            print(f"purge {index + 1} is refused: {describe_result(result)}")
            break
        if index % 50 == 49:
            require_change(cluster, "gc", "--keep", "0", "--grace", "0")
    require_change(cluster, "purge")
    time.sleep(8)  # The mount loads the last purge list.
    try:
        return "failed reads of a file that was not purged", int(
            (mount.path / "app/v1/kept").read_bytes() != content
        )
    except OSError as error:
        print(error)
        return "failed reads of a file that was not purged", 1


run_scenario(purge_files_of_one_pack)
