"""The release manager's cycles, without faults, give a history that the checker accepts."""

import contextlib

from .check_releases import check_revision_graph
from .events import EventLog, StoredIndex, Update, load_history
from .host_faults import build_preload_library
from .index_recorder import record_indexes
from .leaks import LeakTracker
from .release_model import IMPORT_PATH, KEPT_RELEASE_COUNT, get_expected_digest, get_release_path
from .releases import ReleaseManager
from .store_journal import JournaledRepository
from .timeline import Counts, Timeline

CYCLE_COUNT = KEPT_RELEASE_COUNT + 1


def test_cycles_compact_expire_and_import(cluster, tmp_path):
    origin = cluster.start_origin()
    origin.stop()
    repository = JournaledRepository(origin.directory, tmp_path / "journal", grace_s=0)
    repository.extend_environment(build_preload_library("store_journal.c", tmp_path),
                                  origin.environment)
    origin.start()
    log = EventLog(tmp_path / "events.jsonl")
    leaks = LeakTracker(origin.url, cluster.publisher_key, tmp_path / "leaks", log)
    manager = ReleaseManager(origin.url, cluster.publisher_key, tmp_path / "releases", log)
    with contextlib.closing(manager):
        for _ in range(CYCLE_COUNT):
            manager.run_cycle(leaks)
    record_indexes([repository], log)
    history = load_history([tmp_path / "events.jsonl"])
    assert list(check_revision_graph(Timeline(history), Counts())) == []
    updates = history.get_events(Update)
    assert any(update.has_compaction for update in updates)
    assert any(update.has_deltas for update in updates)
    assert history.get_events(StoredIndex)[-1].releases == {
        IMPORT_PATH: get_expected_digest("import", CYCLE_COUNT),
        **{get_release_path(number): get_expected_digest("strip", number)
           for number in range(2, CYCLE_COUNT + 1)}}
