"""Peer exchange between real mounts: racks, and workers and proxies of the last release."""

import itertools
import random
import signal

import pytest

from harness import run_zenith, wait_until
from harness.cluster import sum_metric

FILE_COUNT = 100
DOWNLOADED = "zenith_peer_downloaded_bytes_total"
FAR_DOWNLOADED = "zenith_peer_far_downloaded_bytes_total"
OPTIONS = ("--peer-listen", "127.0.0.1:0", "--no-prefetch")
CONTENTS = [random.Random(index).randbytes(140_000) for index in range(FILE_COUNT)]


@pytest.fixture
def proxy(cluster):
    cluster.start_origin()
    cluster.publish({str(index): content for index, content in enumerate(CONTENTS)}, "/release")
    return cluster.start_proxy("--peer-threshold", "0")


def get_metric(mount, name):
    return sum_metric(run_zenith("status", mount.path, "--metrics").stdout, name)


def start_mount(cluster, *options, binary=None):
    mount = cluster.start_mount(*OPTIONS, *options)
    if binary:
        replace_binary(mount, binary)
    return mount


def replace_binary(process, binary):
    process.stop()
    process.binary = binary
    process.start()


def assert_file_matches(mount, index):
    assert (mount.path / f"release/{index}").read_bytes() == CONTENTS[index]


def start_holder(cluster, *options, binary=None):
    holder = start_mount(cluster, *options, binary=binary)
    for index in range(FILE_COUNT):
        assert_file_matches(holder, index)
    return holder


def assert_peer_replaces_paused_proxy(reader, proxy):
    """No read waits for an introduction, so `reader` first reads files until it has one."""
    def read_next_file():
        assert_file_matches(reader, next(indexes) % (FILE_COUNT - 1))
        return get_metric(reader, "zenith_peer_inventories_total") > 0

    indexes = itertools.count()
    wait_until(read_next_file, "a peer's inventory")
    proxy.send_signal(signal.SIGSTOP)
    assert_file_matches(reader, FILE_COUNT - 1)
    proxy.send_signal(signal.SIGCONT)
    assert get_metric(reader, DOWNLOADED) >= len(CONTENTS[-1])


@pytest.mark.parametrize("racks, is_far", [
    ((), False), (("row 1", "row 1"), False), (("row 1", "row\n2"), True), (("row 1",), True)])
def test_racks_are_named_by_the_option_or_else_by_the_address(cluster, proxy, racks, is_far):
    options = [f"--rack={rack}" for rack in racks]
    start_holder(cluster, *options[:1])
    reader = start_mount(cluster, *options[1:])
    assert_peer_replaces_paused_proxy(reader, proxy)
    assert (get_metric(reader, FAR_DOWNLOADED) > 0) == is_far
    assert proxy.get_metric("zenith_proxy_peer_claims_total") > 0


@pytest.mark.parametrize("old_binary", ["0.4.0"], indirect=True)
@pytest.mark.parametrize("old_role", ["holder", "reader", "proxy"])
def test_blocks_are_exchanged_with_a_node_of_the_last_release(cluster, proxy, old_binary, old_role):
    if old_role == "proxy":
        replace_binary(proxy, old_binary)
    start_holder(cluster, binary=old_role == "holder" and old_binary)
    reader = start_mount(cluster, binary=old_role == "reader" and old_binary)
    assert_peer_replaces_paused_proxy(reader, proxy)
