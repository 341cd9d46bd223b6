"""zenith import-cvmfs, against repositories that the tests generate."""

import contextlib
import json
import os
import random
import shutil
import threading
from pathlib import Path

import pytest
from cryptography.hazmat.primitives.asymmetric import rsa

from harness import Cluster, wait_until
from harness.browsing import describe_published_tree, run_reader_command
from harness.cvmfs_repository import (
    EXTERNAL_FLAG, HIDDEN_FLAG, CvmfsRepository, make_certificate,
)
from harness.processes import Process
from harness.repositories import destroy_disk, wait_for_voters
from harness.stored_copies import list_copies
from harness.trees import describe_tree, write_tree
from test_entry_metadata import list_attributes, list_links
from test_publish_guards import list_names

RELEASE_NAMES = ["v1", "v2", "v3"]


@pytest.fixture
def old(cluster, tmp_path):
    cluster.start_origin()
    with contextlib.closing(CvmfsRepository(tmp_path / "master.pub")) as repository:
        yield repository


@pytest.fixture
def tree(tmp_path):
    contents = {"native": Path("$(ARCH:-x86_64)/bin"), "local": Path("$(SITE)"), "empty": "",
                "large": random.Random(1).randbytes(250_000), os.fsdecode(b"bad \xff"): "name"}
    for name in RELEASE_NAMES:
        contents.update({f"{name}/.cvmfscatalog": "", f"{name}/bin/tool": f"tool {name}",
                         f"{name}/lib/.cvmfscatalog": "", f"{name}/lib/core": f"core {name}"})
    return write_tree(tmp_path / "tree", contents)


def run_import(cluster, old, *options, **run_options):
    old.requested_paths.clear()
    return cluster.run_publisher_command("import-cvmfs", old.url, "--cvmfs-key", old.key_path,
                                         *options, **run_options)


def get_refusal(cluster, old, *options):
    revision = cluster.origin.get_revision()
    errors = run_import(cluster, old, *options, expected_exit_code=1).stderr
    assert cluster.origin.get_revision() == revision
    return errors


def list_downloads(old):
    """Returns the number of catalogs, and the paths of the files' objects."""
    paths = [path for path in old.requested_paths if path.startswith("data/")]
    return (sum(path.endswith("C") for path in paths),
            sorted(path for path in paths if path[-1] not in "CXH"))


def assert_is_imported(cluster, tree, path="/"):
    actual, expected = describe_published_tree(cluster, path), describe_tree(tree)
    if path == "/":
        del expected[b"."]
    assert actual == expected


def list_tags(cluster):
    tags = json.loads(run_reader_command(cluster, "tag", "--json").stdout)
    return {tag["name"]: tag["revision"] for tag in tags}


@pytest.mark.sanitizers
@pytest.mark.parametrize("algorithm, compresses",
                         [("sha1", True), ("rmd160", True), ("shake128", False)])
def test_every_entry_keeps_its_content_and_metadata(cluster, old, tree, algorithm, compresses):
    old.algorithm, old.compresses = algorithm, compresses
    old.write_whitelist()
    for name in RELEASE_NAMES:
        os.link(tree / name / "bin/tool", tree / name / "bin/alias")
    os.setxattr(tree / "v1", "user.short", b"1")
    os.setxattr(tree / "large", "user.long", b"x" * 600)
    os.chown(tree / "v3/lib/core", 1234, 5678)
    (tree / "v2/bin").chmod(0o750)
    (tree / "v2/lib/core").chmod(0o4711)
    old.publish(tree)
    run_import(cluster, old, "--path=sw/old")
    assert describe_published_tree(cluster, "sw/old") == describe_tree(tree)
    mounted = cluster.start_mount().path / "sw/old"
    owned = (mounted / "v3/lib/core").stat()
    assert (owned.st_uid, owned.st_gid) == (1234, 5678)
    assert list_links(mounted) == list_links(tree)
    assert list_attributes(mounted) == list_attributes(tree)


def test_next_revision_downloads_only_changed_catalogs_and_files(cluster, old, tree):
    old.publish(tree)
    run_import(cluster, old)
    assert "imported already" in run_import(cluster, old).stderr
    assert cluster.origin.get_revision() == 1
    write_tree(tree, {"v2/lib/new": "new", "v2/bin/tool": "TOOL v2"})
    (tree / "large").chmod(0o600)
    shutil.rmtree(tree / "v3")
    old.publish(tree)
    run_import(cluster, old)
    assert list_downloads(old) == (2 * 3, sorted(map(old.get_object_path, (b"new", b"TOOL v2"))))
    assert cluster.origin.get_revision() == 2
    assert_is_imported(cluster, tree)


def test_purged_file_stays_omitted(cluster, old, tree):
    old.publish(tree)
    run_import(cluster, old)
    cluster.run_publisher_command("purge", "v2/bin/tool")
    for name in ("first", "second"):
        old.publish(write_tree(tree, {f"v2/bin/{name}": name}))
        assert '"/v2/bin/tool", which is purged' in run_import(cluster, old).stderr
        names = list_names(cluster, "/v2/bin")
        assert name in names and "tool" not in names
    old.publish(write_tree(tree, {"v2/bin/third": "third"}))
    run_import(cluster, old, "--allow=purged-content")
    assert_is_imported(cluster, tree)


@pytest.mark.parametrize("options", [[], ["--checkpoint-size=1"]], ids=["whole", "checkpoints"])
def test_purged_file_is_not_imported_under_a_new_path(cluster, old, tree, options):
    secret = os.urandom(5000)
    old.publish(write_tree(tree, {"v2/bin/secret": secret}))
    run_import(cluster, old)
    cluster.run_publisher_command("purge", "v2/bin/secret")
    (tree / "v2/bin/secret").unlink()
    copies = {"moved/secret": secret, "nested/.cvmfscatalog": "", "nested/secret": secret}
    old.publish(write_tree(tree, {**copies, "moved/other": "other"}))
    errors = run_import(cluster, old, *options).stderr
    for directory in ("moved", "nested"):
        assert f'"/{directory}/secret", which is purged' in errors
        assert "secret" not in list_names(cluster, f"/{directory}")
    assert "other" in list_names(cluster, "/moved")
    assert list_copies(cluster.origin.directory, secret[:64]) == []


@pytest.mark.parametrize("case", ["import", "publish", "checkpoints", "expired revision"])
def test_import_keeps_new_copies_of_restored_content(cluster, old, tree, case):
    old.publish(write_tree(tree, {"secret": "secret"}))
    run_import(cluster, old, "--path=/imported")
    cluster.run_publisher_command("purge", "imported/v2/lib/core")
    if case == "import":
        old.publish(write_tree(tree, {"v2/lib/added": "added"}))
        run_import(cluster, old, "--path=/imported", "--allow=purged-content")
    else:
        cluster.publish({"core": "core v2"}, "restored")
    cluster.run_publisher_command("purge", "imported/secret")
    if case == "expired revision":
        cluster.run_publisher_command("gc", "--keep=0")
    old.publish(write_tree(tree, {"v4/lib/core": "core v2", "v4/lib/secret": "secret"}))
    run_import(cluster, old, "--path=/imported", *["--checkpoint-size=1"] * (case == "checkpoints"))
    names = list_names(cluster, "/imported/v4/lib")
    assert "core" in names and "secret" not in names

    cluster.run_publisher_command("purge", "imported/v4/lib/core")
    old.publish(write_tree(tree, {"v5/core": "core v2", "v5/other": "other"}))
    run_import(cluster, old, "--path=/imported")
    names = list_names(cluster, "/imported/v5")
    assert "other" in names and "core" not in names


def test_large_file_is_downloaded_once_after_a_purge(cluster, old, tree):
    old.publish(tree)
    run_import(cluster, old)
    cluster.run_publisher_command("purge", "v2/bin/tool")
    shutil.rmtree(tree / "v2")
    old.chunk_bytes, old.compresses = 5 << 20, False
    generator = random.Random(2)
    # It exceeds the import's memory cache. Each chunk is unique, but stores few random bytes.
    chunks = [generator.randbytes(64).ljust(old.chunk_bytes, b"x") for _ in range(50)]
    (tree / "large").write_bytes(b"".join(chunks))
    old.publish(tree)
    run_import(cluster, old)
    paths = [path for path in list_downloads(old)[1] if path.endswith("P")]
    assert len(paths) == len(set(paths)) >= len(chunks)
    assert_is_imported(cluster, tree)


def test_changed_nesting_types_and_collected_catalogs_give_the_same_tree(cluster, old, tree):
    old.publish(tree)
    run_import(cluster, old)
    (tree / "v1/.cvmfscatalog").unlink()
    shutil.rmtree(tree / "v2/lib")
    (tree / "empty").unlink()
    write_tree(tree, {"v1/bin/.cvmfscatalog": "", "v2/lib": "file", "empty/.cvmfscatalog": ""})
    old.publish(tree)
    run_import(cluster, old)
    assert list_downloads(old)[1] == [old.get_object_path(b"file")]
    assert_is_imported(cluster, tree)
    cluster.publish({"file": ""}, "unrelated")
    cluster.run_publisher_command("rm", "unrelated")
    cluster.run_publisher_command("gc", "--keep=0")
    old.files = {".cvmfswhitelist": old.files[".cvmfswhitelist"]}
    old.publish(write_tree(tree, {"v3/lib/core": "changed"}))
    run_import(cluster, old)
    assert_is_imported(cluster, tree)


def test_interrupted_import_resumes_and_appears_at_once(cluster, old, tree):
    old.publish(tree)
    path = old.get_object_path(b"tool v3")
    stored = old.files.pop(path)
    errors = run_import(cluster, old, "--checkpoint-size=1", expected_exit_code=1).stderr
    assert '"/v3/bin/tool"' in errors and list_names(cluster, "/") == [".cvmfs-import"]
    old.files[path] = stored
    run_import(cluster, old, "--checkpoint-size=1")
    downloads = list_downloads(old)[1]
    assert path in downloads and len(downloads) == 5  # With a file and three chunks of the root.
    assert_is_imported(cluster, tree)


def test_import_resumes_within_a_catalog_that_has_changed_meanwhile(cluster, old, tmp_path):
    names = ["a", "a.b/c", "a.b/d/" + "long" * 63, "a.b/d/" + "long" * 63 + "er", "b", "y", "z"]
    tree = write_tree(tmp_path / "tree", {name: f"old {name}" for name in names})
    old.publish(tree)
    del old.files[old.get_object_path(b"old y")]
    run_import(cluster, old, "--checkpoint-size=1", expected_exit_code=1)
    old.publish(write_tree(tree, {"a": "new a"}))
    run_import(cluster, old)
    assert list_downloads(old)[1] == sorted(map(old.get_object_path,
                                                (b"new a", b"old y", b"old z")))
    assert_is_imported(cluster, tree)


def test_first_import_after_a_format_upgrade_adds_all_links_and_attributes(old, tree, tmp_path):
    os.link(tree / "v1/bin/tool", tree / "v1/bin/alias")
    os.setxattr(tree / "v2/lib/core", "user.name", b"value")
    old.publish(tree)
    with contextlib.closing(Cluster(tmp_path / "upgraded", "--format-version=1")) as cluster:
        cluster.start_origin()
        assert "zenith upgrade-format" in run_import(cluster, old).stdout
        cluster.run_publisher_command("upgrade-format", "--yes")
        for content in ("first", "second"):
            old.publish(write_tree(tree, {"new": content}))
            run_import(cluster, old)
            assert list_downloads(old)[1] == [old.get_object_path(content.encode())]
        assert list_downloads(old)[0] == 2  # The two root catalogs.
        mounted = cluster.start_mount().path
        assert list_links(mounted) == [["v1/bin/alias", "v1/bin/tool"]]
        assert list_attributes(mounted) == list_attributes(tree)


def test_file_without_chunks_is_fetched_in_ranges(cluster, old, tmp_path):
    old.chunk_bytes, old.compresses = 1 << 30, False
    tree = write_tree(tmp_path / "tree", {"image": b"a" * (32 << 20) + b"b" * 1000})
    old.publish(tree)
    run_import(cluster, old)
    assert len(list_downloads(old)[1]) == 2
    assert_is_imported(cluster, tree)


def test_forged_or_corrupt_files_are_refused(cluster, old, tree):
    old.publish(tree)
    genuine_files = dict(old.files)

    def assert_is_refused(expected):
        assert expected in get_refusal(cluster, old)
        old.files = dict(genuine_files)

    tool_path = old.get_object_path(b"tool v1")
    catalog_path = f"data/{old.root_hash[:2]}/{old.root_hash[2:]}C"
    for path in (tool_path, catalog_path):
        other_object = genuine_files[old.get_object_path(b"tool v2")]
        for replacement in (other_object, genuine_files[path][:-1], b""):
            old.files[path] = replacement
            assert_is_refused(f"{path} is corrupt")
    old.files[".cvmfspublished"] = genuine_files[".cvmfspublished"].replace(b"\nS1\n", b"\nS2\n")
    assert_is_refused("does not match its hash")
    old.files[".cvmfspublished"] = b"<html>"
    assert_is_refused("has no signature")
    old.files[".cvmfswhitelist"] = genuine_files[".cvmfswhitelist"][:-1]
    assert_is_refused("no --cvmfs-key has signed")
    old.write_whitelist(expiry="20210101000000")
    assert_is_refused("expired at 2021")
    old.write_whitelist(name="other.example.org")
    assert_is_refused('the whitelist of "other.example.org"')
    old.name = "other.example.org"
    old.write_whitelist()
    old.write_manifest()
    assert_is_refused('serves the repository "other.example.org"')
    old.name, old.key = "sw.example.org", rsa.generate_private_key(65537, 1024)
    old.write_manifest()
    assert_is_refused("signature does not match")
    old.certificate = make_certificate(old.key)
    old.write_manifest()
    assert_is_refused("does not list")
    run_import(cluster, old, "--cvmfs-key", cluster.trust_key, expected_exit_code=2)


@pytest.mark.parametrize("defect", ["FIFO", "external file"])
def test_unsupported_entry_is_refused_by_name(cluster, old, tree, defect):
    if defect == "FIFO":
        os.mkfifo(tree / "v1/odd")
    else:
        write_tree(tree, {"v1/odd": "content"})
        old.flags_by_path[b"/v1/odd"] = EXTERNAL_FLAG
    old.flags_by_path[b"/v1/lib"] = HIDDEN_FLAG
    old.publish(tree)
    errors = get_refusal(cluster, old)
    assert '"/v1/odd"' in errors and defect in errors
    assert run_import(cluster, old, "--allow=unsupported-entry").stderr.count('"/v1/odd"') == 1
    assert list_names(cluster, "v1") == [".cvmfscatalog", "bin"]


def test_changes_of_other_commands_are_not_overwritten_silently(cluster, old, tree):
    cluster.publish({"file": ""}, "used")
    old.publish(tree)
    assert '"/used"' in get_refusal(cluster, old)
    run_import(cluster, old, "--path=old")
    cluster.publish({"v1/lib/core": "hotfix"}, "old", "--overlay")
    old.publish(write_tree(tree, {"new": ""}))
    assert '"/old/v1/lib/core"' in get_refusal(cluster, old, "--path=old")
    run_import(cluster, old, "--path=old", "--allow=overwrite")
    assert_is_imported(cluster, tree, "old")
    assert list_names(cluster, "/") == ["old", "used"]


def test_lagging_mirror_changes_nothing_and_another_repository_is_refused(cluster, old, tree):
    old.publish(tree)
    old_files = dict(old.files)
    old.publish(write_tree(tree, {"new": ""}))
    run_import(cluster, old)
    old.files = old_files
    assert "the server has only 1" in run_import(cluster, old).stderr
    assert_is_imported(cluster, tree)
    old.revision = 1
    old.publish(write_tree(tree, {"other": ""}))
    assert "delete the tag cvmfs-import" in get_refusal(cluster, old)
    cluster.run_publisher_command("tag", "--delete", "cvmfs-import")
    run_import(cluster, old, "--allow=overwrite")
    assert_is_imported(cluster, tree)


def test_tags_are_imported_moved_and_removed(cluster, old, tree):
    for version, tags in enumerate([["first", "stable"], [], ["third"], []], start=1):
        old.publish(write_tree(tree, {"version": str(version)}), *tags)
    run_import(cluster, old, "--tags")
    assert list_tags(cluster) == {"first": 1, "stable": 1, "third": 2, "cvmfs-import": 3}
    assert run_reader_command(cluster, "cat", "version", "--tag=third").stdout == "3"
    cluster.run_publisher_command("tag", "production", "third")
    del old.tags["first"]
    old.tags["late"] = old.tags["third"]
    old.publish(write_tree(tree, {"version": "5"}), "stable")
    run_import(cluster, old, "--tags")
    expected_tags = {"stable": 5, "third": 2, "late": 2, "production": 2, "cvmfs-import": 5}
    assert list_tags(cluster) == expected_tags
    old.tags.update(branched=(old.root_hash, 5, "fix"), skipped=("0" * 40, 2, ""))
    old.publish(write_tree(tree, {"version": "6"}), "production", "20260301")
    errors = run_import(cluster, old, "--tags", expected_exit_code=1).stderr
    for name in ("branched", "skipped", "production", "20260301"):
        assert f'tag "{name}"' in errors
    assert list_tags(cluster) == {**expected_tags, "cvmfs-import": 7}


def test_repeated_import_waits_for_the_confirmation(cluster, tmp_path, tree):
    cluster.start_origin(replica_count=1)
    cluster.replicas[0].stop()
    with contextlib.closing(CvmfsRepository(tmp_path / "master.pub")) as old:
        old.publish(tree, "v1")
        for _ in range(2):
            run_import(cluster, old, "--tags", "--confirm-timeout=0.1s", expected_exit_code=3)
        cluster.replicas[0].start()
        assert "revision 1 confirmed" in run_import(cluster, old, "--tags").stdout


@pytest.mark.parametrize("is_tag_removed", [False, True])
def test_repeated_import_waits_for_a_confirmation_behind_later_revisions(cluster, tmp_path, tree,
                                                                         is_tag_removed):
    cluster.start_origin(replica_count=1)
    with contextlib.closing(CvmfsRepository(tmp_path / "master.pub")) as old:
        old.publish(tree, "v1")
        if is_tag_removed:
            run_import(cluster, old, "--tags")
            del old.tags["v1"]
            old.write_manifest()
        cluster.replicas[0].stop()
        run_import(cluster, old, "--tags", "--confirm-timeout=0.1s", expected_exit_code=3)
        if not is_tag_removed:
            cluster.run_publisher_command("tag", "other", "--confirm-timeout=0.1s",
                                          expected_exit_code=3)
        run_import(cluster, old, "--tags", "--confirm-timeout=0.1s", expected_exit_code=3)
        cluster.replicas[0].start()
        assert "revision 2 confirmed" in run_import(cluster, old, "--tags").stdout
        cluster.run_publisher_command("tag", "later")
        run_import(cluster, old, "--tags")
        assert cluster.origin.get_revision() == 3


def test_import_whose_first_revision_is_lost_is_not_confirmed(cluster, tmp_path, tree):
    origin = cluster.start_origin(replica_count=1)
    replica = cluster.replicas[0]
    with contextlib.closing(CvmfsRepository(tmp_path / "master.pub")) as old:
        old.publish(tree, "v1")
        first_paths = set(old.files)
        old.publish(write_tree(tree, {"v1/new": "new"}))
        catalog_path, = (path for path in old.files.keys() - first_paths
                         if path.endswith("C") and old.root_hash[2:] not in path)
        loss_lock = threading.Lock()

        class FilesWithOriginLoss(dict):
            """The origin loses its disk between the commits of the two revisions."""

            def get(self, path):
                with loss_lock:
                    if path == catalog_path and not replica.is_running():
                        assert origin.get_revision() == 1
                        destroy_disk(origin)
                        replica.start()
                        origin.start()
                        wait_for_voters([replica])
                return super().get(path)

        old.files = FilesWithOriginLoss(old.files)
        replica.stop()
        run_import(cluster, old, "--tags", "--confirm-timeout=0.1s", "--retry-timeout=120s",
                   expected_exit_code=3)
        assert list(list_tags(cluster)) == ["cvmfs-import"]
        assert 'tag "v1"' in run_import(cluster, old, "--tags", expected_exit_code=1).stderr


def test_follow_imports_each_revision_and_outlasts_errors(cluster, old, tree, tmp_path):
    old.publish(tree)
    follower = Process(["import-cvmfs", cluster.origin.url, old.url, "--cvmfs-key", old.key_path,
                        "--key", cluster.publisher_key, "--follow", "--interval=0.1s"],
                       tmp_path / "follower.log", "revision 1 confirmed")
    try:
        follower.start()
        old.files[".cvmfspublished"] = b"truncated"
        wait_until(lambda: "has no signature" in follower.read_log())
        cluster.origin.restart()
        old.publish(write_tree(tree, {"v1/new": "new"}))
        wait_until(lambda: "new" in list_names(cluster, "v1"))
        assert_is_imported(cluster, tree)
    finally:
        follower.kill()
