"""A changed file is stored as a delta against its predecessor."""

import json
import random
import tarfile

import pytest

from harness import write_tree
from harness.repositories import check_directory, list_objects
from harness.stored_copies import list_copies
from harness.traces import list_reads, post_report, wait_for_release
from harness.transactions import run_transaction
from test_purge import SECRET, assert_no_copies, collect_garbage, list_servers, purge, read_files

WINDOW_BYTES = 1024
MODULE_NAMES = [f"lib/{letter}.pyc" for letter in "abcdefghijklmnop"]
TRACED_NAMES = ["lib/library.so", *MODULE_NAMES]
EDITED_NAME = "lib/library.so"  # The deduplication index would name the copies of a small file.


def make_release(prefix):
    """Each traced file holds `prefix`."""
    generator = random.Random(1)
    contents = {name: generator.randbytes(5000) + prefix + generator.randbytes(
        35_000 if name in MODULE_NAMES else 1 << 20) for name in TRACED_NAMES}
    return {**contents, "share/untraced": generator.randbytes(2 << 20)}


def insert_secret(contents):
    content = contents[EDITED_NAME]
    return {**contents, EDITED_NAME: content[:20_000] + SECRET + content[20_000:]}


def publish_predecessor(cluster, contents):
    cluster.publish(contents, "sw/v1")
    assert post_report(cluster.origin, list_reads("sw/v1", contents, TRACED_NAMES))[0] == 202
    wait_for_release(cluster, "/sw/v1")
    cluster.run_publisher_command("repack", "sw/v1")
    cluster.wait_for_servers(cluster.origin.get_revision())


def count_bytes_of_read(mount, release, contents):
    before = mount.get_metric("zenith_fetch_bytes_total")
    for name in TRACED_NAMES:
        assert (mount.path / release / name).read_bytes() == contents[name]
    return mount.get_metric("zenith_fetch_bytes_total") - before


@pytest.mark.parametrize("source_kind", ["directory", "tar"])
def test_worker_with_predecessor_fetches_only_changes(running_cluster, tmp_path, source_kind):
    old, new = make_release(b"/sw/v1"), make_release(b"/sw/v2.0")
    publish_predecessor(running_cluster, old)
    mount = running_cluster.start_mount("--no-prefetch")
    old_bytes = count_bytes_of_read(mount, "sw/v1", old)
    source = directory = write_tree(tmp_path / "release", new)
    if source_kind == "tar":
        source = tmp_path / "release.tar"
        with tarfile.open(source, "w") as archive:
            archive.add(directory, ".")
    result = running_cluster.publish(source, "sw/v2.0")
    assert result["uploaded_pack_bytes"] == len(TRACED_NAMES) * WINDOW_BYTES
    mount.wait_for_revision(result["revision"])
    assert count_bytes_of_read(mount, "sw/v2.0", new) < old_bytes / 10
    assert read_files(running_cluster.start_mount().path / "sw/v2.0") == new
    check_directory(running_cluster, running_cluster.replicas[0])


def test_no_deltas_stores_changed_files_whole(cluster):
    cluster.start_origin()
    publish_predecessor(cluster, make_release(b"/sw/v1"))
    result = cluster.publish(make_release(b"/sw/v2"), "sw/v2", "--no-deltas")
    assert result["matched_bytes"] == 0
    assert result["uploaded_pack_bytes"] > len(MODULE_NAMES) * 40_000


def test_transaction_stores_delta(cluster):
    cluster.start_origin()
    contents = make_release(b"/sw/v1")
    publish_predecessor(cluster, contents)
    mount = cluster.start_mount()
    script = "sed -i s,/sw/v1,/sw/v1/fixed, lib/*"
    result = json.loads(run_transaction(cluster, mount.path / "sw/v1", script, "--json").stdout)
    assert result["uploaded_pack_bytes"] == len(TRACED_NAMES) * WINDOW_BYTES
    assert read_files(cluster.start_mount().path / "sw/v1") == make_release(b"/sw/v1/fixed")


def test_delta_outlives_its_predecessor(running_cluster):
    publish_predecessor(running_cluster, make_release(b"/sw/v1"))
    contents = make_release(b"/sw/v2")
    assert running_cluster.publish(contents, "sw/v2")["matched_bytes"] > 0
    running_cluster.run_publisher_command("rm", "sw/v1", "--force")
    collect_garbage(running_cluster, "--keep=0")
    assert read_files(running_cluster.start_mount().path / "sw/v2") == contents
    check_directory(running_cluster, running_cluster.replicas[0])


@pytest.mark.parametrize("fault", ["lost_packs", "corrupt_packs"])
def test_publish_succeeds_without_the_predecessor(cluster, fault):
    cluster.start_origin()
    publish_predecessor(cluster, make_release(b"/sw/v1"))
    for path in list_objects(cluster.origin.directory):
        if (size := path.stat().st_size) > 100_000:
            path.unlink()
            if fault == "corrupt_packs":
                path.write_bytes(bytes(size))
    # Every chunk changes, so none has a copy to reuse.
    contents = {name: b"+".join(content[offset:offset + 30_000]
                                for offset in range(0, len(content), 30_000))
                for name, content in make_release(b"/sw/v1").items()}
    assert cluster.publish(contents, "sw/v2")["matched_bytes"] == 0
    assert read_files(cluster.start_mount().path / "sw/v2") == contents


def make_untraced_release(prefix):
    generator = random.Random(1)
    return {f"lib/{index}.pyc": prefix + generator.randbytes(50_000) for index in range(20)}


def test_replica_copies_only_the_changes_of_untraced_files(running_cluster):
    running_cluster.publish(make_untraced_release(b"/sw/v1"), "sw/v1")
    replica = running_cluster.replicas[0]
    old_objects = set(list_objects(replica.directory))
    contents = make_untraced_release(b"/sw/v2.0")
    assert running_cluster.publish(contents, "sw/v2.0")["uploaded_pack_bytes"] == 20 * WINDOW_BYTES
    new_objects = set(list_objects(replica.directory)) - old_objects
    assert sum(path.stat().st_size for path in new_objects) < 50_000
    assert read_files(running_cluster.start_mount().path / "sw/v2.0") == contents


@pytest.mark.parametrize("options", [[], ["--quick"]])
def test_purge_reaches_the_copy_of_a_block(running_cluster, options):
    """The successor of a first release copies a block that also holds an untraced file."""
    generator = random.Random(1)
    contents = {name: generator.randbytes(size) for name, size in (
        ("a", 60_000), ("b", 60_000), *((f"untraced{index}", 100_000) for index in range(10)))}
    running_cluster.publish({**contents, "a.secret": SECRET}, "sw/v1")
    assert post_report(running_cluster.origin, list_reads("sw/v1", contents, "ab"))[0] == 202
    wait_for_release(running_cluster, "/sw/v1")
    contents["a"] = b"new" + contents["a"]
    running_cluster.publish(contents, "sw/v2")
    assert len(list_copies(running_cluster.origin.directory, SECRET)) == 2
    purge(running_cluster, "sw/v1/a.secret", *options)
    assert_no_copies(list_servers(running_cluster), SECRET)
    assert read_files(running_cluster.start_mount().path / "sw/v2") == contents


def test_purge_of_predecessor_keeps_and_lists_deltas(running_cluster):
    publish_predecessor(running_cluster, insert_secret(make_release(b"/sw/v1")))
    contents = make_release(b"/sw/v2")
    assert running_cluster.publish(contents, "sw/v2")["matched_bytes"] > 0
    report = purge(running_cluster, f"sw/v1/{EDITED_NAME}")
    assert report["sharing_files"] == [f"/sw/v2/{EDITED_NAME}"]
    assert_no_copies(list_servers(running_cluster), SECRET)
    assert read_files(running_cluster.start_mount().path / "sw/v2") == contents


def assert_purge_finds_expired_secret(cluster, tmp_path, leaked, contents):
    collect_garbage(cluster, "--keep=0")
    assert list_copies(cluster.origin.directory, SECRET)
    (tmp_path / "leaked").write_bytes(leaked[EDITED_NAME])
    purge(cluster, "--content", tmp_path / "leaked")
    assert_no_copies(list_servers(cluster), SECRET)
    assert read_files(cluster.start_mount().path / "sw/v1") == contents


def test_purge_lists_delta_of_expired_predecessor(running_cluster, tmp_path):
    leaked = insert_secret(make_release(b"/sw/v1"))
    publish_predecessor(running_cluster, leaked)
    contents = insert_secret(make_release(b"/sw/v2"))
    assert running_cluster.publish(contents, "sw/v1")["matched_bytes"] > 0
    collect_garbage(running_cluster, "--keep=0")
    (tmp_path / "leaked").write_bytes(leaked[EDITED_NAME])
    output = running_cluster.run_publisher_command("purge", "--content", tmp_path / "leaked").stdout
    assert f"may hold the same secret: /sw/v1/{EDITED_NAME}\n" in output
    assert read_files(running_cluster.start_mount().path / "sw/v1") == contents


def test_purge_finds_expired_secret_between_matches(running_cluster, tmp_path):
    contents = make_release(b"/sw/v1")
    publish_predecessor(running_cluster, insert_secret(contents))
    assert running_cluster.publish(contents, "sw/v1")["uploaded_pack_bytes"] == 0
    assert_purge_finds_expired_secret(running_cluster, tmp_path, insert_secret(contents), contents)


def test_purge_finds_expired_secret_in_literals(running_cluster, tmp_path):
    publish_predecessor(running_cluster, make_release(b"/sw/v1"))
    contents = make_release(b"/sw/v2")
    leaked = insert_secret(contents)
    assert running_cluster.publish(leaked, "sw/v1")["matched_bytes"] > 0
    del contents[EDITED_NAME]
    running_cluster.run_publisher_command("rm", f"sw/v1/{EDITED_NAME}")
    assert_purge_finds_expired_secret(running_cluster, tmp_path, leaked, contents)


@pytest.mark.parametrize("old_binary", ["0.4.0"], indirect=True)
def test_released_worker_reads_deltas(running_cluster, old_binary):
    publish_predecessor(running_cluster, make_release(b"/sw/v1"))
    contents = make_release(b"/sw/v2")
    assert running_cluster.publish(contents, "sw/v2")["matched_bytes"] > 0
    mount = running_cluster.start_mount()
    mount.stop()
    mount.binary = old_binary
    assert read_files(mount.start().path / "sw/v2") == contents


@pytest.mark.parametrize("old_binary", ["0.4.0"], indirect=True)
def test_released_origin_gets_no_deltas(cluster, old_binary):
    cluster.start_origin()
    publish_predecessor(cluster, make_release(b"/sw/v1"))
    cluster.origin.stop()
    cluster.origin.binary = old_binary
    cluster.origin.start()
    result = cluster.publish(make_release(b"/sw/v2"), "sw/v2")
    assert result["traced_bytes"] > 0 and result["matched_bytes"] == 0
