"""The freshness bound (manifest lifetime plus sync interval) without long polling."""

import contextlib
import re
import signal
import time

import pytest

from harness import Cluster, wait_until
from harness.counting_server import CountingServer

LIFETIME_S = 6
SYNC_INTERVAL_S = 1
# The publishes fall at different phases of the polling cycles.
PUBLISH_DELAYS_S = (0.0, 0.3, 2.1)


@pytest.fixture
def cluster(tmp_path):
    created = Cluster(tmp_path / "cluster", "--lifetime", f"{LIFETIME_S}s")
    yield created
    created.close()


def disable_long_polling(exchange):
    exchange.target = re.sub(r"\bwait=[0-9.]+", "wait=0", exchange.target)


class ManifestCache:
    """Filters that cache the manifest for as long as RFC 9111 lets a shared cache do it."""

    def __init__(self, relay, get_time=time.monotonic):
        self._get_time = get_time
        self._entry = None
        self.hit_count = 0
        relay.request_filters += [disable_long_polling, self.answer_from_cache]
        relay.reply_filters.append(self.store_reply)

    def answer_from_cache(self, exchange):
        if not exchange.is_manifest_request() or self._entry is None:
            return
        store_time, headers, body = self._entry
        age_s = int(self._get_time() - store_time)
        directives = exchange.request_headers.get("Cache-Control", "")
        limits_s = [int(item.split("=")[1])
                    for item in f"{headers['Cache-Control']},{directives}".split(",")
                    if "max-age=" in item]
        if "no-cache" not in directives and age_s < min(limits_s):
            self.hit_count += 1
            exchange.status, exchange.reply_body = 200, body
            exchange.reply_headers = {**headers, "Age": str(age_s)}

    def store_reply(self, exchange):
        if (exchange.is_manifest_request() and exchange.status == 200
                and "Age" not in exchange.reply_headers):
            self._entry = (self._get_time(), exchange.reply_headers, exchange.reply_body)


def start_polling_replica(cluster, start_relay):
    upstream = start_relay(cluster.origin)
    upstream.request_filters.append(disable_long_polling)
    replica = cluster.start_replica("--sync-interval", f"{SYNC_INTERVAL_S}s", upstreams=[upstream])
    replica.wait_for_revision(0)
    return replica, upstream


def generate_release(index):
    """Returns a tree of nested catalogs, which a switch must fetch one after another."""
    return {f"{directory}/{name}": f"{index} {name}" for name in range(1000)
            for directory in ("a", "a/b", "a/b/c")}


def assert_freshness_bound(cluster, mounts, lifetime_s=LIFETIME_S):
    """Fails only if a read that starts after the bound still shows the old revision."""
    for index, delay_s in enumerate(PUBLISH_DELAYS_S):
        time.sleep(delay_s)
        revision = cluster.publish(generate_release(index), "release", wait=False)["revision"]
        deadline = time.monotonic() + lifetime_s + SYNC_INTERVAL_S

        def is_adopted():
            is_late = time.monotonic() > deadline
            revisions = [mount.get_revision() for mount in mounts]
            assert not is_late or min(revisions) >= revision, f"{revisions}, expected {revision}"
            return min(revisions) >= revision

        wait_until(is_adopted, f"revision {revision}")
        for mount in mounts:
            assert (mount.path / "release/a/b/c/7").read_text() == f"{index} 7"


@pytest.mark.real_time
def test_bound_holds_with_plain_polling(cluster, start_relay):
    cluster.start_origin()
    replica, _ = start_polling_replica(cluster, start_relay)
    source = start_relay(replica)
    source.request_filters.append(disable_long_polling)
    proxy = cluster.start_proxy(allowed=[source])
    assert_freshness_bound(cluster, [cluster.start_mount(sources=[source], proxies=proxies)
                                     for proxies in ([], [proxy])])


@pytest.mark.real_time
def test_bound_holds_behind_a_caching_proxy(cluster, start_relay):
    cluster.start_origin()
    replica, _ = start_polling_replica(cluster, start_relay)
    caching_proxy = start_relay(replica)
    cache = ManifestCache(caching_proxy)
    zenith_proxy = cluster.start_proxy(allowed=[caching_proxy])
    mounts = []
    for sources, proxies in (([replica], [caching_proxy]), ([caching_proxy], []),
                             ([caching_proxy], [zenith_proxy]), ([replica], [caching_proxy])):
        mounts.append(cluster.start_mount(sources=sources, proxies=proxies))
        time.sleep(LIFETIME_S / 5)  # Each mount then finds a cached copy of another age.
    assert_freshness_bound(cluster, mounts)
    assert cache.hit_count > 0


@pytest.mark.parametrize("freeze", ["cut off from the origin", "unresponsive", "objects stall"])
@pytest.mark.real_time
def test_bound_holds_with_the_preferred_replica_frozen(cluster, start_relay, freeze):
    cluster.start_origin()
    preferred, preferred_upstream = start_polling_replica(cluster, start_relay)
    distant, _ = start_polling_replica(cluster, start_relay)
    sources = [start_relay(preferred), start_relay(distant)]
    sources[1].round_trip_s = 0.1
    sources[1].request_filters.append(disable_long_polling)
    proxy = cluster.start_proxy(allowed=sources)
    mounts = [cluster.start_mount(sources=sources, proxies=proxies) for proxies in ([], [proxy])]
    if freeze == "unresponsive":
        preferred.send_signal(signal.SIGSTOP)
    elif freeze == "objects stall":
        # The replica announces each revision, and then stops answering: it froze in between.
        sources[0].request_filters.append(
            lambda exchange: exchange.is_object_request() and time.sleep(60))
    else:
        preferred_upstream.get_callee_port = lambda: None
    assert_freshness_bound(cluster, mounts)


@pytest.mark.real_time
def test_cache_that_never_expires_its_manifest_is_bypassed(cluster, start_relay):
    """Like a cache whose clock was set back."""
    caching_proxy = start_relay(cluster.start_origin())
    cache = ManifestCache(caching_proxy, get_time=lambda: 0)
    mount = cluster.start_mount(sources=[cluster.origin], proxies=[caching_proxy])
    wait_until(lambda: cache.hit_count > 0)
    mount.wait_for_revision(cluster.publish({"file": "new"}, "release")["revision"])


@pytest.mark.real_time
def test_frozen_cache_of_a_static_server_is_bypassed(cluster, start_relay):
    with CountingServer(cluster.start_origin().directory) as static_server:
        caching_proxy = start_relay(static_server)
        cache = ManifestCache(caching_proxy, get_time=lambda: 0)
        mount = cluster.start_mount(sources=[static_server], proxies=[caching_proxy])
        wait_until(lambda: cache.hit_count > 0)
        mount.wait_for_revision(cluster.publish({"file": "new"}, "release")["revision"])


@pytest.fixture
def short_lifetime_cluster(tmp_path):
    with contextlib.closing(Cluster(tmp_path / "cluster", "--lifetime", "1s")) as cluster:
        cluster.start_origin()
        yield cluster


@pytest.mark.real_time
def test_frozen_cache_of_a_static_server_without_timestamps_is_bypassed(
        short_lifetime_cluster, start_relay):
    cluster = short_lifetime_cluster

    def hide_timestamp(exchange):
        exchange.target = exchange.target.replace("/timestamp", "/absent")

    with CountingServer(cluster.origin.directory) as static_server:
        relay = start_relay(static_server)
        relay.request_filters.append(hide_timestamp)
        ManifestCache(relay, get_time=lambda: 0)
        mount = cluster.start_mount(sources=[static_server], proxies=[relay])
        wait_until(lambda: static_server.request_counts["/manifest"] >= 5, "the fourth bypass")
        revision = cluster.publish({"file": "new"}, "release")["revision"]
        wait_until(lambda: mount.get_revision() == revision, "the adoption", timeout=3)


@pytest.mark.real_time
def test_polls_follow_a_lowered_lifetime(cluster, start_relay):
    origin = cluster.start_origin("--lifetime", "1h")
    replicas, upstreams = zip(*(start_polling_replica(cluster, start_relay) for _ in range(2)))
    cluster.publish({"file": "old"}, "release")
    distant = start_relay(replicas[1])
    distant.round_trip_s = 0.2
    polls = []
    distant.request_filters.append(lambda exchange: polls.append(exchange.is_manifest_request()))
    mount = cluster.start_mount(sources=[replicas[0], distant])
    polls.clear()
    wait_until(lambda: any(polls), "the first scheduled poll")
    origin.arguments[origin.arguments.index("1h")] = f"{LIFETIME_S}s"
    origin.restart()
    mount.wait_for_revision(cluster.publish({"file": "lowered"}, "release")["revision"])
    upstreams[0].get_callee_port = lambda: None
    mount.wait_for_revision(cluster.publish({"file": "new"}, "release", wait=False)["revision"])


@pytest.mark.real_time
def test_bound_holds_if_only_a_demoted_replica_delivers(cluster, start_relay):
    lifetime_s = 5
    cluster.start_origin("--lifetime", f"{lifetime_s}s")
    replicas = [start_polling_replica(cluster, start_relay)[0] for _ in range(3)]
    *stalling, demoted = sources = [start_relay(replica) for replica in replicas]
    revision = cluster.publish({"file": "content"}, "first", wait=False)["revision"]
    for replica in replicas:
        replica.wait_for_revision(revision)
    for source in sources:
        source.request_filters.append(disable_long_polling)

    def corrupt_reply(exchange):
        exchange.reply_body = exchange.reply_body[::-1]

    demoted.reply_filters.append(corrupt_reply)
    mount = cluster.start_mount(sources=sources, proxies=[])
    wait_until(lambda: not mount.get_status()["replicas"][2]["healthy"])
    demoted.reply_filters.remove(corrupt_reply)
    for source in stalling:
        source.request_filters.append(
            lambda exchange: exchange.is_object_request() and time.sleep(60))
    assert_freshness_bound(cluster, [mount], lifetime_s)
