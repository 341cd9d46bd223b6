"""Helpers for the tests that reproduce one failure each."""

import errno
import hashlib
import random
from pathlib import Path
from typing import Optional

from .repository import Repository
from .signed_format import SignedText, parse_manifest

MIB = 1 << 20


def generate_files(seed: int, file_count: int, file_size: int) -> dict[str, bytes]:
    """Returns incompressible files by name."""
    generator = random.Random(seed)
    return {f"file-{index}": generator.randbytes(file_size) for index in range(file_count)}


def read_or_fail_with_eio(path: Path) -> Optional[bytes]:
    """Returns the content of `path`, or None after EIO. Any other error is raised."""
    try:
        return path.read_bytes()
    except OSError as error:
        if error.errno != errno.EIO:
            raise
        return None


def assert_files_match(directory: Path, files: dict[str, bytes]) -> None:
    for name, content in files.items():
        assert (directory / name).read_bytes() == content, name


def load_stored_manifest(directory: Path) -> SignedText:
    return parse_manifest((directory / "manifest").read_bytes())


def list_missing_objects(directory: Path) -> list[str]:
    """Returns what the stored manifest of a repository reaches but its directory lacks."""
    return Repository(directory).list_missing_objects(load_stored_manifest(directory))


def list_object_paths(directory: Path) -> list[Path]:
    return sorted(directory.glob("objects/??/" + "?" * 62))


def list_misnamed_objects(directory: Path) -> list[Path]:
    """Returns the object files whose bytes do not hash to their name."""
    return [path for path in list_object_paths(directory)
            if hashlib.sha256(path.read_bytes()).hexdigest() != path.parent.name + path.name]


def invert_bytes(data: bytes) -> bytes:
    return data.translate(bytes(range(255, -1, -1)))
