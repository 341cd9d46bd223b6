"""Checks a history against every promise, and measures how fast publishes became visible."""

import bisect
import itertools
from dataclasses import dataclass, field

from . import check_liveness, check_reads, check_releases, check_servers, check_workers
from .events import Fault, History, ProbeCount, RevisionRead, Session, Update
from .timeline import Counts, Timeline, Violation, group_by

CHECKS = (
    check_reads.check_live_mounts,
    check_reads.check_jobs,
    check_reads.check_manual_switches,
    check_servers.check_stored_revisions,
    check_servers.check_purges,
    check_servers.check_directory_mtimes,
    check_servers.check_confirmations,
    check_servers.check_served_manifests,
    check_releases.check_revision_graph,
    check_liveness.check_freshness,
    check_liveness.check_failures,
    check_liveness.check_io_errors,
    check_liveness.check_phases,
    check_workers.check_remounts,
    check_workers.check_reported_ages,
    check_workers.check_reported_health,
)
PRINTED_VIOLATIONS_PER_PROMISE = 5


@dataclass
class Report:
    """The violations in a history, and counts of what was checked."""

    violations: list[Violation] = field(default_factory=list)
    counts: Counts = field(default_factory=Counts)

    def __str__(self) -> str:
        lines = [f"{name}: {count}" for name, count in sorted(self.counts.items())]
        for promise, violations in group_by(self.violations, "promise").items():
            lines.append(f"VIOLATED {promise}: {len(violations)}")
            lines += [f"  {violation.message}"
                      for violation in violations[:PRINTED_VIOLATIONS_PER_PROMISE]]
        return "\n".join([*lines, f"violations: {len(self.violations)}"])


def check_history(history: History, clock_skew_s: float = 0.0) -> Report:
    report = Report()
    timeline = Timeline(history, clock_skew_s)
    if not timeline.revisions:
        report.violations.append(Violation("integrity", "the history has no audited revision"))
        return report
    for check in CHECKS:
        report.violations.extend(check(timeline, report.counts))
    for count in history.get_events(ProbeCount):
        report.counts["live_probes"] += count.probe_count
        report.counts["straddling_walks"] += count.straddling_walk_count
    for fault in history.get_events(Fault):
        report.counts["faults"] += fault.kind != "final_restart"
        report.counts[f"faults: {fault.kind}"] += 1
    return report


def measure_visibility(history: History) -> list[tuple[float, float]]:
    """Returns, per confirmed publish, the seconds until the last automatic mount showed it.

    The first item of each pair counts from the confirmation, the second from the start of the
    publish command. Publishes that some mount was never seen to show are left out.
    """
    manual = {session.mount for session in history.get_events(Session) if session.manual_switch}
    mounts = []
    for mount, reads in group_by(history.get_events(RevisionRead), "mount").items():
        if mount not in manual:
            reads.sort(key=lambda read: read.end)
            highest_revisions = list(itertools.accumulate((read.revision for read in reads), max))
            mounts.append((highest_revisions, reads))
    all_mounted_time = max((reads[0].end for _, reads in mounts), default=0.0)
    delays = []
    for update in history.get_events(Update):
        if update.operation != "publish" or not update.confirmed or update.start < all_mounted_time:
            continue
        indexes = [bisect.bisect_left(revisions, update.revision or 0) for revisions, _ in mounts]
        if mounts and all(index < len(reads) for index, (_, reads) in zip(indexes, mounts)):
            visible = max(reads[index].end for index, (_, reads) in zip(indexes, mounts))
            delays.append((visible - update.end, visible - update.start))
    return delays
