"""A worker stays monotonic when it loses its cache, and recovers when the origin loses a change."""

import shutil

import pytest

from harness import Cluster, run_zenith, wait_until
from harness.replication import EXIT_UNCONFIRMED, publish, publish_unconfirmed, start_group


@pytest.fixture
def cluster(tmp_path):
    created = Cluster(tmp_path / "cluster", "--lifetime", "3s")
    yield created
    created.close()


def refuse_exchange(exchange):
    raise ConnectionError("the link is cut")


def test_empty_cache_waits_for_a_slow_current_replica_behind_two_stale_mirrors(
        cluster, start_relay):
    (replica,) = start_group(cluster, replica_count=1)
    mirror_link, slow_link = start_relay(replica), start_relay(replica)
    mirrors = [cluster.start_replica(upstreams=[mirror_link]) for _ in range(2)]
    cluster.publish({"file": "old"}, "app")
    mirror_link.reply_filters.append(refuse_exchange)
    revision = cluster.publish({"file": "new"}, "app", wait=False)["revision"]
    slow_link.round_trip_s = 0.5
    proxy = cluster.start_proxy(allowed=[*mirrors, slow_link])
    for proxies in ([], [proxy]):
        mount = cluster.start_mount(sources=[*mirrors, slow_link], proxies=proxies)
        assert mount.get_revision() == revision


def test_only_voters_count_towards_a_quorum(cluster, start_relay):
    voter, *_ = start_group(cluster)
    mirror = cluster.start_replica()
    mirror.wait_for_revision(0)
    link = start_relay(cluster.start_proxy())
    sizes = {}

    def record_quorum_size(exchange):
        if exchange.target.endswith("/manifest"):
            sizes[exchange.target] = exchange.reply_headers.get("Zenith-Quorum", "0").split()[0]

    link.reply_filters.append(record_quorum_size)
    servers = [cluster.origin, voter, mirror]
    cluster.start_mount(sources=servers, proxies=[link])
    wait_until(lambda: len(sizes) == len(servers))
    assert [sizes[f"{server.url}/manifest"] for server in servers] == ["0", "2", "0"]


def add_key_unconfirmed(cluster, name):
    run_zenith("key", "generate", cluster.directory / f"{name}.key")
    run_zenith("key", "add", cluster.origin.url, cluster.directory / f"{name}.pub", "--publisher",
               name, "--prefix", f"/{name}", "--key", cluster.keys / "root.key",
               "--confirm-timeout", "500ms", expected_exit_code=EXIT_UNCONFIRMED)


def rotate_root_key_unconfirmed(cluster, name):
    run_zenith("key", "generate", cluster.directory / f"{name}.key")
    run_zenith("key", "rotate", cluster.origin.url, cluster.trust_key,
               cluster.directory / f"{name}.key", "--key", cluster.keys / "root.key",
               "--confirm-timeout", "500ms", expected_exit_code=EXIT_UNCONFIRMED)


@pytest.mark.parametrize(
    "commit_unconfirmed", [publish_unconfirmed, add_key_unconfirmed, rotate_root_key_unconfirmed])
def test_worker_recovers_from_a_change_that_the_origin_lost(cluster, commit_unconfirmed):
    (replica,) = start_group(cluster, replica_count=1)
    confirmed_revision = publish(cluster, "confirmed")
    mount = cluster.start_mount(sources=[cluster.origin, replica])
    replica.stop()
    commit_unconfirmed(cluster, "lost")
    mount.wait_for_revision(confirmed_revision + 1)
    cluster.origin.kill()
    shutil.rmtree(cluster.origin.directory)
    replica.start()
    cluster.origin.start()

    mount.wait_for_revision(confirmed_revision + 2)
    assert [path.name for path in mount.path.iterdir()] == ["confirmed"]
    run_zenith("probe", mount.path)
    recovered_revision = mount.get_revision()
    cluster.origin.stop()
    replica.stop()
    mount.restart()
    assert mount.get_revision() == recovered_revision
