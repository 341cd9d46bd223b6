"""Records what one mount returns: probes on the live mount, and whole pinned jobs."""

import collections
import json
import os
import random
import threading
from dataclasses import dataclass
from pathlib import Path
from typing import Callable, Optional

from harness.processes import SANITIZER_REPORT

from . import commands, model
from .events import (
    EventLog, Job, Observation, ProbeCount, ProcessFailure, ReadFailure, RevisionRead, Session,
    StatusReport, SwitchCommand, get_time,
)
from .probes import (
    JOB_OPERATIONS, REVISION_PATH, OpenFile, capture_result, get_error_name, is_failure,
    list_probes, read_revision, run_probe,
)

PROBES_PER_BATCH = 40
HELD_FILE_COUNT_MAX = 8
HOLD_PROBABILITY = 0.01
REVISION_SAMPLE_INTERVAL_S = 0.2
STATUS_INTERVAL_S = 0.3
RECENT_REVISION_COUNT = 4


@dataclass
class ReaderOptions:
    """`name` identifies the mount in the history. A `job_interval_s` of 0 runs no jobs."""

    name: str
    mountpoint: Path
    area_count: int
    seed: int = 0
    thread_count: int = 2
    batch_interval_s: float = 0.01
    job_interval_s: float = 1.0
    manual_switch: bool = False
    probes_per_batch: int = PROBES_PER_BATCH


class LiveSession:
    """Probes one mounted filesystem through open directories until it is unmounted.

    A repeat of an observation within one revision adds nothing to the history, so it is only
    counted. `run_probes` may run on several threads.
    """

    def __init__(self, options: ReaderOptions, log: EventLog, stop: threading.Event) -> None:
        """Raises OSError unless the mountpoint shows a Zenith mount with every area."""
        self._options, self._log, self._stop = options, log, stop
        self._probes = list_probes(options.area_count)
        self._lock = threading.Lock()
        self._last_sample = RevisionRead(options.name, 0, 0, -1)
        self._recorded: set[tuple[int, int, str]] = set()
        self._probe_count = self._straddling_walk_count = 0
        self._fds: list[int] = []
        self.recent_revisions: collections.deque[int] = collections.deque(
            maxlen=RECENT_REVISION_COUNT)
        start = get_time()
        try:
            self._fds.append(os.open(options.mountpoint, os.O_RDONLY | os.O_DIRECTORY))
            read_revision(self._fds[0])
            self._device = os.fstat(self._fds[0]).st_dev
            for area in range(options.area_count):
                self._fds.append(os.open(model.get_area_path(area), os.O_PATH, dir_fd=self._fds[0]))
        except OSError:
            self.close()
            raise
        log.append(Session(options.name, start, options.manual_switch))

    def close(self) -> None:
        for fd in self._fds:
            os.close(fd)
        self._flush_counts()

    def _flush_counts(self) -> None:
        self._log.append(
            ProbeCount(self._options.name, self._probe_count, self._straddling_walk_count))
        self._probe_count = self._straddling_walk_count = 0

    def run_probes(self, generator: random.Random) -> None:
        held_files: collections.deque[tuple[OpenFile, Observation]] = collections.deque()
        indexes = [index for index, probe in enumerate(self._probes)
                   if probe.operation not in JOB_OPERATIONS]
        while not self._stop.wait(self._options.batch_interval_s) and self._is_mounted():
            # A few probes repeated in a tight loop hit a switch more often than many probes do.
            batch = generator.sample(indexes, generator.choice((2, 8, PROBES_PER_BATCH)))
            revision = self._sample_revision()
            for position in range(self._options.probes_per_batch):
                if revision is None:
                    break
                revision = self._observe(batch[position % len(batch)], revision, generator,
                                         held_files)
            while len(held_files) > HELD_FILE_COUNT_MAX:
                self._reread_held_file(*held_files.popleft())
        for file, _ in held_files:
            file.close()

    def _is_mounted(self) -> bool:
        try:
            return os.stat(self._options.mountpoint).st_dev == self._device
        except OSError:
            return False

    def _sample_revision(self) -> Optional[int]:
        start = get_time()
        try:
            revision = read_revision(self._fds[0])
        except OSError as error:
            self._log.append(ReadFailure(
                self._options.name, start, get_time(), REVISION_PATH, get_error_name(error)))
            return None
        end = get_time()
        with self._lock:
            changed = revision != self._last_sample.revision
            is_switch = revision > max(self.recent_revisions, default=revision)
            if changed:
                self._flush_counts()
                self._recorded.clear()
                self.recent_revisions.append(revision)
            if changed or end > self._last_sample.start + REVISION_SAMPLE_INTERVAL_S:
                self._last_sample = RevisionRead(
                    self._options.name, start, end, revision, is_switch)
                self._log.append(self._last_sample)
        return revision

    def _observe(
        self, index: int, revision_before: int, generator: random.Random,
        held_files: "collections.deque[tuple[OpenFile, Observation]]",
    ) -> Optional[int]:
        """Runs and records one probe. Returns the revision read after it."""
        probe = self._probes[index]
        # The open area directory stands for a working directory that outlives switches.
        directory_fd, path = generator.choice(
            ((self._fds[0], probe.get_full_path()), (self._fds[1 + probe.area], probe.path)))
        file = None
        start = get_time()
        if probe.operation in ("read", "map") and generator.random() < HOLD_PROBABILITY:
            try:
                file = OpenFile(directory_fd, path, use_mapping=probe.operation == "map")
                result = capture_result(file.describe) if generator.random() < 0.5 else None
            except OSError as error:
                result = get_error_name(error)
        else:
            result = run_probe(probe.operation, directory_fd, path)
        end = get_time()
        revision_after = self._sample_revision()
        if revision_after is None:
            if file is not None:
                file.close()
            return None
        observation = Observation(
            self._options.name, start, end, revision_before, revision_after, index, result or "")
        if file is not None:
            held_files.append((file, observation))
        if result is not None:
            self._record(observation, start, end)
        return revision_after

    def _reread_held_file(self, file: OpenFile, observation: Observation) -> None:
        """Records a late read under the interval of the `open`, which fixed the content."""
        start = get_time()
        file.drop_page_cache()
        observation.result = capture_result(file.describe)
        file.close()
        self._record(observation, start, get_time())

    def _record(self, observation: Observation, read_start: float, read_end: float) -> None:
        probe = self._probes[observation.probe_index]
        straddles = observation.revision_before != observation.revision_after
        # A directory that is replaced between `opendir` and `readdir` is documented to be stale.
        # The checker verifies that a file or symlink did replace it.
        is_replaced_directory = (straddles and probe.is_walk and probe.operation == "list"
                                 and observation.result == "ESTALE")
        if is_failure(observation.result) and not is_replaced_directory:
            self._log.append(ReadFailure(observation.mount, read_start, read_end, str(probe),
                                         observation.result, observation.revision_before))
            return
        key = (observation.revision_before, observation.probe_index, observation.result)
        with self._lock:
            self._probe_count += 1
            self._straddling_walk_count += straddles and probe.is_walk
            if not straddles:
                if key in self._recorded and read_end - read_start < commands.HANG_TIMEOUT_S:
                    return
                self._recorded.add(key)
        self._log.append(observation)


def record_job(options: ReaderOptions, log: EventLog, revision: Optional[int],
               duration_s: float) -> None:
    """Runs one job through `zenith run`, pinned to `revision` or else to the adopted one."""
    start = get_time()
    result = commands.try_zenith(
        "run", options.mountpoint, *([] if revision is None else ["--revision", revision]), "--",
        *commands.build_module_command(
            "history.job", options.mountpoint, options.area_count, duration_s))
    if SANITIZER_REPORT.search(result.stderr):
        log.append(ProcessFailure(options.name, get_time(), result.stderr[:2000]))
    if result.returncode == 0:
        log.append(Job(options.name, start, get_time(), revision, **json.loads(result.stdout)))
    else:
        log.append(ReadFailure(options.name, start, get_time(), "zenith run", "RUN_FAILED",
                               revision, result.stderr[-400:]))


class MountReader:
    """Runs sessions, jobs and manual switches on one mountpoint until `stop` is set."""

    def __init__(self, options: ReaderOptions, log: EventLog, stop: threading.Event) -> None:
        self._options, self._log, self._stop = options, log, stop
        self._session: Optional[LiveSession] = None

    def run(self) -> None:
        loops: list[Callable[[random.Random], None]] = [self._run_sessions, self._run_statuses]
        if self._options.job_interval_s > 0:
            loops.append(self._run_jobs)
        if self._options.manual_switch:
            loops.append(self._run_switches)
        threads = self._start_threads(loops, random.Random(self._options.seed))
        self._stop.wait()
        start = get_time()
        for thread in threads:
            thread.join(max(0.0, start + commands.HANG_TIMEOUT_S - get_time()))
        if any(thread.is_alive() for thread in threads):
            self._log.append(ReadFailure(self._options.name, start, get_time(), "", "HUNG"))

    def _start_threads(self, loops: list[Callable[[random.Random], None]],
                       generator: random.Random) -> list[threading.Thread]:
        return [
            self._log.start_recorder(self._options.name, loop, random.Random(generator.random()))
            for loop in loops]

    def _run_sessions(self, generator: random.Random) -> None:
        while not self._stop.wait(0.05):
            try:
                self._session = session = LiveSession(self._options, self._log, self._stop)
            except OSError:
                continue
            loops: list[Callable[[random.Random], None]] = [session.run_probes]
            for thread in self._start_threads(loops * self._options.thread_count, generator):
                thread.join()
            session.close()

    def _run_jobs(self, generator: random.Random) -> None:
        while not self._stop.wait(self._options.job_interval_s * generator.uniform(0.5, 1.5)):
            if self._session is not None:
                recent = list(self._session.recent_revisions)
                revision = generator.choice(recent) if recent and generator.random() < 0.3 else None
                record_job(self._options, self._log, revision, generator.uniform(0, 1.5))

    def _run_statuses(self, generator: random.Random) -> None:
        while not self._stop.wait(STATUS_INTERVAL_S):
            start = get_time()
            result = commands.try_zenith("status", self._options.mountpoint, "--json")
            status = json.loads(result.stdout) if result.returncode == 0 else {}
            # Release 0.1.0 reports neither age nor health.
            if "origin_age_seconds" in status:
                self._log.append(StatusReport(
                    self._options.name, start, get_time(), status["adopted_revision"],
                    status["origin_age_seconds"], status["problem"]))

    def _run_switches(self, generator: random.Random) -> None:
        while not self._stop.wait(generator.uniform(0, 1)):
            start = get_time()
            result = commands.try_zenith("switch", self._options.mountpoint)
            self._log.append(
                SwitchCommand(self._options.name, start, get_time(), result.returncode == 0))
