"""Reads succeed while some source can deliver, however slowly, and the right hop is blamed."""

import concurrent.futures
import random
import subprocess
import sys
import time

import pytest

from harness import ZENITH_BINARY, wait_until

from .host_faults import HostFaults
from .network_faults import apply_link_fault
from .scenario import MIB, assert_files_match, generate_files

FILES = generate_files(1, 8, MIB)


@pytest.fixture
def origin(cluster):
    cluster.start_origin()
    cluster.publish(FILES, "/release")
    return cluster.origin


def limit_rate(link, bytes_per_second):
    """Limits each object response on `link`."""
    def throttle_reply(exchange):
        if exchange.is_object_request():
            exchange.throttle = lambda size: time.sleep(size / bytes_per_second)

    link.reply_filters.append(throttle_reply)


def list_unhealthy_sources(mount):
    status = mount.get_status()
    sources = status["proxies"] + status["replicas"]
    return [source["url"] for source in sources if not source["healthy"]]


def start_mount(cluster, links, uses_proxy, *options):
    proxies = [cluster.start_proxy(allowed=links)] if uses_proxy else []
    return cluster.start_mount(*options, sources=links, proxies=proxies)


def restart_with_host_faults(node, directory):
    faults = HostFaults(directory)
    faults.extend_environment("node", node.environment)
    node.restart()
    return faults


@pytest.mark.parametrize("uses_proxy", [False, True])
def test_a_backlog_outlasts_the_timeout(cluster, origin, start_relay, uses_proxy):
    link = start_relay(origin)
    directory = start_mount(cluster, [link], uses_proxy, "--timeout", "3s").path / "release"
    limit_rate(link, 400_000)
    with concurrent.futures.ThreadPoolExecutor(len(FILES)) as executor:
        contents = list(executor.map(lambda name: (directory / name).read_bytes(), FILES))
    assert contents == list(FILES.values())


@pytest.mark.parametrize("uses_proxy", [False, True])
def test_a_slow_replica_is_left_for_a_fast_one(cluster, origin, start_relay, uses_proxy):
    near, far = start_relay(origin), start_relay(origin)
    far.round_trip_s = 0.2
    mount = start_mount(cluster, [near, far], uses_proxy)
    limit_rate(near, 20_000)
    assert_files_match(mount.path / "release", FILES)
    assert list_unhealthy_sources(mount) == [near.url]


@pytest.mark.parametrize("hop", ["lan", "wan"])
def test_dropped_connections_are_replaced(cluster, origin, start_relay, hop):
    links = {"wan": start_relay(origin)}
    links["lan"] = start_relay(cluster.start_proxy(allowed=[links["wan"]]))
    mount = cluster.start_mount("--no-prefetch", sources=[links["wan"]], proxies=[links["lan"]])
    assert (mount.path / "release/file-0").read_bytes() == FILES["file-0"]
    with apply_link_fault("dropped_connections", "", [links[hop]], random.Random(1), []):
        assert_files_match(mount.path / "release", FILES)


@pytest.mark.real_time  # A source that pauses is rightly demoted too.
def test_a_proxy_that_serves_no_objects_is_blamed_and_later_restored(cluster, origin, start_relay):
    replicas = [start_relay(origin), start_relay(origin)]
    proxies = [start_relay(cluster.start_proxy(allowed=replicas)) for _ in range(2)]
    mount = cluster.start_mount(sources=replicas, proxies=proxies)

    def read_and_list_unhealthy():
        content = random.randbytes(10_000)
        mount.wait_for_revision(cluster.publish({"file": content}, "/next")["revision"])
        assert (mount.path / "next/file").read_bytes() == content
        return list_unhealthy_sources(mount)

    with apply_link_fault("half_dead_server", "", proxies[:1], random.Random(1), []):
        assert wait_until(read_and_list_unhealthy, "an unhealthy source") == [proxies[0].url]
        assert_files_match(mount.path / "release", FILES)
    wait_until(lambda: not read_and_list_unhealthy(), "the proxy to be healthy again")


def test_a_proxy_with_a_hung_disk_keeps_serving(cluster, origin, tmp_path):
    proxy = cluster.start_proxy()
    cluster.start_mount().stop()  # After its restart, the proxy has to read these objects.
    faults = restart_with_host_faults(proxy, tmp_path)
    with faults.hang_disk("node", proxy.directory):
        assert_files_match(cluster.start_mount().path / "release", FILES)
    wait_until(lambda: "completed no write" in proxy.read_log(), "a warning about the disk")


def test_a_server_is_found_at_its_new_address(cluster, origin, start_relay, tmp_path):
    link = start_relay(origin)
    link.assign_host_name()
    faults = restart_with_host_faults(cluster.start_proxy(allowed=[link]), tmp_path)
    mount = cluster.start_mount(sources=[link])
    faults.change_address(link)
    assert_files_match(mount.path / "release", FILES)


# Runs in a private network namespace. Only the second name server answers.
NAME_SERVER_SCRIPT = r"""
import functools, http.server, socket, subprocess, sys, threading
servers = [socket.socket(type=socket.SOCK_DGRAM) for _ in range(2)]
for index, server in enumerate(servers):
    server.bind((f"127.0.0.{index + 1}", 53))
def answer_queries():
    while True:
        query, client = servers[1].recvfrom(512)
        record = bytes.fromhex("c00c 0001 0001 0000003c 0004 7f000001") * (query[-3] == 1)
        header = bytes.fromhex(f"8180 0001 {bool(record):04x} 0000 0000")
        servers[1].sendto(query[:2] + header + query[12:] + record, client)
handler = functools.partial(http.server.SimpleHTTPRequestHandler, directory=sys.argv[1])
replica = http.server.ThreadingHTTPServer(("127.0.0.1", 80), handler)
for target in (answer_queries, replica.serve_forever):
    threading.Thread(target=target, daemon=True).start()
sys.exit(subprocess.run(sys.argv[2:]).returncode)
"""


def test_an_unresponsive_name_server_is_skipped_within_the_timeout(cluster, origin, tmp_path):
    configuration = tmp_path / "resolv.conf"
    configuration.write_text("nameserver 127.0.0.1\nnameserver 127.0.0.2\noptions timeout:30\n")
    setup = 'ip link set lo up && mount --bind "$0" /etc/resolv.conf && exec "$@"'
    result = subprocess.run(
        ["unshare", "-rnm", "sh", "-c", setup, configuration, sys.executable, "-c",
         NAME_SERVER_SCRIPT, origin.directory, ZENITH_BINARY, "cat", "http://replica.test",
         "/release/file-0", "--trust", cluster.trust_key], capture_output=True, timeout=120)
    assert result.stdout == FILES["file-0"], result.stderr
