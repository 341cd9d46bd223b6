"""Removes the /dev/shm/zenith-revision-* symlinks of the origins that this process has started."""

import contextlib
import hashlib
import re
from pathlib import Path
from typing import Iterator


class OriginRecord:
    """The origins that were started in the scope of one fixture."""

    def __init__(self) -> None:
        self.key_list_hashes = {"0" * 64}  # Stands for an unknown first key list.
        self.directories: set[Path] = set()


_records = [OriginRecord()]


def record_origin(directory: Path) -> None:
    """Call before a start. An origin on an empty directory gets the key list of an earlier one."""
    _records[-1].directories.add(directory.resolve())
    with contextlib.suppress(OSError):
        if (path := directory / "manifest").is_file():
            _records[-1].key_list_hashes.update(
                re.findall(r"(?m)^key-list (\w+)", path.read_text(errors="replace")))


@contextlib.contextmanager
def remove_revision_witnesses_on_exit() -> Iterator[None]:
    """A witness is named after the repository's first key list and the origin's directory."""
    _records.append(record := OriginRecord())
    try:
        yield
    finally:
        _records.pop()
        for directory in record.directories:
            for key_list_hash in record.key_list_hashes:
                digest = hashlib.sha256(key_list_hash.encode() + bytes(directory)).hexdigest()
                Path(f"/dev/shm/zenith-revision-{digest}").unlink(missing_ok=True)
