"""zenith publish with a directory as its source."""

import contextlib
import gzip
import json
import os
import random
import signal
import socket
import stat
import subprocess
import threading
from pathlib import Path

import pytest

from harness import Cluster
from harness.browsing import describe_published_tree, run_reader_command
from harness.processes import ZENITH_BINARY, run_zenith, wait_until
from harness.trees import describe_tree, write_tree


@pytest.fixture(autouse=True)
def start_origin(cluster):
    cluster.start_origin()


def assert_refused(cluster, source, message, *options):
    revision = cluster.origin.get_revision()
    result = cluster.run_publisher_command(
        "publish", source, "--path", "sw", *options, expected_exit_code=1
    )
    assert message in result.stderr
    assert cluster.origin.get_revision() == revision


@pytest.mark.sanitizers
def test_published_tree_equals_its_source(cluster, tmp_path):
    generator = random.Random(1)
    contents = {f"many/{index}": generator.randbytes(index) for index in range(3000)}
    contents |= {
        "large": generator.randbytes(20 << 20),
        "empty": b"",
        "empty directory": None,
        "dangling": Path("/no/such/target"),
        "n" * 255: b"long name",
        "new\nline": b"newline",
        os.fsdecode(b"\xff\xfe"): b"not UTF-8",
        "setuid": b"#!/bin/sh\n",
    }
    source = write_tree(tmp_path / "source", contents)
    os.link(source / "large", source / "hard link")
    (source / "setuid").chmod(0o4751)
    os.utime(source / "empty", ns=(0, -1_500_000_001))

    result = cluster.publish(f"{source}/", "//sw/./v1/", "--keep-modes")

    assert describe_published_tree(cluster, "sw/v1") == describe_tree(source)
    assert run_reader_command(cluster, "cat", "sw/v1/large", text=False).stdout == contents["large"]
    assert (result["files"], result["directories"], result["symlinks"]) == (3007, 3, 1)
    assert result["uploaded_pack_bytes"] < result["content_bytes"] - (18 << 20)


def test_sparse_file_over_4_gib_stores_only_its_data(cluster, tmp_path):
    source = write_tree(tmp_path / "source", {})
    with open(source / "sparse", "wb") as file:
        file.seek(2**32 + 5)
        file.write(b"data")
        file.truncate(2**32 + 2**20)
    assert cluster.publish(source, "sw")["uploaded_bytes"] < 2000
    assert describe_published_tree(cluster, "sw") == describe_tree(source)


def test_path_longer_than_path_max(cluster, tmp_path):
    source = write_tree(tmp_path / "source", {})
    names = ["d" * 200] * 40
    descriptor = os.open(source, os.O_RDONLY)
    for name in names:
        os.mkdir(name, dir_fd=descriptor)
        parent, descriptor = descriptor, os.open(name, os.O_RDONLY, dir_fd=descriptor)
        os.close(parent)
    with open(os.open("leaf", os.O_WRONLY | os.O_CREAT, dir_fd=descriptor), "w") as file:
        file.write("deep")
    os.close(descriptor)
    cluster.publish(source, "sw")
    assert run_reader_command(cluster, "cat", "/".join(["sw", *names, "leaf"])).stdout == "deep"


def test_fifo_and_socket_are_skipped_and_reported(cluster, tmp_path, monkeypatch):
    source = write_tree(tmp_path / "source", {"file": "content"})
    os.mkfifo(source / "fifo", 0o600)
    monkeypatch.chdir(source)
    with socket.socket(socket.AF_UNIX) as listener:
        listener.bind("socket")
    output = cluster.run_publisher_command("publish", source, "--path", "sw").stdout
    assert 'skipped 2 device nodes, sockets or FIFOs: "/sw/fifo", "/sw/socket"' in output
    assert list(describe_published_tree(cluster, "sw")) == [b".", b"./file"]


@pytest.mark.skipif(os.geteuid() != 0, reason="mknod needs root")
def test_device_node_is_skipped_but_a_whiteout_is_refused(cluster, tmp_path):
    source = write_tree(tmp_path / "source", {})
    os.mknod(source / "null", stat.S_IFCHR | 0o600, os.makedev(1, 3))
    assert cluster.publish(source, "sw")["skipped_special_file_paths"] == ["/sw/null"]
    os.mknod(source / "deleted", stat.S_IFCHR, 0)
    assert_refused(cluster, source, 'deleted" is an overlayfs whiteout', "--overlay")


def test_dropped_extended_attributes_are_reported(cluster, tmp_path):
    source = write_tree(tmp_path / "source", {"bin/ping": "ping", "empty": "", "plain": "plain"})
    for name in ("bin", "bin/ping", "empty"):
        os.setxattr(source / name, "user.note", b"value")
    subprocess.run(["tar", "--xattrs", "-cf", tmp_path / "a.tar", "-C", source, "."], check=True)
    for path in (source, tmp_path / "a.tar"):
        result = cluster.publish(path, "sw", "--no-xattrs")
        names = sorted(map(os.path.basename, result["dropped_extended_attribute_paths"]))
        assert (result["dropped_extended_attributes"], names) == (3, ["bin", "empty", "ping"])


@pytest.mark.parametrize(
    "key_name", ["root.key", "signing.key", "publisher.key", "replica.key", "unlisted.key"])
def test_private_key_is_refused_under_any_name(cluster, tmp_path, key_name):
    run_zenith("key", "generate", cluster.keys / "unlisted.key")
    key_text = (cluster.keys / key_name).read_text().replace("\n", "\r\n")
    source = write_tree(tmp_path / "source", {"docs/notes.txt": f"backup: {key_text}"})
    assert_refused(cluster, source, 'notes.txt" contains a private key')


def test_file_that_changes_while_read_is_refused(cluster, tmp_path):
    source = write_tree(tmp_path / "source", {"log": b"x" * (1 << 20)})
    os.truncate(source / "log", 1 << 30)
    is_done = threading.Event()

    def modify_file():
        with open(source / "log", "r+b", buffering=0) as file:
            while not is_done.wait(0.001):
                file.write(b"y")

    writer = threading.Thread(target=modify_file)
    writer.start()
    try:
        assert_refused(cluster, source, 'log" changed while it was read')
    finally:
        is_done.set()
        writer.join()


def test_file_over_the_size_limit_is_refused(cluster, tmp_path):
    source = write_tree(tmp_path / "source", {"huge": b""})
    os.truncate(source / "huge", 2**40 + 1)
    assert_refused(cluster, source, "the limit for one file is")


def test_missing_source_is_refused(cluster, tmp_path):
    assert_refused(cluster, tmp_path / "absent", "No such file or directory")


@pytest.mark.parametrize("path_options", [[], ["--path", ""], ["--path", "a/../b"]])
def test_path_must_be_given_and_valid(cluster, tmp_path, path_options):
    result = cluster.run_publisher_command("publish", tmp_path, *path_options, expected_exit_code=2)
    assert "--path" in result.stderr


def test_unchanged_tree_uploads_nothing(cluster, tmp_path):
    contents = {f"{seed % 7}/{seed}": random.Random(seed).randbytes(999) for seed in range(5000)}
    source = write_tree(tmp_path / "source", contents)
    cluster.publish(source, "v1")
    again = cluster.publish(source, "v1")
    assert (again["uploaded_bytes"], again["changed"]) == (0, False)
    assert cluster.publish(source, "v2")["uploaded_pack_bytes"] == 0


def test_dry_run_reports_the_change_and_stores_nothing(cluster, tmp_path):
    source = write_tree(tmp_path / "source", {"kept": "1", "edited": "2", "gone/file": "3"})
    cluster.publish(source, "sw")
    times = source.stat()
    subprocess.run(["rm", "-r", source / "gone"], check=True)
    write_tree(source, {"edited": "two", "added": "4"})
    os.utime(source, ns=(times.st_atime_ns, times.st_mtime_ns))
    objects = set((cluster.origin.directory / "objects").rglob("*"))

    planned = cluster.publish(source, "sw", "--dry-run")

    assert (planned["added"], planned["modified"], planned["removed"]) == (1, 1, 2)
    assert cluster.origin.get_revision() == 1
    assert set((cluster.origin.directory / "objects").rglob("*")) == objects
    assert cluster.publish(source, "sw")["uploaded_bytes"] == planned["uploaded_bytes"] > 0


def test_overlay_keeps_what_the_source_lacks(cluster):
    cluster.publish({"lib/old": "old", "lib/both": "1"}, "sw")
    cluster.publish({"lib/new": "new", "lib/both": "2"}, "sw", "--overlay")
    paths = ["sw/lib/old", "sw/lib/new", "sw/lib/both"]
    assert run_reader_command(cluster, "cat", *paths).stdout == "oldnew2"


def test_several_changes_make_one_revision(cluster, tmp_path):
    cluster.publish({"version": "1"}, "sw/v1", "--symlink", "sw/latest=v1")
    manual = write_tree(tmp_path / "manual", {"index": "manual"})
    options = ["--symlink", "sw/latest=v2", "--remove", "sw/v1", "--add", f"docs={manual}"]
    result = cluster.publish({"version": "2"}, "sw/v2", *options, "--tag", "stable")
    assert result["revision"] == 2
    assert run_reader_command(cluster, "ls", "sw").stdout.split() == ["latest", "v2"]
    paths = ["sw/latest/version", "docs/index"]
    assert run_reader_command(cluster, "cat", *paths, "--tag", "stable").stdout == "2manual"


def test_one_failing_change_fails_them_all(cluster, tmp_path):
    source = write_tree(tmp_path / "source", {"file": "content"})
    assert_refused(cluster, source, "absent", "--remove", "absent")


def test_existing_tag_moves_only_on_request(cluster, tmp_path):
    cluster.publish({"version": "1"}, "sw", "--tag", "stable")
    source = write_tree(tmp_path / "source", {"version": "2"})
    assert_refused(cluster, source, "stable", "--tag", "stable")
    cluster.publish(source, "sw", "--tag", "stable", "--move-tag")
    assert json.loads(run_reader_command(cluster, "log", "--json").stdout)[0]["tags"] == ["stable"]


def test_publishing_again_restores_a_lost_pack(cluster, tmp_path):
    content = random.Random(3).randbytes(500_000)
    source = write_tree(tmp_path / "source", {"data": content})
    cluster.publish(source, "sw")
    objects = (cluster.origin.directory / "objects").glob("*/*")
    max(objects, key=lambda path: path.stat().st_size).unlink()
    assert cluster.publish(source, "sw")["new_bytes"] == len(content)
    assert run_reader_command(cluster, "cat", "sw/data", text=False).stdout == content


@pytest.fixture
def paused_publish(cluster, tmp_path):
    """Yields a publish that has uploaded packs and is stopped before its commit, and its data."""
    content = random.Random(2).randbytes(200 << 20)
    source = write_tree(tmp_path / "source", {"data": content, "sparse": b""})
    os.truncate(source / "sparse", 4 << 30)  # Hashing it leaves time for the signal.
    command = [ZENITH_BINARY, "publish", cluster.origin.url, source, "--path", "sw"]
    with subprocess.Popen([*command, "--key", cluster.publisher_key]) as process:

        def has_uploaded():
            files = cluster.origin.directory.rglob("*")
            return sum(1 for path in files if len(path.name) >= 62) > 20

        try:
            wait_until(has_uploaded, "uploaded packs")
            process.send_signal(signal.SIGSTOP)
            yield process, content
        finally:
            process.kill()


def test_killed_publish_changes_nothing_and_can_be_repeated(cluster, tmp_path, paused_publish):
    process, content = paused_publish
    process.kill()
    (tmp_path / "source/sparse").unlink()
    assert cluster.publish(tmp_path / "source", "sw")["revision"] == 1
    assert run_reader_command(cluster, "cat", "sw/data", text=False).stdout == content


def test_publish_survives_a_crash_of_the_origin(cluster, paused_publish):
    process, content = paused_publish
    cluster.origin.kill()
    cluster.origin.start()
    process.send_signal(signal.SIGCONT)
    assert process.wait(600) == 0
    assert cluster.origin.get_revision() == 1
    assert run_reader_command(cluster, "cat", "sw/data", text=False).stdout == content


@pytest.mark.sanitizers
@pytest.mark.parametrize("zero_count,size", [
    (0, 0), (0, 10), (0, 5 << 20), (1024, 10), (4096, 0), (10240, 0), (1 << 20, 0)])
def test_single_file_is_published_at_the_path(cluster, tmp_path, zero_count, size):
    content = bytes(zero_count) + random.Random(1).randbytes(size)
    source = write_tree(tmp_path / "source", {"setup.sh": content, "link": Path("setup.sh")})
    (source / "setup.sh").chmod(0o754)
    cluster.publish({"other": "other"}, "sw")
    assert cluster.publish(source / "link", "sw/setup")["files"] == 1
    assert run_reader_command(cluster, "cat", "sw/setup", text=False).stdout == content
    assert run_reader_command(cluster, "ls", "-l", "sw/setup").stdout.startswith("-rwxr-xr--")
    assert not cluster.publish(source / "setup.sh", "sw/setup")["changed"]
    assert_refused(cluster, source / "setup.sh", '"/sw" is a directory')


def test_files_that_only_resemble_archives_are_published_unchanged(cluster, tmp_path):
    contents = {
        "disk.img.gz": gzip.compress(bytes(1024) + b"superblock" * 1000),
        "library.zip": b"PK\5\6" + bytes(18),
        "v1.tar.sha256": b"checksum",
    }
    for name, content in contents.items():
        cluster.publish(write_tree(tmp_path / "source", {name: content}) / name, name)
        assert run_reader_command(cluster, "cat", name, text=False).stdout == content


def test_key_or_failed_download_is_not_published_as_a_single_file(cluster, tmp_path):
    assert_refused(cluster, cluster.publisher_key, "contains a private key")
    for name in ("v1.tar", "v1.tar.gz", "v1.tgz"):
        (tmp_path / name).write_text("404 Not Found")
        assert_refused(cluster, tmp_path / name, "not in tar format")


def test_link_moves_without_a_source(cluster):
    cluster.publish({"v1/file": "1", "v2/file": "2", "latest": Path("v2")}, "sw")
    cluster.run_publisher_command("publish", "--symlink", "sw/latest=v1", "--remove", "sw/v2")
    assert run_reader_command(cluster, "ls", "sw").stdout.split() == ["latest", "v1"]
    assert run_reader_command(cluster, "cat", "sw/latest/file").stdout == "1"


def test_overlay_does_not_replace_a_link_at_its_path(cluster, tmp_path):
    cluster.publish({"file": "1"}, "v1", "--symlink", "sw=v1")
    source = write_tree(tmp_path / "hotfix", {"fix": "fix"})
    assert_refused(cluster, source, '"/sw" is a symlink', "--overlay")


def test_publish_to_a_replica_names_the_mistake(cluster, tmp_path):
    arguments = [cluster.start_replica().url, tmp_path, "--path", "sw"]
    result = run_zenith("publish", *arguments, "--key", cluster.publisher_key, expected_exit_code=1)
    assert "replicas, proxies and web servers accept no changes" in result.stderr


def test_cat_ends_silently_when_its_reader_closes_the_pipe(cluster):
    cluster.publish({"file": b"x" * (1 << 20)}, "sw")
    command = [ZENITH_BINARY, "cat", cluster.origin.url, "sw/file", "--trust", cluster.trust_key]
    with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.PIPE) as process:
        process.stdout.close()
        assert process.stderr.read() == b""
    assert process.returncode == -signal.SIGPIPE


def test_progress_names_the_wait_for_replicas(tmp_path):
    with contextlib.closing(Cluster(tmp_path / "replicated")) as replicated:
        replicated.start_origin(replica_count=1)
        replicated.publish({"file": "1"}, "sw")
        replicated.replicas[0].stop()
        arguments = ["publish", "--symlink", "latest=sw", "--confirm-timeout", "5s"]
        result = replicated.run_publisher_command(*arguments, expected_exit_code=3)
    assert "its replicas to confirm" in result.stderr
