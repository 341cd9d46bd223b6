"""Purged content stays deleted across checks, repairs, restores, crashes and downgrades."""

import concurrent.futures
import contextlib
import os
import random
import re
import subprocess
import urllib.error
import urllib.request

import pytest

from harness import ZENITH_BINARY, run_zenith, wait_until, write_tree
from harness.fault_relay import FaultRelay
from harness.replication import start_group
from harness.repositories import (
    check_directory, find_largest_object, get_status, list_objects, wait_for_voters,
    wait_until_ready,
)
from harness.stored_copies import list_copies
from test_purge import (
    KEPT_FILES, RELEASE, SECRET, assert_no_copies, purge, read_files, start_job,
)


def publish_secret(cluster, tmp_path):
    """Starts the origin, and returns it, the source directory and the secret's pack."""
    origin = cluster.start_origin()
    source = write_tree(tmp_path / "release", RELEASE)
    cluster.publish(source, "app")
    [(pack, _)] = list_copies(origin.directory, SECRET)
    return origin, source, pack


def expire_secret(cluster, source):
    """Returns the arguments of a purge that finds no pack, since the origin has collected it."""
    cluster.run_publisher_command("rm", "app")
    for _ in range(2):
        cluster.run_publisher_command("gc", "--keep=0", "--grace=0")
    return ["--content", source / "etc/licence"]


@contextlib.contextmanager
def hold_download(server, pack):
    """Yields a relay to `server`, and a function that delivers its delayed responses for `pack`."""
    read_end, write_end = os.pipe()

    def wait_for_release(path, status, body):
        if pack.name in path:
            os.read(read_end, 1)
        return status, body

    with FaultRelay(server.port) as relay, open(write_end, "wb") as release:
        relay.rewrite = wait_for_release
        yield relay, release.close


@contextlib.contextmanager
def block_sweep(server):
    """A sweep first empties this directory of files, and fails on a subdirectory."""
    directory = server.directory / "state/check-staging/directory"
    directory.mkdir(parents=True)
    yield
    directory.rmdir()


def fail_held_download(relay, pack):
    wait_for_release = relay.rewrite
    relay.rewrite = lambda path, *reply: (
        (404, wait_for_release(path, *reply)[1]) if pack.name in path else reply)


def wait_for_request(relay, pack):
    wait_until(lambda: any(pack.name in path for path in relay.paths), "the download")


@pytest.mark.parametrize("has_download_failure", [False, True])
@pytest.mark.parametrize("is_expired", [False, True])
def test_repair_command_that_overlaps_a_purge_stores_nothing(
        cluster, tmp_path, is_expired, has_download_failure):
    origin = cluster.start_origin()
    source = write_tree(tmp_path / "release", RELEASE)
    cluster.publish(source, "app")
    mirror = cluster.start_replica()
    mirror.wait_for_revision(1)
    mirror.arguments[mirror.arguments.index("--upstream") + 1] = mirror.url
    cluster.replicas.clear()
    [(pack, _)] = list_copies(origin.directory, SECRET)
    content = pack.read_bytes()
    try:
        with hold_download(mirror.restart(), pack) as (relay, release):
            if has_download_failure:
                fail_held_download(relay, pack)
            pack.unlink()
            command = [ZENITH_BINARY, "check", origin.directory, "--repair-from", relay.url]
            with subprocess.Popen(command) as check:
                wait_for_request(relay, pack)
                pack.write_bytes(content)
                arguments = expire_secret(cluster, source) if is_expired else ["app/etc/licence"]
                purge(cluster, *arguments)
                release()
            assert check.returncode == 0
    finally:
        mirror.stop()
    assert_no_copies([origin], SECRET)


@pytest.mark.parametrize("is_expired", [False, True])
def test_repair_that_overlaps_a_purge_stores_nothing(cluster, tmp_path, is_expired):
    origin, source, pack = publish_secret(cluster, tmp_path)
    content = pack.read_bytes()
    with FaultRelay(origin.port) as relay:
        replica = cluster.start_replica(upstreams=[relay])
        replica.wait_for_revision(1)
        # The upstream is out of the replica's reach for this pack, and later has not purged it.
        relay.rewrite = lambda path, status, body: (503 if pack.name in path else status, body)
        (replica.directory / pack.relative_to(origin.directory)).unlink()
        cluster.replicas.clear()
        try:
            with pytest.raises(OSError):
                replica.fetch(pack.relative_to(origin.directory))
            wait_until(lambda: get_status(replica)["damaged_objects"], "the corruption mark")
            arguments = expire_secret(cluster, source) if is_expired else ["app/etc/licence"]
            purge(cluster, *arguments, "--server", replica.url, "--timeout=2m")
            relay.rewrite = lambda path, *reply: (200, content) if pack.name in path else reply
            with contextlib.suppress(OSError):
                replica.fetch(pack.relative_to(origin.directory))
            assert_no_copies([replica], SECRET)
        finally:
            replica.stop()


@pytest.mark.parametrize("uses_gc", [False, True])
def test_check_that_overlaps_a_purge_reports_no_damage(cluster, uses_gc):
    origin = cluster.start_origin()
    cluster.publish(RELEASE, "app")
    [(pack, _)] = list_copies(origin.directory, SECRET)
    with hold_download(origin, pack) as (relay, release):
        fail_held_download(relay, pack)
        with subprocess.Popen([ZENITH_BINARY, "check", relay.url]) as check:
            wait_for_request(relay, pack)
            if uses_gc:
                for command in (["rm", "app"], ["gc", "--keep=0", "--grace=0"]):
                    cluster.run_publisher_command(*command)
            else:
                purge(cluster, "app/etc/licence")
            release()
        assert check.returncode == 0


def test_check_that_overlaps_a_collection_without_an_expiry_reports_no_damage(cluster):
    origin = cluster.start_origin()
    cluster.publish(RELEASE, "app")
    manifest = (origin.directory / "manifest").read_text()
    index_hash = re.search(r"^revision-index (\w+)", manifest, re.MULTILINE)[1]
    index = origin.directory / "objects" / index_hash[:2] / index_hash[2:]
    with hold_download(origin, index) as (relay, release):
        fail_held_download(relay, index)
        with subprocess.Popen([ZENITH_BINARY, "check", relay.url]) as check:
            wait_for_request(relay, index)
            cluster.publish({"file": "later"}, "next")
            cluster.run_publisher_command("gc", "--grace=0")
            assert not index.exists()
            release()
        assert check.returncode == 0


def test_purge_removes_the_staging_file_of_a_killed_repair_command(cluster, tmp_path):
    origin, _, pack = publish_secret(cluster, tmp_path)
    mirror = cluster.start_replica()
    mirror.wait_for_revision(1)
    mirror.stop()
    (mirror.directory / pack.relative_to(origin.directory)).unlink()
    subprocess.run(["strace", "-f", "-o", "/dev/null", "-e", "inject=fsync,fdatasync:signal=KILL",
                    ZENITH_BINARY, "check", mirror.directory, "--repair-from", origin.url])
    assert list_copies(mirror.directory / "state", SECRET)
    purge(cluster, "app/etc/licence", "--server", mirror.start().url, "--timeout=2m")
    assert_no_copies([mirror], SECRET)


def test_restore_over_the_directory_purges_again(running_cluster, tmp_path):
    cluster = running_cluster
    (replica,) = cluster.replicas
    source = write_tree(tmp_path / "release", RELEASE)
    cluster.publish(source, "app")
    replica.stop()
    subprocess.run(["tar", "-C", replica.directory, "-cf", tmp_path / "backup", "."], check=True)
    replica.start()
    purge(cluster, *expire_secret(cluster, source), "--timeout=2m")
    replica.stop()
    subprocess.run(["tar", "-C", replica.directory, "-xf", tmp_path / "backup"], check=True)
    replica.start()
    purge(cluster, "--timeout=2m")
    assert_no_copies([replica], SECRET)


def test_proxy_erases_a_pack_whose_cache_record_was_lost(running_cluster):
    cluster = running_cluster
    (proxy,) = cluster.proxies
    cluster.publish(RELEASE, "app")
    mount = cluster.start_mount()
    assert (mount.path / "app/etc/licence").read_bytes() == SECRET
    mount.stop()
    wait_until(lambda: list_copies(proxy.directory, SECRET), "the cached pack")
    proxy.kill()
    for path in proxy.directory.rglob("*.cache-index"):
        os.truncate(path, len(b"zenith cache index v1\n"))
    proxy.start()
    purge(cluster, "app/etc/licence", "--timeout=2m")
    assert_no_copies([proxy], SECRET)


KEY = random.Random(7).randbytes(1700)
SEGMENT_BYTES = 8 << 20


@pytest.mark.parametrize("prefix_size, zero_count, suffix_size", [
    (0, 128 << 10, 0), (0, 128 << 10, 5000), (SEGMENT_BYTES, 3000, 0)])
@pytest.mark.parametrize("key_size", [40, 1700])
def test_short_chunk_of_an_expired_file_is_purged(
        cluster, tmp_path, prefix_size, zero_count, suffix_size, key_size):
    origin = cluster.start_origin()
    generator, key = random.Random(8), KEY[:key_size]
    content = (generator.randbytes(prefix_size) + key + bytes(zero_count)
               + generator.randbytes(suffix_size))
    source = write_tree(tmp_path / "release", {**KEPT_FILES, "etc/keys": content})
    cluster.publish(source, "app", "--pack-size=256K")
    cluster.run_publisher_command("rm", "app/etc/keys")
    cluster.run_publisher_command("gc", "--keep=0")  # The grace period keeps the packs.
    assert list_copies(origin.directory, key)
    purge(cluster, "--content", source / "etc/keys")
    assert_no_copies([origin], key)
    assert read_files(cluster.start_mount().path / "app") == KEPT_FILES


@pytest.mark.parametrize("block_size", ["128K", "48K"])
def test_short_start_fragment_of_an_expired_file_is_purged(cluster, tmp_path, block_size):
    origin = cluster.start_origin()
    generator, token, page_offset = random.Random(9), KEY[:40], 2 << 20
    program = (generator.randbytes(300_000).ljust(page_offset + 3544, b"\0")
               + generator.randbytes(100) + token + generator.randbytes(600_000))
    kept_files = {"library": generator.randbytes(50_000), "data": generator.randbytes(2 << 20)}
    profile = (f"zenith-profile 1\n0 50000 50000 library\n"
               f"{page_offset} 4096 {len(program)} program\n")
    source = write_tree(tmp_path / "release",
                        {**kept_files, "program": program, ".zenith-profiles/job": profile})
    cluster.publish(source, "app", "--block-size", block_size)
    cluster.run_publisher_command("rm", "app/program")
    cluster.run_publisher_command("gc", "--keep=0")
    assert len(list_copies(origin.directory, token)) == 2
    purge(cluster, "--content", source / "program")
    assert_no_copies([origin], token)
    assert kept_files.items() <= read_files(cluster.start_mount().path / "app").items()


def test_start_pack_has_no_fragment_that_is_too_short_to_be_purged(cluster, tmp_path):
    origin = cluster.start_origin()
    generator, page_offset = random.Random(9), 2 << 20
    token = bytes(generator.randrange(1, 256) for _ in range(12))
    # The token begins a chunk, and ends the traced page.
    program = (generator.randbytes(300_000).ljust(page_offset + 4096 - len(token), b"\0")
               + token + generator.randbytes(600_000))
    kept_files = {"library": generator.randbytes(50_000), "data": generator.randbytes(2 << 20)}
    profile = (f"zenith-profile 1\n0 50000 50000 library\n"
               f"{page_offset} 4096 {len(program)} program\n")
    source = write_tree(tmp_path / "release",
                        {**kept_files, "program": program, ".zenith-profiles/job": profile})
    cluster.publish(source, "app")
    cluster.run_publisher_command("rm", "app/program")
    cluster.run_publisher_command("gc", "--keep=0")
    assert list_copies(origin.directory, token)
    purge(cluster, "--content", source / "program")
    assert_no_copies([origin], token)


def test_repeated_purge_keeps_the_relocations_of_the_first(cluster, tmp_path):
    origin, source, pack = publish_secret(cluster, tmp_path)
    content = pack.read_bytes()
    with start_job(cluster.start_mount("--no-prefetch"), 1) as read_file:
        purge(cluster, "--content", source / "etc/licence")
        pack.write_bytes(content)  # As if the origin had not deleted it yet.
        purge(cluster, "--content", source / "etc/licence")
        assert pack not in list_objects(origin.directory)
        assert {name: read_file(f"app/{name}") for name in KEPT_FILES} == KEPT_FILES


@pytest.mark.parametrize("is_published_again", [False, True])
def test_upgraded_origin_restores_the_purge_list(cluster, old_binary, is_published_again):
    origin = cluster.start_origin()
    replica = cluster.start_replica()
    cluster.publish({"licence": SECRET * 3}, "app")
    replica.stop()
    revision = purge(cluster, "app/licence")["origin_revision"]
    origin.binary = old_binary
    origin.restart()
    files = {"licence": SECRET * 3 if is_published_again else b"other"}
    source = write_tree(cluster.directory / "again", files)
    subprocess.run([old_binary, "publish", origin.url, source, "--path=again",
                    "--key", cluster.publisher_key], check=True)
    origin.binary = ZENITH_BINARY
    wait_until_ready(origin.restart())
    wait_until(lambda: get_status(origin)["purge_revision"], "the restored purge list")
    purge(cluster, "--revision", revision, "--server", replica.start().url, "--timeout=2m")
    assert bool(list_copies(replica.directory, SECRET)) == is_published_again
    assert check_directory(cluster, replica)["damaged"] == 0
    cluster.start_proxy()
    assert read_files(cluster.start_mount().path / "again") == files


def test_purge_whose_reply_is_lost_reports_an_unknown_outcome(cluster):
    origin = cluster.start_origin()
    cluster.publish(RELEASE, "app")
    with FaultRelay(origin.port) as relay:
        def cut_after_commit(path, *reply):
            relay.is_cut = origin.get_revision() > 1
            return reply

        relay.rewrite = cut_after_commit
        result = run_zenith("purge", relay.url, "app/etc/licence", "--retry-timeout=0",
                            "--key", cluster.publisher_key, expected_exit_code=None)
    assert result.returncode == 3 or "may or may not be committed" in result.stderr


def test_tag_mount_reads_cached_neighbours_of_a_purged_file_in_an_outage(cluster):
    origin = cluster.start_origin()
    cluster.publish(RELEASE, "app", "--tag", "production")
    mount = cluster.start_mount("--tag", "production", "--no-prefetch")
    assert read_files(mount.path / "app") == RELEASE
    purge(cluster, "app/etc/licence")
    wait_until(lambda: mount.get_status()["adopted_revision"] == origin.get_revision())
    for _ in range(2):
        mount.restart()
        assert not (mount.path / "app/etc/licence").exists()
    origin.stop()
    assert read_files(mount.path / "app") == KEPT_FILES


@pytest.mark.parametrize("is_absent", [False, True])
def test_purge_searches_a_pack_that_is_intact_only_on_a_replica(cluster, tmp_path, is_absent):
    (replica,) = start_group(cluster, 1)
    secret = random.Random(1).randbytes(600_000)
    source = write_tree(tmp_path / "release", {"library": "kept" * 1000, "secret": secret})
    cluster.publish(source, "app")
    cluster.run_publisher_command("rm", "app/secret")
    cluster.run_publisher_command("gc", "--keep=0", "--grace=0")
    replica.stop()
    pack = find_largest_object(cluster.origin)
    pack.unlink() if is_absent else pack.write_bytes(bytes(pack.stat().st_size))
    command = ["purge", "--content", source / "secret"]
    result = cluster.run_publisher_command(*command, "--timeout", "1s", expected_exit_code=1)
    assert pack.name in result.stderr
    wait_for_voters([replica.start()])
    cluster.run_publisher_command(*command)
    assert not any(list_copies(server.directory, secret) for server in (cluster.origin, replica))


def test_purge_fails_while_only_a_mirror_has_a_used_pack(cluster, tmp_path):
    origin, mirror = cluster.start_origin(), cluster.start_replica()
    # The deduplication index does not know a part of a file.
    cluster.publish({**KEPT_FILES, "etc/keys": b"key=" + KEY}, "app")
    cluster.run_publisher_command("rm", "app/etc/keys")
    cluster.run_publisher_command("gc", "--keep=0", "--grace=0")
    [(pack, _)] = list_copies(origin.directory, KEY)
    pack.unlink()

    def is_irreparable():
        with pytest.raises(urllib.error.HTTPError) as error:
            origin.fetch(pack.relative_to(origin.directory))
        return "Zenith-Irreparable" in error.value.headers

    wait_until(is_irreparable)
    (tmp_path / "key").write_bytes(KEY)
    command = ["purge", "--content", tmp_path / "key", "--server", mirror.url, "--timeout=2m"]
    assert "--repair-from" in cluster.run_publisher_command(*command, expected_exit_code=1).stderr
    run_zenith("check", origin.directory, "--repair-from", mirror.url)
    cluster.run_publisher_command(*command)
    assert_no_copies([origin, mirror], KEY)


def test_latest_purge_is_reported_after_its_revision_has_expired(cluster, tmp_path):
    publish_secret(cluster, tmp_path)
    revision = purge(cluster, "app/etc/licence")["origin_revision"]
    cluster.publish({"file": "later"}, "next")
    cluster.run_publisher_command("gc", "--keep=0")
    assert purge(cluster, "--revision", revision)["purge_revision"] == revision


def test_proxy_does_not_fetch_the_whole_list_again_at_each_purge(cluster):
    """The proxy prefetches each manifest's key list and root catalog, and repeats a request that
    stalls. So the relay stores both in the proxy first, with requests that have a query."""
    def store_objects_of_manifest(path, status, body):
        if not path.startswith("/manifest"):
            return status, body
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        for digest in re.findall(r"(?m)^(?:key-list|root) (\w+)", body.decode()):
            object_path = f"/objects/{digest[:2]}/{digest[2:]}"
            request = urllib.request.Request(f"{relay.url}{object_path}?unique=1",
                                             headers={"Cache-Control": "no-cache"})
            request.set_proxy(f"127.0.0.1:{started_proxy.result(timeout=60).port}", "http")
            opener.open(request, timeout=60).close()
            stored_paths.add(object_path)
        return status, body

    generator, started_proxy, stored_paths = random.Random(0), concurrent.futures.Future(), set()
    with FaultRelay(cluster.start_origin().port) as relay:
        relay.rewrite = store_objects_of_manifest
        proxy = cluster.start_proxy(allowed=[relay.url])
        started_proxy.set_result(proxy)
        for index in range(8):
            files = {f"file{number}": generator.randbytes(4000) for number in range(200)}
            cluster.publish(files, f"app{index}", "--block-size=4K")
            cluster.run_publisher_command("purge", f"app{index}/file0", "--quick",
                                          "--server", proxy.url, "--timeout=2m")
        paths = [path for path in relay.targets if path.startswith("/objects/") and "?" not in path]
        assert 0 < len(paths) == len(set(paths))
        assert stored_paths and stored_paths.isdisjoint(paths)


def test_smallest_chunk_of_a_large_expired_file_is_purged(cluster, tmp_path):
    origin = cluster.start_origin()
    tokens, options = [], []
    for seed in range(5):
        generator = random.Random(seed)
        clean_content, token = generator.randbytes(2_000_000), generator.randbytes(40)
        secret_content = clean_content[:500_000] + token + clean_content[500_040:]
        # The library keeps the pack that holds the only new chunk of `secret_content`.
        library = {"library": generator.randbytes(1000)}
        for files in ({"program": clean_content}, {"program": secret_content, **library}, library):
            cluster.publish(files, f"app{seed}", "--block-size=4K", "--force")
        (tmp_path / str(seed)).write_bytes(secret_content)
        tokens.append(token)
        options += ["--content", tmp_path / str(seed)]
    cluster.run_publisher_command("gc", "--keep=0")
    assert len(list_copies(origin.directory, *tokens)) == len(tokens)
    cluster.run_publisher_command("purge", *options)
    assert list_copies(origin.directory, *tokens) == []
