"""Checks what servers stored and served: atomicity, durability, uniqueness and completeness."""

import bisect
import collections
from typing import Iterator, Optional

from . import model
from .events import Fault, PurgedFile, PurgeSearch, ServedManifest, StoredRevision, Update, Upgrade
from .timeline import Counts, Timeline, Violation

DISK_REPLACING_FAULTS = frozenset({"old_disk", "empty_disk", "fewer_replicas"})


def _is_disk_replaced(timeline: Timeline, server: str, start: float, end: float) -> bool:
    """Returns whether the directory of `server` may have been replaced from `start` to `end`.

    A fault replaces it before the restart. The recovery that follows excuses nothing.
    """
    return any(
        fault.kind in DISK_REPLACING_FAULTS
        and not any(fault.start <= restart.time < start - timeline.clock_skew_s
                    for restart in timeline.restarts.get(server, ()))
        for fault in timeline.list_faults(server, start, end))


def check_stored_revisions(timeline: Timeline, counts: Counts) -> Iterator[Violation]:
    """Checks that a number names one tree, and that each area is one whole submitted version."""
    submitted = {(update.area, update.version) for update in timeline.history.get_events(Update)
                 if not update.refused}
    first_seen: dict[int, StoredRevision] = {}
    root_hashes: dict[tuple[int, int], str] = {}
    for stored in timeline.history.get_events(StoredRevision):
        first = first_seen.setdefault(stored.revision, stored)
        # Only a purge gives a revision another root, and it changes no area.
        key = (stored.revision, stored.purge_revision)
        has_other_areas = (first.tree_digests != stored.tree_digests
                           or first.names_mtimes_ns != stored.names_mtimes_ns)
        if (root_hashes.setdefault(key, stored.root_hash) != stored.root_hash
                or (first.root_hash != stored.root_hash and has_other_areas)):
            yield Violation("unique revision", f"revision {stored.revision} has two roots: "
                            f"{first} and {stored}")
        for area, (version, digest) in enumerate(zip(stored.versions, stored.tree_digests)):
            if digest != model.get_expected_result(area, version, "tree", "") or (
                    version and (area, version) not in submitted):
                yield Violation("atomic publish", f"area {area} is not one whole version that "
                                f"was submitted and not refused in {stored}")
    counts["revisions"] = len(first_seen)


def check_purges(timeline: Timeline, counts: Counts) -> Iterator[Violation]:
    """Checks that no server stores a purged file."""
    for purged in timeline.history.get_events(PurgedFile):
        counts["purged_files"] += 1
        if purged.holders:
            yield Violation("purge", f"servers still store {purged}")
    for search in timeline.history.get_events(PurgeSearch):
        # The command asks only the replicas that the origin lists.
        is_asked = all(fault.kind != "fewer_replicas"
                       for fault in timeline.list_faults("origin", search.start, search.end))
        if is_asked and not _is_disk_replaced(timeline, search.server, search.start, search.end):
            counts["purge_searches"] += 1
            if search.found_names:
                yield Violation("purge", f"a server reported a purge before {search}")


def check_directory_mtimes(timeline: Timeline, counts: Counts) -> Iterator[Violation]:
    """Checks that a publish that changes the entries of `names` changes its mtime too."""
    upgrade_time = max((event.time for event in timeline.history.get_events(Upgrade)), default=0.0)
    mtimes_ns = {stored.revision: stored.names_mtimes_ns
                 for stored in timeline.history.get_events(StoredRevision)}
    for update in timeline.history.get_events(Update):
        revision, area = update.revision or 0, update.area or 0
        if (update.operation != "publish" or not update.confirmed or update.start < upgrade_time
                or not mtimes_ns.get(revision) or not mtimes_ns.get(revision - 1)):
            continue
        counts["directory_mtimes"] += 1
        old_names, new_names = (
            model.get_expected_result(area, timeline.versions[number][area], "list", "names")
            for number in (revision - 1, revision))
        if old_names != new_names and mtimes_ns[revision - 1][area] == mtimes_ns[revision][area]:
            yield Violation("atomic publish", f"{update} changed the entries of `names`, "
                            "but not its mtime")


def _get_written_version(timeline: Timeline, update: Update, area: int) -> Optional[int]:
    """Returns the version that `update` gives to `area`, or None if it leaves the area alone."""
    if update.refused or update.area not in (area, None):
        return None
    if update.target_revision in timeline.versions:
        return timeline.versions[update.target_revision or 0][area]
    return update.version


def _check_area_durability(timeline: Timeline, area: int) -> Iterator[Violation]:
    """Each revision has the last confirmed write, or a write that did not precede that one.

    Such a write is unconfirmed, or was confirmed under a higher revision: the origin lost its
    first, unconfirmed commit, and the command retried.
    """
    confirmed: dict[int, Update] = {}
    writes_by_version: dict[Optional[int], list[Update]] = collections.defaultdict(list)
    for update in timeline.history.get_events(Update):
        version = _get_written_version(timeline, update, area)
        writes_by_version[version].append(update)
        if version is not None and update.confirmed and update.revision is not None:
            confirmed[update.revision] = update
    last_write: Optional[Update] = None
    for revision in timeline.revisions:
        last_write = confirmed.get(revision, last_write)
        version = timeline.versions[revision][area]
        if last_write is None or version == _get_written_version(timeline, last_write, area):
            continue
        if revision == last_write.revision or not any(
                write.end >= last_write.start
                and (not write.confirmed or (write.revision or 0) > revision)
                for write in writes_by_version[version]):
            yield Violation("durable publish", f"revision {revision} has version {version} of "
                            f"area {area} after the confirmed {last_write}")
            last_write = None


class ConfirmationIndex:
    """Answers which revision had been confirmed by a given time."""

    def __init__(self, timeline: Timeline) -> None:
        self._ends: list[float] = []
        self._highest_revisions = [-1]
        for update in sorted(timeline.history.get_events(Update), key=lambda update: update.end):
            if update.confirmed and update.revision is not None:
                self._ends.append(update.end + timeline.clock_skew_s)
                self._highest_revisions.append(max(self._highest_revisions[-1], update.revision))

    def get_highest_revision(self, time: float) -> int:
        return self._highest_revisions[bisect.bisect_left(self._ends, time)]


def check_confirmations(timeline: Timeline, counts: Counts) -> Iterator[Violation]:
    index = ConfirmationIndex(timeline)
    for update in timeline.history.get_events(Update):
        counts[f"{'confirmed' if update.confirmed else 'unconfirmed'}: {update.operation}"] += 1
        if not update.confirmed or update.revision is None:
            continue
        counts[f"{update.operation} with deltas"] += update.has_deltas
        counts["compactions"] += update.has_compaction
        if update.revision not in timeline.versions:
            yield Violation("durable publish", f"no server stored the confirmed {update}")
        earlier_revision = index.get_highest_revision(update.start)
        # An operation that changes nothing may report the current revision.
        if update.revision < earlier_revision + (update.operation == "publish"):
            yield Violation("unique revision", f"{update} started after revision "
                            f"{earlier_revision} was confirmed")
    for area in range(timeline.area_count):
        yield from _check_area_durability(timeline, area)


def _list_excused_objects(timeline: Timeline, served: ServedManifest, fault: Fault,
                          update_start: float) -> set[str]:
    """Returns the objects that `fault` damaged and that the server of `served` may lack.

    A replica must repair them before it serves a revision whose command started, at `update_start`,
    after the damage, unless the origin has lost them too.
    """
    damaged = set(fault.damaged_objects)
    if (not served.is_replica or fault.damage_time is None
            or update_start <= fault.damage_time + timeline.clock_skew_s):
        return damaged
    return {name for other in timeline.faults.get("origin", ())
            for name in other.damaged_objects if name in damaged}


def check_served_manifests(timeline: Timeline, counts: Counts) -> Iterator[Violation]:
    """Checks that a served manifest is authentic and complete, and not stale after a restart."""
    index = ConfirmationIndex(timeline)
    update_starts: dict[Optional[int], float] = {}
    for update in timeline.history.get_events(Update):
        if update.operation == "publish":
            update_starts[update.revision] = update.start
    for served in timeline.history.get_events(ServedManifest):
        counts["manifest_audits"] += 1
        context = f"{served.server} served revision {served.revision} at {served.end}"
        if served.verification_error:
            yield Violation("integrity", f"{context}: {served.verification_error}")
            continue
        faults = timeline.list_faults(served.server, served.start, served.audit_end)
        missing = set(served.missing_objects).difference(*(
            _list_excused_objects(timeline, served, fault, update_starts.get(served.revision, 0.0))
            for fault in faults))
        if missing and not _is_disk_replaced(
                timeline, served.server, served.start, served.audit_end):
            yield Violation("complete replica" if served.is_replica else "durable publish",
                            f"{context} without objects {sorted(missing)[:3]}")
        restart_time = max((restart.time for restart in timeline.restarts.get(served.server, ())
                            if restart.time + timeline.clock_skew_s < served.start), default=0.0)
        required_revision = index.get_highest_revision(restart_time)
        if served.is_replica and served.revision < required_revision:
            yield Violation("catch-up", f"{context}, but revision {required_revision} was "
                            f"confirmed before its restart at {restart_time}")
