"""A reload applies a new value that works, and keeps the old one if the new one does not (I5).
`url`: a URL on which nothing listens, in a repository with published replicas. `pin`:
--pin-replicas after the configured replica was retired. `tag`: a working URL while the followed tag
is moved back. `control` leaves the published replicas, the retirement or the move out."""
import os
import sys

from cluster_harness import (
    Mount,
    read_text,
    run_scenario,
    run_setup_change,
    run_zenith,
    wait_until,
)

IS_CONTROL = "control" in sys.argv[1:]


def check_reload(cluster):
    os.environ["XDG_STATE_HOME"] = str(cluster.root / "state")
    cluster.start_servers(0)
    first, second = (cluster.add_replica(name, cluster.origin) for name in "ab")
    mode = sys.argv[1]
    if mode != "tag" and not IS_CONTROL:
        run_setup_change(
            "replicas",
            "change",
            cluster.origin.url,
            "--add",
            second.url,
            "--key",
            cluster.keys / "root.key",
        )
    old = cluster.publish_tree("old", {"file": "old"})
    revision = cluster.publish_tree(
        "app", {"file": os.urandom(100_000).hex()}, "--tag", "production"
    )
    assert wait_until(lambda: first.get_revision() == second.get_revision() == revision)
    mount = Mount(
        cluster, "worker", [first.url], ["--timeout=3s", "--no-prefetch", "--tag=production"]
    ).start()
    if mode == "tag" and not IS_CONTROL:
        run_setup_change(
            "tag", cluster.origin.url, "production", old, *cluster.publisher_key, "--force"
        )
        assert wait_until(
            lambda: mount.get_status()["problem"] and second.get_revision() > revision
        )
    if mode == "tag" or (mode == "pin" and not IS_CONTROL):
        first.stop()
    setting = {
        "url": "url=http://127.0.0.1:23999",
        "pin": "pin-replicas",
        "tag": f"url={second.url}",
    }[mode]
    reload = run_zenith("reload", mount.path, "--set", setting)
    result = read_text(mount.path / "app/file")
    print(f"reload --set {setting} exited with {reload.returncode}; read: {result[:30]}")
    return "wrong decisions", int(
        reload.returncode == 0 if mode == "url" else result.startswith("errno")
    )


run_scenario(check_reload)
