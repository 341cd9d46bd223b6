"""The proxy as a process, with real mounts: sharding, failures, restarts and peer exchange."""

import concurrent.futures
import random
import signal
import time

import pytest

from harness import describe_tree, run_zenith, wait_until, write_tree
from harness.counting_server import CountingServer
from harness.fault_relay import FaultRelay
from harness.peers import start_introduced_mount
from harness.repositories import get_status
from harness.siblings import link_siblings

CONTENTS = {f"lib/{index:02}": random.Random(index).randbytes(500_000) for index in range(60)}


@pytest.fixture
def expected(cluster, tmp_path):
    """Publishes CONTENTS, and returns the description of the tree."""
    cluster.start_origin()
    source = write_tree(tmp_path / "source", CONTENTS)
    cluster.publish(source, "/release")
    return describe_tree(source)


@pytest.fixture
def upstream(cluster, expected):
    with CountingServer(cluster.origin.directory) as server:
        yield server


def read_concurrently(mounts):
    with concurrent.futures.ThreadPoolExecutor(len(mounts)) as executor:
        return list(executor.map(lambda mount: describe_tree(mount.path / "release"), mounts))


def wait_for_root_catalogs(proxies, upstream):
    """Every proxy fetches the root catalog and the key list by itself. Those are not counted."""
    wait_until(lambda: all(get_status(proxy)["cache_objects"] == 2 for proxy in proxies))
    upstream.request_counts.clear()


def test_a_new_mount_needs_no_upstream_object_and_leaves_a_paused_proxy(cluster, upstream):
    proxies = [cluster.start_proxy(allowed=[upstream]) for _ in range(2)]
    wait_for_root_catalogs(proxies, upstream)
    for proxy in proxies:
        proxy.send_signal(signal.SIGSTOP)
        cluster.start_mount(sources=[upstream]).stop()
        proxy.send_signal(signal.SIGCONT)
    assert not upstream.get_object_request_counts()


def test_a_new_mount_gets_a_revision_published_just_after_an_upstream_restart(cluster):
    cluster.start_origin()
    cluster.start_proxy()
    cluster.start_mount()
    for index in range(3):
        cluster.origin.restart()
        revision = cluster.publish({"file": str(index)}, "release")["revision"]
        assert cluster.start_mount().get_revision() == revision


def test_an_idle_proxy_asks_a_static_server_for_a_new_mount(cluster, upstream):
    cluster.start_proxy(allowed=[upstream])
    # By this count, the interval of the proxy's polls has grown to one second.
    wait_until(lambda: upstream.request_counts["/manifest"] >= 7)
    revision = cluster.publish({"file": "content"}, "other")["revision"]
    assert cluster.start_mount(sources=[upstream]).get_revision() == revision


@pytest.mark.sanitizers
@pytest.mark.real_time
def test_each_object_crosses_the_wan_once_with_several_proxies(cluster, expected, upstream):
    upstream.object_delay_seconds = 0.05
    proxies = [cluster.start_proxy(allowed=[upstream]) for _ in range(3)]
    wait_for_root_catalogs(proxies, upstream)
    mounts = [cluster.start_mount(sources=[upstream]) for _ in range(6)]
    assert read_concurrently(mounts) == [expected] * len(mounts)
    counts = upstream.get_object_request_counts()
    assert sum(counts.values()) <= 1.05 * len(counts)
    assert sum(proxy.get_metric("zenith_proxy_upstream_bytes_total") > 0 for proxy in proxies) > 1


@pytest.mark.parametrize("fault", [signal.SIGKILL, signal.SIGSTOP], ids=["killed", "paused"])
def test_reads_survive_the_failure_of_a_proxy(cluster, expected, fault):
    proxies = [cluster.start_proxy() for _ in range(2)]
    mounts = [cluster.start_mount() for _ in range(3)]
    for mount in mounts:
        assert (mount.path / "release/lib/00").read_bytes() == CONTENTS["lib/00"]
    proxies[0].send_signal(fault)
    assert read_concurrently(mounts) == [expected] * len(mounts)


def test_the_cache_survives_a_kill_and_repairs_damage(cluster, expected, upstream):
    proxy = cluster.start_proxy(allowed=[upstream])
    assert read_concurrently([cluster.start_mount(sources=[upstream])]) == [expected]
    proxy.kill()
    largest = max(proxy.directory.iterdir(), key=lambda path: path.stat().st_size)
    with open(largest, "r+b") as file:
        file.seek(largest.stat().st_size // 2)
        file.write(b"damage")
    upstream.request_counts.clear()
    proxy.start()
    assert read_concurrently([cluster.start_mount(sources=[upstream])]) == [expected]
    assert len(upstream.get_object_request_counts()) in (1, 2)


def test_a_cache_smaller_than_the_job_stays_within_its_limit(cluster, expected):
    proxy = cluster.start_proxy("--cache-size", "10M")
    assert read_concurrently([cluster.start_mount() for _ in range(2)]) == [expected] * 2
    assert sum(path.stat().st_size for path in proxy.directory.iterdir()) <= 10 << 20
    assert proxy.stop() == 0


def test_bad_options_name_their_cause(cluster, expected):
    proxy = cluster.start_proxy()
    allow = ["--allow", cluster.origin.url]
    unused_directory = cluster.directory / "unused"
    for arguments, message in [
        ([unused_directory, "--listen", "127.0.0.1:0"], "--allow"),
        ([unused_directory, "--listen", "3128", *allow], "HOST:PORT"),
        ([unused_directory, "--listen", "127.0.0.1:0", "--allow", "ftp://host"], "scheme"),
        ([unused_directory, "--listen", f"127.0.0.1:{proxy.port}", *allow], "already in use"),
        ([unused_directory, "--listen", "127.0.0.1:0", *allow, "--ca-file", "absent"], "absent"),
        ([proxy.directory, "--listen", "127.0.0.1:0", *allow], "in use by another process"),
        ([cluster.trust_key, "--listen", "127.0.0.1:0", *allow], str(cluster.trust_key)),
    ]:
        result = run_zenith("proxy", *arguments, expected_exit_code=None, timeout=60)
        assert result.returncode in (1, 2) and message in result.stderr


@pytest.mark.real_time
def test_hot_packs_spread_to_siblings_without_crossing_the_wan_again(cluster, expected, upstream):
    proxies = link_siblings([cluster.start_proxy(allowed=[upstream]) for _ in range(3)],
                            "--hot-rate=1")
    wait_for_root_catalogs(proxies, upstream)
    mounts = [cluster.start_mount("--no-prefetch", sources=[upstream]) for _ in range(8)]
    assert read_concurrently(mounts) == [expected] * len(mounts)
    assert sum(proxy.get_metric('zenith_proxy_object_requests_total{result="spread"}')
               for proxy in proxies) > 0
    assert sum(proxy.get_metric("zenith_proxy_sibling_bytes_total") for proxy in proxies) > 0
    counts = upstream.get_object_request_counts()
    assert sum(counts.values()) <= 1.05 * len(counts)


@pytest.mark.sanitizers
def test_peers_carry_the_bytes_and_their_failure_is_harmless(cluster, expected):
    proxy = cluster.start_proxy("--peer-threshold", "0")
    holders = [cluster.start_mount("--peer-listen", "127.0.0.1:0") for _ in range(2)]
    assert read_concurrently(holders) == [expected] * len(holders)
    last_mount, *mounts = [start_introduced_mount(cluster, "release/lib/00") for _ in range(5)]
    proxy.send_signal(signal.SIGSTOP)
    assert read_concurrently(mounts) == [expected] * len(mounts)
    proxy.send_signal(signal.SIGCONT)
    for index, mount in enumerate([*holders, *mounts]):
        mount.send_signal(signal.SIGSTOP if index % 2 else signal.SIGKILL)
    assert read_concurrently([last_mount]) == [expected]


def test_the_proxy_follows_an_upstream_that_answers_after_the_fetch_timeout(cluster):
    origin = cluster.start_origin()
    revision = cluster.publish({"file": "content"}, "/release")["revision"]
    with FaultRelay(origin.port) as relay:
        relay.rewrite = lambda path, *reply: time.sleep(6) or reply
        proxy = cluster.start_proxy(allowed=[relay])
        wait_until(lambda: any(upstream["revision"] == revision
                               for upstream in get_status(proxy)["upstreams"]), timeout=60)
