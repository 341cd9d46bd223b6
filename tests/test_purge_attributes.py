"""A purge also removes the file's extended attributes, and keeps those of other files."""

import errno
import os
import re

import pytest

from harness import find_free_port, run_zenith, wait_until, write_tree
from harness.fault_relay import COMMIT_REQUEST_TYPE, FaultRelay
from harness.repositories import check_directory
from harness.stored_copies import list_copies
from harness.third_party import run_squid
from harness.transactions import (  # noqa: F401 (fixtures)
    create_work_parent, keep_work, mount_release, read_published, run_transaction)
from test_purge import (
    SECRET, assert_no_copies, collect_garbage, get_revision_path, list_servers, purge, start_job,
)

NAME = "user.xdg.origin.url"
TOKENS = [b"https://example.org/?token=" + os.urandom(16).hex().encode() for _ in range(3)]


@pytest.fixture
def source(tmp_path):
    """The files with attributes are in a catalog that a mount loads only when it is used."""
    files = {f"data/file{index}": f"content {index}" for index in range(3)}
    directory = write_tree(tmp_path / "source", files)
    for index, token in enumerate(TOKENS):
        os.setxattr(directory / f"data/file{index}", NAME, token)
    for index in range(5000):
        (directory / f"data/link{index}").symlink_to(os.urandom(20).hex())
    return directory


def test_job_reads_the_other_files_of_a_catalog_after_two_purges(running_cluster, source):
    cluster = running_cluster
    revision = cluster.publish(source, "app")["revision"]
    assert os.getxattr(cluster.start_mount().path / "app/data/file0", NAME) == TOKENS[0]
    mount = cluster.start_mount("--no-prefetch")
    with start_job(mount, revision) as read_file:
        for index in range(2):
            purge(cluster, f"app/data/file{index}", "--timeout=2m")
            assert_no_copies(list_servers(cluster), TOKENS[index])
        collect_garbage(cluster)
        assert not list_copies(mount.cache_directory, TOKENS[2])
        assert read_file("app/data/file2") == b"content 2"
    assert os.getxattr(get_revision_path(mount, revision) / "app/data/file2", NAME) == TOKENS[2]
    assert check_directory(cluster, cluster.replicas[0])["damaged"] == 0


def test_job_on_an_expired_revision_reads_other_packs_of_the_catalog(running_cluster, source):
    cluster = running_cluster
    cluster.publish(source, "app")
    other_source = write_tree(cluster.directory / "other", {"library": "intact"})
    revision = cluster.publish(other_source, "app/data/file0-other")["revision"]
    mount = cluster.start_mount("--no-prefetch")
    with start_job(mount, revision) as read_file:
        cluster.run_publisher_command("rm", "app/data/file0")
        cluster.run_publisher_command("gc", "--keep=0")
        purge(cluster, "--content", source / "data/file0", "--timeout=2m")
        assert_no_copies(list_servers(cluster), TOKENS[0])
        assert read_file("app/data/file0-other/library") == b"intact"
    collect_garbage(cluster)
    assert check_directory(cluster, cluster.replicas[0])["damaged"] == 0


@pytest.mark.parametrize("is_collected", [False, True])
def test_attributes_of_an_expired_file_are_purged(running_cluster, source, is_collected):
    cluster = running_cluster
    cluster.publish(source, "app")
    cluster.run_publisher_command("rm", "app")
    for _ in range(2):
        cluster.run_publisher_command("gc", "--keep=0", *["--grace=0"] * is_collected)
    assert list_copies(cluster.replicas[0].directory, TOKENS[0])
    purge(cluster, "--content", source / "data/file0", "--timeout=2m")
    assert_no_copies(list_servers(cluster), TOKENS[0])


def test_catalog_that_is_published_again_is_cached_and_can_be_purged_again(running_cluster, source):
    cluster = running_cluster
    cluster.publish(source, "app")
    purge(cluster, "app/data/file0", "--timeout=2m")
    cluster.publish(source, "again")
    purge(cluster, "--timeout=2m")
    assert os.getxattr(cluster.start_mount().path / "again/data/file0", NAME) == TOKENS[0]
    wait_until(lambda: list_copies(cluster.proxies[0].directory, TOKENS[0]), "the cached catalog")
    purge(cluster, "again/data/file0", "--timeout=2m")
    assert_no_copies(list_servers(cluster), TOKENS[0])


def test_mount_shows_the_attributes_of_a_catalog_that_it_has_read_redacted(running_cluster, source):
    cluster = running_cluster
    # Relocated content would give the second publish another catalog.
    for index in (1, 2):
        (source / f"data/file{index}").write_text("")
    revision = cluster.publish(source, "app")["revision"]
    with FaultRelay(cluster.origin.port) as relay:
        missing_paths = []

        def record_reply(path, status_code, body):
            if status_code == 404 and "/objects/" in path:
                missing_paths.append(path)
            return status_code, body

        relay.rewrite = record_reply
        mount = cluster.start_mount("--no-prefetch", sources=[relay], proxies=[])
        with start_job(mount, revision) as read_file:
            purge(cluster, "app/data/file0", "--timeout=2m")
            mount.wait_for_revision(cluster.origin.get_revision())
            assert read_file("app/data/file2") == b""
            request_count = len(missing_paths)
            assert read_file("app/data/file1") == b""
            assert len(missing_paths) == request_count > 0
        mount.wait_for_revision(cluster.publish(source, "app")["revision"])
        assert os.getxattr(mount.path / "app/data/file0", NAME) == TOKENS[0]


def test_transaction_from_before_the_purge_is_rebased(cluster, release, source):
    cluster.mounts[0].wait_for_revision(cluster.publish(source, "other")["revision"])
    secret_source = write_tree(cluster.directory / "secret", {"licence": SECRET})
    os.setxattr(secret_source / "licence", NAME, TOKENS[0])
    cluster.mounts[0].wait_for_revision(cluster.publish(secret_source, "secret")["revision"])
    option = keep_work(cluster, release, "echo 1 >new")
    purge(cluster, "other/data/file0", "secret/licence", "--timeout=2m")
    cluster.mounts[0].wait_for_revision(cluster.origin.get_revision())
    run_transaction(cluster, release, "true", *option, "--rebase")
    assert read_published(cluster, "new") == "1\n"
    assert_no_copies([cluster.origin], TOKENS[0])


def test_mounts_and_a_publish_continue_across_the_purge(running_cluster, source):
    cluster = running_cluster
    cluster.publish(source, "app", "--tag", "production")
    live_mount, tag_mount = (cluster.start_mount("--no-prefetch", *options)
                             for options in ([], ["--tag", "production"]))
    other_source = write_tree(cluster.directory / "other", {"file": "other"})
    with FaultRelay(cluster.origin.port) as relay:
        def purge_before_commit(forward):
            purge(cluster, "app/data/file0", "--timeout=2m")
            return forward()

        relay.intercept_once(COMMIT_REQUEST_TYPE, purge_before_commit)
        run_zenith("publish", relay.url, other_source, "--path=app/other",
                   "--key", cluster.publisher_key)
    live_mount.wait_for_revision(cluster.origin.get_revision())
    assert (live_mount.path / "app/other/file").read_text() == "other"
    for mount in (live_mount, tag_mount):
        assert os.getxattr(mount.path / "app/data/file1", NAME) == TOKENS[1]
    assert_no_copies(list_servers(cluster), TOKENS[0])


@pytest.mark.parametrize("command", ["publish", "rm"])
def test_change_in_the_purged_catalog_commits_across_the_purge(running_cluster, source, command):
    cluster = running_cluster
    cluster.publish(source, "app")
    new_source = write_tree(cluster.directory / "new", {"file": "new"})
    arguments, expected_names = {
        "publish": ([new_source, "--path=app/data/file3"], ["file1", "file2", "file3"]),
        "rm": (["app/data/file2"], ["file1"]),
    }[command]
    with FaultRelay(cluster.origin.port) as relay:
        def purge_before_commit(forward):
            purge(cluster, "app/data/file0", "--timeout=2m")
            return forward()

        relay.intercept_once(COMMIT_REQUEST_TYPE, purge_before_commit)
        run_zenith(command, relay.url, *arguments, "--key", cluster.publisher_key)
    assert_no_copies(list_servers(cluster), TOKENS[0])

    # The origin edits the original catalog, not its redacted copy, once it is published again.
    cluster.publish(source, "again")
    cluster.run_publisher_command("rm", "again/data/file2")
    mount = cluster.start_mount()
    mount.wait_for_revision(cluster.origin.get_revision())
    assert sorted(path.name for path in (mount.path / "app/data").glob("file*")) == expected_names
    assert os.getxattr(mount.path / "app/data/file1", NAME) == TOKENS[1]
    assert os.getxattr(mount.path / "again/data/file0", NAME) == TOKENS[0]


@pytest.mark.parametrize("change", ["unrelated purge", "purge in the catalog", "publish"])
def test_redacted_directory_is_readable_in_an_outage_unless_it_has_changed(cluster, source, change):
    def purge_file(path):
        cluster.run_publisher_command("purge", path)
        mount.wait_for_revision(origin.get_revision())

    origin = cluster.start_origin()
    cluster.publish({"secret": "secret", "kept": "kept"}, "other")
    if change == "publish":  # Relocated content would give the second publish another catalog.
        for index in (1, 2):
            (source / f"data/file{index}").write_text("")
    revision = cluster.publish(source, "app")["revision"]
    mount = cluster.start_mount("--no-prefetch", "--timeout=2s")
    directory = get_revision_path(mount, revision) / "app/data"
    directory.parent.stat()
    purge_file("app/data/file0")
    (directory / "file1").stat()
    if change == "publish":
        mount.wait_for_revision(cluster.publish(source, "app")["revision"])
    else:
        purge_file("other/secret" if change == "unrelated purge" else "app/data/file1")
    digest = re.search(r"(?m)^purge-list (\w+)", origin.fetch("manifest").decode())[1]
    purge_list = origin.fetch(f"objects/{digest[:2]}/{digest[2:]}")
    wait_until(lambda: list_copies(mount.cache_directory, purge_list), "the cached purge list")
    origin.stop()
    if change == "unrelated purge":
        assert os.getxattr(directory / "file2", NAME) == TOKENS[2]
    else:
        with pytest.raises(OSError) as error:
            (directory / "file2").stat()
        assert error.value.errno == errno.EIO


def test_redacted_directory_is_readable_if_an_outage_precedes_the_next_purge_list(cluster, source):
    def refuse_purge_list(path, status, body):
        digest = re.search(r"(?m)^purge-list (\w+)", origin.fetch("manifest").decode())[1]
        if digest == first_digest or digest[2:] not in path:
            return status, body
        refused_paths.append(path)
        return 503, b""

    origin = cluster.start_origin()
    cluster.publish({"secret": "secret", "kept": "kept"}, "other")
    revision = cluster.publish(source, "app")["revision"]
    refused_paths = []
    with FaultRelay(origin.port) as relay:
        mount = cluster.start_mount("--no-prefetch", "--timeout=5s", sources=[relay])
        directory = get_revision_path(mount, revision) / "app/data"
        directory.parent.stat()
        cluster.run_publisher_command("purge", "app/data/file0")
        mount.wait_for_revision(origin.get_revision())
        (directory / "file1").stat()
        first_digest = re.search(r"(?m)^purge-list (\w+)", origin.fetch("manifest").decode())[1]
        relay.rewrite = refuse_purge_list
        cluster.run_publisher_command("purge", "other/secret")
        wait_until(lambda: len(refused_paths) > 1
                   or mount.get_status()["adopted_revision"] == origin.get_revision())
        relay.is_cut = True
        assert os.getxattr(directory / "file2", NAME) == TOKENS[2]
        relay.rewrite = lambda _, status, body: (status, body)
        relay.is_cut = False
        mount.wait_for_revision(origin.get_revision())


def test_mount_behind_squid_reads_a_catalog_before_it_has_adopted_its_purge(
        cluster, source, tmp_path):
    origin = cluster.start_origin()
    revision = cluster.publish(source, "app")["revision"]
    port = find_free_port()
    with run_squid([origin.port], tmp_path, port):
        mount = cluster.start_mount("--no-prefetch", proxies=[f"http://127.0.0.1:{port}"])
        directory = get_revision_path(mount, revision) / "app/data"
        directory.parent.stat()
        cluster.run_publisher_command("purge", "app/data/file0")
        assert (directory / "file2").read_text() == "content 2"
