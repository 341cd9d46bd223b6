"""The open bugs that prevent a takeover. Each test states the correct behaviour."""

from harness import find_free_port, wait_until
from harness.fault_relay import FaultRelay
from harness.replication import create_origin, publish, publish_unconfirmed
from harness.repositories import get_status, wait_for_voters
from test_standby import shorten_timeout, start_standby  # noqa: F401

TAKEOVER_WAIT_SECONDS = 15  # Five times the takeover timeout that shorten_timeout() sets.


def wait_for_takeover(standby):
    wait_until(lambda: get_status(standby)["role"] != "standby", "the takeover",
               timeout=TAKEOVER_WAIT_SECONDS)


def test_standby_takes_over_if_the_sibling_that_most_replicas_follow_loses_the_origin(
        cluster, start_standby):  # noqa: F811
    ports = [find_free_port() for _ in range(3)]
    cluster.origin = create_origin(cluster, [f"http://127.0.0.1:{port}" for port in ports]).start()
    with FaultRelay(cluster.origin.port) as upstream:
        sibling = cluster.start_replica(upstreams=[upstream], port=ports[0])
        for port in ports[1:]:
            cluster.start_replica(upstreams=[sibling], port=port)
        standby = start_standby()
        publish(cluster, "first")
        upstream.is_cut = True
        publish_unconfirmed(cluster, "second")
        shorten_timeout(standby)
        wait_for_takeover(standby)


def test_standby_takes_over_if_a_restarted_replica_reaches_only_a_mirror(
        cluster, start_standby):  # noqa: F811
    port = find_free_port()
    cluster.origin = create_origin(cluster, [f"http://127.0.0.1:{port}"]).start()
    with FaultRelay(cluster.origin.port) as upstream:
        replica = cluster.start_replica(upstreams=[upstream], port=port)
        standby = start_standby()
        mirror = cluster.start_replica(upstreams=[upstream])
        mirror.wait_for_revision(publish(cluster, "first"))
        upstream.is_cut = True
        replica.arguments += ["--upstream", mirror.url]
        wait_for_voters([replica.restart()])
        publish_unconfirmed(cluster, "second")
        shorten_timeout(standby)
        wait_for_takeover(standby)
