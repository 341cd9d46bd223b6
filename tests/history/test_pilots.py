"""Histories of `zenith exec`, on a shared cache and on an exported store, under faults."""

import concurrent.futures
import contextlib
import itertools
import json
import os
import random
import threading

import pytest

from harness.exports import run_export

from . import commands
from .check_liveness import check_failures
from .check_reads import check_jobs
from .events import EventLog, Job, StoredRevision, Update, get_time, load_history
from .nodes import damage_file
from .publisher import AreaPublisher
from .timeline import Counts, Timeline

JOBS_PER_PILOT = 3
KILL_DAEMON = """
zenith=$1; shift
"$@" & job=$!
kill -KILL "$("$zenith" status /mnt --json | sed -n 's/.*"worker_pid": *\\([0-9]*\\).*/\\1/p')"
wait $job
"""


def record_job(log, name, options, kills_daemon):
    command = commands.build_module_command("history.job", "/mnt", 1, 0.2)
    if kills_daemon:
        command = ["sh", "-ec", KILL_DAEMON, "sh", commands.ZENITH_BINARY, *command]
    start = get_time()
    output = commands.require_success(
        commands.try_zenith("exec", *options, "--at=/mnt", "--", *command))
    log.append(Job(name, start, get_time(), None, **json.loads(output)))


@pytest.mark.sanitizers
@pytest.mark.skipif(os.geteuid() != 0, reason="needs root for namespaces")
def test_promises_hold_for_pilots_of_a_shared_cache_and_of_a_store(cluster, tmp_path, monkeypatch):
    def change_servers_and_disks():
        generator = random.Random(1)
        while not stop.is_set():
            publisher.publish_until_confirmed()
            run_export(cluster, "store", store, "/")
            paths = sorted(cache.glob("data-0/*.cache-*"))
            for path in generator.sample(paths, min(len(paths), 2)):
                with contextlib.suppress(FileNotFoundError):
                    damage_file(path, generator)
            stop.wait(0.1)

    def run_pilot(name, *options):
        for index in range(JOBS_PER_PILOT):
            record_job(log, name, [*options, "--trust", cluster.trust_key], index % 2 == 1)

    monkeypatch.setenv("TMPDIR", str(tmp_path))
    cache, store, stop = tmp_path / "cache", tmp_path / "store", threading.Event()
    log = EventLog(tmp_path / "events.jsonl")
    url = cluster.start_origin().url
    publisher = AreaPublisher(url, cluster.publisher_key, 0, tmp_path / "area", log)
    publisher.publish_until_confirmed()
    run_export(cluster, "store", store, "/")
    pilots = [("cache", url, "--cache", cache, "--cache-size=4M")] * 3
    with concurrent.futures.ThreadPoolExecutor(len(pilots) + 2) as executor:
        changes = executor.submit(change_servers_and_disks)
        jobs = [executor.submit(run_pilot, *pilot)
                for pilot in [*pilots, ("store", f"file://{store}")]]
        concurrent.futures.wait(jobs)
        stop.set()
    for future in (changes, *jobs):
        future.result()

    history = load_history([tmp_path / "events.jsonl"])
    for update in history.get_events(Update):
        if update.revision is not None:
            history.add(StoredRevision("origin", update.revision, "", [update.version], [""]))
    timeline, counts = Timeline(history), Counts()
    assert [*check_jobs(timeline, counts), *check_failures(timeline, counts)] == []
    assert counts == {"jobs": 4 * JOBS_PER_PILOT}  # No read has failed.
    for earlier, later in itertools.permutations(history.get_events(Job), 2):
        if earlier.mount == later.mount and earlier.end < later.start:
            assert earlier.revisions[0] <= later.revisions[0]
