"""Confirmation, epochs and recovery, with the procedures of docs/recovery.md."""

import json
import os
import re
import shutil
import signal
import subprocess
import threading
import time

import pytest

from harness import Server, find_free_port, run_zenith, wait_until
from harness.fault_relay import FaultRelay
from harness.keys import change_keys, generate_key
from harness.replication import (
    assert_converges,
    assert_publish_is_refused,
    assert_releases_are_readable,
    create_origin,
    pause,
    publish,
    publish_unconfirmed,
    start_group,
    start_relayed_group,
)
from harness.repositories import (
    copy_live_directory,
    destroy_disk,
    get_status,
    list_objects,
    save_disk,
    wait_for_problem,
    wait_for_voters,
    wait_until_ready,
)

NO_QUORUM = "recovery needs all"


@pytest.mark.parametrize("replica_count, quorum", [(1, 1), (2, 1), (3, 2), (4, 2)])
def test_confirmation_needs_half_of_the_replicas(cluster, replica_count, quorum):
    replicas = start_group(cluster, replica_count)
    for replica in replicas[quorum:]:
        replica.kill()
    assert publish(cluster, "first") == 1
    assert [replica.get_revision() for replica in replicas[:quorum]] == [1] * quorum
    replicas[0].kill()
    assert publish_unconfirmed(cluster, "second") == 2
    replicas[-1].start()
    assert publish(cluster, "second") == 2


def test_replicas_may_start_one_by_one_after_the_origin(cluster):
    ports = [find_free_port() for _ in range(3)]
    cluster.origin = create_origin(cluster, [f"http://127.0.0.1:{port}" for port in ports]).start()
    for port in ports:
        assert_publish_is_refused(cluster)
        cluster.start_replica(port=port).wait_for_revision(0)
    assert publish(cluster, "first") == 1


def test_replica_catches_up_through_gateway_that_drops_headers(cluster):
    first, second, _ = start_group(cluster)
    for replica in (first, second):
        replica.stop()
    with FaultRelay(cluster.origin.port) as relay:
        relay.drops_zenith_headers = True
        first.arguments[-1] = relay.url
        first.start()
        assert publish(cluster, "first") == first.get_revision()


def test_replica_listed_under_two_urls_counts_once(cluster):
    port = find_free_port()
    with FaultRelay(port) as relay:
        cluster.origin = create_origin(cluster, [f"http://127.0.0.1:{port}", relay.url]).start()
        cluster.start_replica(port=port)
        wait_for_problem(cluster.origin, "same process")


@pytest.mark.parametrize("replica_count", [0, 3])
def test_revisions_are_consecutive_across_graceful_restarts(cluster, replica_count):
    replicas = start_group(cluster, replica_count)
    assert publish(cluster, "first") == 1
    cluster.origin.restart()
    wait_until_ready(cluster.origin)
    for server in [*replicas, cluster.origin]:
        assert server.stop() == 0
    for server in [cluster.origin, *replicas]:
        server.start()
    assert publish(cluster, "first") == 1
    assert publish(cluster, "second") == 2


def test_graceful_stop_during_recovery_skips_no_revision_number(cluster):
    with start_relayed_group(cluster) as relay:
        publish(cluster, "first")
        cluster.origin.stop()
        has_offer = threading.Event()

        def stop_origin_at_first_offer(path, status, body):
            if "epoch" in path and not has_offer.is_set():
                has_offer.set()
                has_started.wait()
                cluster.origin.send_signal(signal.SIGTERM)
                time.sleep(0.3)
            return status, body

        has_started = threading.Event()
        relay.rewrite = stop_origin_at_first_offer
        cluster.origin.start()
        has_started.set()
        wait_until(lambda: not cluster.origin.is_running())
        cluster.origin.start()
        assert publish(cluster, "second") == 2


@pytest.mark.sanitizers
def test_origin_crash_with_one_replica_down(cluster):
    replicas = start_group(cluster)
    replicas[2].kill()
    publish(cluster, "first")
    cluster.origin.kill()
    cluster.origin.start()
    assert publish(cluster, "first") == 1
    assert cluster.origin.get_revision() == 1
    assert publish(cluster, "second") > 1
    replicas[2].start()
    assert_converges(cluster, ["first", "second"])


@pytest.mark.sanitizers
@pytest.mark.parametrize("disk", ["empty", "old", "initial"])
def test_origin_recovers_its_disk_from_the_replicas(cluster, disk):
    start_group(cluster)
    restore_initial_disk = save_disk(cluster.origin, "initial")
    publish(cluster, "first")
    restore_old_disk = save_disk(cluster.origin)
    publish(cluster, "second")
    if disk == "empty":
        destroy_disk(cluster.origin)
    else:
        (restore_old_disk if disk == "old" else restore_initial_disk)()
    cluster.origin.start()
    assert wait_until(cluster.origin.get_revision) == 2
    assert publish(cluster, "second") == 2
    assert publish(cluster, "third") > 2
    assert_converges(cluster, ["first", "second", "third"])


def test_unconfirmed_revision_on_unreachable_replica_while_origin_loses_disk_twice(cluster):
    first, second, third = start_group(cluster)
    revisions = [publish(cluster, "base")]
    for round_index in range(2):
        for replica in (first, second):
            replica.wait_for_revision(revisions[-1])
        # A paused replica cannot fetch the new objects, and stays a voter.
        with pause(first, second):
            revisions.append(publish_unconfirmed(cluster, f"lost{round_index}"))
            third.wait_for_revision(revisions[-1])
            destroy_disk(cluster.origin)
        with pause(third):
            cluster.origin.start()
            revisions.append(publish(cluster, f"kept{round_index}"))
    assert revisions == sorted(set(revisions))
    assert_converges(cluster, ["base", "kept0", "kept1"])


def test_unconfirmed_revision_that_reappears_is_superseded(cluster):
    first, second, third = start_group(cluster)
    with pause(first, second):
        lost_revision = publish_unconfirmed(cluster, "lost")
        third.wait_for_revision(lost_revision)
        destroy_disk(cluster.origin)
    with pause(third):
        cluster.origin.start()
        wait_until_ready(cluster.origin)
    third.wait_for_revision(lost_revision + 1)
    assert_converges(cluster, [])


def test_retry_after_two_crashes_is_confirmed_through_new_revision(cluster):
    start_group(cluster)
    publish(cluster, "first")
    for _ in range(2):
        cluster.origin.kill()
        wait_until_ready(cluster.origin.start())
    assert publish(cluster, "first") == 1
    assert cluster.origin.get_revision() > 1
    assert_converges(cluster, ["first"])


@pytest.mark.parametrize("disk", ["empty", "old"])
def test_origin_and_replica_lose_disks_and_first_reach_lagging_replica(cluster, disk):
    first, second, third = start_group(cluster)
    for replica in (first, second, third):
        replica.wait_for_revision(publish(cluster, "base"))
    restore_functions = [save_disk(server) for server in (first, cluster.origin)]
    with pause(third):
        confirmed_revision = publish(cluster, "confirmed")
        for server, restore_disk in zip((first, cluster.origin), restore_functions):
            restore_disk() if disk == "old" else destroy_disk(server)
    with pause(second):
        first.arguments += ["--upstream", third.url]
        first.start()
        cluster.origin.start()
        wait_for_problem(first, "waiting for the origin")
        wait_for_problem(cluster.origin, NO_QUORUM)
        assert_publish_is_refused(cluster)
        assert first.get_revision() is None and cluster.origin.get_revision() is None
    assert wait_until(first.get_revision) == confirmed_revision
    publish(cluster, "later")
    assert_converges(cluster, ["base", "confirmed", "later"])


@pytest.mark.sanitizers
def test_all_replicas_restart_while_origin_is_down(cluster):
    replicas = start_group(cluster)
    replicas[2].kill()
    publish(cluster, "first")
    for server in [cluster.origin, *replicas]:
        server.kill()
    replicas[2].start()
    wait_for_problem(replicas[2], "waiting for the origin")
    assert replicas[2].get_revision() is None
    for replica in replicas[:2]:
        replica.start()
    assert [wait_until(replica.get_revision) for replica in replicas] == [1, 1, 1]


def test_second_origin_fences_the_first(cluster):
    replicas = start_group(cluster)
    publish(cluster, "first")
    old_origin = cluster.origin
    try:
        with pause(old_origin):
            cluster.origin = create_origin(cluster, replicas, "new-origin").start()
            wait_until_ready(cluster.origin)
        wait_for_problem(old_origin, "another origin has taken over")
        wait_until(lambda: old_origin.get_metric("zenith_repository_serving") == 0)
        for replica in replicas:
            replica.arguments += ["--upstream", cluster.origin.url]
            replica.restart()
        publish(cluster, "second")
    finally:
        old_origin.stop()
    assert_converges(cluster, ["first", "second"])


def get_vouched_time(origin):
    return int(re.search(rb"issued (\d+)", origin.fetch("timestamp"))[1])


def test_origin_that_is_cut_off_vouches_for_no_revision_and_no_purge(cluster):
    with start_relayed_group(cluster) as relay:
        publish(cluster, "first")
        start_time = time.time()
        wait_until(lambda: get_vouched_time(cluster.origin) > start_time)
        relay.is_cut = True
        cut_time = time.time()
        # The replica still follows the origin, which cannot tell whether it has a successor.
        result = cluster.run_publisher_command("purge", "first/data", "--timeout", "3s", "--json",
                                               expected_exit_code=3)
        assert not json.loads(result.stdout)["servers"][0]["purged"]
        assert get_vouched_time(cluster.origin) <= cut_time
        relay.is_cut = False
        cluster.run_publisher_command("purge")
        wait_until(lambda: get_vouched_time(cluster.origin) > cut_time)


def test_replayed_status_confirms_nothing(cluster):
    port = find_free_port()
    with FaultRelay(port) as relay:
        cluster.origin = create_origin(cluster, [relay.url]).start()
        replica = cluster.start_replica(port=port)
        publish(cluster, "first")
        destroy_disk(cluster.origin)
        recorded = replica.fetch("status")
        relay.rewrite = lambda path, status, body: (status, recorded.ljust(len(body)))
        cluster.origin.start()
        wait_for_problem(cluster.origin, "earlier request")


def test_forced_recovery_without_quorum_skips_unknown_revision_numbers(cluster):
    first, second, third = start_group(cluster)
    first.wait_for_revision(publish(cluster, "first"))
    for server in (cluster.origin, second, third):
        destroy_disk(server)
    cluster.origin.start()
    wait_for_problem(cluster.origin, NO_QUORUM)
    cluster.origin.arguments.append("--force-recovery")
    cluster.origin.restart()
    assert publish_unconfirmed(cluster, "second") > 100_000
    second.start()
    third.start()
    cluster.origin.restart()  # A majority of the replicas have lost their disks.
    publish(cluster, "second")
    assert_converges(cluster, ["first", "second"])


def test_forced_recovery_waits_for_a_revision_that_it_has_seen(cluster):
    with start_relayed_group(cluster) as relay:
        origin = cluster.origin
        publish(cluster, "first")
        restore_disk = save_disk(origin)
        publish(cluster, "second")
        restore_disk()
        relay.is_cut = True
        origin.arguments.append("--force-recovery")
        wait_for_problem(origin.start(), "no replica has answered")
        relay.rewrite = lambda path, status, body: (403 if "objects" in path else status, body)
        relay.is_cut = False
        wait_for_problem(origin, "a replica has revision 2")
        relay.is_cut = True
        path_count = len(relay.paths)
        wait_until(lambda: sum("status" in path for path in relay.paths[path_count:]) > 3)
        assert_publish_is_refused(cluster)
        assert origin.get_revision() is None
        relay.rewrite = lambda path, *reply: reply
        relay.is_cut = False
        publish(cluster, "third")
        assert_releases_are_readable(cluster, ["first", "second", "third"])


def test_dead_replica_is_replaced(cluster):
    first, second, third = start_group(cluster)
    destroy_disk(third)
    publish(cluster, "first")
    cluster.replicas.remove(third)
    replacement = cluster.start_replica()
    replacement.wait_for_revision(1)
    cluster.origin.arguments[cluster.origin.arguments.index(third.url)] = replacement.url
    cluster.origin.arguments.append("--allow-replica-removal")
    cluster.origin.restart()
    wait_for_voters([replacement])
    first.kill()
    assert publish(cluster, "second") == 2
    assert replacement.get_revision() == 2


def start_with_next_revision(origin, revision, expected_exit_code=0):
    origin.stop()
    run_zenith(*origin.arguments, "--next-revision", revision,
               expected_exit_code=expected_exit_code)
    origin.start()


def assert_next_revision_is_demanded(cluster):
    assert "--next-revision" in get_status(cluster.origin)["problem"]
    result = cluster.run_publisher_command("tag", "refused", expected_exit_code=1)
    assert "--next-revision" in result.stderr


def test_replica_directory_becomes_origin_without_replicas(cluster):
    cluster.start_origin()
    mirror = cluster.start_replica()
    mirror.wait_for_revision(publish(cluster, "first"))
    destroy_disk(cluster.origin)
    assert "zenith init" in run_zenith(*cluster.origin.arguments, expected_exit_code=1).stderr
    copy_live_directory(mirror.directory, cluster.origin.directory, dirs_exist_ok=True)
    start_with_next_revision(cluster.origin, 100_001)
    assert publish(cluster, "second") == 100_001
    assert_converges(cluster, ["first", "second"])


def test_restored_origin_without_replicas_reuses_no_revision_number(cluster):
    origin = cluster.start_origin()
    mirror = cluster.start_replica()
    publish(cluster, "first")
    restore_disk = save_disk(origin)
    mount = cluster.start_mount()
    mount.wait_for_revision(publish(cluster, "lost"))
    for revision in (100, 200):
        restore_disk()
        assert origin.start().restart().get_revision() == 1
        assert_next_revision_is_demanded(cluster)
        start_with_next_revision(origin, 1, expected_exit_code=1)
        assert_next_revision_is_demanded(cluster)
        start_with_next_revision(origin, revision)
        origin.restart()
        assert [publish(cluster, name) for name in ("second", "third")] == [revision, revision + 1]
        mount.wait_for_revision(revision + 1)
    start_with_next_revision(origin, 200, expected_exit_code=1)
    assert publish(cluster, "fourth") == 202
    origin.arguments += ["--replica", mirror.url]
    origin.restart()
    assert publish(cluster, "replicated") > 202
    assert_converges(cluster, ["first", "fourth", "second", "third", "replicated"])


@pytest.mark.parametrize("source", ["backup", "first backup", "mirror", "mirror's directory"])
def test_origin_that_had_no_replicas_needs_the_next_revision_with_any_source(cluster, source):
    shutil.copytree(cluster.directory / "origin", cluster.directory / "first backup")
    origin = cluster.start_origin()
    mirror = cluster.start_replica()
    mirror.wait_for_revision(publish(cluster, "first"))
    copy_live_directory(origin.directory, cluster.directory / "backup")
    mirror.stop()
    publish(cluster, "lost")
    destroy_disk(origin)
    if source == "mirror's directory":
        mirror.directory.rename(origin.directory)
    else:
        origin.arguments += ["--replica", mirror.url]
        if source != "mirror":
            shutil.copytree(cluster.directory / source, origin.directory)
    mirror.start()
    for _ in range(2):
        wait_for_problem(origin.restart(), "--next-revision")
        assert_publish_is_refused(cluster)
    start_with_next_revision(origin, 100)
    assert publish(cluster, "second") >= 100
    assert_releases_are_readable(cluster, ["first", "second"])


def test_directory_that_found_no_repository_to_recover_is_initialized(cluster):
    shutil.rmtree(cluster.directory / "origin")
    shutil.rmtree(cluster.keys)
    run_zenith("key", "generate", cluster.directory / "unused.key")
    options = ["--key", cluster.directory / "unused.key",
               "--replica", f"http://127.0.0.1:{find_free_port()}"]
    origin = Server("origin", cluster.directory / "origin", options).start()
    origin.stop()
    run_zenith("init", origin.directory, "--name", "test", "--keys", cluster.keys)
    start_group(cluster, 1)
    assert publish(cluster, "first") == 1


def test_backup_whose_manifest_is_newer_than_its_objects_is_refused(cluster):
    origin = cluster.start_origin()
    publish(cluster, "first")
    saved_objects = set(list_objects(origin.directory))
    for name in ("lost", "also-lost"):
        publish(cluster, name)
    save_disk(origin)()
    for path in set(list_objects(origin.directory)) - saved_objects:
        path.unlink()
    for options in ([], ["--force-recovery"]):
        result = run_zenith(*origin.arguments, *options, "--next-revision", 100,
                            expected_exit_code=1)
        assert "revision 3 is incomplete" in result.stderr
    origin.start()
    assert_next_revision_is_demanded(cluster)
    origin.stop()
    (retired,) = (path for path in (origin.directory / "state/retired").iterdir()
                  if "\nrevision 1\n" in path.read_text())
    shutil.copy(retired, origin.directory / "manifest")
    start_with_next_revision(origin, 100)
    cluster.run_publisher_command("gc")
    assert publish(cluster, "second") >= 100
    assert_releases_are_readable(cluster, ["first", "second"])


def test_restored_origin_without_replicas_supersedes_the_lost_revisions(cluster):
    origin = cluster.start_origin()
    publish(cluster, "first")
    restore_disk = save_disk(origin)
    publish(cluster, "lost")
    mount = cluster.start_mount()
    restore_disk()
    start_with_next_revision(origin, 100)
    mount.wait_for_revision(100)
    assert not (mount.path / "lost").exists()
    assert (mount.path / "first/name").read_text() == "release first"


def test_changed_metadata_is_no_restore_but_a_return_to_hard_links_is(cluster, tmp_path):
    origin = cluster.start_origin()
    if subprocess.check_output(["stat", "--format=%W", origin.directory]) == b"0\n":
        pytest.skip("the filesystem has no birth times")
    publish(cluster, "first")
    (origin.directory / "state/manifest-identity").unlink()  # As after an upgrade from 0.2.0.
    origin.restart()
    commands = ["chown -R $(id -u) .", "chmod -R u+w .", "find . -exec touch -a {} +",
                f"cp -al . {tmp_path}/snapshot"]
    for revision, command in enumerate(commands, 2):
        origin.stop()
        subprocess.run(command, shell=True, cwd=origin.directory, check=True)
        origin.start()
        assert publish(cluster, f"file{revision}") == revision
    destroy_disk(origin)
    (tmp_path / "snapshot").rename(origin.directory)
    origin.start()
    assert_next_revision_is_demanded(cluster)


@pytest.mark.parametrize("options, is_from_old_version", [
    ("-a --delete", True), ("-a --delete", False), ("-a --inplace", False), ("-r --inplace", False),
    ("-rc", False),
])
def test_restore_into_the_existing_directory_needs_the_next_revision(
        cluster, tmp_path, options, is_from_old_version):
    origin = cluster.start_origin()
    publish(cluster, "first")
    origin.stop()
    if is_from_old_version:
        (origin.directory / "state/manifest-identity").unlink()
        os.utime(origin.directory / "manifest", (0, 0))  # Quick commits advance it into the future.
    subprocess.run(["rsync", "-a", f"{origin.directory}/", tmp_path / "backup"], check=True)
    start_with_next_revision(origin, 10)
    for revision in (100, 200):
        publish(cluster, "lost")
        origin.stop()
        subprocess.run(["rsync", *options.split(), f"{tmp_path}/backup/", origin.directory],
                       check=True)
        origin.start()
        assert_next_revision_is_demanded(cluster)
        start_with_next_revision(origin, revision)
        assert publish(cluster, "second") == revision
        origin.restart()


def test_backup_of_revision_zero_needs_the_next_revision_once_the_origin_has_run(cluster):
    origin = cluster.start_origin()
    wait_until((origin.directory / "timestamp").exists)
    save_disk(origin)()
    origin.start()
    assert_next_revision_is_demanded(cluster)


def test_restored_origin_that_abandons_its_replicas_needs_the_next_revision(cluster):
    (replica,) = start_group(cluster, 1)
    publish(cluster, "first")
    save_disk(cluster.origin)()
    replica.kill()
    cluster.origin = create_origin(cluster, [])
    cluster.origin.arguments.append("--allow-replica-removal")
    result = run_zenith(*cluster.origin.arguments, "--next-revision", 500_000, expected_exit_code=1)
    assert "--force-recovery" in result.stderr
    cluster.origin.arguments.append("--force-recovery")
    cluster.origin.start()
    assert_next_revision_is_demanded(cluster)
    start_with_next_revision(cluster.origin, 500_000)
    assert publish(cluster, "second") >= 500_000


def rotate_signing_key(cluster, *options, **run_options):
    """Tells the origin that next.key replaces signing.key."""
    keys = [cluster.keys / name for name in ("signing.pub", "next.pub")]
    run_zenith("key", "rotate", cluster.origin.url, *keys, "--key", cluster.keys / "root.key",
               *options, **run_options)


def overwrite_signing_key(cluster):
    run_zenith("key", "generate", cluster.keys / "next.key")
    (cluster.keys / "next.key").replace(cluster.keys / "signing.key")


def test_lost_signing_key_is_replaced(cluster):
    start_group(cluster)
    publish(cluster, "first")
    cluster.origin.kill()
    overwrite_signing_key(cluster)
    cluster.origin.arguments += ["--allow-unlisted-key", "--force-recovery"]
    cluster.origin.start()
    rotate_signing_key(cluster)
    del cluster.origin.arguments[-2:]
    cluster.origin.restart()
    publish(cluster, "second")
    assert_converges(cluster, ["first", "second"])


def lose_unconfirmed_rotation(cluster, later_key_list_count=0):
    """Returns the directory with the rotation. The origin is down, and has no directory."""
    (replica,) = start_group(cluster, 1)
    publish(cluster, "first")
    origin = cluster.origin
    run_zenith("key", "generate", cluster.keys / "next.key")
    origin.arguments += ["--key", str(cluster.keys / "next.key")]
    wait_until_ready(origin.restart())
    replica.stop()
    rotate_signing_key(cluster, "--confirm-timeout", "100ms", expected_exit_code=3)
    origin.kill()
    old_directory = origin.directory.rename(cluster.directory / "old-disk")
    origin.start()
    replica.start()
    publish(cluster, "second")
    for index in range(later_key_list_count):
        change_keys(cluster, "add", generate_key(cluster, f"spare{index}")[1], "--signing")
    destroy_disk(origin)
    return old_directory


@pytest.mark.parametrize("disk, options", [
    ("intact", ["--force-recovery"]), ("restored", ["--force-recovery"]), ("restored", []),
])
def test_unconfirmed_rotation_in_the_origins_directory_drops_no_later_publish(
    cluster, disk, options
):
    old_directory = lose_unconfirmed_rotation(cluster)
    origin = cluster.origin
    origin.arguments += options
    if disk == "intact":
        old_directory.rename(origin.directory)
        wait_for_problem(origin.start(), "start the origin on an empty directory")
        destroy_disk(origin)
    else:
        shutil.copytree(old_directory, origin.directory)
    origin.start()
    rotate_signing_key(cluster)
    publish(cluster, "third")
    assert_releases_are_readable(cluster, ["first", "second", "third"])


def test_origin_drops_the_lost_rotation_of_a_backup_after_later_key_lists(cluster):
    backup = lose_unconfirmed_rotation(cluster, later_key_list_count=2)
    shutil.copytree(backup, cluster.origin.directory)
    wait_until_ready(cluster.origin.start())
    rotate_signing_key(cluster)
    assert_releases_are_readable(cluster, ["first", "second"])


def test_empty_origin_needs_trust_for_manifest_of_another_signing_key(cluster):
    start_group(cluster, 1)
    run_zenith("key", "generate", cluster.keys / "next.key")
    arguments = [cluster.keys / "next.pub", "--signing", "--key", cluster.keys / "root.key"]
    run_zenith("key", "add", cluster.origin.url, *arguments)
    publish(cluster, "first")
    destroy_disk(cluster.origin)
    (cluster.keys / "next.key").replace(cluster.keys / "signing.key")
    wait_for_problem(cluster.origin.start(), "pass --trust")
    cluster.origin.arguments += ["--trust", str(cluster.trust_key)]
    cluster.origin.restart()
    publish(cluster, "second")
    assert_converges(cluster, ["first", "second"])


def test_replica_with_lost_key_change_follows_the_recovered_origin(cluster):
    first, second, third = start_group(cluster)
    run_zenith("key", "generate", cluster.keys / "next.key")
    arguments = [cluster.keys / "next.pub", "--signing", "--key", cluster.keys / "root.key"]
    with pause(first, second):
        arguments += ["--confirm-timeout", "500ms"]
        run_zenith("key", "add", cluster.origin.url, *arguments, expected_exit_code=3)
        third.wait_for_revision(1)
        destroy_disk(cluster.origin)
    with pause(third):
        cluster.origin.start()
        revision = publish(cluster, "first")
    third.wait_for_revision(revision)
    assert_converges(cluster, ["first"])
