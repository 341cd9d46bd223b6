"""Peers that deliver random subsets late, damaged or not at all never change what a job reads."""

import random
import subprocess
import time
import urllib.request

from harness import find_free_port, run_zenith, write_tree
from harness.cluster import sum_metric
from harness.peers import start_introduced_mount
from harness.processes import TIMEOUT_SECONDS

from . import commands
from .relay import flip_random_bit
from .scenario import assert_files_match, list_object_paths
from .test_client_failures import announce_peer
from .test_read_methods import generate_release

PEER_COUNT = 4
MOUNT_COUNT = 2
FAILURE_PROBABILITY = 0.03


def fetch_block(port, line):
    """Returns the block that a line of a request names, or b"" if the worker lacks it."""
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    with opener.open(f"http://127.0.0.1:{port}/blocks", line, TIMEOUT_SECONDS) as response:
        return response.read()


def test_blocks_from_many_unreliable_sources_are_assembled_correctly(cluster, start_relay):
    generator, files, seeder_port = random.Random(0), generate_release(1), find_free_port()
    origin = cluster.start_origin()
    source = write_tree(cluster.directory / "release", files)
    cluster.publish(source, "app")
    cluster.publish({"file": "content"}, "first")
    seeder = cluster.start_mount("--peer-listen", f"127.0.0.1:{seeder_port}",
                                 proxies=[cluster.start_proxy()])
    assert_files_match(seeder.path / "app", files)
    proxy = cluster.start_proxy("--peer-threshold", "0")
    proxy_link = start_relay(proxy)
    proxy_link.round_trip_s = 0.05
    blocks_by_line = {}

    def answer_unreliably(exchange):
        exchange.status, exchange.reply_headers, exchange.reply_body = 200, {}, inventory
        if not exchange.request_body:
            return
        blocks = []
        for line in exchange.request_body.splitlines(keepends=True):
            blocks_by_line[line] = blocks_by_line.get(line) or fetch_block(seeder_port, line)
            blocks.append(blocks_by_line[line] if generator.random() < 0.8 else b"")
        exchange.reply_body = b"".join(blocks)
        exchange.reply_headers["Zenith-Included-Blocks"] = "".join(
            "1" if block else "0" for block in blocks)
        if generator.random() < FAILURE_PROBABILITY:
            exchange.reply_body = flip_random_bit(exchange.reply_body, generator)
        if generator.random() < FAILURE_PROBABILITY:
            exchange.cut_offset = len(exchange.reply_body) // 2
        time.sleep(generator.choice((0, 0, 0, 0.1)))

    peers = [start_relay(origin) for _ in range(PEER_COUNT)]
    downloaded_bytes = 0
    for seed in range(MOUNT_COUNT):
        for peer in peers:
            peer.request_filters[:] = [answer_unreliably]
            inventory = announce_peer(proxy, list_object_paths(origin.directory), peer.server_port)
        mount = start_introduced_mount(cluster, "first/file", proxies=[proxy_link])
        subprocess.run(
            commands.build_module_command("history.read_methods", mount.path / "app", source, seed),
            cwd=commands.TESTS_DIRECTORY, check=True, timeout=TIMEOUT_SECONDS)
        assert_files_match(mount.path / "app", files)
        assert mount.get_status()["restart_count"] == 0
        downloaded_bytes += sum_metric(run_zenith("status", mount.path, "--metrics").stdout,
                                       "zenith_peer_downloaded_bytes_total")
        mount.stop()
    assert downloaded_bytes > 0
