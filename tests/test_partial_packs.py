"""A proxy fetches and caches only the ranges of packs that traces name."""

import random

import pytest

from harness import run_zenith, wait_until
from harness.fault_relay import FaultRelay
from harness.siblings import is_cached
from harness.stored_copies import list_copies
from harness.traces import list_reads, post_report, wait_for_push
from test_purge import assert_no_copies, purge
from test_purge_remnants import hold_download, wait_for_request

# Incompressible, so that a server's files hold these bytes. One pack holds them all.
CONTENTS = {f"lib/{index}": random.Random(index).randbytes(200_000) for index in range(8)}
TRACED_NAMES = ["lib/1", "lib/5"]
PENDING_OBJECTS = "zenith_proxy_pending_objects"
REJECTED_PACKS = "zenith_proxy_rejected_packs_total"


def get_marker(name):
    return CONTENTS[name][1000:1064]


@pytest.fixture
def wan(cluster):
    """A relay to an origin that has published CONTENTS."""
    with FaultRelay(cluster.start_origin().port) as relay:
        cluster.publish(CONTENTS, "app/v1")
        yield relay


def start_proxy_and_push(cluster, wan, *options):
    proxy = cluster.start_proxy(*options, allowed=[wan])
    post_report(wan, list_reads("app/v1", CONTENTS, TRACED_NAMES), proxy)
    wait_for_push(cluster, proxy, "/app/v1")
    return proxy


def list_cached_names(proxy):
    return [name for name in CONTENTS if list_copies(proxy.directory, get_marker(name))]


def assert_reads_succeed(cluster, wan, names):
    mount = cluster.start_mount("--no-prefetch", "--no-trace-reports", sources=[wan])
    assert all((mount.path / "app/v1" / name).read_bytes() == CONTENTS[name] for name in names)


@pytest.mark.sanitizers
def test_a_push_moves_only_the_traced_files_and_a_purge_erases_them(cluster, wan):
    proxy = start_proxy_and_push(cluster, wan)
    wait_until(lambda: list_cached_names(proxy) == TRACED_NAMES, "only the traced files on disk")
    purge(cluster, "app/v1/lib/5", "--timeout=2m")
    assert_no_copies([proxy], get_marker("lib/5"))
    assert_reads_succeed(cluster, wan, CONTENTS.keys() - {"lib/5"})


@pytest.mark.parametrize("is_collected", [False, True])
def test_a_range_that_arrives_after_its_purge_is_not_cached(cluster, tmp_path, is_collected):
    origin = cluster.start_origin()
    cluster.publish(CONTENTS, "app/v1")
    [(pack, _)] = list_copies(origin.directory, get_marker("lib/5"))
    (tmp_path / "secret").write_bytes(CONTENTS["lib/5"])
    with hold_download(origin, pack) as (relay, release):
        proxy = cluster.start_proxy(allowed=[relay])
        post_report(relay, list_reads("app/v1", CONTENTS, TRACED_NAMES), proxy)
        wait_for_request(relay, pack)
        wait_until(lambda: proxy.get_metric(PENDING_OBJECTS) > 0, "the pending fetch")
        if is_collected:
            cluster.run_publisher_command("rm", "app")
            for _ in range(2):
                cluster.run_publisher_command("gc", "--keep=0", "--grace=0")
        purge(cluster, "--content", tmp_path / "secret", "--timeout=2m")
        release()
        wait_until(lambda: proxy.get_metric(PENDING_OBJECTS) == 0, "the end of the fetch")
        proxy.stop()
    assert_no_copies([proxy], get_marker("lib/5"))


def test_a_push_of_whole_packs_moves_the_other_files_too(cluster, wan):
    proxy = start_proxy_and_push(cluster, wan, "--whole-packs")
    wait_until(lambda: list_cached_names(proxy) == list(CONTENTS), "all files on disk")


def test_a_prefetch_completes_a_pack_of_which_the_proxy_has_ranges(cluster, wan):
    proxy = start_proxy_and_push(cluster, wan)
    run_zenith("prefetch", wan.url, "--path", "app/v1", "--trust", cluster.trust_key,
               "--proxy", proxy.url)
    pack = max(cluster.origin.directory.glob("objects/*/*"), key=lambda path: path.stat().st_size)
    assert is_cached(proxy, f"/{pack.relative_to(cluster.origin.directory)}", pack.read_bytes())


def test_a_worker_has_a_corrupt_range_replaced(cluster, wan):
    marker = get_marker("lib/5")
    wan.rewrite = lambda path, status, body: (status, body.replace(marker, marker[::-1]))
    proxy = start_proxy_and_push(cluster, wan)
    wait_until(lambda: list_copies(proxy.directory, marker[::-1]), "the corrupt range on disk")
    wan.rewrite = lambda path, status, body: (status, body)
    assert_reads_succeed(cluster, wan, TRACED_NAMES)
    assert proxy.get_metric(REJECTED_PACKS) > 0
    wait_until(lambda: list_copies(proxy.directory, marker), "the intact pack on disk")
    proxy.restart()
    assert_reads_succeed(cluster, wan, TRACED_NAMES)
    assert proxy.get_metric(REJECTED_PACKS) == 0


def test_a_corrupt_range_stays_with_the_intact_ones_until_the_pack_arrives(cluster, wan):
    marker = get_marker("lib/5")
    wan.rewrite = lambda path, status, body: (status, body.replace(marker, marker[::-1]))
    proxy = start_proxy_and_push(cluster, wan)
    wait_until(lambda: list_copies(proxy.directory, marker[::-1]), "the corrupt range on disk")
    first, mount = (
        cluster.start_mount("--no-prefetch", "--no-trace-reports", timeout, sources=[wan])
        for timeout in ("--timeout=4s", "--timeout=1m"))
    (mount.path / "app/v1/lib/1").stat()
    with pytest.raises(OSError):
        (first.path / "app/v1/lib/5").read_bytes()
    assert proxy.get_metric(REJECTED_PACKS) > 0
    cluster.origin.stop()
    assert (mount.path / "app/v1/lib/1").read_bytes() == CONTENTS["lib/1"]


def test_a_replay_hints_the_read_ahead_around_a_traced_page(cluster):
    library = random.Random(0).randbytes(24 << 20)
    page_offset = 21 << 20
    profile = f"zenith-profile 1\n0 1 1 a\n0 1 1 b\n{page_offset} 4096 {len(library)} library\n"
    cluster.start_origin()
    cluster.publish({"a": "a", "b": "b", "library": library, ".zenith-profiles/job": profile},
                    "app/v1", "--block-size=16K", "--no-start-packs")
    proxy = cluster.start_proxy()
    release = cluster.start_mount("--no-trace-reports").path / "app/v1"
    assert [(release / name).read_text() for name in "ab"] == ["a", "b"]
    for offset in (page_offset - 60_000, page_offset + 60_000):
        wait_until(lambda: list_copies(proxy.directory, library[offset:offset + 16]),
                   f"offset {offset} on the proxy's disk")
