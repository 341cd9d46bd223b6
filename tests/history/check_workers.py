"""Checks that a mount which lost its cache does not go back, and that its status is truthful."""

import bisect
from typing import Iterator

from .events import (
    ReadFailure, RefusedMount, RevisionRead, Route, ServedManifest, StatusReport, Update,
)
from .timeline import PROXY_RECOVERY_S, Counts, Timeline, Violation, group_by

# A node under one of these faults still answers a new mount in time.
ANSWERING_FAULTS = frozenset({"clock_jump", "late_reply"})
# Signed times are whole seconds, and a status command is not instantaneous.
TIMESTAMP_TOLERANCE_S = 2.0
# A timestamp from a clock that was ahead stays in use for up to this long in all tiers.
CLOCK_RECOVERY_S = 120.0
REPORT_DELAY_MAX_S = 1.0
# The cause of one I/O error may have ended before the next report.
UNEXPLAINED_REPORT_COUNT_MAX = 3


def _list_current_replicas(timeline: Timeline, route: Route, refusal: RefusedMount) -> list[str]:
    """Returns the replicas that could give the mount a confirmed revision at or above its floor.

    A fault excuses only the attempts to start that it may have affected.
    """
    history = timeline.history
    restart_time = max((restart.time for restart in timeline.restarts.get(route.mount, ())
                        if restart.time <= refusal.time), default=refusal.time)
    attempt_time = max([restart_time] + [
        earlier.time for earlier in history.get_events(RefusedMount)
        if earlier.mount == route.mount and earlier.time < refusal.time])
    confirmed_revisions = [update.revision for update in history.get_events(Update)
                           if update.confirmed and update.end < restart_time
                           and update.revision and update.revision >= refusal.floor_revision]
    first_start = restart_time - (PROXY_RECOVERY_S if route.proxies else 0)
    start = max(first_start, attempt_time - PROXY_RECOVERY_S)
    if not confirmed_revisions or not timeline.has_healthy_proxy(
            route, start, refusal.time, ANSWERING_FAULTS):
        return []
    required_revision = min(confirmed_revisions)
    # A replica must have served the revision before the restart, or again since its last fault.
    return sorted({
        served.server for served in history.get_events(ServedManifest)
        if served.is_replica and served.revision >= required_revision
        and served.end < max(restart_time, start) - timeline.clock_skew_s
        and timeline.is_healthy(served.server, max(first_start, min(start, served.start)),
                                refusal.time, ANSWERING_FAULTS)})


def check_remounts(timeline: Timeline, counts: Counts) -> Iterator[Violation]:
    """Checks that no mount goes back after a cache loss, or refuses to start without a need."""
    history = timeline.history
    reads_by_mount = group_by(history.get_events(RevisionRead), "mount")
    refusals_by_mount = group_by(history.get_events(RefusedMount), "mount")
    for route in history.get_events(Route):
        reads = sorted(reads_by_mount[route.mount], key=lambda read: read.start)
        for restart in timeline.restarts.get(route.mount, ()):
            index = bisect.bisect_left(reads, restart.time, key=lambda read: read.start)
            if restart.disk == "kept" or not 0 < index < len(reads):
                continue
            before, after = reads[index - 1], reads[index]
            counts["remount_checks"] += 1
            if after.revision < before.revision:
                yield Violation("monotonic revision", f"{route.mount} lost its cache and went from "
                                f"revision {before.revision} to {after.revision} at {after.start}")
        for refusal in refusals_by_mount[route.mount]:
            if replicas := _list_current_replicas(timeline, route, refusal):
                yield Violation("availability", f"{refusal}, although {replicas} were current")


def check_reported_ages(timeline: Timeline, counts: Counts) -> Iterator[Violation]:
    """Checks that no mount dates its revision later than the confirmation of a successor."""
    updates = [update for update in timeline.history.get_events(Update) if update.confirmed]
    for report in timeline.history.get_events(StatusReport):
        end_time = min((update.end for update in updates
                        if (update.revision or 0) > report.adopted_revision), default=report.end)
        # Only an origin's clock that is ahead, or a mount's that is behind, lowers the age.
        if any(fault.clock_offset_s * sign > 0 for node, sign in (("origin", 1), (report.mount, -1))
               for fault in timeline.list_faults(node, end_time - CLOCK_RECOVERY_S, report.end)):
            continue
        counts["reported_age_checks"] += 1
        vouched_time = report.start - report.origin_age_s
        if vouched_time > end_time + TIMESTAMP_TOLERANCE_S + timeline.clock_skew_s:
            yield Violation("truthful status", f"{report} dates its revision {vouched_time}, but a "
                            f"later one was confirmed at {end_time}")


def check_reported_health(timeline: Timeline, counts: Counts) -> Iterator[Violation]:
    """Checks that a mount does not keep reporting health right after its reads have failed."""
    failures = group_by(timeline.history.get_events(ReadFailure), "mount")
    for mount, reports in group_by(timeline.history.get_events(StatusReport), "mount").items():
        error_times = sorted(failure.end for failure in failures[mount] if failure.error == "EIO")
        unexplained_count = 0
        for report in sorted(reports, key=lambda report: report.start):
            index = bisect.bisect_left(error_times, report.start)
            if index == 0 or report.end - error_times[index - 1] > REPORT_DELAY_MAX_S:
                continue
            counts["reported_health_checks"] += 1
            unexplained_count = 0 if report.problem else unexplained_count + 1
            if unexplained_count > UNEXPLAINED_REPORT_COUNT_MAX:
                yield Violation("truthful status", f"{report} follows an I/O error, like the "
                                f"{unexplained_count - 1} before it, and names no problem")
