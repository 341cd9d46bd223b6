"""Checks a site's history against docs/guarantees.md and the pages on sites, pods and exports."""

from typing import Iterator, Optional

from ..checker import Report
from ..commands import TIMEOUT_EXIT_CODE
from ..events import Fault, History, ProcessFailure
from ..timeline import Counts, Violation, group_by
from . import model
from .events import (
    RESTARTS, Collection, Counters, DiskSearch, Export, Publish, Purge, SiteJob, SiteReport,
)

# What a job gets once all processes of its mount are killed.
DEAD_MOUNT_ERRORS = ("ENOTCONN", "ECONNABORTED")


class SiteTimeline:
    """Answers which releases a revision has, and what may excuse a failure."""

    def __init__(self, history: History) -> None:
        self.history = history
        self.publishes = history.get_events(Publish)
        self.purges = {(purge.version, purge.name): purge for purge in history.get_events(Purge)}
        self._faults_by_node = group_by(history.get_events(Fault), "node")

    def find_version(self, revision: int, application: str) -> Optional[int]:
        return max((publish.version for publish in self.publishes if publish.revision <= revision
                    and model.get_application(publish.version) == application), default=None)

    def was_restarted(self, node: str, start: float, end: float) -> bool:
        return any(fault.kind in RESTARTS and fault.start <= end and start <= fault.end
                   for fault in self._faults_by_node.get(node, []))

    def is_expired(self, revision: int, time: float) -> bool:
        return any(collection.start <= time and revision < max(collection.retained_revisions)
                   and revision not in collection.retained_revisions
                   for collection in self.history.get_events(Collection))

    def find_excuse(self, job: SiteJob, error: str, revision: Optional[int]) -> Optional[str]:
        """`error` is an errno's name, or "" if the job has not started."""
        if error in ("", *DEAD_MOUNT_ERRORS) and self.was_restarted(job.client, job.start, job.end):
            return "its mount was killed"
        if not error and job.kind == "pod" and self.was_restarted("plugin", job.start, job.end):
            return "the plugin was killed"
        if error not in ("", "EIO"):
            return None
        if job.kind == "store":
            is_pruned = any(export.export_format == "pruned store" and export.start <= job.end
                            and job.start <= export.end
                            for export in self.history.get_events(Export))
            return "its store was pruned" if is_pruned else None
        if job.kind in ("run", "pod", "pilot") and revision and self.is_expired(revision, job.end):
            return "its revision has expired"
        return None


def describe_job(job: SiteJob) -> str:
    return f"the {job.kind} job of {job.client} at {job.start:.3f}"


def get_revision(job: SiteJob) -> Optional[int]:
    return next((int(text) for text in job.revisions if text.isdigit()), job.requested_revision)


def check_result(timeline: SiteTimeline, job: SiteJob, name: str, result: str,
                 expected: Optional[str], counts: Counts) -> Iterator[Violation]:
    if result == expected:
        counts["correct results"] += 1
    elif excuse := result.startswith("E") and timeline.find_excuse(job, result, get_revision(job)):
        counts[f"excused reads: {excuse}"] += 1
    else:
        promise = ("availability" if result == "EIO" else
                   "bounded failure" if result.startswith("E") and result != "ENOENT" else
                   "integrity" if name in model.FILE_SIZES else "single revision")
        yield Violation(promise, f"{describe_job(job)}, revision {get_revision(job)}, got "
                                 f"{result} for {name} instead of {expected}")


def check_job(timeline: SiteTimeline, job: SiteJob, counts: Counts) -> Iterator[Violation]:
    if job.error:
        is_hung = job.error.startswith(f"exit code {TIMEOUT_EXIT_CODE}:")
        if excuse := not is_hung and timeline.find_excuse(job, "", job.requested_revision):
            counts[f"excused starts: {excuse}"] += 1
        else:
            yield Violation("bounded failure" if is_hung else "availability",
                            f"{describe_job(job)} has failed: {job.error}")
        return
    counts[f"jobs: {job.kind}"] += 1
    revision = job.requested_revision or get_revision(job)
    version = timeline.find_version(revision or 0, job.application)
    for result in job.revisions:
        yield from check_result(timeline, job, ".zenith/revision", result, str(revision), counts)
    for result in job.links:
        yield from check_result(timeline, job, "latest", result, f"v{version}", counts)
    for name, result in job.results.items():
        purge = timeline.purges.get((version, name))
        if purge and purge.start <= job.end and result in ("ENOENT", "EIO"):
            counts["reads of purged files"] += 1
            continue
        expected = None if version is None else model.get_expected_digest(version, name)
        if purge and purge.revision <= revision:
            expected = "ENOENT"
        yield from check_result(timeline, job, name, result, expected, counts)


def check_jobs(timeline: SiteTimeline, counts: Counts) -> Iterator[Violation]:
    for job in timeline.history.get_events(SiteJob):
        yield from check_job(timeline, job, counts)


def check_revision_order(timeline: SiteTimeline, counts: Counts) -> Iterator[Violation]:
    """Exported trees and images are independent of each other."""
    jobs = [job for job in timeline.history.get_events(SiteJob) if get_revision(job)
            and not job.requested_revision and job.kind not in ("tree", "squashfs")]
    for client_jobs in group_by(jobs, "client").values():
        for job in client_jobs:
            min_revision = max([job.min_revision, *(
                get_revision(other) for other in client_jobs if other.end < job.start)])
            if get_revision(job) < min_revision:
                yield Violation("monotonic revision", f"{describe_job(job)} got revision "
                                                      f"{get_revision(job)} after {min_revision}")


def check_exports(timeline: SiteTimeline, counts: Counts) -> Iterator[Violation]:
    for export in timeline.history.get_events(Export):
        if not export.error:
            counts["killed exports" if export.was_killed else "exports"] += 1
        else:
            yield Violation("availability", f"the export of a {export.export_format} at "
                                            f"{export.start:.3f} has failed: {export.error}")


def check_purges(timeline: SiteTimeline, counts: Counts) -> Iterator[Violation]:
    """A proxy that restarts during a search may have another disk than the one it reported on."""
    for search in timeline.history.get_events(DiskSearch):
        if timeline.was_restarted(search.node, search.start, search.end):
            continue
        counts["disk searches"] += 1
        if search.found_markers:
            yield Violation("purge", f"{search.node} stored {search.found_markers} at "
                                     f"{search.start:.3f}, after purge {search.purge_revision}")


def check_final_report(report: SiteReport, last_version: int) -> Iterator[Violation]:
    """Every mount has read the newest releases. A killed mount still counts for three minutes."""
    used_releases = {model.get_release_path(last_version - index)
                     for index in range(len(model.APPLICATIONS))}
    if (report.revision != report.origin_revision
            or report.worker_count < report.expected_worker_count
            or used_releases & set(report.unused_releases)
            or model.UNUSED_RELEASE not in report.unused_releases):
        yield Violation("site reports", f"the last report is {report}")


def check_site_reports(timeline: SiteTimeline, counts: Counts) -> Iterator[Violation]:
    for report in timeline.history.get_events(SiteReport):
        counts["site reports"] += 1
        if report.revision > report.origin_revision:
            yield Violation("site reports", f"{report} is ahead of the origin")
        if report.unused_releases is not None:
            yield from check_final_report(report, timeline.publishes[-1].version)


def check_processes(timeline: SiteTimeline, counts: Counts) -> Iterator[Violation]:
    for failure in timeline.history.get_events(ProcessFailure):
        yield Violation("bounded failure", f"{failure.node}: {failure.message}")


CHECKS = (check_jobs, check_revision_order, check_exports, check_purges, check_site_reports,
          check_processes)


def check_history(history: History) -> Report:
    report, timeline = Report(), SiteTimeline(history)
    for check in CHECKS:
        report.violations.extend(check(timeline, report.counts))
    for counters in history.get_events(Counters):
        report.counts.update(counters.values)
    report.counts.update(faults=len(history.get_events(Fault)), purges=len(timeline.purges),
                         publishes=len(timeline.publishes),
                         publishes_with_deltas=sum(item.has_deltas for item in timeline.publishes))
    return report
