"""Ranges of packs that arrive damaged, or after their purge, on each link that carries them."""

import threading

import pytest

from harness import find_free_port, wait_until
from harness.stored_copies import list_copies
from harness.traces import list_reads, post_report
from test_partial_packs import CONTENTS, TRACED_NAMES, get_marker
from test_purge import assert_no_copies

from .range_faults import RANGE_FAULTS, RangeFault, get_object_path, is_range_reply
from .scenario import assert_files_match

DAMAGE_KINDS = [kind for kind in RANGE_FAULTS if kind != "delay_reply"]
SECRET_NAME = TRACED_NAMES[-1]
CHUNK_INTERVAL_S = 0.2  # Short enough that no node takes the reply for stalled.


@pytest.fixture
def wan(cluster, start_relay):
    cluster.start_origin()
    cluster.publish(CONTENTS, "app/v1")
    return start_relay(cluster.origin)


def start_range_transfer(cluster, wan, start_relay, link, reply_filter, names=TRACED_NAMES):
    """Returns a proxy that requests the ranges of `names` over `link`, through `reply_filter`."""
    # Only a proxy that has a sibling, even an absent one, offers its pushes for copying.
    absent_url = f"http://127.0.0.1:{find_free_port()}"
    proxy = pushing_proxy = cluster.start_proxy(f"--sibling={absent_url}", allowed=[wan])
    relay = wan if link == "upstream" else start_relay(pushing_proxy)
    relay.reply_filters.append(reply_filter)
    if link == "sibling":
        proxy = cluster.start_proxy(f"--sibling={relay.url}", allowed=[wan])
    assert post_report(wan, list_reads("app/v1", CONTENTS, names), pushing_proxy)[0] == 202
    return proxy


def make_fault(cluster, kind):
    return RangeFault(kind, lambda exchange: (
        cluster.origin.directory / get_object_path(exchange)).read_bytes(), max_reply_count=1)


def assert_reads_succeed(cluster, wan, proxy, contents=CONTENTS):
    mount = cluster.start_mount("--no-prefetch", "--no-trace-reports", "--timeout=2m",
                                sources=[wan], proxies=[proxy])
    assert_files_match(mount.path / "app/v1", {
        name: contents[name] for name in (*TRACED_NAMES, *contents) if name in contents})


@pytest.mark.parametrize("kind", DAMAGE_KINDS)
@pytest.mark.parametrize("link, range_count", [("upstream", 1), ("upstream", 2), ("sibling", 2)])
def test_damaged_reply_to_a_proxy_fails_no_read(cluster, wan, start_relay, link, range_count, kind):
    fault = make_fault(cluster, kind)
    proxy = start_range_transfer(cluster, wan, start_relay, link, fault, TRACED_NAMES[:range_count])
    wait_until(lambda: fault.reply_count, "a range reply")
    assert_reads_succeed(cluster, wan, proxy)


@pytest.mark.parametrize("kind", DAMAGE_KINDS)
def test_damaged_reply_to_a_worker_fails_no_read(cluster, wan, start_relay, kind):
    lan, fault = start_relay(cluster.start_proxy(allowed=[wan])), make_fault(cluster, kind)
    lan.reply_filters.append(fault)
    assert_reads_succeed(cluster, wan, lan)
    assert fault.reply_count > 0


@pytest.mark.parametrize("is_collected", [False, True], ids=["retained", "collected"])
@pytest.mark.parametrize("link", ["upstream", "sibling"])
def test_range_that_arrives_after_its_purge_is_not_stored(
        cluster, wan, start_relay, tmp_path, link, is_collected):
    """No purge list names a collected pack, so only the inventory shows that it is gone."""
    def slow_down_secret(exchange):
        if is_range_reply(exchange) and marker in exchange.reply_body:
            exchange.throttle = lambda _: is_purged.wait(CHUNK_INTERVAL_S)
            is_requested.set()

    marker, is_requested, is_purged = get_marker(SECRET_NAME), threading.Event(), threading.Event()
    proxy = start_range_transfer(cluster, wan, start_relay, link, slow_down_secret)
    wait_until(is_requested.is_set, "a request for the secret's range")
    kept_contents = {name: CONTENTS[name] for name in CONTENTS.keys() - {SECRET_NAME}}
    if is_collected:
        cluster.run_publisher_command("rm", "app", "--force")
        for _ in range(2):
            cluster.run_publisher_command("gc", "--keep=0", "--grace=0")
        assert not list_copies(cluster.origin.directory, marker)
    (tmp_path / "secret").write_bytes(CONTENTS[SECRET_NAME])
    cluster.run_publisher_command("purge", "--content", tmp_path / "secret", "--timeout=2m",
                                  *(f"--server={server.url}" for server in cluster.proxies))
    is_purged.set()
    wait_until(lambda: proxy.get_metric("zenith_proxy_pending_objects") == 0, "the fetch's end")
    assert_no_copies(cluster.proxies, marker)
    if not is_collected:
        assert_reads_succeed(cluster, wan, proxy, kept_contents)
