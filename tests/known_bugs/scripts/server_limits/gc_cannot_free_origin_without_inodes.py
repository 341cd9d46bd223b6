"""Expected: uploads leave room on the origin's disk, "so `rm` and `gc` still work on a full disk"
(docs/origin.md; docs/recovery.md, A disk is full). Trigger: plain publishes fill a file system that
runs out of inodes before bytes, as ext4 with `-T largefile` does. With `control`, it runs out of
bytes."""
import os

from _common import IS_CONTROL, describe_result, isolate_state, mount_tmpfs, run_change
from cluster_harness import run_scenario

MAX_PUBLISH_COUNT = 400


def fill_and_free_disk(cluster):
    isolate_state(cluster)
    mount_tmpfs(cluster.root / "origin", "size=60m" if IS_CONTROL else "size=1g,nr_inodes=700")
    cluster.start_servers(3)
    for index in range(MAX_PUBLISH_COUNT):
        result = run_change(
            cluster,
            "publish",
            cluster.write_tree({"data": os.urandom(500_000)}),
            "--path",
            f"app/v{index}",
            "--quiet",
        )
        if result.returncode != 0:
            break
    assert result.returncode != 0, "the disk did not fill"
    print(f"publish {index + 1}: {describe_result(result)}")
    for _ in range(2):
        print(
            "rm:",
            describe_result(
                run_change(
                    cluster,
                    "rm",
                    *[f"app/v{index}" for index in range(10)],
                    "--allow",
                    "missing-path",
                )
            ),
        )
        print("gc:", describe_result(run_change(cluster, "gc", "--keep", "0", "--grace", "0")))
    result = run_change(
        cluster, "publish", cluster.write_tree({"file": "content"}), "--path", "app/next", "--quiet"
    )
    print("publish:", describe_result(result))
    print(
        "status:", {name: cluster.origin.get_status().get(name) for name in ("problem", "serving")}
    )
    return "publishes that fail after rm and gc", int(result.returncode != 0)


run_scenario(fill_and_free_disk)
