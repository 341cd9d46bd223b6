"""Workers: each has its own cache and mount, and starts its job at a scheduled time."""

import argparse
import concurrent.futures
import contextlib
import dataclasses
import math
import os
import random
import subprocess
import sys
import tempfile
import time
from collections.abc import Iterator
from pathlib import Path

from .jobs import Job, build_job_environment
from .processes import BenchmarkError, Command, ProcessGroup
from .system import System

# Shows the mount at the tree's install prefix, for this job only.
BIND_SCRIPT = 'mount --bind "$1" "$2" && shift 2 && exec "$@"'


@dataclasses.dataclass
class Outcome:
    """One worker's result. Times start at its scheduled arrival; a failure is infinite."""
    arrival_s: float
    start_s: float = math.inf
    mount_s: float = 0
    job_cpu_s: float = 0
    error: str = ""


def add_arguments(parser: argparse.ArgumentParser) -> None:
    group = parser.add_argument_group("workers")
    group.add_argument("--workers", type=int, default=1, help="mounts, each with its own cache")
    group.add_argument("--window", type=float, default=0, metavar="SECONDS",
                       help="workers arrive at uniformly random times in this window")
    group.add_argument("--jobs-per-worker", type=int, default=1,
                       help="concurrent jobs on each mount; see --variants")
    group.add_argument("--cores-per-worker", type=int, default=0,
                       help="confine each mount and its jobs to this many cores")
    group.add_argument("--cache-size-mb", type=int, help="default: that of the system")
    group.add_argument("--pinned", action=argparse.BooleanOptionalAction, default=True,
                       help="start jobs with `zenith run`, not on the live mount")
    group.add_argument("--timeout", type=float, default=900, metavar="SECONDS",
                       help="a job fails after this time (default: %(default)s)")


class Worker:

    def __init__(self, index: int, system: System, group: ProcessGroup, proxy_urls: list[str],
                 parent_directory: Path, arguments: argparse.Namespace) -> None:
        self.index = index
        self.directory = Path(tempfile.mkdtemp(prefix="worker-", dir=parent_directory))
        self.mount_point = self.directory / "mount"
        self.mount_point.mkdir()
        self.role = f"client-{self.directory.name}"
        self._system = system
        self._group = group
        self._arguments = arguments
        self.mount_command = system.build_mount_command(proxy_urls, self.mount_point,
                                                        self.directory, arguments.cache_size_mb)
        self._is_mounted = False
        # The offset spreads concurrent benchmark runs over the cores.
        cores = sorted(os.sched_getaffinity(0))
        first = random.Random(str(parent_directory.parent)).randrange(len(cores))
        chosen = [cores[(first + index * arguments.cores_per_worker + offset) % len(cores)]
                  for offset in range(arguments.cores_per_worker)]
        self._affinity = ["taskset", "-c", ",".join(map(str, chosen))] if chosen else []

    def mount(self) -> None:
        """Mounts, unless this worker already has."""
        if not self._is_mounted:
            child = self._group.start_process(self.role, [*self._affinity, *self.mount_command])
            if child.wait() != 0:
                raise BenchmarkError(f"mount failed: {self._group.read_log(self.role)[-2000:]}")
            self._is_mounted = True

    def unmount(self) -> None:
        if self._is_mounted:
            subprocess.run(["umount", "--lazy", "--no-canonicalize", self.mount_point], check=False)
            self._is_mounted = False

    @contextlib.contextmanager
    def run_busy_loop(self) -> Iterator[None]:
        """Runs one CPU-bound process on this worker's cores during the `with` block."""
        with subprocess.Popen([*self._affinity, "sh", "-c", "while :; do :; done"],
                              start_new_session=True) as child:
            try:
                yield
            finally:
                child.kill()

    def run_command(self, prefix: Path, command: Command, expected_output: str | None = None,
                    launcher: Command = ()) -> float:
        """Runs `command` with the mount at `prefix`. Returns its CPU time in seconds."""
        home_directory = Path(tempfile.mkdtemp(prefix="home-", dir=self.directory))
        bound = ["unshare", "--mount", "sh", "-c", BIND_SCRIPT, "sh", str(self.mount_point),
                 str(prefix), *command]
        with open(home_directory / "stdout", "w+") as output, \
                open(home_directory / "stderr", "w+", errors="replace") as errors:
            child = subprocess.Popen(
                [*self._affinity, "timeout", "--signal=KILL", str(self._arguments.timeout),
                 *(launcher or self._system.get_job_launcher(self.mount_point)), *bound],
                cwd=home_directory, env=build_job_environment(home_directory),
                stdin=subprocess.DEVNULL, stdout=output, stderr=errors, start_new_session=True)
            _, wait_status, usage = os.wait4(child.pid, 0)
            child.returncode = os.waitstatus_to_exitcode(wait_status)
            output.seek(0)
            errors.seek(0)
            if child.returncode != 0:
                raise BenchmarkError(f"job exited with status {child.returncode}: "
                                     f"{errors.read()[-1000:]}\nmount log: "
                                     f"{self._group.read_log(self.role)[-1000:]}")
            if expected_output not in (None, actual_output := output.read()):
                raise BenchmarkError(f"job printed {actual_output!r}, expected {expected_output!r}")
        return float(usage.ru_utime + usage.ru_stime)

    def run_job(self, job: Job, epoch: float, arrival_s: float) -> Outcome:
        """Mounts and runs `job` at the time.monotonic() value `epoch` + `arrival_s`."""
        outcome = Outcome(arrival_s)
        commands = job.choose_commands(self.index, self._arguments.jobs_per_worker)
        time.sleep(max(0, epoch + arrival_s - time.monotonic()))
        try:
            self.mount()
            outcome.mount_s = time.monotonic() - epoch - arrival_s
            with concurrent.futures.ThreadPoolExecutor(len(commands)) as executor:
                outcome.job_cpu_s = sum(executor.map(
                    lambda command: self.run_command(job.tree.directory, command,
                                                     job.expected_output), commands))
            outcome.start_s = time.monotonic() - epoch - arrival_s
        except BenchmarkError as error:
            outcome.error = str(error)
            print(f"{self._system.label}, worker {self.index}: {error}", file=sys.stderr)
        return outcome


def run_storm(workers: list[Worker], job: Job, window_s: float,
              delay_s: float = 0) -> list[Outcome]:
    """Runs `job` on all workers. The arrival window opens after `delay_s`."""
    epoch = time.monotonic() + delay_s
    with concurrent.futures.ThreadPoolExecutor(len(workers)) as executor:
        futures = [executor.submit(worker.run_job, job, epoch,
                                   random.Random(f"arrival {worker.index}").uniform(0, window_s))
                   for worker in workers]
    return [future.result() for future in futures]


def summarize_outcomes(outcomes: list[Outcome]) -> dict[str, float]:
    """Returns nearest-rank percentiles of the start time."""
    times = sorted(outcome.start_s for outcome in outcomes)
    return {"p50_s": times[math.ceil(0.5 * len(times)) - 1],
            "p99_s": times[math.ceil(0.99 * len(times)) - 1],
            "max_s": times[-1],
            "last_worker_s": max(outcomes, key=lambda outcome: outcome.arrival_s).start_s,
            "first_worker_s": min(outcomes, key=lambda outcome: outcome.arrival_s).start_s,
            "max_mount_s": max(outcome.mount_s for outcome in outcomes),
            "failed_jobs": sum(bool(outcome.error) for outcome in outcomes),
            "job_cpu_s": sum(outcome.job_cpu_s for outcome in outcomes)}
