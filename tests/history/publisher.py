"""Publishes successive versions of one area and records each outcome."""

import contextlib
import filecmp
import json
import os
import shutil
import threading
from pathlib import Path
from typing import TYPE_CHECKING, Any, Optional

from harness.processes import SANITIZER_REPORT, ZENITH_BINARY, wait_until

from . import commands, model
from .events import EventLog, ProcessFailure, Update, get_time

if TYPE_CHECKING:
    from .leaks import LeakTracker

LEAK_VERSION_INTERVAL = 3
RETRY_DELAY_S = 0.2
DOCUMENTED_EXIT_CODES = (0, 1, 3, 4)
UNKNOWN_OUTCOME_TEXT = "may or may not be committed"
# Every second version of an area gives up early, so that histories contain unknown outcomes.
SHORT_TIMEOUT_OPTIONS = ["--retry-timeout", "1s", "--confirm-timeout", "1s"]


def write_tree(directory: Path, old_tree: model.Tree, new_tree: model.Tree) -> None:
    """Changes the content of `directory` from `old_tree` to `new_tree`."""
    for name in sorted(old_tree, reverse=True):
        old_node, new_node = old_tree[name], new_tree.get(name)
        if old_node.kind != "d" and old_node != new_node:
            (directory / name).unlink()
        elif old_node.kind == "d" and (new_node is None or new_node.kind != "d"):
            (directory / name).rmdir()
    changed = [name for name, node in sorted(new_tree.items())
               if node.kind == "d" or old_tree.get(name) != node]
    for name in changed:
        path, node = directory / name, new_tree[name]
        if node.kind == "l":
            path.symlink_to(node.label)
            continue
        if node.kind == "d":
            path.mkdir(parents=True, exist_ok=True)
        else:
            path.write_bytes(model.generate_content(node))
            with contextlib.suppress(OSError):  # A tmpfs has no user attributes before Linux 6.6.
                os.setxattr(path, "user.label", node.label.encode())
        path.chmod(node.mode)
    for name in changed:
        mtime_ns = new_tree[name].mtime_ns
        os.utime(directory / name, ns=(mtime_ns, mtime_ns), follow_symlinks=False)


def _parse_number(output: str, name: str) -> Optional[int]:
    """Reads the last line of `output`, because an import prints one result for each commit."""
    try:
        number: Optional[int] = json.loads(output.rstrip().rpartition("\n")[2]).get(name)
    except ValueError:
        return None
    return number


# Set while the origin runs a release that does not sign its responses.
UNSIGNED_ORIGIN = threading.Event()


def record_update(log: EventLog, operation: str, arguments: list[object],
                  binary: str = ZENITH_BINARY, **fields: Any) -> Update:
    """Runs `zenith ARGUMENTS --json` and records it. Only exit code 0 is a confirmation."""
    if UNSIGNED_ORIGIN.is_set() and filecmp.cmp(binary, ZENITH_BINARY):
        arguments = [*arguments, "--allow-unverified-origin"]
    start = get_time()
    result = commands.try_zenith(*arguments, "--json", binary=binary)
    confirmed = result.returncode == 0
    update = Update(start, get_time(), operation, confirmed,
                    _parse_number(result.stdout, "revision"), **fields)
    update.is_no_op = (_parse_number(result.stdout, "changed") is False
                       and _parse_number(result.stdout, "confirmed") is None)
    if operation == "sweep":  # A standby reports the revision that it has copied.
        update.revision = None
    update.has_deltas = bool(_parse_number(result.stdout, "matched_bytes"))
    update.has_compaction = bool(_parse_number(result.stdout, "compacted_pack_bytes"))
    if not confirmed:
        update.refused = result.returncode in (1, 4) and UNKNOWN_OUTCOME_TEXT not in result.stderr
        update.message = f"exit {result.returncode}: {result.stderr[-400:]}"
    if result.returncode not in DOCUMENTED_EXIT_CODES or SANITIZER_REPORT.search(result.stderr):
        log.append(ProcessFailure(operation, update.end, f"exit {result.returncode}: "
                                  f"{result.stderr[:2000]}"))
    log.append(update)
    return update


class AreaPublisher:
    """The only writer of one area. It never submits a version twice."""

    def __init__(self, origin_url: str, key: Path, area: int, source_directory: Path,
                 log: EventLog, first_version: int = 1) -> None:
        self._origin_url, self._key, self._area = origin_url, key, area
        self._source_directory, self._log = source_directory, log
        self._version = first_version - 1
        self._tree: model.Tree = {}
        self.binary = ZENITH_BINARY
        self.leaks: Optional["LeakTracker"] = None  # If set, some versions follow a leaked file.
        self.confirmed_revisions: list[int] = []
        source_directory.mkdir(parents=True)

    def publish_next_version(self) -> Update:
        self._version += 1
        tree = model.build_tree(self._area, self._version)
        write_tree(self._source_directory, self._tree, tree)
        self._tree = tree
        arguments: list[object] = ["publish", self._origin_url, self._source_directory,
                                   "--path", model.get_area_path(self._area), "--key", self._key]
        arguments += SHORT_TIMEOUT_OPTIONS if self._version % 2 == 0 else []
        if self.leaks and self._version % LEAK_VERSION_INTERVAL == 0:
            self._publish_leak(self.leaks)
        update = record_update(
            self._log, "publish", arguments, self.binary, area=self._area, version=self._version)
        if update.confirmed and update.revision is not None:
            self.confirmed_revisions.append(update.revision)
        return update

    def _publish_leak(self, leaks: "LeakTracker") -> None:
        """Publishes the source elsewhere with one more file, whose pack the area then reuses."""
        path = leaks.create_file()
        source_path = Path(shutil.copy(path, self._source_directory / "leak"))
        leaks.record_publish(path, record_update(self._log, "leak", [
            "publish", self._origin_url, self._source_directory, "--path", f"leaks/{self._area}",
            "--force", "--key", self._key, *SHORT_TIMEOUT_OPTIONS]))
        source_path.unlink()
        write_tree(self._source_directory, self._tree, self._tree)  # Restores the mtime.

    def publish_until_confirmed(self) -> int:
        """Returns the revision of the first confirmed publish."""
        wait_until(lambda: self.publish_next_version().confirmed,
                   f"a confirmed publish of area {self._area}")
        return self.confirmed_revisions[-1]

    def run(self, stop: threading.Event, interval_s: float) -> None:
        while not stop.is_set():
            confirmed = self.publish_next_version().confirmed
            stop.wait(interval_s if confirmed else max(interval_s, RETRY_DELAY_S))
