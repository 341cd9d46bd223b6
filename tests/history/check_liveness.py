"""Checks that mounts keep answering and keep up: freshness, availability and bounded failure."""

import bisect
import collections
from typing import Iterator, Union

from .administrator import GC_GRACE_S
from .commands import HANG_TIMEOUT_S
from .events import (
    Job, Observation, Phase, ProcessFailure, ReadFailure, RevisionRead, Route, ServedManifest,
    Session, StatusReport, Update,
)
from .probes import is_failure
from .timeline import PROXY_RECOVERY_S, Counts, Timeline, Violation, group_by

# EFAULT is how an I/O error surfaces when a system call touches a mapping.
IO_ERRORS = frozenset({"EIO", "EFAULT", "RUN_FAILED"})
DISCONNECTION_ERRORS = frozenset({"ENOTCONN", "ECONNABORTED"})
# A node under one of these faults is still reachable and healthy.
HARMLESS_FAULTS = frozenset({"clock_jump"})
# These faults may delay a read, but not fail it.
INVISIBLE_FAULTS = HARMLESS_FAULTS | {"late_reply", "reload", "worker_kill"}


def _list_revision_samples(timeline: Timeline) -> dict[str, list[tuple[float, float, int]]]:
    """Returns, by mount, (start, end, revision) of every read that shows what it has adopted."""
    history = timeline.history
    manual = {session.mount for session in history.get_events(Session) if session.manual_switch}
    samples = collections.defaultdict(list)
    for job in history.get_events(Job):
        if job.requested_revision is None and job.mount not in manual:
            samples[job.mount].append((job.start, job.end, job.revisions[0]))
    for read in history.get_events(RevisionRead):
        if read.mount not in manual:
            samples[read.mount].append((read.start, read.end, read.revision))
    for report in history.get_events(StatusReport):
        if report.mount in manual:
            samples[report.mount].append((report.start, report.end, report.adopted_revision))
    return samples


def _is_reachable(timeline: Timeline, route: Route, replica: str, start: float, end: float,
                  harmless_kinds: frozenset[str]) -> bool:
    return timeline.has_healthy_proxy(route, start, end, harmless_kinds) and all(
        timeline.is_healthy(node, start, end, harmless_kinds) for node in (route.mount, replica))


def check_freshness(timeline: Timeline, counts: Counts) -> Iterator[Violation]:
    """Checks the bound wherever a replica, a mount and one of its proxies were free of faults."""
    manifests = [served for served in timeline.history.get_events(ServedManifest)
                 if served.is_replica and not served.verification_error]
    samples_by_mount = _list_revision_samples(timeline)
    for route in timeline.history.get_events(Route):
        samples = sorted(samples_by_mount[route.mount])
        reported_index = -1
        for served in manifests:
            deadline = served.end + route.freshness_bound_s + timeline.clock_skew_s
            index = bisect.bisect_left(samples, (deadline, 0.0, 0))
            if index == len(samples):
                continue
            start, end, revision = samples[index]
            if not _is_reachable(timeline, route, served.server, served.end, end, HARMLESS_FAULTS):
                continue
            counts["freshness_checks"] += 1
            if revision < served.revision and index != reported_index:
                reported_index = index
                yield Violation("freshness", f"{route.mount} had revision {revision} at {start}, "
                                f"{start - served.end:.2f} s after {served.server} served revision "
                                f"{served.revision}; the bound is {route.freshness_bound_s} s")


def _list_failures(timeline: Timeline) -> list[ReadFailure]:
    return timeline.history.get_events(ReadFailure) + [
        ReadFailure(job.mount, job.start, job.end, f"job: {probe}", result, job.revisions[0])
        for job in timeline.history.get_events(Job)
        for probe, result in zip(timeline.probes, job.results) if is_failure(result)]


def _is_unmounted(timeline: Timeline, failure: ReadFailure) -> bool:
    """Returns whether the read was disconnected because a fault ended its whole mount."""
    session_start = timeline.get_session_start(failure.mount, failure.start)
    return failure.error in DISCONNECTION_ERRORS and any(
        max(session_start, fault.start) <= restart.time <= fault.end
        for fault in timeline.list_faults(failure.mount, session_start, failure.end)
        for restart in timeline.restarts.get(failure.mount, ()))


def check_failures(timeline: Timeline, counts: Counts) -> Iterator[Violation]:
    """Checks that a read fails only as an I/O error, that none hangs and that nothing crashes."""
    history = timeline.history
    failures = _list_failures(timeline)
    for failure in failures:
        counts[f"read_failures: {failure.error}"] += 1
        if failure.error not in IO_ERRORS and not _is_unmounted(timeline, failure):
            yield Violation("bounded failure", f"unexpected error in {failure}")
    reads: list[Union[ReadFailure, RevisionRead, Observation]] = [
        *history.get_events(ReadFailure), *history.get_events(RevisionRead),
        *history.get_events(Observation)]
    for read in reads:
        if read.end - read.start >= HANG_TIMEOUT_S:
            yield Violation("bounded failure", f"no answer within {HANG_TIMEOUT_S} s: {read}")
    for process_failure in history.get_events(ProcessFailure):
        yield Violation("bounded failure", str(process_failure))


def _list_holders(timeline: Timeline, failure: ReadFailure) -> set[str]:
    """Returns the replicas that could deliver every revision that `failure` may have read."""
    first_revision = failure.revision
    if first_revision is None:
        reads = [(read.end, read.revision) for read in timeline.history.get_events(RevisionRead)
                 if read.mount == failure.mount and read.end < failure.start]
        first_revision = max(reads, default=(0.0, 0))[1]
    manifests = [served for served in timeline.history.get_events(ServedManifest)
                 if served.revision >= first_revision and served.start < failure.end]
    # A replica keeps a revision for at least the grace period after its successor. How long the
    # read took excuses nothing: it could have fetched its objects at its start.
    if any(served.revision > first_revision and served.start < failure.start - GC_GRACE_S
           for served in manifests):
        return set()
    last_revision = first_revision
    # A replica fetches the objects of later revisions on demand, unless the origin is faulty.
    if not timeline.is_healthy(
            "origin", failure.start - PROXY_RECOVERY_S, failure.end, INVISIBLE_FAULTS):
        last_revision = max((served.revision for served in manifests), default=first_revision)
    # Later manifests name a confirmed revision. The origin may have lost any other.
    confirmed = {update.revision for update in timeline.history.get_events(Update)
                 if update.confirmed}
    return set.intersection(*(
        {served.server for served in manifests if served.is_replica and served.end < failure.start
         and (served.revision >= number if number in confirmed else served.revision == number)}
        for number in (first_revision, last_revision)))


def _is_lost(timeline: Timeline, revision: int) -> bool:
    """Returns whether no confirmation covers `revision`, and a later epoch has skipped past it."""
    last_revision = revision
    while last_revision + 1 in timeline.versions:
        last_revision += 1
    return last_revision < timeline.revisions[-1] and not any(
        update.confirmed and revision <= (update.revision or 0) <= last_revision
        for update in timeline.history.get_events(Update))


def check_io_errors(timeline: Timeline, counts: Counts) -> Iterator[Violation]:
    """Checks that no read or job start fails while a reachable replica holds its revision."""
    routes = {route.mount: route for route in timeline.history.get_events(Route)}
    for failure in _list_failures(timeline):
        if failure.error not in IO_ERRORS or failure.mount not in routes:
            continue
        if (f"revision {failure.revision} is not retained" in failure.message
                and _is_lost(timeline, failure.revision or 0)):
            continue
        for replica in sorted(_list_holders(timeline, failure)):
            if _is_reachable(timeline, routes[failure.mount], replica,
                             failure.start - PROXY_RECOVERY_S, failure.end, INVISIBLE_FAULTS):
                yield Violation("availability", f"{replica} was reachable during {failure}")
                break


def check_phases(timeline: Timeline, counts: Counts) -> Iterator[Violation]:
    """Checks that in each phase no read failed and every mount completed a whole job."""
    failures = _list_failures(timeline)
    jobs = group_by(timeline.history.get_events(Job), "mount")
    for phase in timeline.history.get_events(Phase):
        counts["phases"] += 1
        for failure in failures:
            if (phase.start <= failure.start and failure.end <= phase.end
                    and (failure.revision is None or failure.revision >= phase.first_revision)
                    and not _is_unmounted(timeline, failure)):
                yield Violation("availability", f"in phase {phase.name}: {failure}")
        for route in timeline.history.get_events(Route):
            if not any(phase.start <= job.start and job.end <= phase.end
                       for job in jobs[route.mount]):
                yield Violation("availability", f"{route.mount} ran no job in phase {phase.name}")
