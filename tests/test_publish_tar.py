"""zenith publish with a tar archive as its source."""

import binascii
import gzip
import io
import json
import lzma
import os
import random
import subprocess
import tarfile
import time
from pathlib import Path

import pytest

from harness import ZENITH_BINARY
from harness.browsing import describe_published_tree, run_reader_command
from harness.processes import wait_until
from harness.trees import describe_tree, write_tree


@pytest.fixture(autouse=True)
def start_origin(cluster):
    cluster.start_origin()


def make_member(name, member_type=tarfile.REGTYPE, content="", **attributes):
    """`content` is the data of a file, or the target of a link."""
    member = tarfile.TarInfo(name)
    member.type = member_type
    member.mode = 0o755 if member.isdir() else 0o644
    for key, value in attributes.items():
        setattr(member, key, value)
    if member.isreg():
        member.size = len(content)
        return member, io.BytesIO(content.encode())
    member.linkname = content
    return member, None


def make_file(name, content="content"):
    return make_member(name, content=content)


def make_archive(*members, **options):
    output = io.BytesIO()
    with tarfile.open(fileobj=output, mode="w", format=tarfile.PAX_FORMAT, **options) as archive:
        for member, content in members:
            archive.addfile(member, content)
    return output.getvalue()


def publish_archive(cluster, archive, *options, expected_exit_code=0):
    arguments = ["publish", "-", "--path", "sw", *options]
    return cluster.run_publisher_command(
        *arguments, input=archive, text=False, expected_exit_code=expected_exit_code
    )


def read_files(cluster):
    records = json.loads(run_reader_command(cluster, "ls", "sw", "-R", "--json").stdout)
    names = [record["name"] for record in records if record["type"] == "file"]
    return {name: run_reader_command(cluster, "cat", f"sw/{name}").stdout for name in names}


@pytest.mark.parametrize(
    "tar_options",
    [
        "--format=gnu --sparse",
        "--format=oldgnu --gzip",
        "--format=ustar --bzip2",
        "--format=v7 --xz",
        "--format=pax --zstd --sparse",
        "--format=pax --sparse --sparse-version=0.1",
    ],
)
def test_archive_gives_the_same_tree_as_its_directory(cluster, tmp_path, tar_options):
    contents = {
        "bin/tool": random.Random(1).randbytes(300_000),
        "empty": b"",
        "empty directory": None,
        "link": Path("bin/tool"),
        "caf\u00e9": "composed",
        "cafe\u0301": "decomposed",
        os.fsdecode(b"\xff"): "not UTF-8",
    }
    if "gnu" in tar_options or "pax" in tar_options:
        contents["d" * 200 + "/" + "f" * 255] = "long name"
    source = write_tree(tmp_path / "source", contents)
    os.link(source / "bin/tool", source / "hard link")
    for name in ("sparse", "zz ends in a hole"):
        with open(source / name, "wb") as file:
            file.seek(1 << 20)
            file.write(b"data")
            file.truncate(3 << 20)
    if "pax" not in tar_options:
        for path in (source, *source.rglob("*")):
            os.utime(path, (10**9, 10**9), follow_symlinks=False)
    archive = tmp_path / "archive"
    subprocess.run(["tar", "-cf", archive, *tar_options.split(), "-C", source, "."], check=True)

    cluster.publish(archive, "sw")

    assert describe_published_tree(cluster, "sw") == describe_tree(source)
    assert cluster.publish(source, "sw")["uploaded_bytes"] == 0


def test_fractional_mtimes_around_1970_are_exact(cluster, tmp_path):
    mtimes_ns = [-1_250_000_000, -250_000_000, -1, -10**9, -10**18 - 1, 0, 1, 250_000_000]
    source = write_tree(tmp_path / "source", {f"at{mtime_ns}": "" for mtime_ns in mtimes_ns})
    for mtime_ns in mtimes_ns:
        os.utime(source / f"at{mtime_ns}", ns=(-1, mtime_ns))
    archive = tmp_path / "archive"
    subprocess.run(["tar", "-cf", archive, "--format=pax", "-C", source, "."], check=True)
    cluster.publish(archive, "sw")
    assert describe_published_tree(cluster, "sw") == describe_tree(source)


@pytest.mark.sanitizers
@pytest.mark.parametrize("compressor", ["cat", "zstd"])
def test_negative_mtime_is_exact_at_every_offset_in_the_stream(cluster, compressor):
    """Members of 2,560 bytes put the boundaries of the input buffers at every header record."""
    members = [make_member(str(index), content=" mtime=1\n", mtime=-0.25) for index in range(600)]
    zero_padding = bytes(20 << 20)
    archive = make_archive(*members) + zero_padding + make_archive(make_member("z", mtime=-0.25))
    compressed = subprocess.run([compressor], input=archive, capture_output=True, check=True).stdout
    publish_archive(cluster, compressed)
    records = json.loads(run_reader_command(cluster, "ls", "sw", "--json").stdout)
    mtimes = [(record["mtime_seconds"], record["mtime_nanoseconds"]) for record in records]
    assert mtimes == [(-1, 750_000_000)] * 601


def test_ambiguous_mtime_publishes_nothing(cluster):
    def make_pax_archive(header_name, records):
        header = make_member(header_name, tarfile.XHDTYPE, size=len(records))[0]
        return make_archive((header, io.BytesIO(records)), make_file("a"))

    cases = {
        "bsdtar and POSIX": make_pax_archive("PaxHeader/a", b"15 mtime=-2.75\n"),
        "exactly one mtime record": make_pax_archive("x", b"14 mtime=0.25\n15 mtime=-0.25\n"),
    }
    for cause, archive in cases.items():
        message = publish_archive(cluster, archive, expected_exit_code=1).stderr.decode()
        assert '"a" has an ambiguous mtime' in message and cause in message
    assert cluster.origin.get_revision() == 0


def test_paths_are_normalized_and_parents_implied(cluster):
    names = ["z/1", "./a//b/./2", "/absolute/3", "a/4", "z/0"]
    directory = make_member("a/", tarfile.DIRTYPE, mode=0o750)
    files = [make_file(name, name[-1]) for name in names]
    publish_archive(cluster, make_archive(*files, directory), "--keep-modes")
    expected_names = ["a/4", "a/b/2", "absolute/3", "z/0", "z/1"]
    assert read_files(cluster) == {name: name[-1] for name in expected_names}
    tree = describe_published_tree(cluster, "sw")
    assert (tree[b"./a"][0], tree[b"./a/b"][0]) == (0o40750, 0o40755)


@pytest.mark.sanitizers
def test_later_member_replaces_an_earlier_one(cluster):
    archive = make_archive(
        make_file("file", "first"),
        make_member("link", tarfile.LNKTYPE, "./file"),
        make_member("link", tarfile.LNKTYPE, "link"),
        make_member("early link", tarfile.LNKTYPE, "late"),
        make_file("file", "second"),
        make_file("becomes directory"),
        make_member("becomes directory", tarfile.DIRTYPE),
        make_member("late", tarfile.DIRTYPE),
    )
    publish_archive(cluster, archive + make_archive(make_file("late", "appended")))
    expected = {"file": "second", "link": "first", "late": "appended", "early link": "appended"}
    assert read_files(cluster) == expected


def test_empty_archive_gives_an_empty_directory(cluster):
    cluster.publish({"file": "content"}, "sw")
    publish_archive(cluster, make_archive(), expected_exit_code=1)
    publish_archive(cluster, make_archive(), "--force")
    assert list(describe_published_tree(cluster, "sw")) == [b"."]


def test_overlay_keeps_the_attributes_of_implied_directories(cluster):
    cluster.publish({"lib/old": "old", "latest": Path("lib")}, "sw")
    before = describe_published_tree(cluster, "sw")
    publish_archive(cluster, make_archive(make_file("lib/new")), "--overlay")
    after = describe_published_tree(cluster, "sw")
    assert after.pop(b"./lib/new")
    assert after.pop(b"./lib")[:3] == before.pop(b"./lib")[:3]  # Its mtime follows the new name.
    assert after == before
    archive = make_archive(make_file("latest/new"))
    result = publish_archive(cluster, archive, "--overlay", expected_exit_code=1)
    assert b'through "/sw/latest", which is a symlink' in result.stderr


@pytest.mark.sanitizers
def test_invalid_archives_publish_nothing(cluster):
    symlink = make_member("a", tarfile.SYMTYPE, "elsewhere")
    key_text = (cluster.keys / "root.key").read_text()
    cases = {
        '".."': make_archive(make_file("a/../b")),
        "which is a symlink": make_archive(symlink, make_file("a/b")),
        "it is a symlink": make_archive(make_file("a/b"), symlink),
        "which is a file": make_archive(make_file("a"), make_file("a/b")),
        "not in the archive": make_archive(make_member("a", tarfile.LNKTYPE, "absent")),
        "255": make_archive(make_file("n" * 256)),
        "out of range": make_archive(make_member("a", uid=2**32)),
        '"keys/a" contains a private key': make_archive(make_file("keys/a", key_text)),
        "expected a directory or a tar archive": b"plain text\n" * 100,
    }
    for message, archive in cases.items():
        assert message in publish_archive(cluster, archive, expected_exit_code=1).stderr.decode()
    assert cluster.origin.get_revision() == 0


def test_archive_truncated_anywhere_publishes_nothing(cluster):
    archive = make_archive(make_file("a", "a" * 1000), make_file("b" * 200), make_file("c", "c"))
    end_marker_offset = len(archive.rstrip(b"\0")) - 1 + 512
    for size in range(0, end_marker_offset + 1, 256):
        result = publish_archive(cluster, archive[:size], expected_exit_code=1)
        assert b"truncated" in result.stderr, size
    assert cluster.origin.get_revision() == 0


@pytest.mark.parametrize("compressor", ["gzip", "bzip2", "xz", "zstd"])
def test_truncated_compressed_stream_publishes_nothing(cluster, compressor):
    archive = make_archive(make_file("a", random.Random(1).randbytes(200_000).hex()))
    compressed = subprocess.run([compressor], input=archive, capture_output=True, check=True).stdout
    for size in (len(compressed) // 2, len(compressed) - 2):
        result = publish_archive(cluster, compressed[:size], expected_exit_code=1)
        assert b"truncated" in result.stderr
    assert cluster.origin.get_revision() == 0


def test_special_members_are_skipped_and_reported(cluster):
    archive = make_archive(
        make_file("file"),
        make_file("replaced"),
        make_member("replaced", tarfile.FIFOTYPE),
        make_member("dev/null", tarfile.CHRTYPE, devmajor=1, devminor=3),
        make_member("dev/sda", tarfile.BLKTYPE, mode=0o660),
        make_member("dev/link", tarfile.LNKTYPE, "dev/null"),
    )
    summary = json.loads(publish_archive(cluster, archive, "--json").stdout)
    assert summary["skipped_special_files"] == 4
    assert read_files(cluster) == {"file": "content"}


@pytest.mark.parametrize("group, mask, mode", [("rw-", "---", 0o600), ("r--", "rw-", 0o640)])
def test_group_bits_are_those_that_an_acl_grants_the_group(cluster, group, mask, mode):
    acl = f"user::rw-\nuser:1234:r--\ngroup::{group}\nmask::{mask}\nother::---\n"
    archive = make_archive(make_member("a", mode=mode, pax_headers={"SCHILY.acl.access": acl}))
    assert b'ACLs of 1 entries: "/sw/a"' in publish_archive(cluster, archive, "--keep-modes").stdout
    assert describe_published_tree(cluster, "sw")[b"./a"][0] == 0o100000 | mode


@pytest.mark.sanitizers
@pytest.mark.parametrize("compress", [bytes, gzip.compress])
@pytest.mark.parametrize("marker_size", [512, 1024])
def test_data_after_the_end_marker_is_ignored(cluster, compress, marker_size):
    members = [make_file("a", "old") for _ in range(11)] + [make_file("a", "new")]
    archive = make_archive(*members)[: len(members) * 1024 + marker_size]
    stale_buffer = archive[len(archive) - 10240: 10240]
    for trailer in (b"short", random.Random(1).randbytes(1 << 20), stale_buffer):
        publish_archive(cluster, compress(archive + trailer))
        assert read_files(cluster) == {"a": "new"}


@pytest.mark.parametrize("offset, size", [(1024, 512), (1024, 1536), (3072, 512)])
def test_zeroed_header_is_not_taken_for_the_end_marker(cluster, offset, size):
    archive = bytearray(make_archive(*map(make_file, "abcd")))
    archive[offset: offset + size] = bytes(size)
    assert b"corrupt" in publish_archive(cluster, bytes(archive), expected_exit_code=1).stderr


def test_gzip_checksum_is_verified(cluster):
    compressed = gzip.compress(make_archive(make_file("a", "original")), compresslevel=0)
    damaged = compressed.replace(b"original", b"0riginal")
    assert b"corrupt" in publish_archive(cluster, damaged, expected_exit_code=1).stderr


def get_refusal(cluster, source):
    result = cluster.run_publisher_command("publish", source, "--path=sw", expected_exit_code=1)
    assert cluster.origin.get_revision() == 0
    return result.stderr


@pytest.mark.parametrize("compressor", ["gzip", "bzip2", "xz", "zstd"])
def test_truncated_archive_without_an_extension_is_no_file(cluster, tmp_path, compressor):
    archive = make_archive(make_file("a", random.Random(1).randbytes(200_000).hex()))
    compressed = subprocess.run([compressor], input=archive, capture_output=True, check=True).stdout
    for size in (20, 5000):
        (tmp_path / "download").write_bytes(compressed[:size])
        assert "truncated" in get_refusal(cluster, tmp_path / "download")


def test_other_files_are_published_as_they_are(cluster, tmp_path):
    archive = make_archive(make_file("a"))
    lines = [binascii.b2a_uu(archive[offset: offset + 45], backtick=True)
             for offset in range(0, len(archive), 45)]
    contents = {
        "installer": b"".join([b"#!/bin/sh\nexit\nbegin 644 payload\n", *lines, b"`\nend\n"]),
        "empty": b"",
        "empty.gz": gzip.compress(b""),
        "empty.xz": lzma.compress(b""),
        "short.gz": gzip.compress(b"text"),
        "long.xz": lzma.compress(b"text" * 1000),
        "text": b"BZh is how this text starts",
        "zeros": bytes(1 << 20),
    }
    for name, content in contents.items():
        cluster.publish(write_tree(tmp_path / "source", {name: content}) / name, name)
        assert run_reader_command(cluster, "cat", name, text=False).stdout == content, name


@pytest.mark.parametrize("dialect", ["gnu", "pax"])
def test_each_volume_of_a_split_archive_is_refused(cluster, tmp_path, dialect):
    source = write_tree(tmp_path / "source", {"library": b"x" * 300_000, "zz": "last"})
    subprocess.run(["tar", f"--format={dialect}", "-cML200", "-f1.tar", "-f2.tar", "-C", source,
                    "library", "zz"], cwd=tmp_path, check=True)
    assert "truncated" in get_refusal(cluster, tmp_path / "1.tar")
    assert "later volume" in get_refusal(cluster, tmp_path / "2.tar")


def test_second_lzma_stream_is_not_dropped(cluster):
    first, second = (lzma.compress(make_archive(make_file(name)), lzma.FORMAT_ALONE)
                     for name in "ab")
    assert b"lzma stream" in publish_archive(cluster, first + second, expected_exit_code=1).stderr
    publish_archive(cluster, first)
    assert read_files(cluster) == {"a": "content"}


@pytest.mark.parametrize("compressor", ["bzip2", "xz", "zstd"])
def test_truncated_header_of_a_further_stream_is_refused(cluster, compressor):
    stream = subprocess.check_output([compressor], input=make_archive(make_file("a")))
    for size in range(1, 16):
        result = publish_archive(cluster, stream + stream[:size], expected_exit_code=1)
        assert b"truncated" in result.stderr, size
    publish_archive(cluster, stream + stream)


def test_sparse_map_with_more_data_than_its_member_is_refused(cluster):
    records = {"GNU.sparse.size": "8192", "GNU.sparse.numblocks": "1", "GNU.sparse.map": "0,4096"}
    archive = make_archive(make_member("a", content="x" * 512, pax_headers=records))
    assert b"less data" in publish_archive(cluster, archive, expected_exit_code=1).stderr


def test_global_pax_header_applies_to_members_without_own_records(cluster):
    members = [make_file("a"), make_member("b", pax_headers={"uid": "7", "mtime": "8"})]
    records = {"uid": "5", "gid": "6", "mtime": "1000.5", "comment": "text"}
    publish_archive(cluster, make_archive(*members, pax_headers=records))
    tree = describe_published_tree(cluster, "sw")
    assert (tree[b"./a"][1:4], tree[b"./b"][1:4]) == ((5, 6, 1000_500_000_000), (7, 6, 8 * 10**9))
    archive = make_archive(make_file("a"), pax_headers={"path": "other"})
    assert b"global pax header" in publish_archive(cluster, archive, expected_exit_code=1).stderr


@pytest.mark.parametrize("dialect", ["gnu", "pax"])
def test_incremental_archive_is_no_whole_release(cluster, tmp_path, dialect):
    source = write_tree(tmp_path / "source", {"lib/old": "1"})

    def make_increment():
        return subprocess.check_output(
            ["tar", "-c", f"--format={dialect}", "-g", tmp_path / "snapshot", "-C", source, "."])

    # tar repeats a file whose ctime is not before the previous run.
    wait_until(lambda: time.time() > (source / "lib/old").stat().st_ctime + 1)
    publish_archive(cluster, make_increment())
    write_tree(source, {"lib/new": "2"})
    os.utime(source / "lib/new", (0, time.time() + 60))
    increment = write_tree(tmp_path, {"1.tar": make_increment()}) / "1.tar"
    for options in (["--path=sw"], ["--path=new"], ["--path=new", "--overlay"]):
        result = cluster.run_publisher_command("publish", increment, *options, expected_exit_code=1)
        assert "lists files that it does not contain" in result.stderr
    cluster.publish(increment, "sw", "--overlay")
    assert read_files(cluster) == {"lib/old": "1", "lib/new": "2"}
    (source / "lib").rename(source / "lib64")
    result = publish_archive(cluster, make_increment(), "--overlay", expected_exit_code=1)
    assert b"renames a directory" in result.stderr
    cluster.publish(increment, "sw", "--force")
    assert read_files(cluster) == {"lib/new": "2"}


def test_preallocated_download_is_refused(cluster, tmp_path):
    archive = make_archive(make_file("a", "a" * 300_000), make_file("b", "b" * 300_000))
    small_files = make_archive(*(make_file(str(index)) for index in range(900)))
    downloads = {
        "members.tar": small_files[:65536].ljust(len(small_files), b"\0"),
        "part.tar": archive[:100_000].ljust(len(archive), b"\0"),
        "nothing.tar": bytes(1 << 20),
        "nothing.tar.gz": bytes(2000),
    }
    for name, content in downloads.items():
        assert "zeros" in get_refusal(cluster, write_tree(tmp_path / "in", {name: content}) / name)


@pytest.mark.parametrize("allocation", ["truncate --size", "fallocate --length"])
def test_download_that_lacks_less_than_a_record_is_refused(cluster, tmp_path, allocation):
    archive = make_archive(make_file("a", "a" * 11_776), make_file("b", "b" * 6000))

    def download(size):
        path = tmp_path / f"{size}.tar"
        subprocess.run([*allocation.split(), str(len(archive)), path], check=True)
        with path.open("r+b") as file:
            file.write(archive[:size])
        return path

    for size in (12_288, 14_000):  # Before the second member, and inside it.
        path = download(size)
        with path.open("rb") as file:
            os.fsync(file)
            # Some file systems fill the rest of a small preallocated extent with zeros.
            is_filled = file.raw.seek(0, os.SEEK_HOLE) == len(archive) and "fallocate" in allocation
        assert is_filled or "zeros" in get_refusal(cluster, path)
    cluster.publish(download(len(archive)), "sw")
    archive = make_archive(make_file("a"))
    cluster.publish(download(4096), "sw")  # A sparse copy.
    assert read_files(cluster) == {"a": "content"}


@pytest.mark.parametrize("content", ["a" * 3500, "a" + "\0" * 1024], ids=["aligned", "zero_tail"])
def test_sparse_copy_of_an_intact_archive_is_published_with_force(cluster, tmp_path, content):
    archive = make_archive(make_file("a", content))
    path = write_tree(tmp_path / "in", {"a.tar": archive.rstrip(b"\0")}) / "a.tar"
    os.truncate(path, len(archive))
    cluster.publish(path, "sw", "--force")
    assert read_files(cluster) == {"a": content}


@pytest.mark.parametrize("blocking_factor", [1, 126, 300, 1000, 2048, 3000])
def test_padding_of_a_large_record_is_accepted(cluster, tmp_path, blocking_factor):
    source = write_tree(tmp_path / "source", {"a": "content"})
    subprocess.run(["tar", f"-b{blocking_factor}", "-cf", tmp_path / "a.tar", "-C", source, "a"],
                   check=True)
    cluster.publish(tmp_path / "a.tar", "sw")
    assert read_files(cluster) == {"a": "content"}


def test_padding_after_a_member_of_zeros_is_accepted(cluster, tmp_path):
    files = {"a": "\0" * 2048}
    source = write_tree(tmp_path / "source", files)
    subprocess.run(["tar", "-b300", "-cf", tmp_path / "a.tar", "-C", source, "a"], check=True)
    cluster.publish(tmp_path / "a.tar", "sw")
    assert read_files(cluster) == files


def test_failed_writeback_of_the_unpacked_archive_publishes_nothing(cluster):
    command = ["strace", "-f", "-o", "/dev/null", "-e", "trace=fsync,fdatasync", "-e",
               "inject=fsync,fdatasync:error=EIO", ZENITH_BINARY, "publish", cluster.origin.url,
               "-", "--path=sw", "--key", cluster.publisher_key]
    result = subprocess.run(command, input=make_archive(make_file("a")), capture_output=True)
    assert result.returncode == 1 and b"cannot unpack it in $TMPDIR" in result.stderr
