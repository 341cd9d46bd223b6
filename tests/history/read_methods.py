"""A job that reads random ranges of a tree through every kernel interface, and compares them.

Usage: python3 -m history.read_methods MOUNTED_DIRECTORY SOURCE_DIRECTORY SEED
"""

import concurrent.futures
import contextlib
import mmap
import os
import random
import sys
from pathlib import Path

MAX_RANGE_BYTES = 60_000
RANGES_PER_FILE = 6
THREAD_COUNT = 3


def read_plainly(fd: int, offset: int, size: int) -> bytes:
    return os.pread(fd, size, offset)


def read_after_advice(fd: int, offset: int, size: int) -> bytes:
    advice = (os.POSIX_FADV_WILLNEED, os.POSIX_FADV_RANDOM, os.POSIX_FADV_DONTNEED)
    os.posix_fadvise(fd, offset, size, advice[offset % len(advice)])
    return os.pread(fd, size, offset)


def read_directly(fd: int, offset: int, size: int) -> bytes:
    with open(os.open(f"/proc/self/fd/{fd}", os.O_RDONLY | os.O_DIRECT), "rb") as file:
        return os.pread(file.fileno(), size, offset)


def read_with_sendfile(fd: int, offset: int, size: int) -> bytes:
    with open(os.memfd_create("copy"), "rb") as copy:
        while size > 0 and (count := os.sendfile(copy.fileno(), fd, offset, size)):
            offset, size = offset + count, size - count
        return os.pread(copy.fileno(), MAX_RANGE_BYTES, 0)


def read_with_mapping(fd: int, offset: int, size: int) -> bytes:
    flags = (mmap.MAP_SHARED, mmap.MAP_PRIVATE, mmap.MAP_PRIVATE | mmap.MAP_POPULATE)
    advice = (mmap.MADV_NORMAL, mmap.MADV_RANDOM, mmap.MADV_SEQUENTIAL, mmap.MADV_WILLNEED,
              mmap.MADV_HUGEPAGE)
    with mmap.mmap(fd, 0, flags[offset % len(flags)], mmap.PROT_READ) as mapping:
        with contextlib.suppress(OSError):  # A kernel may lack huge pages.
            mapping.madvise(advice[offset % len(advice)])
        return mapping[offset:offset + size]


METHODS = (read_plainly, read_after_advice, read_directly, read_with_sendfile, read_with_mapping)


def compare_ranges(mounted: Path, source: Path, seed: int) -> None:
    generator = random.Random(seed)
    for path in sorted(filter(Path.is_file, source.rglob("*"))):
        expected = path.read_bytes()
        with open(mounted / path.relative_to(source), "rb") as file:
            for _ in range(RANGES_PER_FILE):
                method = generator.choice(METHODS)
                offset = generator.randrange(len(expected))
                size = generator.randint(1, MAX_RANGE_BYTES)
                assert method(file.fileno(), offset, size) == expected[offset:offset + size], (
                    f"{method.__name__} of {size} bytes at offset {offset} of {file.name}")
            assert os.fstat(file.fileno()).st_size == len(expected), file.name


if __name__ == "__main__":
    with concurrent.futures.ThreadPoolExecutor(THREAD_COUNT) as executor:
        # Two threads share each seed, so that one waits for pages that the other has requested.
        list(executor.map(
            lambda index: compare_ranges(
                Path(sys.argv[1]), Path(sys.argv[2]), int(sys.argv[3]) + index // 2),
            range(THREAD_COUNT)))
