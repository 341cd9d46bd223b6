"""The checks of check_workers.py find planted violations, and accept their permitted variants."""

import pytest

from .events import (
    Fault, ReadFailure, RefusedMount, Restart, RevisionRead, ServedManifest, Session, StatusReport,
)
from .test_checker import list_violated_promises

REMOUNT_ON_OLDER_REVISION = [
    Fault("mount", "empty_disk", 49, 51), Restart("mount", 50, "empty"), Session("mount", 51),
    RevisionRead("mount", 52, 52.1, 2)]
REFUSED_REMOUNT = [*REMOUNT_ON_OLDER_REVISION[:2], RefusedMount("mount", 50.5, 3)]
REPEATED_REFUSALS = [*REFUSED_REMOUNT, RefusedMount("mount", 64, 3), RefusedMount("mount", 65, 3)]


def make_failing_reads(problem):
    return [Fault("mount", "partition", 49, 56)] + [
        event for time in range(50, 55) for event in (
            ReadFailure("mount", time, time + 0.1, "version", "EIO"),
            StatusReport("mount", time + 0.2, time + 0.3, 3, 1, problem))]


@pytest.mark.parametrize("events, expected_promises", [
    (REMOUNT_ON_OLDER_REVISION, {"monotonic revision"}),
    ([*REMOUNT_ON_OLDER_REVISION, Fault("replica", "partition", 49, 53)], {"monotonic revision"}),
    (REFUSED_REMOUNT, {"availability"}),
    ([*REFUSED_REMOUNT, Fault("replica", "late_reply", 49, 53)], {"availability"}),
    ([*REFUSED_REMOUNT, Fault("replica", "partition", 49, 53)], set()),
    ([*REFUSED_REMOUNT, Fault("replica", "partition", 49, 53),
      ServedManifest("other", True, 30, 30.1, 30.2, 3)], {"availability"}),
    ([*REPEATED_REFUSALS, Fault("replica", "partition", 49, 53),
      ServedManifest("replica", True, 54, 54.1, 54.2, 3)], {"availability"}),
    ([*REPEATED_REFUSALS, Fault("replica", "partition", 49, 53)], set()),
    ([StatusReport("mount", 60, 60.1, 2, 1, "")], {"truthful status"}),
    ([StatusReport("mount", 60, 60.1, 2, 31, "")], set()),
    ([StatusReport("mount", 60, 60.1, 2, 1, ""),
      Fault("origin", "clock_jump", 20, 25, clock_offset_s=-3600)], {"truthful status"}),
    ([StatusReport("mount", 60, 60.1, 2, 1, ""),
      Fault("origin", "clock_jump", 20, 25, clock_offset_s=3600)], set()),
    (make_failing_reads(""), {"truthful status"}),
    (make_failing_reads("reads fail"), set()),
])
def test_classifies_history(events, expected_promises):
    assert list_violated_promises(*events) == expected_promises
