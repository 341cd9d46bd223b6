"""Searches the files of a server for content, without the help of catalogs."""

import contextlib
import re

import zstandard

ZSTD_MAGIC = re.compile(re.escape(b"\x28\xb5\x2f\xfd"))


def contains_marker(data, marker):
    """Returns whether `data`, or any zstd frame in it, contains `marker`."""
    for match in ZSTD_MAGIC.finditer(data):
        with contextlib.suppress(zstandard.ZstdError):
            frame = memoryview(data)[match.start():]
            if marker in zstandard.ZstdDecompressor().decompressobj().decompress(frame):
                return True
    return marker in data


def list_copies(directory, *markers):
    """Returns the files below `directory` that contain one of `markers`."""
    paths = []
    for path in directory.rglob("*"):
        with contextlib.suppress(FileNotFoundError, IsADirectoryError):
            data = path.read_bytes()
            if any(contains_marker(data, marker) for marker in markers):
                paths.append(path)
    return paths
