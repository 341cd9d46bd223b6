"""A directory's mtime changes with its names, on which Python's importer relies."""

import os
import subprocess

import pytest

from harness import run_zenith
from harness.browsing import describe_published_tree
from harness.trees import write_tree

OLD_MTIME_NS = 1_000_000_000 * 10**9


def get_mtimes(cluster):
    """Returns the mtimes of /sw and /sw/packages."""
    tree = describe_published_tree(cluster, "sw")
    return tree[b"."][3], tree[b"./packages"][3]


@pytest.fixture
def source(cluster, tmp_path):
    """Publishes /sw with old mtimes, and returns a directory with one new module."""
    cluster.start_origin()
    published = write_tree(tmp_path / "sw", {"packages/first.py": "1", "packages/old.py": "1"})
    for directory in (published, published / "packages"):
        os.utime(directory, ns=(OLD_MTIME_NS, OLD_MTIME_NS))
    cluster.publish(published, "sw")
    return write_tree(tmp_path / "source", {"second.py": "2"})


@pytest.mark.sanitizers
def test_every_command_that_changes_a_name_changes_the_mtime(cluster, source):
    mtimes = [OLD_MTIME_NS]
    for arguments in (
        ["publish", source, "--path", "sw/packages", "--overlay"],
        ["publish", source / "second.py", "--path", "sw/packages/third.py"],
        ["publish", "--add", f"sw/packages/new/package={source}"],
        ["publish", "--symlink", "sw/packages/link.py=first.py"],
        ["publish", "--remove", "sw/packages/third.py"],
        ["publish", source, "--path", "sw/packages/second.py", "--force"],
        ["cp", "sw/packages/first.py", "sw/packages/copy.py"],
        ["rm", "sw/packages/old.py"],
        ["rollback", "1", "--path", "sw/packages/old.py"],
    ):
        cluster.run_publisher_command(*arguments)
        parent_mtime, mtime = get_mtimes(cluster)
        assert parent_mtime == OLD_MTIME_NS and mtime not in mtimes, arguments
        mtimes.append(mtime)


def test_replacing_a_file_keeps_the_mtime(cluster, source):
    cluster.publish(source / "second.py", "sw/packages/first.py")
    cluster.publish({"old.py": "changed"}, "sw/packages", "--overlay")
    assert get_mtimes(cluster) == (OLD_MTIME_NS, OLD_MTIME_NS)


def test_directory_that_an_archive_implies_changes_its_mtime_with_its_names(cluster, tmp_path):
    def publish_members(*names):
        archive = tmp_path / "archive.tar"
        subprocess.run(["tar", "-cf", archive, "-C", source, *names], check=True)
        return cluster.publish(archive, "sw")["changed"], get_mtimes(cluster)

    cluster.start_origin()
    source = write_tree(tmp_path / "source", {"packages/first.py": "1", "packages/second.py": "2"})
    assert publish_members("packages/first.py") == (True, (0, 0))
    _, mtimes = publish_members("packages/first.py", "packages/second.py")
    assert mtimes[0] == 0 < mtimes[1]
    assert publish_members("packages/first.py", "packages/second.py") == (False, mtimes)
    assert publish_members("packages/first.py")[1][1] not in mtimes


def test_live_mount_shows_the_new_mtimes(cluster, source, tmp_path, monkeypatch):
    monkeypatch.setenv("TMPDIR", str(tmp_path))
    mount = cluster.start_mount()
    packages = mount.path / "sw/packages"
    for revision, (directory, target) in enumerate(
            [(packages, packages), (packages, packages / "new"), (mount.path, mount.path / "new")]):
        old_mtime = directory.stat().st_mtime_ns
        run_zenith("transaction", cluster.origin.url, target, "--key", cluster.publisher_key,
                   "--", "touch", target / "module.py")
        mount.wait_for_revision(revision + 2)
        assert directory.stat().st_mtime_ns != old_mtime
