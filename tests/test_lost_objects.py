"""An origin whose objects are damaged or lost, with and without a copy on a replica."""

import concurrent.futures
import contextlib
import os
import re
import time

import pytest

from harness import find_free_port, run_zenith, wait_until, write_tree
from harness.fault_relay import FaultRelay, RelayHandler
from harness.replication import (
    EXIT_UNCONFIRMED,
    assert_converges,
    assert_releases_are_readable,
    create_origin,
    pause,
    publish,
    publish_unconfirmed,
    start_group,
    start_relayed_group,
)
from harness.repositories import (
    check_directory,
    destroy_disk,
    find_largest_object,
    generate_release,
    get_status,
    list_objects,
    list_root,
    save_disk,
    wait_for_problem,
    wait_for_voters,
    wait_until_ready,
)

# The origin polls its replicas, and examines their statuses, once per second each.
LOSS_DETECTION_SECONDS = 3
# For this long, a server does not ask its sources again for an object that they all denied.
ABSENCE_PERIOD_SECONDS = 2


def test_origin_repairs_its_objects_from_replica(cluster):
    start_group(cluster, 1)
    publish(cluster, "first")
    for file in list_objects(cluster.origin.directory):
        file.write_bytes(b"damaged")
    run_zenith("check", cluster.origin.url, "--trust", cluster.trust_key)
    publish(cluster, "second")
    assert list_root(cluster, cluster.origin) == ["first", "second"]
    assert get_status(cluster.origin)["damaged_objects"] == 0


@pytest.mark.sanitizers
@pytest.mark.parametrize("loss", ["absent pack", "damaged pack", "everything", "torn backup"])
def test_origin_abandons_unconfirmed_revision_whose_only_copy_is_lost(cluster, loss):
    (replica,) = start_group(cluster, 1)
    publish(cluster, "first")
    replica.stop()
    replicated_files = set(list_objects(cluster.origin.directory))
    lost_revision = publish_unconfirmed(cluster, "second")
    new_files = set(list_objects(cluster.origin.directory)) - replicated_files
    pack = max(new_files, key=lambda file: file.stat().st_size)
    if loss == "damaged pack":
        pack.write_bytes(bytes(pack.stat().st_size))
    else:
        for file in new_files if loss == "everything" else [pack]:
            file.unlink()
    if loss == "torn backup":
        cluster.origin.kill()
        save_disk(cluster.origin)()
        cluster.origin.start()
    replica.start()
    wait_until(lambda: "abandoned" in cluster.origin.read_log())
    assert publish(cluster, "second") > lost_revision
    assert_converges(cluster, ["first", "second"])
    cluster.run_publisher_command("gc")


def test_abandoned_revision_is_not_confirmed_to_waiting_publisher(cluster):
    (replica,) = start_group(cluster, 1)
    replica.stop()
    with concurrent.futures.ThreadPoolExecutor() as executor:
        arguments = [cluster, "first", "--confirm-timeout", "10s"]
        publishing = executor.submit(publish, *arguments, expected_exit_code=EXIT_UNCONFIRMED)
        cluster.origin.wait_for_revision(1)
        find_largest_object(cluster.origin).unlink()
        replica.start()
        publishing.result()
    replica.wait_for_revision(2)
    assert list_root(cluster, replica) == []


def test_publish_replaces_object_that_is_known_to_be_damaged(cluster):
    cluster.start_origin()
    publish(cluster, "first")
    pack = find_largest_object(cluster.origin)
    pack.write_bytes(bytes(pack.stat().st_size))
    with pytest.raises(OSError):
        cluster.origin.fetch(pack.relative_to(cluster.origin.directory))
    cluster.publish(generate_release("first"), "copy")
    assert check_directory(cluster, cluster.origin)["damaged"] == 0


def test_path_whose_object_is_lost_everywhere_is_removed(cluster):
    cluster.start_origin()
    publish(cluster, "first")
    cluster.origin.stop()
    find_largest_object(cluster.origin).unlink()
    save_disk(cluster.origin)()
    cluster.origin.arguments.append("--force-recovery")
    run_zenith(*cluster.origin.arguments, "--next-revision", 2)
    cluster.origin.start()
    cluster.run_publisher_command("rm", "first")
    cluster.run_publisher_command("gc", "--keep", "0", "--grace", "0")
    assert check_directory(cluster, cluster.origin)["damaged"] == 0


def publish_large_release(cluster, name, *options, **run_options):
    """Returns the path of the release's pack, relative to a server's directory."""
    source = write_tree(cluster.directory / f"source-{name}", generate_release(name, 500_000))
    cluster.run_publisher_command("publish", source, "--path", name, *options, **run_options)
    return find_largest_object(cluster.origin).relative_to(cluster.origin.directory)


def remove_lost_path(cluster, path, expected_names, expected_exit_code=0):
    """Follows docs/recovery.md, and reads `expected_names` and a new release through a mount."""
    timeout = "1s" if expected_exit_code else "60s"
    cluster.run_publisher_command("rm", path, "--confirm-timeout", timeout,
                                  expected_exit_code=expected_exit_code)
    cluster.run_publisher_command("gc", "--keep", "0", "--grace", "0")
    publish(cluster, "later")
    assert_releases_are_readable(cluster, [*expected_names, "later"])
    assert "abandoned" not in cluster.origin.read_log()


@contextlib.contextmanager
def make_unreadable(path):
    """Lets `path` be opened, but makes every read of it fail."""
    saved = path.rename(path.parents[2] / "saved-object")
    path.symlink_to("/")
    yield
    saved.replace(path)


@pytest.mark.parametrize("disk", ["empty", "old"])
def test_forced_recovery_loses_only_the_object_that_no_replica_has(cluster, disk):
    (replica,) = start_group(cluster, 1)
    publish(cluster, "first")
    restore_disk = save_disk(cluster.origin)
    pack = publish_large_release(cluster, "lost")
    publish(cluster, "second")
    restore_disk() if disk == "old" else destroy_disk(cluster.origin)
    (replica.directory / pack).unlink()
    wait_for_problem(cluster.origin.start(), pack.name)
    cluster.origin.arguments.append("--force-recovery")
    wait_until_ready(cluster.origin.restart())
    assert get_status(cluster.origin)["damaged_objects"] == 1
    remove_lost_path(cluster, "lost", ["first", "second"])


def test_forced_recovery_waits_for_an_object_that_a_replica_cannot_read(cluster):
    with start_relayed_group(cluster) as relay:
        (replica,) = cluster.replicas
        pack = publish_large_release(cluster, "first")
        destroy_disk(cluster.origin)
        cluster.origin.arguments.append("--force-recovery")
        # The sync gives up at once, which leaves the decision to the requests that follow it.
        relay.rewrite = lambda path, status, body: (403 if status == 500 else status, body)
        with make_unreadable(replica.directory / pack):
            wait_for_problem(cluster.origin.start(), "a replica may still have")
        publish(cluster, "second")
        assert check_directory(cluster, cluster.origin)["damaged"] == 0


@pytest.mark.parametrize("replica_disk", ["old", "intact"])
def test_read_error_is_no_loss(cluster, replica_disk):
    (replica,) = start_group(cluster, 1)
    publish(cluster, "first")
    restore_disk = save_disk(replica)
    if replica_disk == "old":
        pack = publish_large_release(cluster, "second")
        restore_disk()
        cluster.origin.restart()
    else:
        replica.stop()
        pack = publish_large_release(cluster, "second", "--confirm-timeout", "100ms",
                                     expected_exit_code=EXIT_UNCONFIRMED)
    with make_unreadable(cluster.origin.directory / pack), \
            FaultRelay(cluster.origin.port) as relay:
        relay.rewrite = lambda path, status, body: (404 if pack.name in path else status, body)
        replica.arguments[-1] = relay.url
        replica.start()
        wait_until(lambda: "missing_object" in get_status(replica))
        time.sleep(LOSS_DETECTION_SECONDS)
        assert (cluster.origin.directory / pack).is_symlink()
        replica.stop()
    replica.arguments[-1] = cluster.origin.url
    replica.start()
    if replica_disk == "old":
        # No origin has admitted the restored replica yet.
        replica.wait_for_revision(cluster.origin.get_revision())
        cluster.origin.restart()
    publish(cluster, "third")
    assert_converges(cluster, ["first", "second", "third"])


def test_origin_keeps_the_corrupt_copy_of_a_confirmed_pack(cluster):
    (replica,) = start_group(cluster, 1)
    publish(cluster, "first")
    restore_disk = save_disk(replica)
    pack = cluster.origin.directory / publish_large_release(cluster, "lost")
    publish(cluster, "second")
    cluster.origin.kill()
    restore_disk()
    pack.write_bytes(bytes(pack.stat().st_size))
    cluster.origin.start()
    replica.start()
    wait_until(lambda: "missing_object" in get_status(replica))
    time.sleep(LOSS_DETECTION_SECONDS)
    assert pack.exists()
    remove_lost_path(cluster, "lost", ["first", "second"], EXIT_UNCONFIRMED)


def test_first_replica_causes_no_abandonment_of_earlier_publishes(cluster):
    origin = cluster.start_origin()
    mirror = cluster.start_replica()
    mirror.wait_for_revision(publish(cluster, "first"))
    mirror.stop()
    (origin.directory / publish_large_release(cluster, "lost")).unlink()
    publish(cluster, "second")
    origin.arguments += ["--replica", mirror.url]
    mirror.start()
    wait_for_problem(origin.restart(), "of the new list to hold revision 3")
    arguments = origin.arguments
    for options in (["--force-recovery"], []):
        origin.arguments = arguments + options
        wait_until_ready(origin.restart())
        wait_until(lambda: "missing_object" in get_status(mirror))
        time.sleep(LOSS_DETECTION_SECONDS)
    remove_lost_path(cluster, "lost", ["first", "second"], EXIT_UNCONFIRMED)


def test_lost_object_of_a_confirmed_revision_causes_no_abandonment(cluster):
    (replica,) = start_group(cluster, 1)
    pack = publish_large_release(cluster, "lost")
    with FaultRelay(cluster.origin.port) as relay:
        relay.rewrite = lambda path, *reply: (503, b"") if "manifest" in path else reply
        replica.arguments[-1] = relay.url
        replica.stop()
        for server in (replica, cluster.origin):
            (server.directory / pack).unlink()
        replica.start()
        publish_unconfirmed(cluster, "first")
        time.sleep(LOSS_DETECTION_SECONDS)
        relay.rewrite = lambda path, *reply: reply
        remove_lost_path(cluster, "lost", ["first"])


def test_origin_abandons_a_revision_although_its_replica_follows_a_mirror(cluster):
    port = find_free_port()
    cluster.origin = create_origin(cluster, [f"http://127.0.0.1:{port}"]).start()
    mirror = cluster.start_replica()
    cluster.start_replica(upstreams=[mirror], port=port)
    publish(cluster, "first")
    mirror.stop()
    pack = publish_large_release(cluster, "lost", "--confirm-timeout", "100ms",
                                 expected_exit_code=EXIT_UNCONFIRMED)
    (cluster.origin.directory / pack).unlink()
    mirror.start()
    wait_until(lambda: "abandoned" in cluster.origin.read_log())
    publish(cluster, "second")
    assert_converges(cluster, ["first", "second"])


def delete_on_all_servers(cluster, pack):
    servers = [cluster.origin, *cluster.replicas]
    with pause(*servers):
        for server in servers:
            (server.directory / pack).unlink()


def lose_pack_everywhere(cluster):
    """Publishes "lost", deletes its pack on all servers, and returns the pack's relative path."""
    pack = publish_large_release(cluster, "lost")
    assert_converges(cluster, ["lost"])
    delete_on_all_servers(cluster, pack)
    revision = publish(cluster, "first")
    for replica in cluster.replicas:
        replica.wait_for_revision(revision)
    return pack


def request_lost_pack(servers, pack):
    """Makes each of `servers` attempt a repair, which fails."""
    time.sleep(ABSENCE_PERIOD_SECONDS)
    for server in servers:
        with pytest.raises(OSError):
            server.fetch(pack)


def test_mirror_keeps_its_manifest_in_an_outage_despite_a_known_loss(cluster):
    cluster.start_origin()
    mirror = cluster.start_replica()
    pack = lose_pack_everywhere(cluster)
    cluster.origin.stop()
    request_lost_pack([mirror], pack)
    assert list_root(cluster, mirror) == ["first", "lost"]


def test_one_of_two_lost_paths_is_removed(cluster):
    (replica,) = start_group(cluster, 1)
    lose_pack_everywhere(cluster)
    pack = find_largest_object(replica).relative_to(replica.directory)
    delete_on_all_servers(cluster, pack)
    publish(cluster, "second")
    cluster.run_publisher_command("rm", "lost")
    cluster.run_publisher_command("gc", "--keep", "0", "--grace", "0")
    publish(cluster, "third")


def test_majority_confirms_despite_a_known_loss(cluster):
    *replicas, stopped_replica = start_group(cluster)
    pack = lose_pack_everywhere(cluster)
    stopped_replica.stop()
    request_lost_pack([cluster.origin, *replicas], pack)
    publish(cluster, "second")
    wait_until_ready(cluster.origin.restart())
    publish(cluster, "third")


def test_replicas_confirm_a_lost_pack_that_is_published_again_only_with_a_copy(cluster):
    ports = [find_free_port() for _ in range(2)]
    cluster.origin = create_origin(cluster, [f"http://127.0.0.1:{port}" for port in ports]).start()
    with FaultRelay(cluster.origin.port) as relay:
        wait_for_voters([cluster.start_replica(upstreams=[relay.url], port=port) for port in ports])
        pack = lose_pack_everywhere(cluster)
        relay.rewrite = lambda path, status, body: (503 if pack.name in path else status, body)
        source = write_tree(cluster.directory / "copy", generate_release("lost", 500_000))
        command = ["publish", source, "--path", "copy", "--publish-id", "copy"]
        cluster.run_publisher_command(*command, "--confirm-timeout", "2s",
                                      expected_exit_code=EXIT_UNCONFIRMED)
        assert (cluster.origin.directory / pack).exists()
        relay.rewrite = lambda path, *reply: reply
        cluster.run_publisher_command(*command)
        assert_converges(cluster, ["copy", "first", "lost"])


def test_quick_check_takes_no_transient_error_for_a_loss(cluster, monkeypatch):
    monkeypatch.setattr(RelayHandler, "do_HEAD", RelayHandler.do_GET, raising=False)
    cluster.start_origin()
    pack = publish_large_release(cluster, "first")
    failures = [(503, b"")]
    with FaultRelay(cluster.origin.port) as relay:
        relay.rewrite = lambda path, *reply: (
            failures.pop() if pack.name in path and failures else reply)
        run_zenith("check", relay.url, "--quick")
    assert not failures


def expire_large_release(cluster):
    """Returns the origin's file of a pack that only the retired manifests protect from gc."""
    pack = cluster.origin.directory / publish_large_release(cluster, "expired")
    os.utime(pack, (0, 0))
    cluster.run_publisher_command("rm", "expired")
    cluster.run_publisher_command("gc", "--keep", "0")
    return pack


def test_abandonment_ends_no_grace_period(cluster):
    (replica,) = start_group(cluster, 1)
    pack = expire_large_release(cluster)
    replica.stop()
    old_files = set(list_objects(cluster.origin.directory))
    lost_revision = publish_unconfirmed(cluster, "lost")
    new_files = set(list_objects(cluster.origin.directory)) - old_files
    max(new_files, key=os.path.getsize).unlink()
    replica.start().wait_for_revision(lost_revision + 1)
    cluster.run_publisher_command("gc")
    assert pack.exists()


@pytest.mark.parametrize("is_absent", [False, True])
def test_damaged_catalog_of_an_expired_revision_ends_no_grace_period(cluster, is_absent):
    origin = cluster.start_origin()
    # Every retired manifest retains revision 0, and so reaches its root catalog.
    root_hash = re.search(r"root\W+([0-9a-f]{64})", origin.fetch("manifest").decode())[1]
    pack = expire_large_release(cluster)
    (catalog,) = origin.directory.glob(f"objects/*/{root_hash[2:]}")
    catalog.unlink() if is_absent else catalog.write_bytes(bytes(catalog.stat().st_size))
    cluster.run_publisher_command("gc")
    assert pack.exists()
    cluster.run_publisher_command("gc", "--grace", "0")
    assert not pack.exists()


@pytest.mark.parametrize("is_moved", [False, True])
def test_gc_skips_only_the_incomplete_retired_manifests(cluster, is_moved):
    origin = cluster.start_origin()
    pack = expire_large_release(cluster)
    origin.stop()
    first_manifest = min(origin.directory.glob("state/retired/*"), key=lambda path: int(path.name))
    index_hash = re.search(r"index\W+([0-9a-f]{64})", first_manifest.read_text())[1]
    (index,) = origin.directory.glob(f"objects/*/*{index_hash[2:]}")
    index.unlink()
    if is_moved:
        save_disk(origin)()
        run_zenith(*origin.arguments, "--next-revision", 100)
    origin.start()
    cluster.run_publisher_command("gc")
    assert pack.exists()
