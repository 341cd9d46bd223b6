"""The open bugs of site caches, failover and prefetching."""

import concurrent.futures
import contextlib
import re
import time
import types
from pathlib import Path

import pytest

from harness import Cluster, find_free_port, wait_until
from harness.counting_server import CountingServer
from harness.repositories import find_largest_object
from harness.third_party import run_nginx, run_nginx_cache
from history.conftest import start_relay  # noqa: F401
from history.test_freshness import ManifestCache
from test_purge_at_sites import CONTENT
from test_replay_counts import format_reads, generate_content

pytestmark = pytest.mark.xfail(reason="listed in docs/known-issues.md", strict=False)


@pytest.fixture
def short_lifetime_cluster(tmp_path):
    with contextlib.closing(Cluster(tmp_path / "cluster", "--lifetime", "1s")) as cluster:
        cluster.start_origin()
        yield cluster


@contextlib.contextmanager
def run_nginx_route(replica, directory):
    """Yields the arguments of start_mount for reading `replica` through nginx."""
    port = find_free_port()
    with run_nginx_cache([replica.port, find_free_port()], directory, port):
        yield {"sources": [replica], "proxies": [f"http://127.0.0.1:{port}"]}


def test_reads_behind_nginx_wait_for_a_slow_download(cluster, tmp_path):
    content = generate_content(0, 1_000_000)
    cluster.start_origin()
    cluster.publish({"file": content}, "release")
    port = find_free_port()
    slow_replica = types.SimpleNamespace(port=port, url=f"http://127.0.0.1:{port}")
    configuration = (f"server {{ listen 127.0.0.1:{port}; limit_rate 80k;"
                     f" location / {{ proxy_pass {cluster.origin.url}; }} }}")
    with (run_nginx(configuration, tmp_path / "replica", port),
          run_nginx_route(slow_replica, tmp_path / "cache") as route):
        paths = [cluster.start_mount("--timeout", "2s", **route).path / "release/file"
                 for _ in range(2)]
        with concurrent.futures.ThreadPoolExecutor() as executor:
            assert all(result == content for result in executor.map(Path.read_bytes, paths))


def test_reads_behind_nginx_wait_the_whole_timeout_for_the_first_byte(cluster, tmp_path):
    origin = cluster.start_origin()
    cluster.publish({"file": CONTENT}, "release")
    with (CountingServer(origin.directory) as replica,
          run_nginx_route(replica, tmp_path / "cache") as route):
        path = cluster.start_mount("--timeout", "14s", **route).path / "release/file"
        assert path.exists()
        replica.object_delay_seconds = 11
        assert path.read_bytes() == CONTENT


def test_reads_behind_nginx_fail_over_from_a_replica_that_closes_late(cluster, tmp_path):
    origin, port = cluster.start_origin(), find_free_port()
    cluster.publish({"file": CONTENT}, "release")
    pack = f"/{find_largest_object(origin).relative_to(origin.directory)}"
    with contextlib.ExitStack() as stack:
        replicas = [stack.enter_context(CountingServer(origin.directory)) for _ in range(2)]
        stack.enter_context(
            run_nginx_cache([replica.port for replica in replicas], tmp_path / "cache", port))
        route = {"sources": replicas, "proxies": [f"http://127.0.0.1:{port}"]}
        paths = [cluster.start_mount(**route).path / "release/file" for _ in range(8)]
        assert all(map(Path.exists, paths))
        for replica in replicas:
            replica.object_delay_seconds, replica.closes_object_requests = 3, True
        executor = stack.enter_context(concurrent.futures.ThreadPoolExecutor(len(paths)))
        results = executor.map(Path.read_bytes, paths)
        wait_until(lambda: any(replica.request_counts[pack] for replica in replicas))
        healthy = min(replicas, key=lambda replica: replica.request_counts[pack])
        healthy.object_delay_seconds, healthy.closes_object_requests = 0, False
        assert all(result == CONTENT for result in results)


@pytest.mark.real_time
def test_frozen_cache_of_a_static_server_without_timestamps_is_bypassed(
        short_lifetime_cluster, start_relay):  # noqa: F811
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


def test_short_lifetime_bounds_the_adoption_while_replicas_stall(
        short_lifetime_cluster, start_relay):  # noqa: F811
    cluster = short_lifetime_cluster
    *stalling, distant = relays = [start_relay(cluster.origin) for _ in range(4)]
    distant.round_trip_s = 0.2
    mount = cluster.start_mount(sources=relays)
    for relay in stalling:
        relay.request_filters.append(
            lambda exchange: exchange.is_object_request() and time.sleep(10))
    revision = cluster.publish({"file": "new"}, "release")["revision"]
    # The lifetime plus a sync interval of 1 s.
    wait_until(lambda: mount.get_revision() == revision, "the adoption", timeout=2)


def test_large_traces_fit_in_the_documented_memory(cluster):
    contents = {"bin/job": b"job", "lib/used": b"used"}
    prefix = "opt/spack/linux-almalinux9-x86_64_v3/gcc-13.2.0/analysis/lib/python3.12/site-packages"
    lines = [f"0 1 1 {prefix}/package{index // 500}/module{index}.py" for index in range(190_000)]
    profile = "\n".join(["zenith-profile 1", *format_reads(contents, contents), *lines, ""])
    releases = [f"release{index}" for index in range(8)]
    cluster.start_origin()
    for release in releases:
        cluster.publish({**contents, ".zenith-profiles/job": profile}, release)
    mount = cluster.start_mount()
    for release in releases:
        for name, content in contents.items():
            assert (mount.path / release / name).read_bytes() == content
        wait_until(lambda: f'replaying profile "{release}' in mount.read_log(), timeout=20)
    status = Path(f"/proc/{mount.get_status()['worker_pid']}/status").read_text()
    assert int(re.search(r"VmHWM:\s*(\d+)", status)[1]) * 1024 < 300_000_000
