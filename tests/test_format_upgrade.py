"""A repository of format version 1 stays readable for released nodes until it is upgraded."""

import contextlib
import os
import pty
import subprocess

import pytest

from harness import Cluster, Mount, run_zenith, wait_until
from harness.system_mount import SystemMount, start_reader
from harness.trees import write_tree
from test_entry_metadata import ATTRIBUTES, LINKS, list_attributes, list_links, source  # noqa: F401


@pytest.fixture
def cluster(tmp_path):
    with contextlib.closing(Cluster(tmp_path / "cluster", "--format-version=1")) as created:
        created.start_origin(replica_count=1)
        yield created


def get_format_version(server):
    return int(server.fetch("manifest").split()[1])


def test_publish_names_what_it_cannot_keep_until_the_upgrade(cluster, source):  # noqa: F811
    result = cluster.publish(source, "app")
    assert result["separated_hard_link_paths"] == sorted(
        f"/app/{name}" for names in LINKS for name in names)
    assert result["dropped_extended_attribute_paths"] == ["/app", "/app/bin", "/app/plain"]
    output = cluster.run_publisher_command("publish", source, "--path=app").stdout
    assert "7 hard links as separate files" in output and "zenith upgrade-format" in output
    tree = cluster.start_mount().path / "app"
    assert (list_links(tree), list_attributes(tree)) == ([], {})
    cluster.run_publisher_command("upgrade-format", "--yes")
    assert "already has" in cluster.run_publisher_command("upgrade-format").stderr
    cluster.mounts[0].wait_for_revision(cluster.publish(source, "app")["revision"])
    assert (list_links(tree), list_attributes(tree)) == (LINKS, ATTRIBUTES)
    cluster.run_publisher_command("rollback", "1")
    cluster.origin.restart()
    cluster.publish(source, "other")
    assert get_format_version(cluster.replicas[0]) == 2


@pytest.mark.skipif(os.geteuid() != 0, reason="needs root for a mount namespace")
def test_new_mount_serves_attributes_while_a_container_holds_the_old_one(cluster, tmp_path):
    tree = write_tree(tmp_path / "tree", {"file": "content"})
    os.setxattr(tree / "file", "user.checksum", b"1234")
    cluster.publish(tree, "app")
    mount = SystemMount(cluster, tmp_path)
    path = mount.path / "app/file"
    mount.run_helper()
    try:
        with pytest.raises(OSError):
            os.getxattr(path, "user.checksum")
        with start_reader(["unshare", "--mount", "--propagation", "private"], path) as read_file:
            cluster.run_publisher_command("upgrade-format", "--yes")
            cluster.publish(tree, "app")
            run_zenith("switch", mount.path)
            run_zenith("reload", mount.path)
            assert mount.unmount() == 0
            mount.run_helper()
            assert os.getxattr(path, "user.checksum") == b"1234"
            assert read_file() == "content"
    finally:
        mount.unmount("--force", "--lazy")


def test_reload_cannot_turn_attributes_on(cluster):
    mount = cluster.start_mount()
    run_zenith("reload", mount.path, "--set=no-xattrs=true")
    run_zenith("reload", mount.path, "--set=no-xattrs=false", expected_exit_code=1)
    wait_until(lambda: "--no-xattrs of a running mount cannot change" in mount.read_log())


def test_upgrade_needs_a_confirmation_and_a_key_for_the_whole_tree(cluster, tmp_path):
    def answer_question(answer, **options):
        controller, terminal = pty.openpty()
        with open(controller, "wb", buffering=0) as keyboard, open(terminal) as stdin:
            keyboard.write(answer)
            return cluster.run_publisher_command("upgrade-format", stdin=stdin, **options)

    errors = cluster.run_publisher_command("upgrade-format", input="upgrade\n",
                                           expected_exit_code=1).stderr
    assert "0.5.0 or later" in errors and "--yes" in errors
    answer_question(b"y\n", expected_exit_code=1)
    cluster.run_publisher_command("upgrade-format", "--dry-run")
    run_zenith("key", "generate", cluster.keys / "team.key")
    run_zenith("key", "add", cluster.origin.url, cluster.keys / "team.pub", "--publisher=team",
               "--prefix=/team", "--key", cluster.keys / "root.key")
    assert "whole tree" in run_zenith("upgrade-format", cluster.origin.url, "--yes", "--key",
                                      cluster.keys / "team.key", expected_exit_code=1).stderr
    assert get_format_version(cluster.origin) == 1
    answer_question(b"upgrade\n")
    assert get_format_version(cluster.origin) == 2


@pytest.mark.parametrize("old_binary", ["0.1.0", "0.2.0", "0.3.0", "0.4.0"], indirect=True)
def test_released_worker_keeps_its_revision_and_reports_the_upgrade(
        cluster, source, old_binary):  # noqa: F811
    cluster.publish(source, "app")
    proxy = cluster.start_proxy()
    mount = Mount(cluster.directory / "old", [cluster.replicas[0].url],
                  ["--trust", cluster.trust_key, "--proxy", proxy.url])
    mount.binary = old_binary
    cluster.mounts.append(mount.start())
    cluster.run_publisher_command("upgrade-format", "--yes")
    cluster.publish(write_tree(source, {"plain": "new"}), "app")

    def run_released(*arguments):
        return subprocess.run([old_binary, *arguments], capture_output=True, text=True).stdout

    wait_until(lambda: "version 2 is not supported" in run_released("status", mount.path))
    assert mount.get_revision() == 1
    assert (mount.path / "app/plain").read_text() == "same"
    assert run_released("run", mount.path, "--", "cat", mount.path / "app/bin/b") == "same"
