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


def write_build(directory, names, mtime_ns=OLD_MTIME_NS):
    """Returns a tree with the modules `names`, in which every entry has `mtime_ns`."""
    write_tree(directory, {f"packages/{name}": name for name in names})
    for path in (directory, *directory.rglob("*")):
        os.utime(path, ns=(mtime_ns, mtime_ns))
    return directory


@pytest.mark.sanitizers
@pytest.mark.parametrize("mtime_ns", [10**9, OLD_MTIME_NS, 4 * OLD_MTIME_NS])
def test_reproducible_build_never_repeats_an_mtime_for_other_names(cluster, tmp_path, mtime_ns):
    cluster.start_origin()
    mtimes = []
    for names in ("a", "ab", "ac", "c"):
        build = write_build(tmp_path / names, names, mtime_ns)
        cluster.publish(build, "sw")
        assert not cluster.publish(build, "sw")["changed"]
        parent_mtime, mtime = get_mtimes(cluster)
        assert parent_mtime == mtime_ns and mtime not in mtimes
        mtimes.append(mtime)
    cluster.publish(tmp_path / "ab", "staging")
    cluster.run_publisher_command("cp", "staging", "sw", "--force")
    assert get_mtimes(cluster)[1] not in mtimes
    cluster.run_publisher_command("rollback", "1", "--path", "sw")
    assert get_mtimes(cluster) == (mtime_ns, mtime_ns)


def test_older_source_restores_its_mtimes_unless_the_origin_assigned_one(cluster, source, tmp_path):
    older_ns = OLD_MTIME_NS // 2
    cluster.publish(write_build(tmp_path / "first", "a", older_ns), "sw")
    assert get_mtimes(cluster) == (older_ns, older_ns)
    cluster.publish(source, "sw/packages", "--overlay")
    mtimes = [older_ns, get_mtimes(cluster)[1]]
    cluster.publish(write_build(tmp_path / "second", "b", older_ns), "sw")
    assert get_mtimes(cluster)[1] not in mtimes


def test_recreated_directory_has_the_mtime_of_its_source(cluster, tmp_path):
    cluster.start_origin()
    cluster.publish(write_build(tmp_path / "first", "a"), "sw")
    mount = cluster.start_mount()
    assert os.listdir(mount.path / "sw/packages") == ["a"]
    build = write_build(tmp_path / "second", "b")
    cluster.run_publisher_command("publish", "--remove", "sw", "--add", f"sw={build}")
    assert get_mtimes(cluster) == (OLD_MTIME_NS, OLD_MTIME_NS)
    mount.wait_for_revision(2)
    assert os.listdir(mount.path / "sw/packages") == ["b"]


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
