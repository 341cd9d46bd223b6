"""Failures that other content-addressed filesystems have had in their clients and caches."""

import contextlib
import http.client
import os
import shutil

import pytest

from harness import wait_until
from harness.peers import start_introduced_mount
from harness.traces import encode_varints

from .relay import LOOPBACK_HOST
from .scenario import (
    MIB, assert_files_match, generate_files, invert_bytes, list_object_paths, read_or_fail_with_eio,
)

FILES = generate_files(seed=2, file_count=6, file_size=MIB)


def invert_large_files(directory):
    paths = [path for path in directory.rglob("*")
             if path.is_file() and path.stat().st_size > 50_000]
    assert paths
    for path in paths:
        with path.open("r+b") as file:
            file.write(invert_bytes(path.read_bytes()))


def test_replayed_manifest_is_ignored_also_after_a_restart(cluster, start_relay):
    relay = start_relay(cluster.start_origin())
    cluster.publish({"file": "old"}, "release")
    old_manifest = cluster.origin.fetch("manifest")
    revision = cluster.publish({"file": "new"}, "release")["revision"]
    mount = cluster.start_mount(sources=[relay])
    assert (mount.path / "release/file").read_text() == "new"
    replays = []

    def replay_manifest(exchange):
        if exchange.is_manifest_request():
            exchange.status, exchange.reply_body = 200, old_manifest
            replays.append(exchange)

    relay.request_filters.append(replay_manifest)
    for stop_mount in (mount.stop, mount.kill):
        stop_mount()
        replays.clear()
        mount.start()
        wait_until(lambda: replays, "a manifest request")
        assert mount.get_revision() == revision
        assert (mount.path / "release/file").read_text() == "new"


def test_corrupt_proxy_cache_is_bypassed(running_cluster):
    running_cluster.publish(FILES, "release")
    assert_files_match(running_cluster.start_mount().path / "release", FILES)
    invert_large_files(running_cluster.proxies[0].directory)
    assert_files_match(running_cluster.start_mount().path / "release", FILES)


@pytest.mark.parametrize("proxy_count", [0, 1])
@pytest.mark.parametrize("corrupt_index", [0, 1])
def test_corrupt_replica_is_bypassed(cluster, start_relay, corrupt_index, proxy_count):
    cluster.start_origin(replica_count=2)
    cluster.publish(FILES, "release")
    relays = [start_relay(replica) for replica in cluster.replicas]
    relays[corrupt_index].reply_filters.append(
        lambda exchange: setattr(exchange, "reply_body", invert_bytes(exchange.reply_body)))
    relays[1 - corrupt_index].round_trip_s = 0.05  # Latency ranking prefers the corrupt replica.
    for _ in range(proxy_count):
        cluster.start_proxy(allowed=relays)
    assert_files_match(cluster.start_mount(sources=relays).path / "release", FILES)


def corrupt_manifest(exchange):
    if exchange.is_manifest_request():
        exchange.reply_body = exchange.reply_body.replace(b"\npublished ", b"\npublished 1")


@pytest.mark.parametrize("corrupt_index", [0, 1])
def test_new_mount_bypasses_a_proxy_that_corrupts_manifests(cluster, start_relay, corrupt_index):
    cluster.start_origin(replica_count=3)
    cluster.publish({"file": "content"}, "release")
    relays = [start_relay(cluster.start_proxy()) for _ in range(2)]
    relays[corrupt_index].reply_filters.append(corrupt_manifest)
    for _ in range(3):
        assert (cluster.start_mount(proxies=relays).path / "release/file").read_text() == "content"


def announce_peer(proxy, object_paths, peer_port):
    """Tells `proxy` that the peer on `peer_port` holds the objects. Returns its inventory."""
    sizes = {int.from_bytes(bytes.fromhex(path.parent.name + path.name)[:8], "little"):
             path.stat().st_size for path in object_paths}
    with contextlib.closing(http.client.HTTPConnection(LOOPBACK_HOST, proxy.port)) as connection:
        connection.request("POST", "/peers", encode_varints(peer_port, 0, len(sizes), *sizes))
        assert connection.getresponse().status == 200
    return encode_varints(len(sizes), len(sizes)) + b"".join(
        encode_varints(key, 0, size) for key, size in sizes.items())


def test_peer_that_sends_wrong_blocks_is_bypassed(cluster, start_relay):
    origin = cluster.start_origin()
    cluster.publish(FILES, "release")
    cluster.publish({"file": "content"}, "first")
    cluster.publish({"file": "content"}, "first")
    proxy = cluster.start_proxy("--peer-threshold", "0")
    peer, requests = start_relay(origin), []
    inventory = announce_peer(proxy, list_object_paths(origin.directory), peer.server_port)

    def send_wrong_blocks(exchange):
        if not exchange.request_body:
            exchange.status, exchange.reply_headers, exchange.reply_body = 200, {}, inventory
            return
        sizes = [int(line.split()[1]) for line in exchange.request_body.splitlines()]
        exchange.status, exchange.reply_body = 200, bytes(sum(sizes))
        exchange.reply_headers = {"Zenith-Included-Blocks": "1" * len(sizes)}
        requests.append(exchange)

    peer.request_filters.append(send_wrong_blocks)
    mount = start_introduced_mount(cluster, "first/file")
    assert_files_match(mount.path / "release", FILES)
    wait_until(lambda: requests, "a request to the peer")


def deny_access(exchange):
    exchange.status, exchange.reply_headers, exchange.reply_body = 403, {}, b"<html>denied</html>"


def shorten_body(exchange):
    exchange.reply_body = exchange.reply_body[:100]


def repeat_body(exchange):
    exchange.reply_body = invert_bytes(exchange.reply_body) * 4


@pytest.mark.parametrize("proxy_count", [0, 1])
@pytest.mark.parametrize("damage_reply", [deny_access, shorten_body, repeat_body])
def test_bad_reply_becomes_eio_and_is_not_cached(cluster, start_relay, damage_reply, proxy_count):
    relay = start_relay(cluster.start_origin())
    cluster.publish(FILES, "release")
    for _ in range(proxy_count):
        cluster.start_proxy(allowed=[relay])
    directory = cluster.start_mount("--timeout", "3s", sources=[relay]).path / "release"
    assert sorted(os.listdir(directory)) == sorted(FILES)
    relay.reply_filters.append(damage_reply)
    assert read_or_fail_with_eio(directory / "file-0") is None
    relay.reply_filters.clear()
    assert_files_match(directory, FILES)


def test_missing_catalog_is_eio_and_not_an_absent_file(cluster):
    cluster.start_origin()
    files = generate_files(seed=3, file_count=5000, file_size=10)
    cluster.publish(files, "release")
    mount = cluster.start_mount("--timeout", "3s")
    saved = {path: path.read_bytes() for path in list_object_paths(cluster.origin.directory)}
    for path in saved:
        path.unlink()
    assert read_or_fail_with_eio(mount.path / "release/file-4000") is None
    for path, content in saved.items():
        path.write_bytes(content)
    assert_files_match(mount.path / "release", files)


def test_caches_on_disks_smaller_than_their_quota_keep_working(mount_small_disk, cluster):
    files = generate_files(seed=4, file_count=48, file_size=MIB)
    cluster.start_origin()
    cluster.publish(files, "release")
    mount_small_disk(cluster.directory / "proxy0", 8 * MIB)
    mount_small_disk(cluster.directory / "mount0.cache", 4 * MIB)
    cluster.start_proxy("--cache-size", "100G")
    assert_files_match(cluster.start_mount("--cache-size", "100G").path / "release", files)


def test_huge_directory_is_listed_with_a_tiny_cache(mount_small_disk, cluster):
    files = {f"{index:0100}": str(index) for index in range(40_000)}
    cluster.start_origin()
    cluster.publish(files, "release")
    mount_small_disk(cluster.directory / "mount0.cache", MIB // 4)
    assert sorted(os.listdir(cluster.start_mount().path / "release")) == sorted(files)


def test_mount_works_after_every_process_was_killed(running_cluster):
    cluster = running_cluster
    cluster.publish(FILES, "first")
    mount = cluster.start_mount()
    assert_files_match(mount.path / "first", FILES)
    nodes = [cluster.origin, *cluster.replicas, *cluster.proxies, mount]
    for node in nodes:
        node.kill()
    for node in nodes:
        node.start()
    mount.wait_for_revision(cluster.publish(FILES, "second")["revision"])
    assert_files_match(mount.path / "second", FILES)


def test_cache_that_is_corrupted_or_deleted_only_costs_a_refetch(running_cluster):
    running_cluster.publish(FILES, "release")
    mount = running_cluster.start_mount()
    assert_files_match(mount.path / "release", FILES)
    mount.stop()
    invert_large_files(mount.cache_directory)
    assert_files_match(mount.start().path / "release", FILES)
    mount.restart()
    shutil.rmtree(mount.cache_directory)
    assert_files_match(mount.path / "release", FILES)
