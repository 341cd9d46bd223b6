"""Reads a server's directory as it was at an earlier time, from the records of store_journal.c."""

import collections
import shutil
from pathlib import Path
from typing import NamedTuple, Optional

from .catalog_format import Reference
from .events import convert_monotonic_time
from .host_faults import add_preload_library
from .repository import MissingObjectError, Repository
from .signed_format import SignedText


class Change(NamedTuple):
    is_removal: bool  # Otherwise the object was absent, and the server installed it.
    time: float


class JournaledRepository(Repository):
    """A server's directory, with a copy of every object and manifest that it ever installed."""

    def __init__(self, directory: Path, journal_directory: Path, grace_s: float) -> None:
        """`grace_s` is the time for which the server keeps the objects of a replaced manifest."""
        super().__init__(directory)
        self._copies, self._grace_s = Repository(journal_directory), grace_s
        self._stored = Repository(directory)
        self._absent: set[Reference] = set()
        self._changes: dict[str, list[Change]] = collections.defaultdict(list)
        self._changes_offset = 0
        for name in ("manifests", *(f"objects/{index:02x}" for index in range(256))):
            (journal_directory / name).mkdir(parents=True)
        (journal_directory / "changes").touch()
        if (directory / "objects").exists():
            shutil.copytree(directory / "objects", journal_directory / "objects",
                            dirs_exist_ok=True)

    def extend_environment(self, library: Path, environment: dict[str, str]) -> None:
        """Makes the server that is started with `environment` record its changes."""
        add_preload_library(library, environment)
        environment["HISTORY_JOURNAL_DIRECTORY"] = str(self._copies.directory)

    def list_manifests(self) -> list[bytes]:
        """Returns every manifest that the server has installed, oldest first."""
        paths = sorted((self._copies.directory / "manifests").iterdir())
        return [path.read_bytes() for path in paths]

    def load_object(self, reference: Reference) -> bytes:
        return self._copies.load_object(reference)

    def verify_object(self, reference: Reference) -> None:
        try:
            self._stored.verify_object(reference)
        except MissingObjectError:
            self._copies.verify_object(reference)
            self._absent.add(reference)

    def audit_objects(self, manifest: SignedText, visited: set[Reference], start: float,
                      end: float) -> list[str]:
        """Includes objects that arrived after `end`, but none that outlasted the grace period."""
        earlier = set(visited)
        self._absent.clear()
        missing = self.list_missing_objects(manifest, visited)
        self._load_changes()
        for reference in visited - earlier:
            change = self._find_first_change(reference.hash, end)
            if change is None:
                is_missing = reference in self._absent
            else:
                is_missing = not change.is_removal or change.time < start + self._grace_s
            if is_missing and reference.hash not in missing:
                missing.append(reference.hash)
        return missing

    def _load_changes(self) -> None:
        with (self._copies.directory / "changes").open("rb") as file:
            file.seek(self._changes_offset)
            lines = file.read().split(b"\n")[:-1]
        for line in lines:
            sign, object_hash, time = line.decode().split()
            self._changes[object_hash].append(
                Change(sign == "-", convert_monotonic_time(float(time))))
            self._changes_offset += len(line) + 1

    def _find_first_change(self, object_hash: str, time: float) -> Optional[Change]:
        """Returns the first change to the object after `time`."""
        return min((change for change in self._changes.get(object_hash, ()) if change.time > time),
                   key=lambda change: change.time, default=None)
