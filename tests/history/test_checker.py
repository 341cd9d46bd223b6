"""The checker accepts a correct history and names the promise of each planted violation."""

import dataclasses

import pytest

from . import model
from .checker import check_history, measure_visibility
from .events import (
    EventLog, Fault, History, Job, Observation, Phase, ProcessFailure, PurgedFile, PurgeSearch,
    ReadFailure, Restart, RevisionRead, Route, ServedManifest, Session, StatusReport,
    StoredRevision, SwitchCommand, Update, Upgrade, load_history,
)
from .probes import Probe, list_probes

PROBES = list_probes(1)
READ_VERSION = PROBES.index(Probe(0, "read", "version"))
LIST_NAMES = PROBES.index(Probe(0, "list", "names"))
WALK_LATEST = PROBES.index(Probe(0, "read", "latest/data", is_walk=True))
WALK_ACTIVE = PROBES.index(Probe(0, "read", "active/lib/data", is_walk=True))
LIST_CYCLE = PROBES.index(Probe(0, "list", "cycle", is_walk=True))
LAST_REVISION = 3


def make_stored(revision, version):
    digest = model.get_expected_result(0, version, "tree", "")
    return StoredRevision("replica", revision, f"root-{version}", [version], [digest], [version])


def make_observation(start, before, after, probe_index, version):
    result = PROBES[probe_index].get_expected_result([version])
    return Observation("mount", start, start + 0.01, before, after, probe_index, result)


def make_job(start, revision):
    results = [probe.get_expected_result([revision]) for probe in PROBES]
    return Job("mount", start, start + 1, None, [revision, revision], results)


def make_served(time, revision, **fields):
    return ServedManifest("replica", True, time, time + 0.1, time + 0.2, revision, **fields)


def make_correct_events():
    """Revision N holds version N; it is published at 10 * N s and shown 2 s later."""
    events = [Session("mount", 11), Route("mount", ["proxy"], freshness_bound_s=5)]
    for revision in range(1, LAST_REVISION + 1):
        time = 10 * revision
        events += [
            Update(time, time + 1, "publish", True, revision, area=0, version=revision),
            make_stored(revision, revision),
            make_served(time, revision),
            RevisionRead("mount", time + 2, time + 2.01, revision),
            make_observation(time + 3, revision, revision, READ_VERSION, revision),
            make_job(time + 4, revision),
            RevisionRead("mount", time + 9, time + 9.01, revision),
        ]
    return events + [Phase("origin down", 33, 38)]


def list_violated_promises(*extra_events):
    report = check_history(History([*make_correct_events(), *extra_events]))
    return {violation.promise for violation in report.violations}


def make_mixed_job():
    job = make_job(24, 2)
    job.results[LIST_NAMES] = PROBES[LIST_NAMES].get_expected_result([3])
    return job


def replace_result(observation, result):
    return dataclasses.replace(observation, result=result)


FOURTH_PUBLISH = [Update(40, 41, "publish", True, 4, area=0, version=4), make_stored(4, 4),
                  make_served(40, 4)]

MANUAL_SWITCHES = [Session("mount", 11, manual_switch=True), SwitchCommand("mount", 21, 21.5, True),
                   SwitchCommand("mount", 31, 31.5, True)]
OLD_REPLICA_DISK = [Fault("replica", "old_disk", 22, 28), Restart("replica", 23, "old")]
PLANTED_VIOLATIONS = {
    "wrong bytes": ("integrity", [
        replace_result(make_observation(25, 2, 2, READ_VERSION, 2), "f 644 0 40 bad")]),
    "wrong bytes in a straddling walk": ("integrity", [
        replace_result(make_observation(21, 1, 2, WALK_LATEST, 2), "f 644 0 40 bad")]),
    "missing file in a straddling walk": ("integrity", [
        replace_result(make_observation(21, 1, 2, WALK_LATEST, 2), "ENOENT")]),
    "missing file in a straddling walk after the upgrade": ("integrity", [
        Upgrade("mount", 20), Upgrade("proxy", 30),
        replace_result(make_observation(21, 1, 2, WALK_LATEST, 2), "ENOENT")]),
    "old link followed into the new tree": ("integrity", [
        replace_result(make_observation(21, 1, 2, WALK_ACTIVE, 2),
                       model.get_expected_result(0, 2, "read", "slot-1/lib/data"))]),
    "new and then old in straddling walks": ("single revision", [
        make_observation(21, 1, 2, WALK_ACTIVE, 2), make_observation(21.1, 1, 2, WALK_LATEST, 1)]),
    "ESTALE in a straddling walk that lists no replaced directory": ("integrity", [
        replace_result(make_observation(31, 2, 3, LIST_CYCLE, 2), "ESTALE")]),
    "new names with the old mtime": ("atomic publish", [
        *FOURTH_PUBLISH, dataclasses.replace(make_stored(4, 4), names_mtimes_ns=[3])]),
    "forged revision": ("integrity", [RevisionRead("mount", 50, 50.1, 1000)]),
    "manifest with a bad signature": ("integrity", [
        make_served(25, 2, verification_error="bad signature")]),
    "stale listing after a switch": ("single revision", [
        make_observation(25, 2, 2, LIST_NAMES, 1)]),
    "new content before a switch": ("single revision", [
        make_observation(15, 1, 1, READ_VERSION, 2)]),
    "new and then old during a switch": ("single revision", [
        make_observation(21, 1, 2, READ_VERSION, 2), make_observation(21.1, 1, 2, LIST_NAMES, 1)]),
    "missing file outside a switch": ("integrity", [
        replace_result(make_observation(25, 2, 2, WALK_LATEST, 2), "ENOENT")]),
    "mixed job": ("single revision", [make_mixed_job()]),
    "job on another revision than requested": ("single revision", [
        dataclasses.replace(make_job(24, 2), requested_revision=1)]),
    "backward revision": ("monotonic revision", [RevisionRead("mount", 23.5, 23.6, 1)]),
    "backward revision after a restart": ("monotonic revision", [
        Restart("mount", 50, "kept"), Session("mount", 51), RevisionRead("mount", 52, 52.1, 2),
        Fault("mount", "kill", 49, 51)]),
    "job behind its mount": ("monotonic revision", [make_job(23, 1)]),
    "manual mount that moves by itself": ("switch points", [
        Session("mount", 11, manual_switch=True), SwitchCommand("mount", 21, 21.5, True)]),
    "job ahead of its manual mount": ("switch points", [*MANUAL_SWITCHES, make_job(17, 2)]),
    "late adoption by a manual mount": ("freshness", [
        *MANUAL_SWITCHES, *FOURTH_PUBLISH, StatusReport("mount", 46, 46.1, 3, 60, "")]),
    "partial publish": ("atomic publish", [
        dataclasses.replace(make_stored(4, 3), tree_digests=["1 entries 0"])]),
    "refused publish that took effect": ("atomic publish", [
        Update(0, 1, "publish", False, area=0, version=9, refused=True), make_stored(0, 9)]),
    "lost confirmed publish": ("durable publish", [make_stored(1004, 2)]),
    "confirmed revision stored nowhere": ("durable publish", [FOURTH_PUBLISH[0]]),
    "purged file that a proxy still stores": ("purge", [PurgedFile("leak", 10, 20, ["proxy"])]),
    "purge that changes an area": ("unique revision", [
        dataclasses.replace(make_stored(2, 2), root_hash="new", names_mtimes_ns=[0],
                            purge_revision=3)]),
    "two roots after one purge": ("unique revision", [
        dataclasses.replace(make_stored(2, 2), root_hash=root_hash, purge_revision=3)
        for root_hash in ("new", "other")]),
    "two trees under one number": ("unique revision", [
        dataclasses.replace(make_stored(3, 3), root_hash="other")]),
    "premature manifest": ("complete replica", [make_served(25, 2, missing_objects=["ab"])]),
    "premature manifest during a recovery": ("complete replica", [
        *OLD_REPLICA_DISK, make_served(25, 2, missing_objects=["ab"])]),
    "purge reported too early during a recovery": ("purge", [
        *OLD_REPLICA_DISK, PurgeSearch("replica", 24, 25, ["leak"])]),
    "I/O error without a cause": ("availability", [
        Fault("origin", "kill", 14, 17), ReadFailure("mount", 15, 16, "version", "EIO", 1)]),
    "I/O error in a revision that the replica has skipped": ("availability", [
        *FOURTH_PUBLISH[:2], make_served(42, 5), ReadFailure("mount", 43, 44, "", "EIO", 4)]),
    "I/O error before a skipped revision while the origin is down": ("availability", [
        ServedManifest("origin", False, 40, 41, 41, 4), make_served(42, 5),
        Fault("origin", "kill", 42.5, 50), ReadFailure("mount", 43, 44, "", "EIO", 3)]),
    "I/O error after a timeout": ("availability", [ReadFailure("mount", 40, 60, "version", "EIO")]),
    "I/O error after a timeout during further publishes": ("availability", [
        ReadFailure("mount", 15, 35, "version", "EIO")]),
    "slow I/O error in a pinned revision that had not expired": ("availability", [
        ReadFailure("mount", 21, 41, "version", "EIO", 1)]),
    "job that does not start during a reload": ("availability", [
        Fault("mount", "reload", 14, 17), ReadFailure("mount", 15, 16, "", "RUN_FAILED")]),
    "late adoption beside a healthy proxy": ("freshness", [
        Route("mount", ["proxy", "other"], freshness_bound_s=5), *FOURTH_PUBLISH,
        RevisionRead("mount", 46, 46.1, 3), Fault("proxy", "pause", 42, 43)]),
    "new manifest on a damaged replica": ("complete replica", [
        Fault("replica", "damaged_disk", 18, 26, ["ab"], damage_time=19),
        make_served(25, 2, missing_objects=["ab"])]),
    "stale manifest after a restart": ("catch-up", [
        Restart("replica", 35, "old"), make_served(36, 2)]),
    "late adoption": ("freshness", [*FOURTH_PUBLISH, RevisionRead("mount", 46, 46.1, 3)]),
    "error while the origin is down": ("availability", [
        ReadFailure("mount", 35, 36, "version", "EIO")]),
    "no job while the origin is down": ("availability", [Phase("all down", 50, 60)]),
    "stale handle": ("bounded failure", [ReadFailure("mount", 15, 16, "version", "ESTALE")]),
    "disconnection after a worker kill": ("bounded failure", [
        Fault("mount", "worker_kill", 14, 17), ReadFailure("mount", 15, 16, "", "ENOTCONN")]),
    "hung read": ("bounded failure", [
        Fault("mount", "partition", 39, 201), ReadFailure("mount", 40, 200, "version", "EIO")]),
    "crash": ("bounded failure", [ProcessFailure("proxy", 20, "exit code -11")]),
}

PERMITTED_BEHAVIOURS = {
    "nothing else": [],
    "old and then new during a switch": [
        make_observation(21, 1, 2, LIST_NAMES, 1), make_observation(21.1, 1, 2, READ_VERSION, 2)],
    "ESTALE from a directory that a symlink replaced": [
        replace_result(make_observation(21, 1, 2, LIST_CYCLE, 1), "ESTALE")],
    "I/O error while the replica is cut off": [
        Fault("replica", "partition", 14, 17), ReadFailure("mount", 15, 16, "version", "EIO")],
    "I/O error in a revision that may have expired": [
        ReadFailure("mount", 31, 32, "version", "EIO", revision=1)],
    "failures in a revision that only faulty servers have": [
        ServedManifest("other", True, 37, 37.1, 37.2, 4), Fault("other", "kill", 38, 70),
        Fault("origin", "kill", 38, 70), ReadFailure("mount", 38, 39, "", "RUN_FAILED"),
        ReadFailure("mount", 37, 39, "version", "EIO", revision=3)],
    "audit that overlaps the replacement of a disk": [
        *OLD_REPLICA_DISK, make_served(22, 2, missing_objects=["ab"]),
        PurgeSearch("replica", 21, 23, ["leak"])],
    "disconnection after a kill of the mount": [
        Fault("mount", "kill", 14, 17), Restart("mount", 16.5, "kept"),
        ReadFailure("mount", 15, 16, "", "ENOTCONN")],
    "missing file in a straddling walk before the upgrade": [
        Upgrade("mount", 30), replace_result(make_observation(21, 1, 2, WALK_LATEST, 2), "ENOENT")],
    "late adoption behind a paused proxy": [
        *FOURTH_PUBLISH, RevisionRead("mount", 46, 46.1, 3), Fault("proxy", "pause", 42, 43)],
    "earlier manifest on a damaged replica": [
        Fault("replica", "damaged_disk", 22, 26, ["ab"], damage_time=23),
        make_served(25, 2, missing_objects=["ab"])],
    "unconfirmed publish that is lost": [
        Update(40, 41, "publish", False, area=0, version=4), make_stored(4, 4),
        make_stored(1004, 3)],
    "publish that is lost, retried and confirmed": [
        Update(40, 50, "publish", True, 1004, area=0, version=4), make_stored(4, 4),
        make_stored(1003, 3), make_stored(1004, 4)],
    "rollback": [Update(40, 41, "rollback", True, 4, target_revision=1), make_stored(4, 1)],
    "manual switches": MANUAL_SWITCHES,
}


@pytest.mark.parametrize("name", PLANTED_VIOLATIONS)
def test_reports_planted_violation(name):
    promise, events = PLANTED_VIOLATIONS[name]
    assert list_violated_promises(*events) == {promise}


@pytest.mark.parametrize("name", PERMITTED_BEHAVIOURS)
def test_accepts_permitted_behaviour(name):
    assert list_violated_promises(*PERMITTED_BEHAVIOURS[name]) == set()


def test_rejects_empty_history():
    assert check_history(History()).violations


def test_counts_switches_and_listings_of_replaced_directories():
    walk = replace_result(make_observation(21, 1, 2, LIST_CYCLE, 1), "ESTALE")
    report = check_history(History([*make_correct_events(), walk]))
    assert not report.violations
    assert report.counts["listings_of_replaced_directories"] == 1
    assert report.counts["switches"] == LAST_REVISION - 1


def test_measures_visibility_on_the_last_mount():
    slow_mount = [RevisionRead("slow", 12, 12, 1), RevisionRead("slow", 25, 25, 2)]
    assert measure_visibility(History([*make_correct_events(), *slow_mount])) == [(4, 5)]


def test_loads_logged_events_and_skips_a_partial_line(tmp_path):
    log = EventLog(tmp_path / "events.jsonl")
    log.append(make_job(1, 1))
    with (tmp_path / "events.jsonl").open("a") as file:
        file.write('{"type":"Jo')
    assert load_history([tmp_path]).get_events(Job) == [make_job(1, 1)]
