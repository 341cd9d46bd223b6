"""Checks what mounts returned: integrity, one revision at a time, and monotonic revisions."""

import bisect
import heapq
import math
from typing import Iterator, Union

from .events import Job, Observation, RevisionRead, Session, SwitchCommand
from .probes import ANSWER_ERRORS, Probe, is_failure
from .timeline import Counts, Timeline, Violation, group_by

LiveRead = Union[RevisionRead, Observation]


def _classify_wrong_result(
    timeline: Timeline, probe: Probe, result: str, context: str,
) -> Violation:
    """Distinguishes the content of another revision from content that was never published."""
    revision = timeline.find_revision(probe, result, 0, timeline.revisions[-1])
    if revision is None:
        return Violation("integrity", f"{context}: {probe} gave {result!r}, which no revision has")
    return Violation(
        "single revision", f"{context}: {probe} gave {result!r}, as revision {revision} would")


def _describe_observation(timeline: Timeline, read: Observation) -> str:
    probe = timeline.probes[read.probe_index]
    expected = {revision: probe.get_expected_result(timeline.versions[revision])
                for revision in timeline.list_revisions(read.revision_before, read.revision_after)}
    return f"{read.mount} from {read.start} to {read.end}, expected by revision {expected}"


def _is_directory_replaced(timeline: Timeline, read: Observation) -> bool:
    """Returns whether `read` listed a directory that a file or symlink replaced meanwhile."""
    probe = timeline.probes[read.probe_index]
    results = [probe.get_expected_result(timeline.versions[revision])
               for revision in timeline.list_revisions(read.revision_before, read.revision_after)]
    return probe.operation == "list" and any(
        result not in ANSWER_ERRORS and "ENOTDIR" in results[index:]
        for index, result in enumerate(results))


def _check_live_mount(
    timeline: Timeline, mount: str, reads: list[LiveRead], counts: Counts,
) -> Iterator[Violation]:
    """Checks that the reads are linearizable on a revision number that never decreases.

    In order of start time, each read gets the lowest revision that explains it and is not below
    the revision of any read that had ended. If this greedy assignment fails, every one does.
    """
    unfinished: list[tuple[float, int]] = []
    floor = highest_read = -1
    upgrade_time = timeline.get_upgrade_time(mount)
    for read in sorted(reads, key=lambda read: read.start):
        while unfinished and unfinished[0][0] < read.start:
            floor = max(floor, heapq.heappop(unfinished)[1])
        if isinstance(read, RevisionRead):
            context = f"{mount} at {read.start} showed revision {read.revision}"
            if read.revision not in timeline.versions:
                yield Violation("integrity", f"{context}, which no server stored")
                continue
            if read.revision < floor:
                yield Violation(
                    "monotonic revision" if read.revision < highest_read else "single revision",
                    f"{context} after an answer from revision {floor}")
                unfinished, floor, highest_read = [], -1, -1
            counts["switches"] += 0 <= highest_read < read.revision
            highest_read = max(highest_read, read.revision)
            heapq.heappush(unfinished, (read.end, read.revision))
            continue
        probe = timeline.probes[read.probe_index]
        # `opendir` and `readdir` are separate system calls, and a switch may come between them.
        if read.result == "ESTALE" and _is_directory_replaced(timeline, read):
            counts["listings_of_replaced_directories"] += 1
            continue
        revision = timeline.find_revision(
            probe, read.result, max(floor, read.revision_before), read.revision_after)
        is_straddling_walk = probe.is_walk and read.revision_before != read.revision_after
        if revision is None and is_straddling_walk and read.start < upgrade_time:
            counts["wrong_walks_before_the_upgrade"] += 1  # Release 0.1.0 has this fault.
        elif revision is None:
            context = f"{_describe_observation(timeline, read)}, at least {floor}"
            yield _classify_wrong_result(timeline, probe, read.result, context)
        else:
            heapq.heappush(unfinished, (read.end, revision))


def check_live_mounts(timeline: Timeline, counts: Counts) -> Iterator[Violation]:
    reads: list[LiveRead] = [*timeline.history.get_events(RevisionRead),
                             *timeline.history.get_events(Observation)]
    for mount, mount_reads in group_by(reads, "mount").items():
        yield from _check_live_mount(timeline, mount, mount_reads, counts)


def _check_job_content(timeline: Timeline, job: Job) -> Iterator[Violation]:
    revision = job.revisions[0]
    context = f"job on {job.mount} at {job.start}, pinned to revision {revision}"
    if set(job.revisions) != {revision} or job.requested_revision not in (None, revision):
        yield Violation("single revision", f"{context}: requested {job.requested_revision}, "
                        f"read revisions {job.revisions}")
    if revision not in timeline.versions:
        yield Violation("integrity", f"{context}, which no server stored")
        return
    for probe, result in zip(timeline.probes, job.results, strict=True):
        expected = probe.get_expected_result(timeline.versions[revision])
        if result != expected and not is_failure(result):
            yield _classify_wrong_result(
                timeline, probe, result, f"{context}, expected {expected!r}")


def check_jobs(timeline: Timeline, counts: Counts) -> Iterator[Violation]:
    """Checks each job whole, and that it got at least the revision that the mount had shown."""
    samples = {
        mount: sorted((read.end, read.revision) for read in reads)
        for mount, reads in group_by(timeline.history.get_events(RevisionRead), "mount").items()}
    for job in timeline.history.get_events(Job):
        counts["jobs"] += 1
        yield from _check_job_content(timeline, job)
        mount_samples = samples.get(job.mount, [])
        index = bisect.bisect_left(mount_samples, (job.start, 0))
        if job.requested_revision is not None or index == 0:
            continue
        shown = mount_samples[index - 1][1]
        if job.revisions[0] < shown:
            yield Violation("monotonic revision", f"job on {job.mount} at {job.start} got "
                            f"revision {job.revisions[0]} after the mount showed {shown}")


def _list_switch_points(timeline: Timeline, mount: str) -> list[tuple[float, float]]:
    """Returns the intervals in which a mount with `--switch manual` may change its revision."""
    intervals = []
    next_success_end = math.inf
    for command in reversed(sorted(timeline.history.get_events(SwitchCommand),
                                   key=lambda command: command.start)):
        if command.mount == mount:
            # A failed command may still take effect, until the next one has succeeded.
            next_success_end = command.end if command.succeeded else next_success_end
            intervals.append((command.start, next_success_end))
    return intervals


def check_manual_switches(timeline: Timeline, counts: Counts) -> Iterator[Violation]:
    samples = group_by(timeline.history.get_events(RevisionRead), "mount")
    sessions = timeline.history.get_events(Session)
    for mount in {session.mount for session in sessions if session.manual_switch}:
        switch_points = _list_switch_points(timeline, mount)
        reads = sorted(samples[mount], key=lambda read: read.start)
        for old, new in zip(reads, reads[1:]):
            is_mounted_again = timeline.get_session_start(mount, new.start) > old.end
            if old.revision == new.revision or is_mounted_again:
                continue
            counts["manual_switches"] += 1
            last_end = max(old.end, new.end)
            if not any(start <= last_end and old.start <= end for start, end in switch_points):
                yield Violation("switch points", f"{mount} moved from revision {old.revision} to "
                                f"{new.revision} at {new.start} without `zenith switch`")
        yield from _check_manual_jobs(timeline, mount, reads, counts)


def _check_manual_jobs(
    timeline: Timeline, mount: str, reads: list[RevisionRead], counts: Counts,
) -> Iterator[Violation]:
    """Checks that no job is ahead of the first of the sorted `reads` that began after its end."""
    for job in group_by(timeline.history.get_events(Job), "mount")[mount]:
        index = bisect.bisect_right(reads, job.end, key=lambda read: read.start)
        if (job.requested_revision is not None or job.start < timeline.get_upgrade_time(mount)
                or index == len(reads)
                or timeline.get_session_start(mount, reads[index].start) > job.start):
            continue
        counts["manual_jobs"] += 1
        if job.revisions[0] > reads[index].revision:
            yield Violation("switch points", f"job on {mount} at {job.start} got revision "
                            f"{job.revisions[0]} before the mount showed {reads[index].revision}")
