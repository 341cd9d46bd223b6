"""No writer of objects on a server or proxy brings purged content back."""

import collections
import contextlib
import re
import shutil
import threading
import time
import urllib.error
from pathlib import Path

import pytest

from harness import find_free_port, wait_until, write_tree
from harness.fault_relay import FaultRelay
from harness.replication import EXIT_UNCONFIRMED, create_origin, start_group
from harness.repositories import get_status, wait_for_voters
from harness.static_server import serve_directory
from harness.stored_copies import list_copies
from test_purge import RELEASE, SECRET, assert_no_copies, purge
from test_purge_remnants import (
    block_sweep, expire_secret, hold_download, publish_secret, wait_for_request,
)
from test_upload_copies import LARGE_CONTENT, publish_large

ROOT = Path(__file__).parent.parent
WRITE_CALL = re.compile(
    r"\b(?:objects_?|objects\(\)|store_?|disk_)(?:\.|->)Put\w*\(|\.StoreFetchedObject\("
    r"|\b(?:cache|entries|log)_\.Store\(|RenameFile\(staging_path")
# For each call that stores an object, the test in which it meets a purge. None: the call stores
# only what its own commit has built.
WRITERS = {
    "origin/committer.cc": [None, None],
    "origin/initialize.cc": [None],
    "origin/tree_verifier.cc": ["OnlyAnOverlappingPublishCannotUploadTheContentInAnotherPack"],
    "proxy/miss_collapser.cc": ["test_purge_is_not_reported_while_no_upstream_can_deny_a_pack"],
    "proxy/parts/part_cache.cc": ["test_pack_from_a_lagging_mirror_is_erased_while_that_still_lags",
                                  "test_a_range_that_arrives_after_its_purge_is_not_cached"],
    "proxy/proxy_cache.cc": ["APurgeErasesOnlyAfterTheWritesInProgressHaveEnded"],
    "replica/check_target.cc": ["test_repair_command_that_overlaps_a_purge_stores_nothing"],
    "replica/copy_service.cc": ["test_copy_that_overlaps_a_purge_stores_nothing"],
    "replica/object_repairer.cc": ["test_repair_of_a_purged_pack_stores_nothing"],
    "replica/repository.cc": ["test_repair_that_overlaps_a_purge_stores_nothing",
                              "test_copy_that_overlaps_a_purge_stores_nothing",
                              "test_sync_that_overlaps_a_purge_leaves_nothing"],
    "store/disk_cache.cc": ["AReadThatOverlapsAnErasureDoesNotStoreItsEntryAgain"] * 3,
}


def test_every_writer_has_a_test():
    call_counts = collections.Counter()
    sources = [path for directory in ("origin", "replica", "proxy")
               for path in (ROOT / "src" / directory).rglob("*.cc")]
    for path in [*sources, ROOT / "src/store/disk_cache.cc"]:
        if not path.name.endswith("_test.cc") and path.parent.name != "testing":
            calls = WRITE_CALL.findall(path.read_text())
            call_counts[str(path.relative_to(ROOT / "src"))] = len(calls)
    assert +call_counts == {name: len(tests) for name, tests in WRITERS.items()}
    test_files = [*(ROOT / "src").rglob("*_test.cc"), *(ROOT / "tests").glob("test_*.py")]
    names = {name for path in test_files
             for name in re.findall(r"^(?:def |TEST\w*\(\w+,\s*)(\w+)", path.read_text(), re.M)}
    assert {name for tests in WRITERS.values() for name in tests} - names == {None}


@pytest.mark.parametrize("is_expired", [False, True])
def test_sync_that_overlaps_a_purge_leaves_nothing(cluster, tmp_path, is_expired):
    origin, source, pack = publish_secret(cluster, tmp_path)
    with hold_download(origin, pack) as (relay, release):
        mirror = cluster.start_replica(upstreams=[relay])
        wait_for_request(relay, pack)
        purge(cluster, *expire_secret(cluster, source) if is_expired else ["app/etc/licence"])
        release()
        purge(cluster, "--server", mirror.url, "--timeout=2m")
    assert_no_copies([mirror], SECRET)


def test_copy_that_overlaps_a_purge_stores_nothing(cluster):
    """The origin has collected the packs, so the purge lists none."""
    replica, *_ = start_group(cluster)
    held_paths, is_released = [], threading.Event()

    def hold_first_large_response(path, status, body):
        if len(body) > 1 << 20 and not held_paths:
            held_paths.append(path)
            is_released.wait()
        return status, body

    with FaultRelay(cluster.origin.port) as relay, contextlib.ExitStack() as stack:
        stack.callback(is_released.set)
        replica.arguments[replica.arguments.index("--upstream") + 1] = relay.url
        wait_for_voters([replica.restart()])
        wait_until(lambda: get_status(replica)["upstreams"][0]["revision"] is not None)
        relay.rewrite = hold_first_large_response
        replica.wait_for_revision(publish_large(cluster))
        cluster.run_publisher_command("rm", "large")
        for _ in range(2):
            cluster.run_publisher_command("gc", "--keep=0", "--grace=0")
        purge(cluster, "--content", cluster.directory / "large/data", "--timeout=2m")
        is_released.set()
        time.sleep(1)  # The copy may have timed out, so no event shows its end.
        replica.stop()
    assert_no_copies([replica], *(LARGE_CONTENT[offset:][:64] for offset in (0, 3 << 19, -64)))


def test_repair_of_a_purged_pack_stores_nothing(cluster, tmp_path):
    origin, _, pack = publish_secret(cluster, tmp_path)
    content = pack.read_bytes()
    with FaultRelay(origin.port) as relay:
        replica = cluster.start_replica(upstreams=[relay])
        purge(cluster, "app/etc/licence", "--server", replica.url, "--timeout=2m")
        # The upstream still delivers the pack, and the replica finds a corrupt copy.
        relay.rewrite = lambda path, *reply: (200, content) if pack.name in path else reply
        stored_pack = replica.directory / pack.relative_to(origin.directory)
        stored_pack.parent.mkdir(exist_ok=True)
        stored_pack.write_bytes(b"torn")
        wait_until(lambda: not stored_pack.exists() or list_copies(replica.directory, SECRET))
    assert_no_copies([replica], SECRET)


def test_replica_relays_nothing_from_a_source_that_has_not_swept(cluster, tmp_path):
    origin, source, pack = publish_secret(cluster, tmp_path)
    upstream = cluster.start_replica()
    upstream.wait_for_revision(1)
    with block_sweep(upstream), FaultRelay(upstream.port) as relay:
        mirror = cluster.start_replica(upstreams=[relay])
        purge(cluster, *expire_secret(cluster, source), "--server", mirror.url, "--timeout=2m")
        relay.rewrite = lambda path, *reply: reply if "/objects/" in path else (503, b"")
        cluster.run_publisher_command("tag", "later", origin.get_revision())
        upstream.wait_for_revision(origin.get_revision())
        with pytest.raises(urllib.error.HTTPError):
            mirror.fetch(pack.relative_to(origin.directory))
        assert list_copies(upstream.directory, SECRET)


def test_replica_relays_nothing_from_a_web_server_after_a_purge(cluster, tmp_path):
    origin, source, pack = publish_secret(cluster, tmp_path)
    shutil.copytree(origin.directory / "objects", tmp_path / "copy/objects")
    with serve_directory(tmp_path / "copy") as url:
        mirror = cluster.start_replica("--upstream", url)
        purge(cluster, *expire_secret(cluster, source), "--server", mirror.url, "--timeout=2m")
        with pytest.raises(urllib.error.HTTPError):
            mirror.fetch(pack.relative_to(origin.directory))


def test_second_purge_does_not_cover_up_a_pack_that_the_first_has_yet_to_sweep(cluster, tmp_path):
    origin, source, pack = publish_secret(cluster, tmp_path)
    content, mirror = pack.read_bytes(), cluster.start_replica()
    mirror.wait_for_revision(1)
    mirror.stop()
    arguments = expire_secret(cluster, source)
    (tmp_path / "token").write_bytes(b"another secret")
    with block_sweep(origin):
        purge(cluster, *arguments, "--timeout=0", expected_exit_code=EXIT_UNCONFIRMED)
        pack.write_bytes(content)  # As from a backup.
        cluster.run_publisher_command("purge", "--content", tmp_path / "token", "--timeout=0",
                                      expected_exit_code=None)
    purge(cluster, "--content", tmp_path / "token", "--server", mirror.start().url, "--timeout=2m")
    assert_no_copies([origin, mirror], SECRET)


def test_origin_does_not_fetch_a_purged_pack_that_a_replica_misses(cluster, tmp_path):
    ports = [find_free_port() for _ in range(2)]
    with contextlib.ExitStack() as stack:
        source_relay = stack.enter_context(FaultRelay(ports[0]))
        urls = [source_relay.url, f"http://127.0.0.1:{ports[1]}"]
        origin = cluster.origin = create_origin(cluster, urls).start()
        relays = [stack.enter_context(FaultRelay(origin.port)) for _ in ports]
        source, failing_replica = replicas = [cluster.start_replica(upstreams=[relay], port=port)
                                              for relay, port in zip(relays, ports)]
        wait_for_voters(replicas)
        relays[1].rewrite = lambda path, status, body: (404 if len(body) > 90_000 else status, body)
        release = write_tree(tmp_path / "app", RELEASE)
        cluster.run_publisher_command("publish", release, "--path=app")
        source.wait_for_revision(origin.get_revision())
        wait_until(lambda: get_status(failing_replica).get("missing_object"), "the failed sync")
        [(pack, _)] = list_copies(origin.directory, SECRET)
        for relay in relays:
            relay.is_cut = True
        purge(cluster, "app/etc/licence", "--timeout=1s", expected_exit_code=EXIT_UNCONFIRMED)
        wait_for_request(source_relay, pack)
        for relay in relays:
            relay.rewrite, relay.is_cut = lambda path, *reply: reply, False
        purge(cluster, "--timeout=2m")
    assert_no_copies([origin, *replicas], SECRET)
