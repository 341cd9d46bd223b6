"""Measures the main job: the time from a worker's arrival until its job has started."""

import argparse
import concurrent.futures
import contextlib
import signal
import sys
import threading
import time
from collections.abc import Callable
from pathlib import Path

from . import deployment, jobs, profiles, results, workers, workspace
from .cvmfs import Cvmfs
from .deployment import Deployment, deploy_system
from .jobs import Job
from .processes import BenchmarkError
from .system import LocalDisk, System
from .workers import Worker
from .zenith import Zenith, parse_variant

STATES = ["cold-proxy", "warm-mount", "warm-proxy"]
FAULT_SIGNALS = {"kill": signal.SIGKILL, "pause": signal.SIGSTOP}
# A site's proxies are running before the first worker arrives.
PROXY_UPTIME_S = 1


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--job", action="append", choices=jobs.JOB_NAMES,
                        help="repeatable (default: synthetic)")
    parser.add_argument("--state", action="append", choices=STATES,
                        help="repeatable (default: all); cold-proxy always runs first")
    parser.add_argument("--previous-job", choices=jobs.JOB_NAMES,
                        help="run this job on each mount first, untimed")
    add_fault_arguments(parser)
    profiles.add_arguments(parser)
    add_comparison_arguments(parser)


def add_fault_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--fault", choices=FAULT_SIGNALS,
                        help="applied to the first proxy during the first measured jobs")
    parser.add_argument("--fault-time", type=float, default=1, metavar="SECONDS")


def add_comparison_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--repeats", type=int, default=1, help="systems alternate in each repeat")
    parser.add_argument("--case", default="", help="a name for these results in reports")
    parser.add_argument("--json", type=Path, help="append one JSON object per measurement here")
    group = parser.add_argument_group("systems (default: --local --zenith build/zenith)")
    group.add_argument("--local", action="store_true", help="local disk, in the page cache")
    group.add_argument("--zenith", action="append", default=[], type=parse_variant,
                       metavar="'[LABEL=]BINARY [MOUNT_OPTION...] [-- PROXY_OPTION...]'",
                       help="repeatable; labels that are equal up to a / share one repository")
    group.add_argument("--zenith-squid", action="append", default=[], type=parse_variant,
                       metavar="VARIANT", help="like --zenith, with Squid as the proxy")
    group.add_argument("--cvmfs", action="store_true", help="an installed CernVM-FS with Squid")
    group.add_argument("--squid-processes", type=int, default=1)
    group.add_argument("--republish", action="store_true",
                       help="replace the cached Zenith repositories")
    for module in (deployment, workers, jobs, workspace):
        module.add_arguments(parser)


def create_systems(paths: workspace.Workspace, arguments: argparse.Namespace) -> list[System]:
    if not (arguments.local or arguments.zenith or arguments.zenith_squid or arguments.cvmfs):
        arguments.local = True
        arguments.zenith = [parse_variant(str(workspace.BUILD_DIRECTORY / "zenith"))]
    systems: list[System] = [LocalDisk("local")] if arguments.local else []
    for variants, squid_process_count in ((arguments.zenith, 0),
                                          (arguments.zenith_squid, arguments.squid_processes)):
        systems += [Zenith(paths, variant, arguments.pinned, arguments.republish,
                           squid_process_count) for variant in variants]
    if arguments.cvmfs:
        systems.append(Cvmfs(paths, arguments.squid_processes))
    return systems


def measure_storm(deployed: Deployment, storm_workers: list[Worker], job: Job,
                  window_s: float) -> dict[str, float]:
    before = deployed.get_counters(storm_workers)
    outcomes = workers.run_storm(storm_workers, job, window_s)
    after = deployed.get_counters(storm_workers)
    memory = deployed.site.group.get_peak_memory_bytes()
    return {**workers.summarize_outcomes(outcomes),
            **{name: after[name] - before[name] for name in after},
            "client_memory_bytes": max(memory.get(worker.role, 0) for worker in storm_workers),
            "proxy_memory_bytes": memory.get("proxy-0", 0)}


def verify_files(deployed: Deployment, job: Job) -> None:
    """Compares every file that a real program opened with its source, on every mount."""
    if command := job.verify_command:
        with concurrent.futures.ThreadPoolExecutor(8) as executor:
            for future in [executor.submit(worker.run_command, job.tree.directory, command)
                           for worker in deployed.workers]:
                future.result()


def measure_states(deployed: Deployment, job: Job, previous_job: Job | None,
                   arguments: argparse.Namespace,
                   running_job_count: int = 0,
                   prepare_job: Callable[[list[Worker]], None] | None = None
                   ) -> dict[str, dict[str, float]]:
    """Returns the measurement of each requested state. `prepare_job` follows `previous_job`."""
    states = arguments.state or STATES
    measurements = {}
    time.sleep(PROXY_UPTIME_S if deployed.site.proxy_urls else 0)
    for state in STATES:
        if state != "cold-proxy" and state not in states:
            continue
        if state != "warm-mount":
            storm_workers = deployed.add_workers()
            if previous_job and any(outcome.error for outcome
                                    in workers.run_storm(storm_workers, previous_job, 0)):
                raise BenchmarkError(f"--previous-job {previous_job.name} failed")
        if state == "cold-proxy" and prepare_job:
            prepare_job(storm_workers)
        if state == "cold-proxy" and arguments.fault:
            threading.Timer(arguments.fault_time, deployed.site.group.send_signal,
                            ("proxy-0", FAULT_SIGNALS[arguments.fault])).start()
        with contextlib.ExitStack() as running_jobs:
            for worker in storm_workers * running_job_count:
                running_jobs.enter_context(worker.run_busy_loop())
            measurements[state] = measure_storm(deployed, storm_workers, job, arguments.window)
    if not any(measurement["failed_jobs"] for measurement in measurements.values()):
        verify_files(deployed, job)
    return {state: measurements[state] for state in states}


def run_command(arguments: argparse.Namespace) -> None:
    paths = workspace.isolate_run(arguments)
    systems = create_systems(paths, arguments)
    previous_job = arguments.previous_job and jobs.create_job(paths, arguments.previous_job,
                                                              arguments)
    records: list[results.Record] = []
    for name in arguments.job or ["synthetic"]:
        job = jobs.create_job(paths, name, arguments)
        for system in systems:
            system.publish_tree(job.tree)
            if arguments.profile and isinstance(system, Zenith):
                profiles.publish_profile(paths, system, job, arguments)
            elif arguments.profile == "own" and isinstance(system, Cvmfs):
                profiles.publish_file_bundles(paths, system, job)
        for _ in range(arguments.repeats):
            for system in systems:
                with deploy_system(paths, system, arguments) as deployed:
                    measurements = measure_states(deployed, job, previous_job, arguments)
                for state, measurement in measurements.items():
                    records.append(results.create_record(arguments, system.label, name, state,
                                                         measurement))
                    results.append_record(arguments.json, records[-1])
                    print(f"{name}, {system.label}, {state}: p99 {measurement['p99_s']:.2f} s",
                          file=sys.stderr)
    print(results.format_table(records))
    if any(record["failed_jobs"] for record in records):
        raise BenchmarkError("at least one job failed")
