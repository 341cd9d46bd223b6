"""The parts of a storm on separate machines. The servers are started with `zenith` itself."""

import argparse
import dataclasses
import json
import math
import shlex
import socket
import time
from pathlib import Path

from . import jobs, lockstep, results, workers, workspace
from .processes import BenchmarkError, ProcessGroup
from .storm.coordination import measure_machine_cpu_since, read_machine_cpu_seconds
from .workers import Outcome, Worker
from .zenith import ZenithClient, parse_variant, publish_releases


def add_shared_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--job", choices=jobs.JOB_NAMES, default="synthetic")
    parser.add_argument("--zenith", type=parse_variant, metavar="'BINARY [MOUNT_OPTION...]'",
                        default=str(workspace.BUILD_DIRECTORY / "zenith"))
    jobs.add_arguments(parser)
    workspace.add_arguments(parser)


def add_publish_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("origin_url")
    parser.add_argument("--key", type=Path, required=True, help="a publisher key, beside root.pub")
    add_shared_arguments(parser)


def run_publish(arguments: argparse.Namespace) -> None:
    paths = workspace.isolate_run(arguments, private_network=False)
    publish_releases([arguments.zenith.binary], arguments.origin_url, arguments.key,
                     jobs.create_job(paths, arguments.job, arguments).tree)


def add_workers_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("url", metavar="URL[,URL...]", help="the replicas")
    parser.add_argument("--trust", type=Path, required=True, help="root.pub")
    parser.add_argument("--proxy", action="append", default=[], metavar="URL")
    parser.add_argument("--start-time", type=float, metavar="UNIX_SECONDS",
                        help="when the arrival window opens on every machine (default: now)")
    parser.add_argument("--machine-index", type=int, default=0,
                        help="seeds the arrival times and job variants; unique per machine")
    parser.add_argument("--linger", type=float, default=0, metavar="SECONDS",
                        help="stay mounted after the last job, to keep serving peers")
    parser.add_argument("--fault", choices=["none", "kill-workers", "pause-workers"],
                        default="none", help="for every fifth worker, whose job is not counted")
    parser.add_argument("--fault-time", type=float, default=1.5, metavar="SECONDS")
    parser.add_argument("--observer", type=shlex.split, metavar="'COMMAND'",
                        help="runs with all mount points as arguments, from before the first mount "
                             "until it gets SIGTERM after --linger")
    parser.add_argument("--output", type=Path, required=True, help="the input of `merge`")
    add_shared_arguments(parser)
    workers.add_arguments(parser)


def get_received_bytes() -> int:
    """Returns the bytes that this machine's busiest interface but loopback has received."""
    rows = [line.replace(":", " ").split()
            for line in Path("/proc/net/dev").read_text().splitlines()[2:]]
    return max((int(row[1]) for row in rows if row[0] != "lo"), default=0)


def run_workers(arguments: argparse.Namespace) -> None:
    paths = workspace.isolate_run(arguments, private_network=False)
    # The generator is deterministic, so each machine derives the expected digests by itself.
    job = jobs.create_job(paths, arguments.job, arguments)
    system = ZenithClient(paths, arguments.zenith, arguments.pinned)
    system.url, system.root_key = arguments.url, arguments.trust.resolve()
    first_index = arguments.machine_index * arguments.workers
    with ProcessGroup(paths.log_directory) as group, \
            ProcessGroup(paths.log_directory) as observer_group:
        storm_workers = [Worker(first_index + offset, system, group, arguments.proxy,
                                paths.run_directory, arguments)
                         for offset in range(arguments.workers)]
        observer = arguments.observer and observer_group.start_process(
            "observer", [*arguments.observer, *(worker.mount_point for worker in storm_workers)])
        delay_s = arguments.start_time - time.time() if arguments.start_time else 0
        if delay_s < 0:
            raise BenchmarkError(f"--start-time passed {-delay_s:.1f} s before the job was ready")
        received_before = get_received_bytes()
        cpu_before = read_machine_cpu_seconds()
        outcomes = lockstep.run_storm(group, storm_workers, job, arguments.fault, arguments,
                                      delay_s)
        arguments.output.write_text(json.dumps({
            "machine": socket.gethostname(), "job": job.name, "system": system.label,
            "lan_bytes": get_received_bytes() - received_before,
            **measure_machine_cpu_since(cpu_before),
            "client_cpu_s": sum(group.get_cpu_seconds().values()),
            "client_memory_bytes": max(group.get_peak_memory_bytes().values(), default=0),
            "outcomes": [results.replace_infinity(dataclasses.asdict(outcome))
                         for outcome in outcomes]}))
        print(workers.summarize_outcomes(outcomes), flush=True)
        time.sleep(arguments.linger)
        if observer:
            observer.terminate()
            if observer.wait() != 0:
                raise BenchmarkError(f"--observer failed: {observer_group.read_log('observer')}")
        for worker in storm_workers:
            worker.unmount()
    if any(outcome.error for outcome in outcomes):
        raise BenchmarkError("at least one job failed")


def add_merge_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("files", nargs="+", type=Path, help="the outputs of `workers`")
    parser.add_argument("--workers", type=int, required=True,
                        help="the expected total; a worker without a result counts as failed")
    parser.add_argument("--case", default="", help="a name for this result in tables and plots")
    parser.add_argument("--state", default="cold-proxy", help="recorded with the result")
    parser.add_argument("--wan-rtt-ms", type=float, default=100, help="recorded with the result")
    parser.add_argument("--json", type=Path, help="append the result here")


def run_merge(arguments: argparse.Namespace) -> None:
    machines = [json.loads(path.read_text()) for path in arguments.files]
    outcomes = [Outcome(**results.restore_infinity(fields))
                for machine in machines for fields in machine["outcomes"]]
    if len(outcomes) > arguments.workers:
        raise BenchmarkError(f"{len(outcomes)} results exceed --workers {arguments.workers}")
    outcomes += [Outcome(math.inf, error="no result")] * (arguments.workers - len(outcomes))
    record = results.create_record(
        arguments, machines[0]["system"], machines[0]["job"], arguments.state,
        {**workers.summarize_outcomes(outcomes),
         **{name: sum(machine[name] for machine in machines)
            for name in ("lan_bytes", "client_cpu_s", "machine_cpu_s", "steal_s")},
         "client_memory_bytes": max(machine["client_memory_bytes"] for machine in machines)})
    results.append_record(arguments.json, {**record, "command": "merge"})
    print(results.format_table([record]))
