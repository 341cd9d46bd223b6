"""The events of a history, and their storage as JSON lines.

A history is the union of the files that the recorders write. Times are seconds since the Unix
epoch. An operation takes effect at some instant between its `start` and its `end`.
"""

import json
import threading
import time
import traceback
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any, Callable, Iterable, Optional, TypeVar

_WALL_CLOCK_OFFSET_S = time.time() - time.monotonic()


def convert_monotonic_time(monotonic_time: float) -> float:
    return round(monotonic_time + _WALL_CLOCK_OFFSET_S, 6)


def get_time() -> float:
    """Returns the wall-clock time, unaffected by clock steps after this process started."""
    return convert_monotonic_time(time.monotonic())


@dataclass
class Update:
    """One command that asked the origin for a new revision."""

    start: float
    end: float
    operation: str  # "publish", "rollback", or an operation that leaves the tree unchanged.
    confirmed: bool
    revision: Optional[int] = None  # None if the command reported no revision.
    area: Optional[int] = None  # The area that is written; None for a rollback of all of them.
    version: Optional[int] = None  # The version that a publish writes.
    target_revision: Optional[int] = None  # The revision that a rollback restores.
    refused: bool = False  # The command reported that it changed nothing.
    message: str = ""
    has_deltas: bool = False
    has_compaction: bool = False
    is_no_op: bool = False  # It committed nothing, so `revision` is only the one that it has read.
    tagged_revision: Optional[int] = None  # The revision that a "tag" names.
    release_number: int = 0  # The cycle of the release manager that ran the command.
    publish_id: str = ""  # Set if the release manager chose it.


@dataclass
class StoredRevision:
    """The content of a revision, decoded from a server's stored objects."""

    server: str
    revision: int
    root_hash: str
    versions: list[int]  # Per area; 0 if the area does not exist.
    tree_digests: list[str]
    names_mtimes_ns: list[int] = field(default_factory=list)  # Of each area's directory `names`.
    purge_revision: int = 0  # That of the manifest whose index was read, if it is above `revision`.


@dataclass
class StoredIndex:
    """The revision index of a stored manifest, and the releases in that manifest's tree."""

    revision: int
    publish_id: str
    operations: list[str]
    retained_revisions: list[int]
    tags: dict[str, int]
    releases: dict[str, str]  # By path, the digest of the files.


@dataclass
class PurgedFile:
    """A published file, and the servers that store its content after all reported its purge."""

    name: str
    publish_start: float
    purge_end: float
    holders: list[str]


@dataclass
class PurgeSearch:
    """A search of one server's disk for the files of a purge that it has just reported."""

    server: str
    start: float  # That of the purge command.
    end: float
    found_names: list[str]


@dataclass
class ServedManifest:
    """A manifest that a server returned, and the audit of its storage right afterwards."""

    server: str
    is_replica: bool
    start: float
    end: float
    audit_end: float
    revision: int
    missing_objects: list[str] = field(default_factory=list)
    verification_error: str = ""
    is_full_audit: bool = False  # Otherwise objects that an earlier audit found were skipped.


@dataclass
class Session:
    """A reader attached to a newly mounted filesystem."""

    mount: str
    start: float
    manual_switch: bool = False


@dataclass
class RevisionRead:
    """A read of `.zenith/revision` on a live mount."""

    mount: str
    start: float
    end: float
    revision: int
    is_switch: bool = False  # The revision is the highest so far, and not the session's first.


@dataclass
class Observation:
    """The result of one probe on a live mount, between two reads of `.zenith/revision`."""

    mount: str
    start: float
    end: float
    revision_before: int
    revision_after: int
    probe_index: int
    result: str


@dataclass
class Job:
    """A job on a pinned mount. `results` has one item per probe of the workload."""

    mount: str
    start: float
    end: float
    requested_revision: Optional[int]
    revisions: list[int]  # Every value that the job read from `.zenith/revision`.
    results: list[str]


@dataclass
class ReadFailure:
    """A read that returned no answer: an errno name, "RUN_FAILED" or "HUNG"."""

    mount: str
    start: float
    end: float
    path: str
    error: str
    revision: Optional[int] = None  # The revision that the read was addressed to, if known.
    message: str = ""


@dataclass
class SwitchCommand:
    """One run of `zenith switch`."""

    mount: str
    start: float
    end: float
    succeeded: bool


@dataclass
class StatusReport:
    """What one run of `zenith status` said about a mount."""

    mount: str
    start: float
    end: float
    adopted_revision: int
    origin_age_s: float
    problem: str


@dataclass
class ProbeCount:
    """Probes run since the previous count, including repeats that were not recorded."""

    mount: str
    probe_count: int
    straddling_walk_count: int


@dataclass
class Fault:
    """An injected fault, from before its injection until after its removal."""

    node: str
    kind: str
    start: float
    end: float
    damaged_objects: list[str] = field(default_factory=list)
    damage_time: Optional[float] = None  # By when all of `damaged_objects` were damaged.
    clock_offset_s: int = 0  # Of a "clock_jump".


@dataclass
class RefusedMount:
    """A mount had exited by `time`, because no source offered `floor_revision` or a later one."""

    mount: str
    time: float
    floor_revision: int


@dataclass
class Restart:
    """A node's process was dead at `time` and was started afterwards."""

    node: str
    time: float
    disk: str  # "kept", "old", "empty" or "damaged".


@dataclass
class Upgrade:
    """A node or publisher may have run an earlier release until `time`."""

    node: str
    time: float


@dataclass
class Phase:
    """An interval in which every read must succeed and every mount must complete a job."""

    name: str
    start: float
    end: float
    first_revision: int = 0  # Reads of older revisions, which need not be cached, may fail.


@dataclass
class Route:
    """The servers that a mount depends on, and the freshness bound that applies to it."""

    mount: str
    proxies: list[str]
    freshness_bound_s: float


@dataclass
class ProcessFailure:
    """A crash, a sanitizer report, or a node that did not recover after its fault ended."""

    node: str
    time: float
    message: str


EVENT_TYPES: dict[str, type] = {
    event_type.__name__: event_type
    for event_type in (
        Update, StoredRevision, ServedManifest, Session, RevisionRead, Observation, Job,
        ReadFailure, SwitchCommand, ProbeCount, Fault, Restart, Phase, Route, ProcessFailure,
        RefusedMount, StatusReport, Upgrade, PurgedFile, PurgeSearch, StoredIndex,
    )
}

EventT = TypeVar("EventT")


class EventLog:
    """Appends events to a file. Thread-safe; each event is flushed as one line."""

    def __init__(self, path: Path) -> None:
        self._file = path.open("a", encoding="ascii", buffering=1)
        self._lock = threading.Lock()

    def append(self, event: Any) -> None:
        line = json.dumps({"type": type(event).__name__, **vars(event)}, separators=(",", ":"))
        with self._lock:
            self._file.write(line + "\n")

    def start_recorder(self, name: str, record: Callable[..., None],
                       *arguments: Any) -> threading.Thread:
        """Runs `record` on a new thread. An exception in it fails the check of the history."""
        def run() -> None:
            try:
                record(*arguments)
            except Exception:
                self.append(ProcessFailure(name, get_time(), traceback.format_exc()))

        thread = threading.Thread(target=run, daemon=True)
        thread.start()
        return thread


class History:
    """The merged events of all recorders, by type."""

    def __init__(self, events: Iterable[Any] = (),
                 event_types: dict[str, type] = EVENT_TYPES) -> None:
        self._events: dict[type, list[Any]] = {kind: [] for kind in event_types.values()}
        for event in events:
            self.add(event)

    def add(self, event: Any) -> None:
        self._events[type(event)].append(event)

    def get_events(self, event_type: type[EventT]) -> list[EventT]:
        return self._events[event_type]


def parse_event(line: str, event_types: dict[str, type] = EVENT_TYPES) -> Any:
    fields = json.loads(line)
    return event_types[fields.pop("type")](**fields)


def load_history(paths: Iterable[Path], event_types: dict[str, type] = EVENT_TYPES) -> History:
    """Merges event files; a directory stands for every `*.jsonl` file below it.

    A last line without a newline is the partial write of a killed recorder, and is skipped.
    """
    history = History(event_types=event_types)
    for path in paths:
        for file_path in sorted(path.rglob("*.jsonl")) if path.is_dir() else [path]:
            with file_path.open(encoding="ascii") as lines:
                for line in lines:
                    if line.endswith("\n"):
                        history.add(parse_event(line, event_types))
    return history
