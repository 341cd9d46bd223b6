"""The content of the nightly releases and of the imported tree, as a function of their number."""

import functools
import hashlib
from typing import Iterable

from . import model

NIGHTLY_PATH = "nightly"
IMPORT_PATH = "imported"
IMPORT_CHECKPOINT_NAME = ".cvmfs-import"  # Digests omit this directory.
KEPT_RELEASE_COUNT = 3
TAG_LIFETIME_S = 8
LIBRARY_COUNT = 12
LIBRARY_BYTES = 30_000
# Together they exceed 2 MiB, so the replicas copy a release during its upload.
DEBUG_FILE_BYTES = 180_000
LEAK_NAME = "lib/5.key"  # It shares packs with the libraries. Digests omit it.


def get_release_name(number: int) -> str:
    return f"build-{number:05}"


def get_release_path(number: int) -> str:
    return f"{NIGHTLY_PATH}/{get_release_name(number)}"


def _generate_noise(seed: str, size: int) -> bytes:
    return hashlib.shake_128(seed.encode()).digest(size)


def build_libraries(number: int) -> dict[str, bytes]:
    """Each file differs from its predecessor only in a header, and thus becomes a delta."""
    return {f"lib/{index}.so": b"%d\n" % number + _generate_noise(str(index), LIBRARY_BYTES)
            for index in range(LIBRARY_COUNT)}


def build_debug_files(number: int) -> dict[str, bytes]:
    """The files lie between the libraries, so their removal leaves sparse packs."""
    return {f"{name}.debug": _generate_noise(f"{number} {name}", DEBUG_FILE_BYTES)
            for name in build_libraries(number)}


def build_imported_files(number: int) -> dict[str, bytes]:
    return {f"{directory}/{name}": content for directory in ("a", "b") for name, content in (
        (".cvmfscatalog", b""), ("data", _generate_noise(f"{number} {directory}", 150_000)))}


def describe_files(digests: Iterable[tuple[str, str]]) -> str:
    """Formats pairs of a file's path and its content digest."""
    return model.describe_collection(
        pair for pair in digests if not pair[0].startswith((LEAK_NAME, IMPORT_CHECKPOINT_NAME)))


@functools.lru_cache(maxsize=None)
def get_expected_digest(operation: str, number: int) -> str:
    """Returns the digest of the directory that a "release", "strip" or "import" leaves."""
    files = build_imported_files(number) if operation == "import" else build_libraries(number)
    if operation == "release":
        files.update(build_debug_files(number))
    return describe_files((name, model.compute_digest(content)) for name, content in files.items())
