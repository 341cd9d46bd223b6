"""An import acts on what it has recorded, equals its source, and opens nothing to more users."""

import contextlib
import hashlib
import os
import struct

import pytest
from cryptography.hazmat.primitives import serialization

from harness import Cluster, run_zenith, wait_until
from harness.browsing import run_reader_command
from harness.cvmfs_repository import CvmfsRepository
from harness.fault_relay import ABORT_REQUEST_TYPE, REQUEST_TYPE_OFFSET, FaultRelay
from harness.processes import Process
from harness.transactions import run_transaction
from harness.trees import write_tree
from test_entry_metadata import get_current_tree, list_links
from test_import_cvmfs import (  # noqa: F401
    assert_is_imported, get_refusal, list_downloads, list_tags, old, run_import, tree,
)


def interrupt_import(cluster, old, *options):  # noqa: F811
    """Leaves checkpoints of v1 and v2."""
    path = old.get_object_path(b"tool v3")
    stored = old.files.pop(path)
    run_import(cluster, old, "--checkpoint-size=1", *options, expected_exit_code=1)
    old.files[path] = stored


def sign_manifest(old, unix_seconds, **tags):  # noqa: F811
    """Returns the files of a mirror that has this manifest."""
    old.unix_seconds, old.tags = unix_seconds, tags
    old.write_manifest()
    return dict(old.files)


def test_checkpoints_are_private_outlast_gc_and_leave_no_trace(cluster, old, tree):  # noqa: F811
    old.publish(tree)
    interrupt_import(cluster, old, "--path=old")
    checkpoints = get_current_tree(cluster, "old/.cvmfs-import").stat()
    assert (checkpoints.st_mode & 0o777, checkpoints.st_uid) == (0o700, 0)
    cluster.publish({"file": ""}, "unrelated")
    cluster.run_publisher_command("gc", "--keep=0")
    run_import(cluster, old, "--path=old")
    assert old.get_object_path(b"tool v1") not in list_downloads(old)[1]
    assert_is_imported(cluster, tree, "old")
    assert len(list_tags(cluster)) == 1


@pytest.mark.parametrize("options", [[], ["--checkpoint-size=1"]])
def test_changed_checkpoint_is_not_used(cluster, old, tree, options):  # noqa: F811
    old.publish(tree)
    interrupt_import(cluster, old)
    root = get_current_tree(cluster, "")
    for path in list((root / ".cvmfs-import").glob("*/bin")):
        cluster.run_publisher_command("rm", path.relative_to(root))
    run_import(cluster, old, *options)
    assert_is_imported(cluster, tree)


def test_format_upgrade_needs_no_new_revision_and_discards_checkpoints(
        old, tree, tmp_path):  # noqa: F811
    os.link(tree / "v1/bin/tool", tree / "v1/bin/alias")
    old.publish(tree)
    with contextlib.closing(Cluster(tmp_path / "upgraded", "--format-version=1")) as cluster:
        cluster.start_origin()
        run_import(cluster, old, "--path=complete")
        interrupt_import(cluster, old, "--path=interrupted")
        cluster.run_publisher_command("upgrade-format", "--yes")
        for path in ("complete", "interrupted"):
            run_import(cluster, old, f"--path={path}")
            assert list_links(get_current_tree(cluster, path)) == [["v1/bin/alias", "v1/bin/tool"]]


@pytest.mark.parametrize("has_new_revision", [False, True])
@pytest.mark.parametrize("script, is_refused", [
    ("chmod 750 .", True), ("chgrp 3000 .", True), ("setfattr -n user.a -v 1 .", True),
    ("chown 2001 v1/lib/core", True), ("touch v1/lib/core", True), ("rm -r v2", True),
    ("touch . v1/lib", False)])
def test_change_of_another_command_is_refused_or_undone(
        cluster, old, tree, script, is_refused, has_new_revision):  # noqa: F811
    old.publish(tree)
    run_import(cluster, old, "--path=old")
    run_transaction(cluster, get_current_tree(cluster, "old"), script, "--keep-modes", "--force")
    if has_new_revision:
        old.publish(write_tree(tree, {"v3/new": ""}))
    if is_refused:
        assert "--allow overwrite" in get_refusal(cluster, old, "--path=old")
    run_import(cluster, old, "--path=old", *["--allow=overwrite"] * is_refused)
    assert_is_imported(cluster, tree, "old")
    revision = cluster.origin.get_revision()
    run_import(cluster, old, "--path=old")
    assert cluster.origin.get_revision() == revision


def test_later_import_keeps_the_mtime_of_its_parent(cluster, old, tree):  # noqa: F811
    mtimes = []
    for name in ("first", "second"):
        old.publish(write_tree(tree, {name: ""}))
        run_import(cluster, old, "--path=sites/old")
        mtimes.append(get_current_tree(cluster, "sites").stat().st_mtime_ns)
    assert mtimes[0] == mtimes[1]
    assert_is_imported(cluster, tree, "sites/old")


def test_directory_that_gains_a_name_keeps_the_mtime_of_its_source(
        cluster, old, tree):  # noqa: F811
    """CernVM-FS does not update the mtime of its root."""
    for name in ("first", "second"):
        os.utime(write_tree(tree, {name: ""}), (1000, 1000))
        old.publish(tree)
        run_import(cluster, old, "--path=old")
        assert_is_imported(cluster, tree, "old")


def test_first_import_does_not_open_an_empty_private_directory(
        cluster, old, tree, tmp_path):  # noqa: F811
    (tmp_path / "private").mkdir(0o750)
    cluster.publish(tmp_path / "private", "old", "--keep-modes", "--force")
    old.publish(tree)
    assert "--allow overwrite" in get_refusal(cluster, old, "--path=old")


def test_restricted_repository_needs_its_rule(cluster, old, tree):  # noqa: F811
    old.publish(tree, "before")
    old.properties["voms_authz"] = "x509%/experiment"
    old.publish(tree)
    for option in ("--checkpoint-size=1", "--tags"):
        assert "--allow restricted-repository" in get_refusal(cluster, old, option)
    run_import(cluster, old, "--allow=restricted-repository")
    assert_is_imported(cluster, tree)


def test_group_does_not_get_the_mask_of_a_dropped_acl(cluster, old, tree):  # noqa: F811
    # The owner and user 2001 may read, the owning group and others may not.
    entries = [(1, 6, 0), (2, 4, 2001), (4, 0, 0), (16, 4, 0), (32, 0, 0)]
    os.setxattr(tree / "large", "system.posix_acl_access",
                struct.pack("<I", 2) + b"".join(struct.pack("<HHI", *entry) for entry in entries))
    old.publish(tree)
    run_import(cluster, old)
    assert get_current_tree(cluster, "large").stat().st_mode & 0o777 == 0o600


def test_lagging_mirror_changes_no_tag_also_after_gc(cluster, old, tree):  # noqa: F811
    old.publish(tree)
    release = (old.root_hash, old.revision, "")
    mirrors = [sign_manifest(old, 1, removed=release)]
    run_import(cluster, old, "--tags")
    mirrors.append(sign_manifest(old, 2, added=release))
    run_import(cluster, old, "--tags")
    mirrors.append(sign_manifest(old, 3))
    sign_manifest(old, 4, added=release)
    run_import(cluster, old, "--tags")
    cluster.run_publisher_command("tag", "other", "1")
    cluster.run_publisher_command("gc", "--keep=0")
    for old.files in mirrors:
        run_import(cluster, old, "--tags")
        assert list_tags(cluster) == {"added": 1, "other": 1, "cvmfs-import": 1}


def test_imported_tags_follow_their_source_after_gc(cluster, old, tree):  # noqa: F811
    old.publish(tree)
    run_import(cluster, old, "--tags")
    release = (old.root_hash, old.revision, "")
    sign_manifest(old, 1, moved=release, removed=release)
    run_import(cluster, old, "--tags")
    cluster.run_publisher_command("tag", "other", "1")
    cluster.run_publisher_command("gc", "--keep=0")
    del old.tags["removed"]
    old.publish(write_tree(tree, {"new": "2"}), "moved")
    run_import(cluster, old, "--tags")
    assert sorted(list_tags(cluster)) == ["cvmfs-import", "moved", "other"]
    assert run_reader_command(cluster, "cat", "new", "--tag=moved").stdout == "2"


def test_automatic_tags_are_not_imported(cluster, old, tree):  # noqa: F811
    for name in ("generic-2026-03-01T12:00:00Z", "generic_1-2026-03-01T12:00:00.5Z", "generic-1"):
        old.publish(write_tree(tree, {"tag": name}), name)
    run_import(cluster, old, "--tags")
    assert list_tags(cluster) == {"generic-1": 1, "cvmfs-import": 1}


def test_blacklist_revokes_certificates_and_revisions(cluster, old, tree, tmp_path):  # noqa: F811
    old.publish(tree, "first")
    old.publish(write_tree(tree, {"new": ""}))
    blacklist = tmp_path / "blacklist"
    options = ["--tags", "--cvmfs-blacklist", blacklist]
    digest = hashlib.sha1(old.certificate.public_bytes(serialization.Encoding.DER)).digest()
    assert "blacklist" in get_refusal(cluster, old, *options)
    for line in (digest.hex(":").upper(), f"<{old.name} 3"):
        blacklist.write_text(f"# comment\r\n{line}\r\n")
        assert "revoked" in get_refusal(cluster, old, *options)
    blacklist.write_text(f"<{old.name} 2\n<other.example.org 9\n")
    assert 'tag "first"' in run_import(cluster, old, *options, expected_exit_code=1).stderr
    assert list_tags(cluster) == {"cvmfs-import": 1}


def test_tags_that_cannot_be_imported_stop_no_other(cluster, old, tree):  # noqa: F811
    old.publish(tree, "collected")
    del old.files[f"data/{old.root_hash[:2]}/{old.root_hash[2:]}C"]
    old.publish(write_tree(tree, {"new": "2"}), "second")
    old.publish(write_tree(tree, {"new": "3"}), "recreated")
    assert 'tag "collected"' in run_import(cluster, old, "--tags", expected_exit_code=1).stderr
    second = old.tags["second"]
    sign_manifest(old, 1, second=second)
    run_import(cluster, old, "--tags")
    sign_manifest(old, 2, recreated=second, added=second)
    assert 'tag "recreated"' in run_import(cluster, old, "--tags", expected_exit_code=1).stderr
    assert list_tags(cluster) == {"added": 1, "cvmfs-import": 2}


def test_skipped_tag_does_not_hide_an_unconfirmed_import(cluster, tmp_path, tree):  # noqa: F811
    cluster.start_origin(replica_count=1)
    cluster.replicas[0].stop()
    with contextlib.closing(CvmfsRepository(tmp_path / "master.pub")) as repository:
        repository.publish(tree, "20260301")
        run_import(cluster, repository, "--tags", "--confirm-timeout=0.1s", expected_exit_code=3)


def test_old_catalog_that_is_forbidden_counts_as_collected(cluster, old, tree):  # noqa: F811
    old.publish(tree)
    run_import(cluster, old)
    old.files, old.absent_status = {".cvmfswhitelist": old.files[".cvmfswhitelist"]}, 403
    old.publish(write_tree(tree, {"new": ""}))
    run_import(cluster, old)
    assert_is_imported(cluster, tree)


def test_entry_with_too_many_attributes_is_refused_by_name(
        cluster, old, tmp_path, monkeypatch):  # noqa: F811
    # Not every file system holds that many.
    attributes = bytes([2, 2]) + b"".join(b"\6\0\x90user." + name + bytes(0x9000)
                                          for name in (b"a", b"b"))
    monkeypatch.setattr("harness.cvmfs_repository.encode_attributes",
                        lambda path: attributes if path.endswith(b"/odd") else None)
    old.publish(write_tree(tmp_path / "tree", {"odd": "", "file": ""}))
    assert '"/odd" is an entry with over 64 KiB' in get_refusal(cluster, old)
    run_import(cluster, old, "--allow=unsupported-entry")


def test_follow_outlasts_a_collected_object_in_its_first_pass(
        cluster, old, tree, tmp_path):  # noqa: F811
    old.publish(tree)
    del old.files[f"data/{old.root_hash[:2]}/{old.root_hash[2:]}C"]
    follower = Process(["import-cvmfs", cluster.origin.url, old.url, "--cvmfs-key", old.key_path,
                        "--key", cluster.publisher_key, "--follow", "--interval=0.1s"],
                       tmp_path / "follower.log", "trying again")
    try:
        follower.start()
        old.publish(tree)
        wait_until(lambda: "confirmed" in follower.read_log())
    finally:
        follower.kill()


@pytest.mark.parametrize("has_new_revision", [False, True])
@pytest.mark.parametrize("is_published_again", [False, True])
def test_purged_file_of_an_unchanged_catalog_is_restored_once(
        cluster, old, tree, has_new_revision, is_published_again):  # noqa: F811
    old.publish(tree)
    run_import(cluster, old, "--path=old")
    cluster.run_publisher_command("purge", "old/v2/bin/tool")
    options = ["--path=old"]
    if is_published_again:
        cluster.publish({"tool": "tool v2"}, "copy", "--allow=purged-content")
    else:
        options.append("--allow=purged-content")
    if has_new_revision:
        old.publish(write_tree(tree, {"news": "1"}))
    run_import(cluster, old, *options)
    assert_is_imported(cluster, tree, "old")
    assert "imported already" in run_import(cluster, old, *options).stderr


def test_new_files_of_changed_catalogs_add_up_to_checkpoints(cluster, old, tree):  # noqa: F811
    old.chunk_bytes = 1 << 20
    old.publish(tree)
    run_import(cluster, old)
    contents = {f"{name}/added": os.urandom(300_000) for name in ("v1", "v2", "v3")}
    old.publish(write_tree(tree, contents))
    path = old.get_object_path(contents["v3/added"])
    stored = old.files.pop(path)
    run_import(cluster, old, "--checkpoint-size=500K", expected_exit_code=1)
    old.files[path] = stored
    run_import(cluster, old, "--checkpoint-size=500K")
    assert old.get_object_path(contents["v1/added"]) not in list_downloads(old)[1]
    assert_is_imported(cluster, tree)


def test_change_of_nesting_downloads_no_file_again(cluster, old, tree):  # noqa: F811
    old.publish(write_tree(tree, {"plain/library": "library"}))
    run_import(cluster, old)
    marker = tree / "plain/.cvmfscatalog"
    for change_marker in (marker.touch, marker.unlink):
        change_marker()
        old.publish(tree)
        run_import(cluster, old, "--checkpoint-size=1")
        assert old.get_object_path(b"library") not in list_downloads(old)[1]
        assert_is_imported(cluster, tree)


def test_moved_purged_files_cost_no_attempt_each(cluster, old, tree):  # noqa: F811
    secrets = {f"secrets/{index}": os.urandom(100) for index in range(100)}
    old.publish(write_tree(tree, secrets))
    run_import(cluster, old)
    cluster.run_publisher_command("purge", *secrets)
    (tree / "secrets").rename(tree / "moved")
    old.publish(tree)
    requests = []
    with FaultRelay(cluster.origin.port) as relay:
        relay.intercept = lambda body, forward: (requests.append(body), forward())[1]
        result = run_zenith("import-cvmfs", relay.url, old.url, "--cvmfs-key", old.key_path,
                            "--key", cluster.publisher_key)
    assert result.stderr.count("which is purged") == len(secrets)
    types = [body[REQUEST_TYPE_OFFSET:][:1] for body in requests]
    assert 0 < types.count(bytes([ABORT_REQUEST_TYPE])) < 15


@pytest.mark.parametrize("later_event", ["allow", "publish", "purge"])
def test_resumed_import_checks_its_checkpoints_for_purged_files(
        cluster, old, tree, later_event):  # noqa: F811
    cluster.publish({"core": "core v1"}, "copy")
    if later_event != "purge":
        cluster.run_publisher_command("purge", "copy/core")
    old.publish(tree)
    path = old.get_object_path(b"tool v3")
    stored = old.files.pop(path)
    options = ["--path=old", "--checkpoint-size=1"]
    run_import(cluster, old, *options, expected_exit_code=1)
    old.files[path] = stored
    if later_event == "allow":
        options.append("--allow=purged-content")
    elif later_event == "publish":
        cluster.publish({"core": "core v1"}, "copy", "--allow=purged-content")
    else:
        cluster.run_publisher_command("purge", "copy/core")
    errors = run_import(cluster, old, *options).stderr
    assert old.get_object_path(b"tool v1") not in list_downloads(old)[1]
    if later_event == "purge":
        assert 'omitting "/v1/lib/core", which is purged' in errors
    else:
        assert_is_imported(cluster, tree, "old")
