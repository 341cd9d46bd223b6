"""The recorders and the checker together catch violations planted in real files and servers."""

import threading

from harness import wait_until, write_tree

from . import model, publisher
from .auditor import Auditor
from .checker import check_history
from .events import EventLog, StoredRevision, Update, load_history
from .reader import MountReader, ReaderOptions
from .repository import Repository
from .scenario import list_object_paths


def record_until_violated(run_recorder, events_path, promise, plant_violation):
    """Runs a recorder, sees it record a correct state, then plants the violation."""
    def check_events():
        return check_history(load_history([events_path]))

    stop = threading.Event()
    thread = threading.Thread(target=run_recorder, args=(stop,))
    initial_size = events_path.stat().st_size
    thread.start()
    try:
        wait_until(lambda: events_path.stat().st_size > initial_size + 300, "the first events")
        assert not check_events().violations
        plant_violation()
        wait_until(lambda: promise in {item.promise for item in check_events().violations},
                   f"a violation of {promise}")
    finally:
        stop.set()
        thread.join()


def test_reader_catches_a_tree_that_changes_without_its_revision(tmp_path):
    log = EventLog(tmp_path / "events.jsonl")
    for version in (1, 2):
        log.append(Update(0, 0, "publish", True, version, area=0, version=version))
        log.append(StoredRevision("origin", version, str(version), [version],
                                  [model.get_expected_result(0, version, "tree", "")]))
    mountpoint = write_tree(tmp_path / "mount", {".zenith/revision": "1\n"})
    area_directory = mountpoint / model.get_area_path(0)
    publisher.write_tree(area_directory, {}, model.build_tree(0, 1))
    options = ReaderOptions("mount", mountpoint, area_count=1, job_interval_s=0)
    record_until_violated(
        lambda stop: MountReader(options, log, stop).run(), tmp_path / "events.jsonl",
        "single revision", lambda: (area_directory / "files/mode-only").chmod(0o644))


def test_auditor_catches_a_manifest_that_is_served_without_an_object(cluster, tmp_path):
    cluster.start_origin()
    log = EventLog(tmp_path / "events.jsonl")
    revision = publisher.AreaPublisher(cluster.origin.url, cluster.publisher_key, 0,
                                       tmp_path / "source", log).publish_until_confirmed()
    replica = cluster.start_replica()
    replica.wait_for_revision(revision)
    auditor = Auditor("replica", True, Repository(replica.directory), cluster.trust_key, 1, log)
    auditor.record_stored_revisions()
    record_until_violated(
        lambda stop: auditor.run(lambda: ("127.0.0.1", replica.port), stop),
        tmp_path / "events.jsonl", "complete replica",
        list_object_paths(replica.directory)[0].unlink)
