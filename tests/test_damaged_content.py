"""Damage that no reader has met yet must not end up in a confirmed change."""

import os
import random
import shutil

import pytest

from harness import find_free_port, run_zenith, wait_until, write_tree
from harness.fault_relay import FaultRelay
from harness.replication import create_origin, pause, publish, publish_unconfirmed, start_group
from harness.repositories import (
    check_directory,
    find_largest_object,
    generate_release,
    get_status,
    list_objects,
    list_root,
)


def corrupt_file(path):
    """Flips one bit, and preserves the size and the mtime."""
    attributes, content = path.stat(), bytearray(path.read_bytes())
    content[len(content) // 2] ^= 1
    path.write_bytes(content)
    os.utime(path, ns=(attributes.st_atime_ns, attributes.st_mtime_ns))


def decay_pack(server, pack):
    """Restarts `server` with a corrupt `pack` whose ctime precedes the manifest's."""
    server.stop()
    corrupt_file(pack)
    manifest = server.directory / "manifest"
    wait_until(lambda: os.utime(manifest) or manifest.stat().st_ctime_ns > pack.stat().st_ctime_ns)
    server.start()


DAMAGE_FUNCTIONS = pytest.mark.parametrize("damage_file", [os.unlink, corrupt_file])


def read_published_file(cluster, server, path):
    return run_zenith("cat", server.url, path, "--trust", cluster.trust_key, text=False).stdout


@pytest.fixture
def upstream_relay(cluster):
    """Starts an origin and one confirming replica, which follows it through this relay."""
    port = find_free_port()
    cluster.origin = create_origin(cluster, [f"http://127.0.0.1:{port}"]).start()
    with FaultRelay(cluster.origin.port) as relay:
        cluster.start_replica(upstreams=[relay.url], port=port)
        # Enough entries for catalogs of their own, which later commits do not rewrite.
        cluster.publish({f"lib/{index}": random.randbytes(100) for index in range(3000)}, "first")
        yield relay


@pytest.mark.sanitizers
@DAMAGE_FUNCTIONS
@pytest.mark.parametrize("is_stopped", [False, True])
def test_replica_confirms_nothing_until_it_has_repaired_a_pack(
    cluster, upstream_relay, damage_file, is_stopped
):
    (replica,) = cluster.replicas
    pack = find_largest_object(replica)
    upstream_relay.rewrite = lambda path, status, body: (404 if pack.name in path else status, body)
    if is_stopped:
        replica.stop()
    damage_file(pack)
    if is_stopped:
        replica.start()
    publish_unconfirmed(cluster, "second")
    wait_until(lambda: pack.name in get_status(replica)["upstreams"][0]["problem"])
    assert get_status(replica)["revision"] == 1
    upstream_relay.rewrite = lambda path, *reply: reply
    publish(cluster, "second")
    assert check_directory(cluster, replica)["damaged"] == 0


def test_failed_request_leads_to_a_repair(cluster, upstream_relay):
    (replica,) = cluster.replicas
    pack = find_largest_object(replica)
    upstream_relay.is_cut = True
    pack.unlink()
    with pytest.raises(OSError):
        replica.fetch(pack.relative_to(replica.directory))
    assert get_status(replica)["damaged_objects"] == 1
    upstream_relay.is_cut = False
    wait_until(pack.exists)


def test_lagging_replica_relays_a_newer_object_without_storing_it(cluster, upstream_relay):
    (replica,) = cluster.replicas
    upstream_relay.rewrite = lambda path, *reply: (503, b"") if "manifest" in path else reply
    source = write_tree(cluster.directory / "large", generate_release("large", 900_000))
    cluster.run_publisher_command("publish", source, "--path", "large", "--confirm-timeout", "0.1s",
                                  expected_exit_code=3)
    pack = find_largest_object(cluster.origin)
    path = pack.relative_to(cluster.origin.directory)
    assert replica.fetch(path) == pack.read_bytes()
    replica.stop()
    assert not (replica.directory / path).exists()


def test_replica_notices_a_moved_directory_of_objects(cluster, upstream_relay):
    (replica,) = cluster.replicas
    find_largest_object(replica).parent.rename(cluster.directory / "moved")
    cluster.run_publisher_command("cp", "first", "copy")
    assert check_directory(cluster, replica)["damaged"] == 0


@pytest.mark.parametrize("distinct_count", [1, 500])
def test_requests_for_absent_objects_do_not_each_reach_the_origin(
    cluster, upstream_relay, distinct_count
):
    for index in range(500):
        with pytest.raises(OSError, match="404"):
            cluster.replicas[0].fetch(f"objects/00/{index % distinct_count:062}")
    assert 0 < sum("/objects/00/0000" in path for path in upstream_relay.paths) < 500
    assert get_status(cluster.replicas[0])["damaged_objects"] == 0


@DAMAGE_FUNCTIONS
@pytest.mark.parametrize("replica_count, path", [(0, "first"), (0, "second"), (1, "second")])
def test_publish_does_not_reuse_a_pack_that_every_node_has_lost(
    cluster, damage_file, replica_count, path
):
    servers = [*start_group(cluster, replica_count), cluster.origin]
    publish(cluster, "first")
    for server in servers:
        damage_file(find_largest_object(server))
    files = {**generate_release("first"), "notes": "makes the new pack differ"}
    cluster.publish(files, path)
    assert read_published_file(cluster, servers[0], f"{path}/data") == files["data"]


def test_replica_fetches_a_lost_pack_that_a_publish_has_uploaded_again(cluster):
    (replica,) = start_group(cluster, 1)
    publish(cluster, "first")
    for server in (replica, cluster.origin):
        find_largest_object(server).unlink()
    cluster.publish({"file": "confirmed although a pack is lost"}, "unrelated")
    cluster.publish(generate_release("first"), "first")
    assert check_directory(cluster, replica)["damaged"] == 0


@DAMAGE_FUNCTIONS
def test_lost_content_gets_no_new_name_and_blocks_no_other_change(cluster, damage_file):
    cluster.start_origin()
    publish(cluster, "first")
    damage_file(find_largest_object(cluster.origin))

    def assert_refused(*arguments):
        result = cluster.run_publisher_command(*arguments, expected_exit_code=1)
        assert "the content is corrupt" in result.stderr

    assert_refused("cp", "first", "copy")
    assert_refused("cp", "first/data", "copy", "--dry-run")
    assert_refused("tag", "stable")
    cluster.run_publisher_command("rm", "first", "--force")
    publish(cluster, "second")
    cluster.origin.restart()
    assert_refused("rollback", "1", "--path", "first")
    assert_refused("tag", "stable", "1")
    cluster.run_publisher_command("cp", "second", "copy")
    assert list_root(cluster, cluster.origin) == ["copy", "second"]
    cluster.run_publisher_command("gc", "--keep", "0", "--grace", "0")
    assert get_status(cluster.origin)["damaged_objects"] == 0


@DAMAGE_FUNCTIONS
def test_origin_repairs_content_before_it_copies_it(cluster, upstream_relay, damage_file):
    damage_file(find_largest_object(cluster.origin))
    cluster.run_publisher_command("cp", "first", "copy")
    assert check_directory(cluster, cluster.origin)["damaged"] == 0


@pytest.mark.parametrize("command", ["cp", "rollback", "tag", "publish"])
@pytest.mark.parametrize("role", ["origin", "replica"])
def test_server_repairs_a_decayed_pack_before_it_gives_it_a_new_name(cluster, command, role):
    (replica,) = start_group(cluster, 1)
    server = replica if role == "replica" else cluster.origin
    files = {f"lib/{index}": random.Random(index).randbytes(100) for index in range(3000)}
    source = write_tree(cluster.directory / "release", files)
    cluster.publish(source, "first")
    if command != "publish":
        cluster.run_publisher_command("rm", "first")
    decay_pack(server, find_largest_object(server))
    arguments = {
        "cp": ["first", "copy", "--revision=1"],
        "rollback": ["1", "--path=first"],
        "tag": ["stable", "1"],
        "publish": [source, "--path=first"],
    }
    cluster.run_publisher_command(command, *arguments[command])
    assert check_directory(cluster, server)["damaged"] == 0


@pytest.mark.parametrize("is_manifest_newer", [False, True])
def test_resumed_sync_replaces_a_pack_that_was_corrupted_meanwhile(
    cluster, upstream_relay, is_manifest_newer
):
    (replica,) = cluster.replicas
    replica.stop()
    publish_unconfirmed(cluster, "second")
    name = max(
        (path.relative_to(cluster.origin.directory)
         for path in list_objects(cluster.origin.directory)),
        key=lambda name: (not (replica.directory / name).exists(),
                          (cluster.origin.directory / name).stat().st_size),
    )
    (replica.directory / name).parent.mkdir(exist_ok=True)
    corrupt_file(shutil.copy(cluster.origin.directory / name, replica.directory / name))
    if is_manifest_newer:
        # The pack's ctime then precedes that of the manifest, as after a commit without it.
        os.utime(replica.directory / "manifest")
    replica.start()
    publish(cluster, "second")
    assert check_directory(cluster, replica)["damaged"] == 0


@DAMAGE_FUNCTIONS
def test_replica_fetches_a_pack_of_an_expired_release_that_is_published_again(cluster, damage_file):
    (replica,) = start_group(cluster, 1)
    files = {f"lib/{index}": random.randbytes(100) for index in range(3000)}
    source = write_tree(cluster.directory / "release", files)
    cluster.publish(source, "first")
    cluster.run_publisher_command("rm", "first")
    cluster.run_publisher_command("gc", "--keep", "0")
    replica.stop()
    damage_file(find_largest_object(replica))
    replica.start()
    cluster.publish(source, "again")
    assert check_directory(cluster, replica)["damaged"] == 0


def test_replica_confirms_nothing_until_its_check_at_start_has_finished(cluster, upstream_relay):
    (replica,) = cluster.replicas
    cluster.publish({"file": "Later commits do not read the catalogs of `first`."}, "second")
    replica.stop()
    *_, catalog, pack = sorted(list_objects(replica.directory), key=lambda p: p.stat().st_size)
    pack.unlink()
    # Opening a FIFO blocks the check, like a tree that takes minutes to walk.
    saved_catalog, fifo = catalog.rename(cluster.directory / "catalog"), cluster.directory / "fifo"
    os.mkfifo(fifo)
    os.link(fifo, catalog)
    try:
        replica.start().wait_for_revision(2)
        publish_unconfirmed(cluster, "third")
    finally:
        saved_catalog.replace(catalog)
        descriptor = os.open(fifo, os.O_RDWR)
    publish(cluster, "third")
    os.close(descriptor)
    assert check_directory(cluster, replica)["damaged"] == 0


def test_repairs_avoid_a_source_that_has_timed_out(cluster):
    replica, *_ = start_group(cluster)
    files = {f"file{index}": random.randbytes(70_000) for index in range(40)}
    cluster.publish(files, "release", "--pack-size=64K", "--block-size=64K")
    replica.stop()
    packs = [path for path in list_objects(replica.directory) if path.stat().st_size > 60_000]
    for pack in packs:
        pack.unlink()
    with FaultRelay(cluster.origin.port) as relay, pause(cluster.origin):
        replica.arguments[replica.arguments.index("--upstream") + 1] = relay.url
        replica.start()
        wait_until(lambda: all(pack.exists() for pack in packs), "the repairs")
        assert sum(path.startswith("/objects/") for path in relay.paths) < len(packs) / 2
