"""Runs and records the life cycle of nightly releases, and imports from CernVM-FS."""

import shutil
import threading
from pathlib import Path
from typing import Optional

from harness import wait_until
from harness.cvmfs_repository import CvmfsRepository
from harness.trees import write_tree

from . import release_model
from .administrator import GC_GRACE_S, RETENTION_S
from .events import EventLog, Update
from .leaks import LeakTracker
from .publisher import SHORT_TIMEOUT_OPTIONS, record_update
from .release_model import IMPORT_PATH, NIGHTLY_PATH

CYCLE_INTERVAL_S = 0.5
LEAK_CYCLE_INTERVAL = 2


class ReleaseManager:
    """The only writer of NIGHTLY_PATH and IMPORT_PATH, apart from rollbacks of the whole tree."""

    def __init__(self, origin_url: str, key: Path, directory: Path, log: EventLog) -> None:
        """`origin_url` may list several servers, separated by commas."""
        self.origin_url = origin_url
        self._key, self._source_directory, self._log = key, directory / "source", log
        self._number = 0
        directory.mkdir()
        self._cvmfs_repository = CvmfsRepository(directory / "master.pub")

    def close(self) -> None:
        self._cvmfs_repository.close()
        shutil.rmtree(self._source_directory, ignore_errors=True)

    def run(self, leaks: LeakTracker, stop: threading.Event) -> None:
        """First converts the repository to format version 2, unless it has that version."""
        wait_until(lambda: self._run_command("format upgrade", "upgrade-format", "--yes").confirmed,
                   "the confirmation of upgrade-format")
        while not stop.wait(CYCLE_INTERVAL_S):
            self.run_cycle(leaks)

    def run_cycle(self, leaks: LeakTracker) -> None:
        """Publishes the next release, removes its debug files, compacts, expires and collects."""
        self._number += 1
        path = release_model.get_release_path(self._number)
        self._publish_release(path, leaks)
        self._run_change("strip", "rm", *(
            f"{path}/{name}" for name in release_model.build_debug_files(self._number)))
        self._run_command("compaction", "repack", NIGHTLY_PATH, "--compact")
        self._run_change("expire", "expire", NIGHTLY_PATH, "--sort-by", "name",
                         "--keep-last", release_model.KEPT_RELEASE_COUNT)
        self._import_next_revision()
        # A standby sweeps only if it is named alone. At the origin, this is a whole gc.
        urls = self.origin_url.split(",")
        self._run_command("sweep", "gc", "--keep", f"{RETENTION_S}s", "--grace", f"{GC_GRACE_S}s",
                          "--retry-timeout", "1s", url=urls[self._number % len(urls)])

    def _run_command(self, operation: str, command: str, *arguments: object,
                     url: Optional[str] = None, publish_id: str = "") -> Update:
        return record_update(
            self._log, operation, [command, url or self.origin_url, *arguments, "--key", self._key],
            release_number=self._number, publish_id=publish_id)

    def _run_change(self, operation: str, command: str, *arguments: object) -> Update:
        """Repeats the command once with its publish id, unless it is confirmed within a second."""
        publish_id = f"{operation}-{self._number}"
        arguments += ("--publish-id", publish_id)
        update = self._run_command(operation, command, *arguments, *SHORT_TIMEOUT_OPTIONS,
                                   publish_id=publish_id)
        return update if update.confirmed else self._run_command(
            operation, command, *arguments, publish_id=publish_id)

    def _write_source(self, files: dict[str, bytes]) -> Path:
        shutil.rmtree(self._source_directory, ignore_errors=True)
        write_tree(self._source_directory, files)
        return self._source_directory

    def _publish_release(self, path: str, leaks: LeakTracker) -> None:
        files = {**release_model.build_libraries(self._number),
                 **release_model.build_debug_files(self._number)}
        if leak_path := leaks.create_file() if self._number % LEAK_CYCLE_INTERVAL == 1 else None:
            files[release_model.LEAK_NAME] = leak_path.read_bytes()
        update = self._run_change("release", "publish", self._write_source(files), "--path", path,
                                  "--tag", release_model.get_release_name(self._number),
                                  "--tag-lifetime", f"{release_model.TAG_LIFETIME_S}s")
        if leak_path:
            leaks.record_publish(leak_path, update)

    def _import_next_revision(self) -> None:
        repository = self._cvmfs_repository
        repository.publish(self._write_source(release_model.build_imported_files(self._number)))
        self._run_command("import", "import-cvmfs", repository.url, "--path", IMPORT_PATH,
                          "--cvmfs-key", repository.key_path, "--checkpoint-size", "100K",
                          "--allow", "overwrite")
