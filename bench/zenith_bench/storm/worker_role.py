"""Runs one mount and one job of a storm."""

import argparse
import concurrent.futures
import contextlib
import dataclasses
import mmap
import os
import random
import signal
import socket
import time

from .. import results, workers, workspace
from ..jobs import Job
from ..processes import BenchmarkError, ProcessGroup
from ..results import Record
from ..workers import Worker
from ..zenith import ZenithClient
from . import coordination, lower_bound, workload
from .coordination import CoordinatorClient

WORKERS_PER_VICTIM = 5
MEMORY_RELEASE_TIME_S = 1.5


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("origin_host", help="the machine with storm-origin")
    parser.add_argument("--machine-index", type=int, required=True,
                        help="seeds the arrival time and the variant; from 0, unique per machine")
    parser.add_argument("--busy-cores", type=int, default=0,
                        help="after its start, the job computes on this many cores")
    parser.add_argument("--touch-memory-mb", type=int, default=1,
                        help="occupy this much memory until just before the arrival, so that a "
                             "virtual machine's host has backed it, as physical memory always is")
    workload.add_arguments(parser)
    coordination.add_arguments(parser)
    workers.add_arguments(parser)


def reserve_port() -> socket.socket:
    """No connection gets the result's port as its ephemeral one, but a server can listen on it."""
    reservation = socket.socket()
    reservation.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
    reservation.bind(("127.0.0.1", 0))
    return reservation


def choose_variant(site: Record, index: int) -> int:
    ranks: list[int] = site["variants"]
    if site["has_unrelated_jobs"]:
        return ranks[index % len(ranks)]
    return random.Random(index).choices(ranks, [1 / (rank + 1) for rank in ranks])[0]


def run_scheduled_job(worker: Worker, job: Job, schedule: Record, memory: mmap.mmap,
                      is_victim: bool) -> Record:
    arrival_s = random.Random(f"arrival {worker.index}").uniform(0, schedule["window_s"])
    if is_victim and arrival_s >= schedule["window_s"] / 2:
        return {}
    coordination.sleep_until(schedule["start_time"] + arrival_s - MEMORY_RELEASE_TIME_S)
    memory.close()
    coordination.sleep_until(schedule["start_time"] + arrival_s)
    cpu_at_arrival = coordination.read_machine_cpu_seconds()
    epoch = time.monotonic() + schedule["start_time"] - time.time()
    return {**dataclasses.asdict(worker.run_job(job, epoch, arrival_s)),
            **coordination.measure_machine_cpu_since(cpu_at_arrival)}


def compute_until_jobs_end(paths: workspace.Workspace, client: CoordinatorClient,
                           core_count: int) -> Record:
    """Returns the CPU time that `core_count` busy processes asked for and got, and steal time."""
    with ProcessGroup(paths.log_directory) as group:
        for _ in range(core_count):
            group.start_process("compute", ["sha256sum", "/dev/zero"])
        start_time, cpu_at_start = time.monotonic(), coordination.read_machine_cpu_seconds()
        client.wait_for_document("jobs-ended")
        return {"compute_demand_s": core_count * (time.monotonic() - start_time),
                "compute_steal_s": coordination.measure_machine_cpu_since(cpu_at_start)["steal_s"],
                "compute_cpu_s": sum(group.get_cpu_seconds().values())}


def run_command(arguments: argparse.Namespace) -> None:
    paths = workspace.isolate_run(arguments, private_network=False)
    index = arguments.machine_index
    client = CoordinatorClient(arguments, str(index))
    site = client.wait_for_document("site")
    variant = choose_variant(site, index)
    job = workload.restore_variant(paths, arguments.pair,
                                   client.wait_for_document(f"variant-{variant}"))
    metrics_socket = reserve_port()
    metrics_address = f"127.0.0.1:{metrics_socket.getsockname()[1]}"
    arguments.zenith.mount_options.append(f"--metrics-listen={metrics_address}")
    system = ZenithClient(paths, arguments.zenith, arguments.pinned)
    system.url, system.root_key = client.replica_url, paths.run_directory / "root.pub"
    system.root_key.write_text(site["root_key"])

    with metrics_socket, ProcessGroup(paths.log_directory) as group, \
            contextlib.ExitStack() as cleanup:
        worker = Worker(index, system, group, site["proxy_urls"], paths.run_directory, arguments)
        cleanup.callback(worker.unmount)
        memory = mmap.mmap(-1, arguments.touch_memory_mb << 20,
                           mmap.MAP_PRIVATE | mmap.MAP_POPULATE)
        if str(index) not in client.wait_for_document("workers-ready"):
            raise BenchmarkError(f"storm {arguments.name} has begun without machine {index}")
        schedule = client.wait_for_document("schedule")
        is_victim = index % WORKERS_PER_VICTIM == 0 and coordination.schedule_fault(
            schedule, "workers", group, worker.role)
        executor = cleanup.enter_context(concurrent.futures.ThreadPoolExecutor(1))
        outcome = executor.submit(run_scheduled_job, worker, job, schedule, memory, is_victim)
        report: Record = {} if is_victim else outcome.result()
        report |= compute_until_jobs_end(paths, client, arguments.busy_cores)
        report |= {"variant": variant, "core_count": os.cpu_count(), "is_victim": is_victim,
                   "cpu_s": sum(group.get_cpu_seconds().values()),
                   "memory_bytes": sum(group.get_peak_memory_bytes().values()),
                   "metrics": coordination.fetch_metrics(f"http://{metrics_address}")}
        if job.verify_command and not is_victim and not report["error"]:
            # The other machines read their metrics first.
            time.sleep(coordination.SHUTDOWN_DELAY_S)
            try:
                worker.run_command(job.tree.directory, job.verify_command)
            except BenchmarkError as error:
                report["error"] = str(error)
        client.wait_for_document("worker-results", results.replace_infinity(report))
        # A paused job needs the proxies to finish.
        group.send_signal(worker.role, signal.SIGCONT)
        outcome.result()
        if schedule["measure_bounds"]:
            lower_bound.measure_bounds(paths, client, worker, job, variant, arguments)
        client.wait_for_document("end")
