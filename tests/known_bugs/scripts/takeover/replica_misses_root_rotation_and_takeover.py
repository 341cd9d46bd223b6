"""A confirming replica that returns must catch up and vote, also after a takeover and a rotation of
the root key. While one replica is down, the standby takes over and the root key is rotated. The
replica starts with the new key as --trust. The former origin runs as a standby. With `control`,
there is no takeover."""

from _standby import IS_CONTROL, start_group
from cluster_harness import run_scenario, run_zenith, wait_until


def check_returning_replica(cluster):
    start_group(cluster)
    replica, keys = cluster.replicas[0], cluster.keys
    revision = cluster.publish_tree("first", {"file": "one"})
    assert wait_until(lambda: replica.get_revision() == revision)
    replica.stop()
    if not IS_CONTROL:
        cluster.origin.stop()
        assert wait_until(cluster.standby.is_ready_origin), "the standby did not take over"
        assert wait_until(cluster.origin.start().is_ready_standby)
    run_zenith("key", "generate", keys / "root2.key", check=True)
    run_zenith(
        "key",
        "rotate",
        cluster.origin_urls,
        keys / "root.pub",
        keys / "root2.key",
        "--key",
        keys / "root.key",
        check=True,
    )

    replica.options[replica.options.index("--trust") + 1] = keys / "root2.pub"
    replica.start()
    is_voter = wait_until(replica.is_voter, 40)
    print(f"the replica's problem: {replica.get_status()['problem']!r}")
    return "replicas that never catch up", int(not is_voter)


run_scenario(check_returning_replica)
