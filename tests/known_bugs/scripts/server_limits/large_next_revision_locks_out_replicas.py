"""Expected: a `--next-revision` that the origin accepts lets its replicas be added again
(docs/recovery.md, The origin had no --replica; docs/replication.md, Changing the list of replicas).
Otherwise the origin refuses that number. Trigger: while all replicas are away, the operator removes
them, and gives a date as the number: 20270110. Later they return with their directories. With
`control`, the number is 100000."""
import signal

from _common import IS_CONTROL, describe_result, isolate_state, require_change, run_change
from cluster_harness import run_scenario, run_zenith

NEXT_REVISION = 100_000 if IS_CONTROL else 20_270_110


def add_replicas_after_next_revision(cluster):
    isolate_state(cluster)
    cluster.start_servers(3)
    origin = cluster.origin
    cluster.publish_tree("app/v1", {"file": "1"})
    for server in (origin, *cluster.replicas):
        server.stop(signal.SIGTERM)
    options_with_replicas = origin.options
    origin.options = [
        "--key",
        cluster.keys / "signing.key",
        "--allow-replica-removal",
        "--force-recovery",
    ]
    result = run_zenith(
        "origin",
        origin.directory,
        "--listen",
        f"127.0.0.1:{origin.port}",
        *origin.options,
        "--next-revision",
        NEXT_REVISION,
    )
    print("--next-revision:", describe_result(result))
    if result.returncode != 0:
        return "failed publishes", 0
    origin.start()
    require_change(cluster, "publish", "--symlink", "app/first=v1")
    origin.stop(signal.SIGTERM)
    origin.options = options_with_replicas
    for server in (*cluster.replicas, origin):
        server.start()
    result = run_change(cluster, "publish", "--symlink", "app/second=v1", "--quiet")
    print("publish:", describe_result(result))
    return "failed publishes", int(result.returncode != 0)


run_scenario(add_replicas_after_next_revision)
