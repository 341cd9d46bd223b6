"""What standard tools and 32-bit programs need from a mount."""

import ctypes
import errno
import filecmp
import os
import struct
import subprocess

import pytest

MIB = 1 << 20


@pytest.fixture
def origin_cluster(cluster):
    cluster.start_origin()
    return cluster


def list_inode_numbers_and_offsets(path):
    libc, buffer, pairs = ctypes.CDLL(None), ctypes.create_string_buffer(4096), []
    descriptor = os.open(path, os.O_RDONLY)
    while (size := libc.getdents64(descriptor, buffer, len(buffer))) > 0:
        position = 0
        while position < size:
            inode_number, offset, record_size = struct.unpack_from("QqH", buffer, position)
            pairs.append((inode_number, offset))
            position += record_size
    os.close(descriptor)
    return pairs


def test_entries_have_an_empty_list_of_extended_attributes(origin_cluster):
    origin_cluster.publish({"file": "content"}, "/tree")
    mount = origin_cluster.start_mount()
    for path in ("", "tree", "tree/file"):
        assert os.listxattr(mount.path / path) == []
        assert ctypes.CDLL(None).listxattr(bytes(mount.path / path), None, 0) == 0


def test_inode_numbers_and_directory_offsets_fit_32_bit_programs(origin_cluster):
    names = [f"{index:04}" for index in range(1000)]
    origin_cluster.publish({"file": ""}, "/tree")
    mount = origin_cluster.start_mount()
    mount.wait_for_revision(origin_cluster.publish(dict.fromkeys(names, ""), "/tree")["revision"])
    for tree in (mount.path / "tree", mount.path / ".zenith/revisions/2/tree"):
        inode_numbers, offsets = zip(*list_inode_numbers_and_offsets(tree))
        assert inode_numbers == tuple(os.stat(tree / name).st_ino for name in [".", "..", *names])
        assert len(set(inode_numbers)) == len(inode_numbers)
        assert max(inode_numbers) < 2**32 and max(offsets) < 2**31


# The extents of the second file are too many for its catalog entry.
@pytest.mark.parametrize("hole_count", [3, 50])
def test_copy_of_a_sparse_file_stays_sparse(origin_cluster, tmp_path, hole_count):
    source, data = tmp_path / "source/image", b"x" * 4096
    source.parent.mkdir()
    with open(source, "wb") as file:
        file.truncate(hole_count * MIB)
        for index in range(hole_count):
            os.pwrite(file.fileno(), data, index * MIB)
    origin_cluster.publish(source.parent, "/tree")
    image = origin_cluster.start_mount().path / "tree/image"
    with open(image, "rb", buffering=0) as file:
        assert [file.seek(1, os.SEEK_DATA), file.seek(1, os.SEEK_HOLE)] == [1, len(data)]
        assert [file.seek(5000, os.SEEK_DATA), file.seek(5000, os.SEEK_HOLE)] == [MIB, 5000]
        for distance_to_end, whence in ((1, os.SEEK_DATA), (0, os.SEEK_HOLE)):
            with pytest.raises(OSError, match=os.strerror(errno.ENXIO)):
                file.seek(hole_count * MIB - distance_to_end, whence)
    subprocess.run(["cp", image, tmp_path / "copy"], check=True)
    assert filecmp.cmp(source, tmp_path / "copy", shallow=False)
    assert (tmp_path / "copy").stat().st_blocks * 512 < MIB
