"""Reads that wait behind the cache lock of nginx succeed while a replica works."""

import concurrent.futures
import contextlib
import types
from pathlib import Path

import pytest

from harness import find_free_port, wait_until
from harness.counting_server import CountingServer
from harness.repositories import find_largest_object
from harness.third_party import run_nginx, run_nginx_cache
from test_purge_at_sites import CONTENT
from test_replay_counts import generate_content

pytestmark = pytest.mark.real_time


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
