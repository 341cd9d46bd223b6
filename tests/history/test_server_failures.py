"""Failures that other content-addressed filesystems have had on their origins and replicas."""

import concurrent.futures
import itertools
import json
import shutil
from pathlib import Path

import pytest

from harness import Cluster, run_zenith, wait_until, write_tree

from .repository import Repository
from .scenario import (
    MIB, assert_files_match, generate_files, invert_bytes, list_misnamed_objects,
    list_missing_objects, list_object_paths, load_stored_manifest,
)

FILES = generate_files(seed=1, file_count=6, file_size=MIB)


def fail_with_not_found(exchange):
    exchange.status, exchange.reply_headers, exchange.reply_body = 404, {}, b""


def fail_with_server_error(exchange):
    exchange.status, exchange.reply_headers, exchange.reply_body = 503, {}, b""


def cut_body(exchange):
    exchange.cut_offset = len(exchange.reply_body) // 2


@pytest.mark.parametrize("fail", [fail_with_not_found, fail_with_server_error, cut_body])
def test_replica_withholds_manifest_while_any_one_object_fails(cluster, start_relay, fail):
    relay = start_relay(cluster.start_origin())
    cluster.publish({"old": "only an earlier revision has this file"}, "release")
    revision = cluster.publish(FILES, "release")["revision"]
    requests = []
    relay.reply_filters.append(requests.append)
    replica = cluster.start_replica("--sync-interval", "1s", upstreams=[relay])
    replica.wait_for_revision(revision)
    targets = {exchange.target for exchange in requests if exchange.is_object_request()}
    assert len(targets) > 5

    for target in sorted(targets):
        replica.stop()
        shutil.rmtree(replica.directory)
        failures = []

        def fail_target(exchange):
            if exchange.target == target:
                fail(exchange)
                failures.append(exchange)

        relay.reply_filters[:] = [fail_target]
        replica.start()
        wait_until(lambda: len(failures) >= 2, f"a retry of {target}")
        assert replica.get_revision() is None
        relay.reply_filters.clear()
        replica.wait_for_revision(revision)
        assert list_missing_objects(replica.directory) == []
        assert list_misnamed_objects(replica.directory) == []


def test_restored_replica_does_not_take_a_replayed_manifest_for_the_current_one(
        cluster, start_relay, tmp_path):
    relay = start_relay(cluster.start_origin())
    replica = cluster.start_replica("--sync-interval", "1s", upstreams=[relay])
    cluster.publish({"file": "old"}, "release")
    old_manifest = cluster.origin.fetch("manifest")
    replica.stop()
    shutil.copytree(replica.directory, tmp_path / "backup")
    shutil.rmtree(replica.directory)
    (tmp_path / "backup").rename(replica.directory)
    revision = cluster.publish({"file": "new"}, "release")["revision"]
    replays = []

    def replay_manifest(exchange):
        if exchange.is_manifest_request():
            exchange.reply_body = old_manifest
            replays.append(exchange)

    relay.reply_filters.append(replay_manifest)
    replica.start()
    wait_until(lambda: len(replays) >= 3, "three polls")
    assert replica.get_revision() is None
    relay.reply_filters.clear()
    replica.wait_for_revision(revision)


def test_full_origin_disk_refuses_publish_without_damage(mount_small_disk, tmp_path):
    directory = tmp_path / "cluster" / "origin"
    mount_small_disk(directory, 64 * MIB)
    cluster = Cluster(directory.parent)
    try:
        origin = cluster.start_origin()
        revision = cluster.publish({"file": "saved"}, "first")["revision"]
        mount_small_disk(directory, shutil.disk_usage(directory).used + 3 * MIB)
        source = write_tree(tmp_path / "source", FILES)
        result = cluster.run_publisher_command(
            "publish", source, "--path", "second", expected_exit_code=1)
        assert "space" in result.stderr.lower()
        assert origin.get_revision() == revision
        assert list_misnamed_objects(directory) == []

        mount_small_disk(directory, 64 * MIB)
        cluster.publish(source, "second")
        assert list_missing_objects(directory) == []
        assert_files_match(cluster.start_mount().path / "second", FILES)
    finally:
        cluster.close()


def test_full_replica_disk_keeps_last_complete_revision(mount_small_disk, cluster):
    cluster.start_origin()
    mount_small_disk(cluster.directory / "replica0", 3 * MIB)
    replica = cluster.start_replica("--sync-interval", "1s")
    old_revision = cluster.publish({"file": "saved"}, "first")["revision"]
    new_revision = cluster.publish(FILES, "second", wait=False)["revision"]
    wait_until(lambda: "space" in replica.read_log().lower(), "a log line on the full disk")
    assert replica.get_revision() == old_revision
    assert list_misnamed_objects(replica.directory) == []
    assert (cluster.start_mount().path / "first/file").read_text() == "saved"

    mount_small_disk(replica.directory, 64 * MIB)
    replica.wait_for_revision(new_revision)
    assert list_missing_objects(replica.directory) == []


def test_replica_repairs_truncated_and_deleted_objects_for_clients(running_cluster):
    cluster, replica = running_cluster, running_cluster.replicas[0]
    revision = cluster.publish(FILES, "release")["revision"]
    replica.kill()
    for path, size in zip(list_object_paths(replica.directory), itertools.cycle((None, 0, 10))):
        content = path.read_bytes()
        path.unlink()
        if size is not None:
            path.write_bytes(content[:size])
    replica.start()
    replica.wait_for_revision(revision)
    assert_files_match(cluster.start_mount().path / "release", FILES)


def collect_garbage(cluster, url, **options):
    return run_zenith("gc", url, "--key", cluster.publisher_key, "--keep", "0s", "--grace", "0s",
                      **options)


@pytest.mark.parametrize("damage", ["deleted", "corrupt"])
def test_gc_deletes_nothing_when_a_catalog_is_unreadable(cluster, damage):
    origin = cluster.start_origin()
    cluster.publish({"file": "garbage once its revision expires"}, "release")
    cluster.publish(generate_files(seed=5, file_count=3000, file_size=100), "release")
    origin.stop()
    repository = Repository(origin.directory)
    root = repository.load_root(load_stored_manifest(origin.directory).get_reference("root"))
    shard = repository.find_entry(root, "release").listing.shards[-1]
    catalog_path = Path(repository.get_object_path(shard.catalog.hash))
    content = catalog_path.read_bytes()
    catalog_path.unlink()
    if damage == "corrupt":
        catalog_path.write_bytes(invert_bytes(content))
    other_paths = set(list_object_paths(origin.directory)) - {catalog_path}
    origin.start()
    assert catalog_path.name in collect_garbage(cluster, origin.url, expected_exit_code=1).stderr
    assert other_paths <= set(list_object_paths(origin.directory))


def test_gc_without_grace_period_runs_beside_publishes_and_syncs(cluster):
    """Alternating content makes each publish deduplicate against objects that are garbage."""
    origin = cluster.start_origin()
    replica = cluster.start_replica("--gc-interval", "1s", "--gc-grace", "0s")
    contents = [generate_files(seed, file_count=3, file_size=200_000) for seed in range(2)]

    def publish_releases():
        for index in range(30):
            cluster.publish(contents[index % 2], "release")
            content = run_zenith("cat", origin.url, "release/file-0", "--trust", cluster.trust_key,
                                 text=False).stdout
            assert content == contents[index % 2]["file-0"]

    with concurrent.futures.ThreadPoolExecutor(1) as executor:
        publishing = executor.submit(publish_releases)
        while not publishing.done():
            collect_garbage(cluster, origin.url)
        publishing.result()
    replica.wait_for_revision(origin.get_revision())
    assert list_missing_objects(origin.directory) == []
    assert list_missing_objects(replica.directory) == []
    assert_files_match(cluster.start_mount().path / "release", contents[1])


def test_origin_continues_after_losing_the_only_copy_of_an_unconfirmed_object(
        running_cluster, tmp_path):
    cluster, origin = running_cluster, running_cluster.origin
    cluster.publish({"file": "confirmed"}, "first")
    replicated_paths = set(list_object_paths(origin.directory))
    cluster.replicas[0].stop()
    cluster.run_publisher_command("publish", write_tree(tmp_path / "lost", FILES), "--path", "lost",
                                  "--confirm-timeout", "1s", expected_exit_code=3)
    max(set(list_object_paths(origin.directory)) - replicated_paths,
        key=lambda path: path.stat().st_size).unlink()
    cluster.replicas[0].start()
    source = write_tree(tmp_path / "second", {"file": "later"})
    wait_until(lambda: cluster.run_publisher_command(
        "publish", source, "--path", "second", "--confirm-timeout", "2s", expected_exit_code=None,
    ).returncode == 0, "a confirmed publish", timeout=60)
    assert list_missing_objects(origin.directory) == []
    mount = cluster.start_mount()
    assert (mount.path / "first/file").read_text() == "confirmed"
    assert (mount.path / "second/file").read_text() == "later"


def test_repeated_publish_does_not_reuse_the_corrupt_object_of_an_abandoned_revision(
        running_cluster, tmp_path):
    cluster, origin = running_cluster, running_cluster.origin
    cluster.publish({"file": "confirmed"}, "first")
    replicated_paths = set(list_object_paths(origin.directory))
    cluster.replicas[0].stop()
    arguments = ["publish", write_tree(tmp_path / "source", FILES), "--path", "release",
                 "--publish-id", "release", "--confirm-timeout", "2s"]
    cluster.run_publisher_command(*arguments, expected_exit_code=3)
    path = max(set(list_object_paths(origin.directory)) - replicated_paths,
               key=lambda path: path.stat().st_size)
    path.write_bytes(invert_bytes(path.read_bytes()))
    cluster.replicas[0].start()
    wait_until(lambda: "abandoned" in origin.read_log(), "the origin to abandon the revision")
    wait_until(lambda: cluster.run_publisher_command(
        *arguments, expected_exit_code=None).returncode == 0, "a confirmed publish")
    assert origin.read_log().count("abandoned the unconfirmed") == 1
    for server in (origin, cluster.replicas[0]):
        assert list_missing_objects(server.directory) == []
    assert_files_match(cluster.start_mount().path / "release", FILES)


@pytest.mark.parametrize("path, conflicts", [
    ("sw/a", True), ("sw", False), ("sw/a/lib", True), ("sw/ab", False)])
def test_concurrent_publish_is_refused_only_if_it_replaces_a_changed_entry(
        cluster, start_relay, tmp_path, path, conflicts):
    relay = start_relay(cluster.start_origin())
    results = []

    def publish_after_begin(exchange):
        if exchange.method == "POST" and not results:
            results.append(cluster.publish({"file": "committed first"}, path))

    relay.reply_filters.append(publish_after_begin)
    source = write_tree(tmp_path / "source", {"other": "committed second"})
    result = run_zenith("publish", relay.url, source, "--path", "sw/a",
                        "--key", cluster.publisher_key, expected_exit_code=4 if conflicts else 0)
    assert ("conflict" in result.stderr) == conflicts
    root = cluster.start_mount().path
    assert (root / path / "file").read_text() == "committed first"
    assert (root / "sw/a/other").exists() != conflicts


@pytest.mark.parametrize("role", ["root", "publisher", "signing"])
def test_unconfirmed_key_rotation_is_confirmed_by_repeating_it(running_cluster, role):
    cluster, keys = running_cluster, running_cluster.keys
    cluster.publish({"file": "the origin has finished its recovery"}, "first")
    run_zenith("key", "generate", keys / "new.key")
    old_key = shutil.copy(keys / f"{role}.key", keys / "old.key")
    if role == "signing":
        shutil.copy(keys / "new.key", keys / "signing.key")
    arguments = ["rotate", cluster.origin.url, old_key, keys / "new.key",
                 "--key", keys / "root.key", "--publish-id", "rotation", "--json"]
    cluster.replicas[0].stop()
    run_zenith("key", *arguments, "--confirm-timeout", "1s", expected_exit_code=3)
    cluster.replicas[0].start()
    assert json.loads(run_zenith("key", *arguments).stdout)["already_applied"]
