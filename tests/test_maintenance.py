"""zenith gc and zenith check."""

import concurrent.futures
import contextlib
import json
import os
import random
import subprocess

import pytest

from harness import run_zenith, wait_until, write_tree
from harness.repositories import (
    check_directory,
    find_largest_object,
    generate_release,
    list_objects,
    measure_stored_bytes,
    mount_small_disk,
)

IMMEDIATELY = ["--keep", "0", "--grace", "0"]
RELEASE_BYTES = 1_000_000


def run_gc(cluster, server, *options):
    arguments = [server.url, "--key", cluster.publisher_key, "--json", *options]
    return json.loads(run_zenith("gc", *arguments).stdout)


def read_release(cluster, server, *options):
    arguments = [server.url, "app/data", "--trust", cluster.trust_key, *options]
    return run_zenith("cat", *arguments, text=False).stdout


@pytest.fixture
def history(cluster):
    """An origin and a replica with three releases of one path, of which the first is tagged."""
    cluster.start_origin(replica_count=1)
    cluster.publish(generate_release(1, RELEASE_BYTES), "app", "--tag", "stable")
    for seed in (2, 3):
        cluster.publish(generate_release(seed, RELEASE_BYTES), "app")
    return cluster


def test_gc_keeps_recent_revisions_by_default(history):
    result = run_gc(history, history.origin, "--grace", "0")
    assert (result["revision"], result["expired_revisions"]) == (3, [])
    assert read_release(history, history.origin, "--revision", "2")


@pytest.mark.sanitizers
def test_gc_frees_expired_revisions_after_grace_period(history):
    origin, replica = history.origin, history.replicas[0]
    stored_bytes = measure_stored_bytes(origin)
    predicted = run_gc(history, origin, *IMMEDIATELY, "--dry-run")
    assert predicted["expired_revisions"] == [0, 2] and predicted["removed_bytes"] > RELEASE_BYTES
    assert (origin.get_revision(), measure_stored_bytes(origin)) == (3, stored_bytes)

    result = run_gc(history, origin, "--keep", "0")
    assert (result["revision"], result["expired_revisions"]) == (4, [0, 2])
    assert result["removed_bytes"] == 0 and result["deferred_bytes"] > RELEASE_BYTES
    for server in (origin, replica):
        result = run_gc(history, server, "--grace", "0")
        assert measure_stored_bytes(server) == result["live_bytes"] < 2.1 * RELEASE_BYTES
        assert check_directory(history, server)["damaged"] == 0
        expected = generate_release(1, RELEASE_BYTES)["data"]
        assert read_release(history, server, "--tag", "stable") == expected

    history.publish(generate_release(2, RELEASE_BYTES), "app")
    assert check_directory(history, replica)["damaged"] == 0


def test_request_does_not_restore_a_collected_pack(cluster):
    cluster.start_origin(replica_count=2)
    cluster.publish(generate_release(1), "app")
    path = find_largest_object(cluster.origin).relative_to(cluster.origin.directory)
    cluster.run_publisher_command("rm", "app")
    revision = run_gc(cluster, cluster.origin, *IMMEDIATELY)["revision"]
    for replica in cluster.replicas:
        replica.wait_for_revision(revision)
    run_gc(cluster, cluster.replicas[0], "--grace", "0")
    mirror = cluster.start_replica(upstreams=[cluster.replicas[1]])
    mirror.wait_for_revision(revision)
    assert cluster.replicas[1].fetch(path)
    for server in (cluster.origin, cluster.replicas[0], mirror):
        with pytest.raises(OSError, match="404"):
            server.fetch(path)
        server.restart()
        with contextlib.suppress(OSError):  # It may be relayed until the startup check has ended.
            server.fetch(path)
        server.stop()
        assert not (server.directory / path).exists()


def test_replica_collects_periodically(history):
    mirror = history.start_replica("--gc-interval", "1s", "--gc-grace", "0")
    mirror.wait_for_revision(3)
    run_gc(history, history.origin, *IMMEDIATELY)
    wait_until(lambda: mirror.get_metric("zenith_gc_removed_bytes_total") > RELEASE_BYTES)
    assert check_directory(history, mirror)["damaged"] == 0


def test_gc_of_directory_needs_stopped_server(history):
    replica = history.replicas[0]
    run_gc(history, history.origin, *IMMEDIATELY)
    assert "URL" in run_zenith("gc", replica.directory, expected_exit_code=1).stderr
    replica.stop()
    assert "removed" in run_zenith("gc", replica.directory, "--grace", "0").stdout
    assert measure_stored_bytes(replica) < 2.1 * RELEASE_BYTES


def test_gc_frees_space_on_full_origin(cluster, tmp_path):
    with mount_small_disk(cluster.directory / "origin", "16m") as directory:
        origin = cluster.start_origin()
        for seed in (1, 2):
            cluster.publish(generate_release(seed, RELEASE_BYTES), "app")
        source = write_tree(tmp_path / "large", generate_release(3, 30 * RELEASE_BYTES))
        options = ["--path", "large", "--retry-timeout", "1s"]
        result = cluster.run_publisher_command("publish", source, *options, expected_exit_code=1)
        assert "no space left" in result.stderr.lower()
        with contextlib.suppress(OSError):
            (directory / "filler").write_bytes(bytes(16 << 20))
        assert run_gc(cluster, origin, *IMMEDIATELY)["expired_revisions"] == [0, 1]
        cluster.publish(generate_release(4, 5 * RELEASE_BYTES), "app")
        assert check_directory(cluster, origin)["damaged"] == 0


def test_gc_needs_publisher_key(history):
    for server in (history.origin, history.replicas[0]):
        arguments = [server.url, "--key", history.keys / "signing.key", *IMMEDIATELY]
        assert "publisher" in run_zenith("gc", *arguments, expected_exit_code=1).stderr
        assert measure_stored_bytes(server) > 3 * RELEASE_BYTES


@pytest.mark.sanitizers
def test_gc_runs_concurrently_with_publishes_that_revive_expired_content(history):
    servers = [history.origin, history.replicas[0]]

    def publish_releases():
        generator = random.Random(0)
        for _ in range(30):
            release = generate_release(generator.randrange(4), RELEASE_BYTES)
            history.publish(release, "app")

    with concurrent.futures.ThreadPoolExecutor() as executor:
        publishing = executor.submit(publish_releases)
        while not publishing.done():
            for server in servers:
                run_gc(history, server, *IMMEDIATELY)
        publishing.result()
    for server in servers:
        assert check_directory(history, server)["damaged"] == 0


def test_check_reports_damage_and_repairs_it_from_another_node(history):
    replica = history.replicas[0]
    intact = check_directory(history, replica)
    packs = [file for file in list_objects(replica.directory) if file.stat().st_size > 100_000]
    packs[0].unlink()
    packs[1].write_bytes(b"")
    packs[2].write_bytes(bytes(packs[2].stat().st_size))
    assert check_directory(history, replica, "--quick", expected_exit_code=1)["damaged"] == 2
    assert check_directory(history, replica, expected_exit_code=1)["damaged"] == 3

    for file in list_objects(replica.directory):
        file.write_bytes(b"damaged")
    repaired = check_directory(history, replica, "--repair-from", history.origin.url)
    assert repaired == {**intact, "repaired": intact["objects"]}
    assert json.loads(run_zenith("check", replica.url, "--json").stdout) == intact


def test_check_refuses_other_root_key(history, tmp_path):
    run_zenith("init", tmp_path / "other", "--name", "test", "--keys", tmp_path / "keys")
    arguments = [history.origin.directory, "--trust", tmp_path / "keys/root.pub"]
    assert "root key" in run_zenith("check", *arguments, expected_exit_code=1).stderr


@pytest.mark.skipif(os.geteuid() != 0, reason="chown needs root")
def test_repair_and_gc_refuse_the_directory_of_another_user(history):
    origin = history.origin
    origin.stop()
    subprocess.run(["chown", "-R", "4321", origin.directory], check=True)
    repair = ["check", origin.directory, "--repair-from", history.replicas[0].url]
    for arguments in (repair, ["gc", origin.directory]):
        assert "run it as that user" in run_zenith(*arguments, expected_exit_code=1).stderr
    assert check_directory(history, origin)["damaged"] == 0
    assert {path.stat().st_uid for path in origin.directory.rglob("*")} == {4321}


def test_quick_check_of_a_server_finds_an_absent_pack(cluster):
    origin = cluster.start_origin()
    cluster.publish(generate_release(1), "app")
    arguments = ["check", origin.url, "--quick", "--json"]
    assert json.loads(run_zenith(*arguments).stdout)["damaged"] == 0
    find_largest_object(origin).unlink()
    assert json.loads(run_zenith(*arguments, expected_exit_code=1).stdout)["damaged"] == 1
