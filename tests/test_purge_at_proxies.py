"""A proxy that reports a purge has no copy, whatever its upstreams and siblings deliver."""

import contextlib
import itertools
import random
import re
import shutil
import time
import types
import urllib.request

import pytest

from harness import wait_until, write_tree
from harness.cluster import Cluster
from harness.fault_relay import FaultRelay
from harness.keys import generate_key
from harness.replication import EXIT_UNCONFIRMED
from harness.repositories import find_largest_object, get_status
from harness.siblings import link_siblings
from harness.static_server import serve_directory
from harness.stored_copies import list_copies
from history.signed_format import parse_manifest
from history.test_trust import append_signature
from test_purge import RELEASE, SECRET, assert_no_copies, purge
from test_purge_remnants import block_sweep, expire_secret, publish_secret

LATER_CONTENT = random.Random(3).randbytes(300_000)


def fetch_through(proxy, url, headers=None):
    request = urllib.request.Request(url, headers=headers or {})
    request.set_proxy(f"127.0.0.1:{proxy.port}", "http")
    return urllib.request.build_opener().open(request, timeout=120).read()


def wait_for_upstreams(proxy):
    wait_until(lambda: all(item.get("purge_revision") for item in get_status(proxy)["upstreams"]),
               "the purge of every upstream")


@pytest.fixture
def site(cluster, tmp_path):
    """A mirror that is cut off from the origin, and has a pack that the origin has collected."""
    origin, source, pack = publish_secret(cluster, tmp_path)
    with FaultRelay(origin.port) as relay, FaultRelay(origin.port) as proxy_relay:
        mirror = cluster.start_replica(upstreams=[relay])
        mirror.wait_for_revision(1)
        relay.is_cut = True

        def reconnect_mirror():
            relay.is_cut = False
            mirror.wait_for_revision(origin.get_revision())

        yield types.SimpleNamespace(
            mirror=mirror, proxy_relay=proxy_relay, reconnect_mirror=reconnect_mirror,
            start_proxy=lambda: cluster.start_proxy(allowed=[proxy_relay, mirror]),
            purge=lambda: purge(cluster, *expire_secret(cluster, source), "--timeout=2m"),
            pack_url=f"{mirror.url}/{pack.relative_to(origin.directory)}")


@pytest.mark.parametrize("proxy_count", [1, 2])
def test_pack_from_a_lagging_mirror_is_erased_while_that_still_lags(cluster, site, proxy_count):
    proxies = [site.start_proxy() for _ in range(proxy_count)]
    if proxy_count > 1:
        link_siblings(proxies)
    site.purge()
    for proxy in proxies:
        fetch_through(proxy, site.pack_url)
    purge(cluster, "--timeout=2m")
    assert_no_copies(proxies, SECRET)


@pytest.mark.parametrize("is_proxy_killed", [False, True])
@pytest.mark.parametrize("has_manifest", [False, True])
def test_purge_is_not_reported_while_no_upstream_can_deny_a_pack(
        cluster, site, has_manifest, is_proxy_killed):
    if not has_manifest:
        site.mirror.restart()
    proxy = site.start_proxy()
    site.purge()
    site.proxy_relay.is_cut = True
    fetch_through(proxy, site.pack_url)
    wait_until(lambda: list_copies(proxy.directory, SECRET), "the cached pack")
    if is_proxy_killed:
        proxy.kill()
        proxy.start()
    purge(cluster, "--timeout=1s", expected_exit_code=EXIT_UNCONFIRMED)
    site.reconnect_mirror()
    purge(cluster, "--timeout=2m")
    assert_no_copies([proxy], SECRET)


def test_pack_from_a_mirror_that_never_shows_a_manifest_is_erased(cluster, site):
    site.mirror.restart()
    proxy = site.start_proxy()
    site.purge()
    fetch_through(proxy, site.pack_url)
    purge(cluster, "--timeout=1m")
    assert_no_copies([proxy], SECRET)


def test_restarted_proxy_knows_that_a_mirror_lags(cluster, site):
    proxy = site.start_proxy()
    site.purge()
    site.proxy_relay.is_cut = True
    proxy.restart()
    wait_until(lambda: get_status(proxy)["revision"], "the mirror's manifest")
    fetch_through(proxy, site.pack_url)
    site.proxy_relay.is_cut = False
    purge(cluster, "--timeout=2m")
    assert_no_copies([proxy], SECRET)


@pytest.mark.parametrize("is_status_hidden", [False, True])
def test_pack_from_a_mirror_that_still_sweeps_is_erased(cluster, site, is_status_hidden):
    with FaultRelay(site.mirror.port) as front:
        front.rewrite = lambda path, *reply: (
            (404, reply[1][::-1]) if is_status_hidden and path.startswith("/status") else reply)
        proxy = cluster.start_proxy(allowed=[cluster.origin, front])
        with block_sweep(site.mirror):
            site.purge()
            site.reconnect_mirror()
            wait_for_upstreams(proxy)
            front.paths.clear()
            wait_until(lambda: "/status" in front.paths, "another request for the status")
            fetch_through(proxy, site.pack_url.replace(site.mirror.url, front.url))
            purge(cluster, "--timeout=2m")
            assert_no_copies([proxy], SECRET)


def publish_later_pack(cluster):
    """Returns the path of the new pack below a base URL."""
    source = write_tree(cluster.directory / "later", {"file": LATER_CONTENT})
    cluster.run_publisher_command("publish", source, "--path=later")
    return find_largest_object(cluster.origin).relative_to(cluster.origin.directory)


def test_mirror_that_catches_up_costs_no_later_release(cluster, site):
    proxy = site.start_proxy()
    site.purge()
    fetch_through(proxy, f"{site.proxy_relay.url}/{publish_later_pack(cluster)}")
    fetch_through(proxy, site.pack_url)
    wait_until(lambda: list_copies(proxy.directory, LATER_CONTENT[:64]), "the cached pack")
    site.reconnect_mirror()
    wait_for_upstreams(proxy)
    assert list_copies(proxy.directory, LATER_CONTENT[:64])


def share_pack(proxies, url, marker):
    """Two workers use a pack, so both of `proxies` keep it."""
    def is_shared():
        for proxy, worker_id in itertools.product(proxies, (1, 2)):
            fetch_through(proxy, url, {"Zenith-Fetch": f"worker={worker_id}"})
        return all(list_copies(proxy.directory, marker) for proxy in proxies)

    wait_until(is_shared, "two copies")


def test_sibling_copies_a_suspect_pack_once_it_is_accepted(cluster):
    origin = cluster.start_origin()
    cluster.publish(RELEASE, "app")
    proxies = link_siblings([cluster.start_proxy() for _ in range(2)])

    def count_copies():
        return sum(bool(list_copies(proxy.directory, LATER_CONTENT[:64])) for proxy in proxies)

    with block_sweep(origin):
        purge(cluster, "app/etc/licence", "--timeout=0", expected_exit_code=EXIT_UNCONFIRMED)
        for proxy in proxies:
            wait_for_upstreams(proxy)
        url = f"{origin.url}/{publish_later_pack(cluster)}"
        for proxy, worker_id in itertools.product(proxies, (1, 2)):
            fetch_through(proxy, url, {"Zenith-Fetch": f"worker={worker_id}"})
        wait_until(count_copies, "the first copy")
        time.sleep(1)  # The sibling's attempt to copy it leaves no trace.
    wait_until(lambda: count_copies() == 2, "the second copy")


def empty_proxy(proxy):
    proxy.stop()
    shutil.rmtree(proxy.directory)
    proxy.start()


def test_emptied_proxy_fills_from_its_sibling_after_an_earlier_purge(cluster):
    origin = cluster.start_origin()
    cluster.publish(RELEASE, "app")
    proxies = link_siblings([cluster.start_proxy() for _ in range(2)])
    purge(cluster, "app/etc/licence", "--timeout=2m")
    share_pack(proxies, f"{origin.url}/{publish_later_pack(cluster)}", LATER_CONTENT[:64])
    empty_proxy(proxies[1])
    wait_for_upstreams(proxies[1])
    wait_until(lambda: list_copies(proxies[1].directory, LATER_CONTENT[:64]), "the copy")


def test_emptied_proxy_copies_from_its_sibling_after_a_lagging_mirror_has_died(cluster, site):
    proxies = link_siblings([site.start_proxy() for _ in range(2)])
    site.purge()
    site.mirror.stop()
    empty_proxy(proxies[1])
    wait_until(lambda: any(item.get("purge_revision")
                           for item in get_status(proxies[1])["upstreams"]), "the purge")
    pack_url = f"{site.proxy_relay.url}/{publish_later_pack(cluster)}"
    share_pack(proxies[:1], pack_url, LATER_CONTENT[:64])
    wait_until(lambda: list_copies(proxies[1].directory, LATER_CONTENT[:64]), "the copy")
    wait_until(lambda: "error" not in get_status(proxies[1])["siblings"][0], "the sibling's use")


def test_emptied_proxy_purges_a_repository_that_only_its_sibling_was_asked_for(cluster, tmp_path):
    origin, _, pack = publish_secret(cluster, tmp_path)
    with serve_directory(origin.directory.parent) as url:
        base_url = url + origin.directory.name
        proxies = link_siblings([cluster.start_proxy(allowed=[url]) for _ in range(2)])
        fetch_through(proxies[0], f"{base_url}/manifest")
        share_pack(proxies, f"{base_url}/{pack.relative_to(origin.directory)}", SECRET)
        empty_proxy(proxies[1])
        wait_until(lambda: list_copies(proxies[1].directory, SECRET), "the copy")
        purge(cluster, "app/etc/licence", "--timeout=1m")
    assert_no_copies(proxies, SECRET)


def test_purge_of_another_repository_with_the_same_name_is_not_reported(cluster, tmp_path):
    with contextlib.closing(Cluster(tmp_path / "staging")) as staging:
        for repository in (cluster, staging):
            repository.start_origin()
            repository.publish(RELEASE, "app")
        proxy = cluster.start_proxy(allowed=[staging.origin])
        revision = purge(staging, "app/etc/licence", "--server", proxy.url,
                         "--timeout=2m")["purge_revision"]
        report = purge(cluster, "app/etc/licence", "--server", staging.origin.url, "--timeout=3s",
                       expected_exit_code=EXIT_UNCONFIRMED)
    assert report["purge_revision"] == revision
    assert [server["purged"] for server in report["servers"][1:]] == [False, False]


def test_proxy_without_a_trust_key_ignores_a_purge_that_no_signing_key_has_signed(cluster):
    origin = cluster.start_origin()
    cluster.publish(RELEASE, "app")
    purge(cluster, "app/etc/licence")
    genuine = origin.fetch("manifest")
    body = re.sub(rb"(?m)^(purge-revision|revision) \d+", rb"\1 1000000",
                  parse_manifest(genuine).signed_bytes)
    directory = cluster.directory / "forged"
    shutil.copytree(origin.directory / "objects", directory / "objects")
    (directory / "manifest").write_bytes(
        append_signature(body, generate_key(cluster, "stranger")[0]))
    with serve_directory(directory) as url:
        proxy = cluster.start_proxy(allowed=[url])
        record = proxy.directory / "purge-revisions"
        fetch_through(proxy, f"{url}manifest")
        wait_until(lambda: record.exists() or "does not permit" in proxy.read_log())
        assert not record.exists()
