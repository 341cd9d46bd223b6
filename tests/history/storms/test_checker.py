"""The checker accepts a correct history of a site, and names each planted violation."""

import dataclasses

import pytest

from ..events import Fault, History, ProcessFailure
from . import model
from .checker import check_history
from .events import (
    EVENT_TYPES, Collection, DiskSearch, Export, Publish, Purge, SiteJob, SiteReport,
)

SECRET_NAME = model.SECRET_NAMES[0]
# Revisions 10 and 12 have version 0 and 2 of "alpha". Revision 13 purges a file of version 2.
CHANGES = [Publish(0, 1, 10, 0), Publish(1, 2, 11, 1), Publish(50, 51, 12, 2),
           Purge(60, 61, 13, 2, SECRET_NAME)]
LAST_REPORT = SiteReport(99, 13, 13, 5, 5, [model.UNUSED_RELEASE, "/alpha/v0"])


def make_job(revision=12, version=2, start=52, results=(), **fields):
    digests = {name: model.get_expected_digest(version, name) for name in ("bin/tool", SECRET_NAME)}
    job = SiteJob("mount", "run", start, start + 2, "alpha", revisions=[str(revision)] * 2,
                  links=[f"v{version}"] * 2, results=digests | dict(results))
    return dataclasses.replace(job, **fields)


def make_failing_job(error, **fields):
    return make_job(results={"bin/tool": error}, **fields)


def list_violated_promises(events):
    report = check_history(History([*CHANGES, *events], EVENT_TYPES))
    return {violation.promise for violation in report.violations}


@pytest.mark.parametrize("events", [
    [make_job(10, 0, start=3), make_job(), make_job(10, 0, start=55, requested_revision=10)],
    [make_job(start=59, results={SECRET_NAME: "EIO"}), make_job(start=70)],
    [make_job(13, start=70, results={SECRET_NAME: "ENOENT"})],
    [make_failing_job("ENOTCONN"), Fault("mount", "empty_disk", 53, 55)],
    [make_job(kind="pod", error="UNAVAILABLE"), Fault("plugin", "kill", 53, 55)],
    [make_failing_job("EIO", start=80), Collection(75, 76, [13])],
    [make_failing_job("EIO", kind="store"), Export("pruned store", 51, 53)],
    [DiskSearch("proxy", 62, 63, 13, ["marker"]), Fault("proxy", "old_disk", 62.5, 64)],
    [Export("tree", 3, 4, was_killed=True), LAST_REPORT],
])
def test_allowed_history_is_accepted(events):
    assert list_violated_promises(events) == set()


@pytest.mark.parametrize("promise, events", [
    ("integrity", [make_failing_job(model.get_expected_digest(0, "bin/tool"))]),
    ("integrity", [make_failing_job("ENOENT")]),
    ("integrity", [make_job(results={SECRET_NAME: "ENOENT"})]),
    ("integrity", [make_job(13, start=70)]),
    ("integrity", [make_failing_job("0123"), Fault("mount", "kill", 53, 55)]),
    ("single revision", [make_job(revisions=["12", "13"])]),
    ("single revision", [make_job(links=["v2", "v0"])]),
    ("single revision", [make_job(requested_revision=12, revisions=["13", "13"])]),
    ("monotonic revision", [make_job(), make_job(10, 0, start=55)]),
    ("monotonic revision", [make_job(), make_job(10, 0, start=55, kind="pod")]),
    ("monotonic revision", [make_job(min_revision=13)]),
    ("availability", [make_failing_job("EIO"), Fault("proxy", "kill", 50, 60)]),
    ("availability", [make_failing_job("EIO"), Collection(75, 76, [13])]),
    ("availability", [make_failing_job("EIO", start=80), Collection(75, 76, [12, 13])]),
    ("availability", [make_failing_job("EIO", kind="store"), Export("store", 51, 53)]),
    ("availability", [make_job(error="exit code 1: "), Fault("mount", "reload", 50, 60)]),
    ("availability", [Export("store", 3, 4, "cannot fetch")]),
    ("bounded failure", [make_failing_job("ENOTCONN"), Fault("mount", "kill_daemon", 53, 55)]),
    ("bounded failure", [make_job(error="exit code 124: "), Fault("mount", "kill", 53, 55)]),
    ("bounded failure", [ProcessFailure("proxy", 5, "it has exited")]),
    ("purge", [DiskSearch("proxy", 62, 63, 13, ["marker"]), Fault("proxy", "pause", 62, 64)]),
    ("site reports", [SiteReport(55, 13, 12, 5)]),
    ("site reports", [dataclasses.replace(LAST_REPORT, revision=12)]),
    ("site reports", [dataclasses.replace(LAST_REPORT, worker_count=4)]),
    ("site reports", [dataclasses.replace(LAST_REPORT, unused_releases=[])]),
    ("site reports", [dataclasses.replace(
        LAST_REPORT, unused_releases=[model.UNUSED_RELEASE, "/alpha/v2"])]),
])
def test_planted_violation_is_found(promise, events):
    assert list_violated_promises(events) == {promise}
