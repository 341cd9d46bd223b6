"""A replica follows its upstreams, writes the manifest last, and repairs itself."""

import contextlib
import hashlib
import itertools
import signal
import subprocess
import time
import urllib.error

import pytest

from harness import Cluster, find_free_port, run_zenith, wait_until
from harness.fault_relay import FaultRelay
from harness.repositories import (
    check_directory,
    find_largest_object,
    generate_release,
    get_status,
    list_objects,
    list_root,
    mount_small_disk,
    save_disk,
    wait_for_problem,
)
from harness.static_server import serve_directory


def get_object_path(file):
    return f"objects/{file.parent.name}/{file.name}"


def is_intact(file):
    expected_hash = file.parent.name + file.name
    return file.exists() and hashlib.sha256(file.read_bytes()).hexdigest() == expected_hash


def wait_for_upstream_problem(replica, text):
    wait_until(lambda: text in get_status(replica)["upstreams"][0]["problem"], text)


@pytest.fixture
def replica(cluster):
    """A replica that confirms nothing, at revision 1."""
    cluster.start_origin()
    started = cluster.start_replica()
    cluster.publish(generate_release(1), "one")
    return started


@pytest.mark.sanitizers
def test_chain_of_replicas_follows_by_long_poll(cluster):
    cluster.start_origin()
    first = cluster.start_replica("--sync-interval", "1h")
    second = cluster.start_replica("--sync-interval", "1h", upstreams=[first])
    for index in range(1, 4):
        assert cluster.publish(generate_release(index), f"r{index}")["revision"] == index
    assert second.fetch("manifest") == cluster.origin.fetch("manifest")
    assert check_directory(cluster, second)["damaged"] == 0
    assert second.get_metric("zenith_repository_revision") == 3
    assert second.fetch("health")
    assert [first.stop(), second.stop()] == [0, 0]


def test_sync_fetches_only_the_change_also_after_restart(cluster, replica):
    cluster.publish(generate_release(2, 20_000_000), "large")
    replica.kill()
    replica.start()
    cluster.publish({"file": "small"}, "small")
    cluster.run_publisher_command("cp", "large", "copy")
    replica.wait_for_revision(4)
    assert 0 < replica.get_metric("zenith_sync_bytes_total") < 100_000


def test_follows_static_web_server(cluster):
    cluster.start_origin()
    with serve_directory(cluster.origin.directory) as url:
        replica = cluster.start_replica("--sync-interval", "200ms", upstreams=[url])
        cluster.publish(generate_release(1), "one")
    assert list_root(cluster, replica) == ["one"]


def test_frozen_upstream_holds_nothing_back(cluster, replica):
    second = cluster.start_replica(upstreams=[replica, cluster.origin])
    second.wait_for_revision(1)
    replica.send_signal(signal.SIGSTOP)
    cluster.publish(generate_release(2), "two", wait=False)
    second.wait_for_revision(2)


@pytest.mark.parametrize(
    "fault",
    [
        lambda status, body: (404, body),
        lambda status, body: (status, bytes(len(body))),
        lambda status, body: (status, body[: len(body) // 2]),
    ],
    ids=["absent", "corrupt", "truncated"],
)
def test_manifest_waits_for_last_object_and_sync_resumes(cluster, fault):
    cluster.start_origin()
    with FaultRelay(cluster.origin.port) as relay:
        replica = cluster.start_replica(upstreams=[relay.url])
        replica.wait_for_revision(0)
        replica.stop()
        cluster.publish(generate_release(1, 10_000_000), "one")
        pack_path = "/" + get_object_path(find_largest_object(cluster.origin))
        relay.rewrite = lambda path, *reply: fault(*reply) if path == pack_path else reply
        replica.start()
        wait_until(lambda: relay.paths.count(pack_path) >= 4, "retries of the pack")
        assert get_status(replica)["revision"] == 0
        assert get_status(replica)["lag_seconds"] > 0

        replica.stop()
        stored = {"/" + get_object_path(file) for file in list_objects(replica.directory)}
        assert all(map(is_intact, list_objects(replica.directory)))
        relay.rewrite = lambda path, *reply: reply
        relay.paths.clear()
        replica.start().wait_for_revision(1)
        assert pack_path in relay.paths and not stored.intersection(relay.paths)
    assert check_directory(cluster, replica)["damaged"] == 0


def test_lag_ends_when_another_upstream_delivers(cluster):
    cluster.start_origin()
    cluster.publish(generate_release(1), "one")
    with FaultRelay(cluster.origin.port) as first, FaultRelay(cluster.origin.port) as second:
        first.rewrite = lambda path, status, body: (404 if "objects" in path else status, body)
        second.is_cut = True
        replica = cluster.start_replica(upstreams=[first.url, second.url])
        wait_until(lambda: get_status(replica)["lag_seconds"] > 0)
        first.is_cut, second.is_cut = True, False
        replica.wait_for_revision(1)
        assert get_status(replica)["lag_seconds"] == 0


def test_sync_survives_failure_of_every_other_request(cluster):
    cluster.start_origin()
    cluster.publish(generate_release(1, 10_000_000), "one")
    with FaultRelay(cluster.origin.port) as relay:
        statuses = itertools.cycle([500, None, 404, None, 403, None])
        relay.rewrite = lambda path, status, body: (next(statuses) or status, body)
        replica = cluster.start_replica(upstreams=[relay.url])
        replica.wait_for_revision(1)
    assert check_directory(cluster, replica)["damaged"] == 0


def test_old_manifest_does_not_roll_back(cluster, replica, tmp_path):
    (tmp_path / "manifest").write_bytes(replica.fetch("manifest"))
    cluster.publish(generate_release(2), "two")
    with serve_directory(tmp_path) as url:
        replica.arguments[-1] = url
        assert wait_until(replica.restart().get_revision) == 2
        assert get_status(replica)["upstreams"][0]["revision"] == 1


def test_refuses_other_root_key(cluster, replica, tmp_path):
    other = Cluster(tmp_path / "other")
    try:
        follower = other.start_replica(upstreams=[cluster.origin])
        wait_for_upstream_problem(follower, "root key")
        assert follower.get_revision() is None
    finally:
        other.close()
    replica.stop()
    revision = cluster.origin.get_revision()
    replica.arguments[replica.arguments.index("--trust") + 1] = str(other.trust_key)
    wait_for_problem(replica.start(), "does not match --trust")
    assert replica.get_revision() is None
    # The trusted repository has the same name, and must not replace the directory's content.
    try:
        other.start_origin()
        for index in range(revision + 1):
            other.publish({"file": str(index)}, "other")
        replica.arguments += ["--upstream", other.origin.url]
        replica.restart()
        wait_until(lambda: "match --trust" in get_status(replica)["upstreams"][1]["problem"])
        assert replica.get_revision() is None and get_status(replica)["revision"] == revision
    finally:
        other.close()


def test_directory_is_locked_and_state_is_not_served(cluster, replica):
    result = run_zenith(*replica.arguments, expected_exit_code=1)
    assert "in use by another process" in result.stderr
    for path in ["state/identity", "objects/../state/identity", "objects/00/" + "0" * 62]:
        with pytest.raises(urllib.error.HTTPError, match="404"):
            replica.fetch(path)


def test_mirror_serves_without_upstream_only_from_intact_directory(cluster, replica):
    restore_disk = save_disk(replica)
    cluster.publish(generate_release(2), "two")
    cluster.origin.stop()
    replica.restart().wait_for_revision(2)

    restore_disk()
    replica.start()
    wait_for_problem(replica, "waiting for an upstream")
    assert replica.get_revision() is None
    assert replica.fetch(get_object_path(find_largest_object(replica)))
    cluster.origin.start()
    assert wait_until(replica.get_revision) == 2


@pytest.mark.sanitizers
@pytest.mark.parametrize("damage", [b"", b"x" * 100, None], ids=["empty", "garbage", "absent"])
def test_damaged_object_is_repaired_before_it_is_served(replica, damage):
    for file in list_objects(replica.directory):
        content = replica.fetch(get_object_path(file))
        file.unlink() if damage is None else file.write_bytes(damage)
        assert replica.fetch(get_object_path(file)) == content
        assert is_intact(file)


def test_damaged_object_is_withheld_until_upstream_returns(cluster, replica):
    cluster.origin.stop()
    pack = find_largest_object(replica)
    pack.write_bytes(bytes(pack.stat().st_size))
    with pytest.raises(urllib.error.HTTPError):
        replica.fetch(get_object_path(pack))
    assert get_status(replica)["damaged_objects"] == 1
    cluster.origin.start()
    wait_until(lambda: get_status(replica)["damaged_objects"] == 0)
    assert is_intact(pack)


def test_objects_removed_while_stopped_are_fetched_again(cluster, replica):
    replica.stop()
    pack = find_largest_object(replica)
    pack.unlink()
    replica.start()
    wait_until(lambda: is_intact(pack))
    replica.stop()
    for file in list_objects(replica.directory):
        file.unlink()
    replica.start().wait_for_revision(1)
    assert check_directory(cluster, replica)["damaged"] == 0


def test_replica_that_starts_with_objects_missing_waits_for_a_source(cluster, replica):
    cluster.origin.stop()
    replica.stop()
    pack = find_largest_object(replica)
    pack.unlink()
    wait_for_problem(replica.start(), "1 absent or corrupt objects")
    assert replica.get_revision() is None
    cluster.origin.start()
    replica.wait_for_revision(1)
    assert is_intact(pack)


def test_scrub_finds_damage_that_nobody_reads(cluster):
    cluster.start_origin()
    replica = cluster.start_replica("--scrub-interval", "1s")
    cluster.publish(generate_release(1), "one")
    pack = find_largest_object(replica)
    pack.write_bytes(bytes(pack.stat().st_size))
    wait_until(lambda: is_intact(pack))


def test_full_disk_keeps_old_revision_until_there_is_space(cluster):
    with mount_small_disk(cluster.directory / "replica0", "4m") as directory:
        cluster.start_origin()
        replica = cluster.start_replica()
        cluster.publish(generate_release(1), "one")
        cluster.publish(generate_release(2, 10_000_000), "two", wait=False)
        wait_for_upstream_problem(replica, "No space left on device")
        assert replica.get_revision() == 1
        assert all(map(is_intact, list_objects(directory)))
        subprocess.run(["mount", "-o", "remount,size=64m", directory], check=True)
        replica.wait_for_revision(2)
        assert check_directory(cluster, replica)["damaged"] == 0


def test_replica_withholds_its_manifest_while_a_source_may_have_a_lost_object(cluster):
    cluster.start_origin()
    with FaultRelay(cluster.origin.port) as relay:
        replica = cluster.start_replica(upstreams=[relay.url])
        cluster.publish(generate_release(1), "one")
        pack = find_largest_object(replica)

        def request_pack():
            with contextlib.suppress(OSError):
                replica.fetch(pack.relative_to(replica.directory))
            return replica.get_revision()

        relay.is_cut = True
        pack.unlink()
        assert request_pack() is None
        assert "absent or corrupt" in get_status(replica)["problem"]
        wait_until(lambda: replica.get_metric("zenith_repository_serving") == 0)
        relay.rewrite = lambda path, status, body: (404 if pack.name in path else status, body)
        relay.is_cut = False
        assert wait_until(request_pack) == 1 and not pack.exists()
        wait_until(lambda: replica.get_metric("zenith_repository_serving") == 1)


def test_replica_that_reaches_no_upstream_exports_a_sync_time(cluster):
    start_time = time.time()
    replica = cluster.start_replica(upstreams=[f"http://127.0.0.1:{find_free_port()}"])
    assert replica.get_metric("zenith_replica_last_sync_timestamp_seconds") >= start_time - 1


def test_lost_object_of_an_expired_revision_withholds_no_manifest(cluster):
    cluster.start_origin()
    unreachable_url = f"http://127.0.0.1:{find_free_port()}"
    replica = cluster.start_replica(upstreams=[cluster.origin, unreachable_url])
    cluster.publish(generate_release(1), "app")
    replica.stop()
    find_largest_object(replica).unlink()
    cluster.publish({"data": "new"}, "app", "--force")
    cluster.run_publisher_command("gc", "--keep", "0", "--grace", "0")
    replica.start().wait_for_revision(3)
    assert get_status(replica)["damaged_objects"] == 0
