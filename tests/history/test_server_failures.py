"""Failures that other content-addressed filesystems have had on their origins and replicas."""

import itertools
import json
import shutil
import threading

import pytest

from harness import Cluster, run_zenith, wait_until, write_tree

from .scenario import (
    MIB, assert_files_match, generate_files, list_misnamed_objects, list_missing_objects,
    list_object_paths, load_stored_manifest,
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
