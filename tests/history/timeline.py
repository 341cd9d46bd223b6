"""Indexes over a history that several checkers share."""

import bisect
import collections
import math
from typing import Iterable, NamedTuple, Optional, TypeVar

from .events import Fault, History, Restart, Route, Session, StoredRevision, Upgrade
from .network_faults import LINK_FAULTS
from .probes import Probe, list_probes

ItemT = TypeVar("ItemT")
Counts = collections.Counter[str]
# A proxy's poll that a fault has swallowed ends within this time.
PROXY_RECOVERY_S = 8.0


class Violation(NamedTuple):
    """`promise` is a heading of docs/guarantees.md."""

    promise: str
    message: str


def group_by(items: Iterable[ItemT], attribute: str) -> dict[str, list[ItemT]]:
    groups = collections.defaultdict(list)
    for item in items:
        groups[getattr(item, attribute)].append(item)
    return groups


class Timeline:
    """A history, with its revisions ordered and its faults grouped by node.

    `clock_skew_s` bounds the difference between the clocks of two recorders' machines.
    """

    def __init__(self, history: History, clock_skew_s: float = 0.0) -> None:
        self.history = history
        self.clock_skew_s = clock_skew_s
        self.versions = {
            stored.revision: stored.versions for stored in history.get_events(StoredRevision)}
        self.revisions = sorted(self.versions)
        self.area_count = max(map(len, self.versions.values()), default=0)
        self.probes: list[Probe] = list_probes(self.area_count)
        self.faults = group_by(history.get_events(Fault), "node")
        self.restarts = group_by(history.get_events(Restart), "node")
        self._session_starts = {
            mount: sorted(session.start for session in sessions)
            for mount, sessions in group_by(history.get_events(Session), "mount").items()}

    def list_revisions(self, first: int, last: int) -> list[int]:
        """Returns the stored revisions from `first` to `last`, both included."""
        return self.revisions[bisect.bisect_left(self.revisions, first):
                              bisect.bisect_right(self.revisions, last)]

    def find_revision(self, probe: Probe, result: str, first: int, last: int) -> Optional[int]:
        """Returns the lowest revision from `first` to `last` in which `probe` yields `result`."""
        return next((revision for revision in self.list_revisions(first, last)
                     if probe.get_expected_result(self.versions[revision]) == result), None)

    def list_faults(self, node: str, start: float, end: float) -> list[Fault]:
        """Returns the faults of `node` that overlap the interval from `start` to `end`."""
        start, end = start - self.clock_skew_s, end + self.clock_skew_s
        return [fault for fault in self.faults.get(node, ())
                if fault.start <= end and start <= fault.end]

    def is_healthy(self, node: str, start: float, end: float,
                   harmless_kinds: frozenset[str]) -> bool:
        """Returns whether `node` had only faults of `harmless_kinds` from `start` to `end`."""
        return all(fault.kind in harmless_kinds for fault in self.list_faults(node, start, end))

    def has_healthy_proxy(self, route: Route, start: float, end: float,
                          harmless_kinds: frozenset[str]) -> bool:
        """Returns whether one proxy of `route` was healthy, or `route` needs none.

        The proxies of a site share their WAN links, so a link fault on one of them affects all.
        """
        kinds = [{fault.kind for fault in self.list_faults(proxy, start, end)} - harmless_kinds
                 for proxy in route.proxies]
        return not kinds or (not all(kinds) and LINK_FAULTS.keys().isdisjoint(set().union(*kinds)))

    def get_session_start(self, mount: str, time: float) -> float:
        """Returns the start of the session that was current on `mount` at `time`."""
        starts = self._session_starts.get(mount, [])
        index = bisect.bisect_right(starts, time)
        return starts[index - 1] if index else 0.0

    def get_upgrade_time(self, node: str) -> float:
        """Returns the time until which `node` may have run an earlier release."""
        return max((upgrade.time for upgrade in self.history.get_events(Upgrade)
                    if upgrade.node == node), default=-math.inf)
