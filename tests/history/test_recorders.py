"""The recorders and the checker together catch violations planted in real files and servers."""

import socket
import threading
from pathlib import Path

import pytest

from harness import wait_until, write_tree

from . import auditor as auditor_module, model, publisher
from .auditor import Auditor
from .checker import check_history
from .events import EventLog, StoredRevision, Update, load_history
from .reader import MountReader, ReaderOptions
from .relay import LOOPBACK_HOST, Relay
from .repository import Repository
from .scenario import list_object_paths
from .signed_format import parse_manifest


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


@pytest.mark.parametrize("is_replacement_lost", [False, True])
def test_auditor_repeats_an_audit_that_a_purge_aborted(
        cluster, tmp_path, monkeypatch, is_replacement_lost):
    monkeypatch.setattr(auditor_module, "_decoded_areas", {})
    repository = Repository(cluster.start_origin().directory)
    # The purged file shares its pack with the files of the area.
    source = write_tree(tmp_path / "source", {"leak": "secret"})
    publisher.write_tree(source / model.get_area_path(0), {}, model.build_tree(0, 1))
    revision = cluster.publish(source, "/")["revision"]
    data = cluster.origin.fetch("manifest")
    old_paths = set(list_object_paths(repository.directory))
    cluster.run_publisher_command("purge", "/leak")
    packs = repository.list_purged_packs(parse_manifest(cluster.origin.fetch("manifest")))
    wait_until(lambda: not any(Path(repository.get_object_path(pack)).exists() for pack in packs))
    for path in set(list_object_paths(repository.directory)) - old_paths:
        if is_replacement_lost and not path.read_bytes().startswith(b"ZCAT"):
            path.unlink()

    log = EventLog(tmp_path / "events.jsonl")
    auditor = Auditor("origin", False, repository, cluster.trust_key, 1, log)
    served = auditor.audit_manifest(data, 0, 0)
    assert not served.verification_error and not packs & set(served.missing_objects)
    assert bool(served.missing_objects) == is_replacement_lost
    stored = load_history([tmp_path / "events.jsonl"]).get_events(StoredRevision)
    assert [event.versions for event in stored if event.revision == revision] == (
        [] if is_replacement_lost else [[1]])


def test_relay_forwards_an_abandoned_request():
    with socket.create_server((LOOPBACK_HOST, 0)) as server:
        server.settimeout(60)
        relay = Relay([], "server", lambda: server.getsockname()[1])
        try:
            with socket.create_connection((LOOPBACK_HOST, relay.server_port)) as caller:
                # With MSG_MORE, the request is sent together with the end of the connection.
                caller.sendall(b"GET /manifest HTTP/1.1\r\n\r\n", socket.MSG_MORE)
            with server.accept()[0] as connection:
                assert connection.recv(4096).startswith(b"GET /manifest ")
        finally:
            relay.close()
