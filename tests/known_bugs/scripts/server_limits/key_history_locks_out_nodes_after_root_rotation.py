"""Expected: "Nodes that trust `root.pub` follow the rotation" (docs/origin.md, Rotating and
revoking), through up to 1,024 key lists (docs/format.md, Accepting a manifest). A key change that
would lock them out is refused, and the replicas keep confirming. Needs FUSE. Trigger: the root key
is rotated, and then the key list changes 80 times. It has 0.9 MiB, which reaches the undocumented
bound of 64 MiB as 1,024 lists of 64 KiB would. With `control`, the root key is not rotated."""
from _common import IS_CONTROL, describe_result, isolate_state, read_log, require_change, run_change
from cluster_harness import Mount, read_text, run_scenario, run_zenith, wait_until

KEY_CHANGE_COUNT, PREFIX_COUNT = 80, 900


def change_keys_after_rotation(cluster):
    isolate_state(cluster)
    cluster.start_servers(1, lifetime="5s")
    replica, root_key = cluster.replicas[0], cluster.keys / "root.key"
    cluster.publish_tree("app/v1", {"file": "1"})
    mount = Mount(cluster, "mount", [replica.url]).start()
    if not IS_CONTROL:
        run_zenith("key", "generate", cluster.keys / "root2.key", check=True)
        require_change(
            cluster,
            "key rotate",
            cluster.keys / "root.pub",
            cluster.keys / "root2.key",
            key_path=root_key,
        )
        root_key = cluster.keys / "root2.key"
    large_prefixes = [
        item for index in range(PREFIX_COUNT) for item in ("--prefix", f"/{index:0250}" * 4)
    ]
    for index in range(KEY_CHANGE_COUNT):
        run_zenith("key", "generate", cluster.keys / f"team{index}.key", check=True)
        result = run_change(
            cluster,
            "key add",
            cluster.keys / f"team{index}.pub",
            "--publisher",
            f"team{index}",
            "--confirm-timeout",
            "20s",
            *(["--prefix", f"/team{index}"] if index else large_prefixes),
            key_path=root_key,
        )
        if result.returncode != 0:
            print(f"key change {index + 1}: {describe_result(result)}")
            break
    result = run_change(
        cluster,
        "publish",
        cluster.write_tree({"file": "2"}),
        "--path",
        "app/v2",
        "--quiet",
        "--confirm-timeout",
        "20s",
        "--trust",
        root_key.with_suffix(".pub"),
    )
    print("publish:", describe_result(result))
    wait_until(lambda: mount.get_revision() == cluster.origin.get_revision(), 20)
    print(
        f"revisions: origin {cluster.origin.get_revision()}, replica {replica.get_revision()},"
        f" mount {mount.get_revision()}"
    )
    print("replica's log:", read_log(replica).splitlines()[-1])
    new_mount = Mount(cluster, "new-mount", [cluster.origin.url]).start(is_required=False)
    print("new mount:", read_text(f"{new_mount.path}.log").splitlines()[-1])
    return "unconfirmed publishes and locked-out mounts", (result.returncode != 0) + sum(
        node.get_revision() != cluster.origin.get_revision() for node in (mount, new_mount)
    )


run_scenario(change_keys_after_rotation)
