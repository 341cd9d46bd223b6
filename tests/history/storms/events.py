"""The events of a site's history. Times are those of history.events."""

from dataclasses import dataclass, field
from typing import Optional

from ..events import Fault, ProcessFailure

# The kinds of Fault that kill all processes of a node.
RESTARTS = ("kill", "empty_disk", "old_disk")


@dataclass
class Publish:
    """A confirmed publish of one release, from its first attempt until its confirmation."""

    start: float
    end: float
    revision: int
    version: int
    has_deltas: bool = False


@dataclass
class Purge:
    """The purge of one file, from its first attempt until the origin has committed it."""

    start: float
    end: float
    revision: int
    version: int
    name: str


@dataclass
class Collection:
    """One `gc` at the origin, and the revisions that `zenith log` listed afterwards."""

    start: float
    end: float
    retained_revisions: list[int]


@dataclass
class SiteJob:
    """One run of history.storms.job."""

    client: str  # The mount, the pilots' cache or the export. Its revisions never decrease.
    kind: str  # "run", "pod", "pilot", "store", "tree" or "squashfs".
    start: float
    end: float
    application: str
    requested_revision: Optional[int] = None
    min_revision: int = 0  # The revision that `client` was seen to have before `start`.
    error: str = ""  # Why the job did not start or finish.
    revisions: list[str] = field(default_factory=list)  # Each is a number or an errno's name.
    links: list[str] = field(default_factory=list)  # The targets of `latest`, or errno names.
    results: dict[str, str] = field(default_factory=dict)  # A digest or an errno's name by file.


@dataclass
class Export:
    """One `zenith export`."""

    export_format: str  # "tree", "squashfs", "store" or "pruned store".
    start: float
    end: float
    error: str = ""
    was_killed: bool = False


@dataclass
class DiskSearch:
    """A search of a proxy or pruned store that has the purges up to `purge_revision`."""

    node: str
    start: float  # Before the proxy was asked for its purges.
    end: float
    purge_revision: int
    found_markers: list[str]


@dataclass
class SiteReport:
    """The output of `zenith sites` and, once the faults have ended, of `zenith usage`."""

    end: float
    revision: int
    origin_revision: int  # Read afterwards.
    worker_count: int
    expected_worker_count: Optional[int] = None
    unused_releases: Optional[list[str]] = None


@dataclass
class Counters:
    """What a run has exercised: injected range faults, and metrics of its nodes."""

    values: dict[str, int]


EVENT_TYPES: dict[str, type] = {
    event_type.__name__: event_type
    for event_type in (Publish, Purge, Collection, SiteJob, Export, DiskSearch, SiteReport,
                       Counters, Fault, ProcessFailure)
}
