"""Replicas copy a large publish before its commit, so that it delays no other."""

import concurrent.futures
import contextlib
import json
import random
import threading
import urllib.error
import urllib.request

import pytest

from harness import Cluster, wait_until
from harness.fault_relay import FaultRelay
from harness.replication import EXIT_UNCONFIRMED, pause, publish, start_group, start_relayed_group
from harness.repositories import check_directory, get_status, list_root, wait_for_voters
from harness.stored_copies import list_copies

LARGE_BYTES = 3 << 20
LARGE_CONTENT = random.Random(1).randbytes(LARGE_BYTES)
COPIED_BYTES = "zenith_replica_copied_bytes_total"


def publish_large(cluster, *options, expected_exit_code=0):
    source = cluster.directory / "large"
    source.mkdir(exist_ok=True)
    (source / "data").write_bytes(LARGE_CONTENT)
    result = cluster.run_publisher_command("publish", source, "--path", "large", "--json", *options,
                                           expected_exit_code=expected_exit_code)
    return json.loads(result.stdout)["revision"] if result.stdout else None


@contextlib.contextmanager
def hold_large_objects(cluster, replicas):
    """Yields an event that is set once one of `replicas` waits for a large object."""
    is_waiting, is_released = threading.Event(), threading.Event()

    def hold_response(_path, status_code, body):
        if len(body) > 1 << 20:
            is_waiting.set()
            is_released.wait()
        return status_code, body

    with FaultRelay(cluster.origin.port) as relay:
        for replica in replicas:
            replica.arguments[replica.arguments.index("--upstream") + 1] = relay.url
            wait_for_voters([replica.restart()])
            # It copies only from an upstream that has answered as the origin.
            wait_until(lambda: get_status(replica)["upstreams"][0]["revision"] is not None)
        relay.rewrite = hold_response
        try:
            yield is_waiting, is_released
        finally:
            is_released.set()


def test_small_publish_and_rollback_pass_a_large_publish(cluster):
    replicas = start_group(cluster)
    first_revision = publish(cluster, "first")
    with concurrent.futures.ThreadPoolExecutor() as executor, \
            hold_large_objects(cluster, replicas) as (is_waiting, is_released):
        large = executor.submit(publish_large, cluster)
        wait_until(is_waiting.is_set, "a copy of the large pack")
        publish(cluster, "second")
        cluster.run_publisher_command("rollback", first_revision, "--path", "first")
        is_released.set()
        replicas[0].wait_for_revision(large.result())
    assert list_root(cluster, replicas[0]) == ["first", "large", "second"]


def test_small_publish_passes_a_purge_whose_new_pack_is_being_copied(cluster):
    replicas = start_group(cluster)
    generator = random.Random(2)
    files = {f"{index:04}": generator.randbytes(2000) for index in range(LARGE_BYTES // 2000)}
    cluster.publish(files, "large")
    with concurrent.futures.ThreadPoolExecutor() as executor, \
            hold_large_objects(cluster, replicas) as (is_waiting, is_released):
        purge = executor.submit(cluster.run_publisher_command, "purge", "large/0700", "--json")
        wait_until(is_waiting.is_set, "a copy of the rewritten pack")
        revision = publish(cluster, "second")
        is_released.set()
        assert json.loads(purge.result().stdout)["purge_revision"] > revision
    for replica in replicas:
        assert not list_copies(replica.directory, files["0700"][:100])
        assert check_directory(cluster, replica)["damaged"] == 0


def test_commit_waits_only_for_a_quorum(cluster):
    slow_replica, *replicas = start_group(cluster)
    with hold_large_objects(cluster, [slow_replica]) as (_, is_released):
        revision = publish_large(cluster)
        for replica in replicas:
            assert LARGE_BYTES < replica.get_metric(COPIED_BYTES) < 1.1 * LARGE_BYTES
            assert replica.get_metric("zenith_sync_bytes_total") < 0.1 * LARGE_BYTES
        is_released.set()
        slow_replica.wait_for_revision(revision)
    assert check_directory(cluster, slow_replica)["damaged"] == 0


@pytest.mark.parametrize("fault", ["stopped", "paused"])
def test_large_publish_is_committed_without_its_replicas(cluster, fault):
    (replica,) = start_group(cluster, 1)
    if fault == "stopped":
        replica.stop()
    with pause(*([replica] if fault == "paused" else [])):
        revision = publish_large(cluster, "--confirm-timeout=100ms",
                                 expected_exit_code=EXIT_UNCONFIRMED)
    replica.restart().wait_for_revision(revision)


@pytest.mark.parametrize("old_binary", ["0.4.0"], indirect=True)
def test_released_replica_confirms_a_large_publish(cluster, old_binary):
    (replica,) = start_group(cluster, 1)
    cluster.origin.arguments.append("--allow-unverified-replicas")
    replica.binary = old_binary
    for server in (replica, cluster.origin):
        server.restart()
    publish_large(cluster)


def test_replica_behind_a_mirror_confirms_a_large_publish(cluster):
    (replica,) = start_group(cluster, 1)
    mirror = cluster.start_replica()
    replica.arguments[replica.arguments.index("--upstream") + 1] = mirror.url
    wait_for_voters([replica.restart()])
    publish_large(cluster)
    assert replica.get_metric("zenith_sync_bytes_total") > LARGE_BYTES


def test_purge_removes_the_copies_of_a_publish_that_was_not_committed(cluster):
    replicas = start_group(cluster)
    publish(cluster, "first")
    with concurrent.futures.ThreadPoolExecutor() as executor, \
            hold_large_objects(cluster, replicas[1:]) as (_, is_released):
        large = executor.submit(publish_large, cluster, expected_exit_code=None)
        marker = LARGE_CONTENT[1000:1100]
        wait_until(lambda: list_copies(replicas[0].directory, marker), "the first replica's copy")
        cluster.run_publisher_command("purge", "--content", cluster.directory / "large/data")
        is_released.set()
        assert large.result() is None
        publish(cluster, "second")
        for replica in replicas:
            wait_until(lambda: not list_copies(replica.directory, marker), "the removal")


def test_replica_refuses_the_request_of_another_origin(cluster, tmp_path):
    requests = []
    with contextlib.closing(Cluster(tmp_path / "other")) as other, \
            start_relayed_group(other) as relay:
        relay.intercept = lambda body, forward: requests.append(body) or forward()
        publish_large(other)
    (replica,) = start_group(cluster, 1)
    message = next(body for body in requests if body.startswith(b"zenith-copy"))
    with pytest.raises(urllib.error.HTTPError) as error:
        urllib.request.urlopen(f"{replica.url}/copy", message)
    assert b"is not a signing key" in error.value.read()
