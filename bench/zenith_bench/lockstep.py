"""Measures workers that start at once behind saturated proxies, with links that limit them."""

import argparse
import concurrent.futures
import json
import random
import signal
import statistics
import sys
import threading
import time
from collections.abc import Iterator

from . import jobs, results, start, successor, workers, workspace
from .deployment import Deployment, deploy_system
from .processes import BenchmarkError, ProcessGroup, read_process_file, run_checked
from .racks import MAX_RACK_SIZE, Racks
from .workers import Outcome, Worker
from .zenith import Zenith, parse_variant

FAULTS = ["none", "kill-workers", "pause-workers", "kill-proxy", "pause-proxy"]
WORKERS_PER_FAULT = 5
SIMULATION = workspace.BUILD_DIRECTORY / "release/zenith-storm-simulation"
# The fields of a measurement, with their headings.
COLUMNS = {"p50_s": "p50 s", "p99_s": "p99 s", "lone_ratio": "times lone worker",
           "proxy_copies": "proxy copies", "proxy_loss": "retransmitted",
           "far_fraction": "leaves rack", "wan_mb": "WAN MB",
           "proxy_connections": "proxy connections", "worker_connections": "worker connections",
           "client_cpu_s": "client CPU s", "steal_s": "steal s"}


def add_arguments(parser: argparse.ArgumentParser) -> None:
    start.add_comparison_arguments(parser)
    parser.add_argument("--fault", action="append", choices=FAULTS,
                        help="for every fifth worker or the first proxy; repeatable")
    parser.add_argument("--fault-time", type=float, default=1.5, metavar="SECONDS")
    parser.add_argument("--worker-mbit", type=float, default=2000, help="default: %(default)s")
    parser.add_argument("--rack-size", type=int, default=40, help="default: %(default)s")
    parser.add_argument("--oversubscription", type=float, default=3, help="of a rack's uplink")
    parser.add_argument("--name-racks", action="store_true", help="mount with --rack")
    parser.add_argument("--simulate", action="store_true",
                        help="add a row from zenith-storm-simulation for the same site")
    parser.set_defaults(files=1500, mean_file_size=150_000, lan_rtt_ms=0.3, lan_mbit=200,
                        workers=32, window=1, timeout=300)


def count_connections(pid: int) -> int:
    """Counts the TCP sockets of the network namespace of `pid`."""
    return int(read_process_file(pid, "net/sockstat").partition("TCP: inuse ")[2].split()[0])


def read_steal_seconds() -> float:
    with open("/proc/stat") as file:
        return int(file.readline().split()[8]) / 100


def count_tcp_segments(pid: int) -> dict[str, int]:
    """Returns the TCP counters of the network namespace of `pid`."""
    names, values = (line.split()[1:] for line in read_process_file(pid, "net/snmp").splitlines()
                     if line.startswith("Tcp:"))
    return dict(zip(names, map(int, values)))


def run_storm(group: ProcessGroup, storm_workers: list[Worker], job: jobs.Job, fault: str,
              arguments: argparse.Namespace, delay_s: float = 0) -> list[Outcome]:
    """Returns the outcomes of the workers that `fault` spares. They arrive after `delay_s`."""
    victims = storm_workers[::WORKERS_PER_FAULT] if fault.endswith("workers") else []
    roles = ["proxy-0"] if fault.endswith("proxy") else [worker.role for worker in victims]
    epoch = time.monotonic() + delay_s
    with concurrent.futures.ThreadPoolExecutor(len(storm_workers)) as executor:
        futures = {worker: executor.submit(
            worker.run_job, job, epoch,
            random.Random(f"arrival {worker.index}").uniform(0, arguments.window))
            for worker in storm_workers}
        if roles:
            time.sleep(delay_s + arguments.fault_time)
        for role in roles:
            group.send_signal(role, start.FAULT_SIGNALS[fault.partition("-")[0]])
        outcomes = [future.result() for worker, future in futures.items() if worker not in victims]
        for role in roles:
            group.send_signal(role, signal.SIGKILL)
    return outcomes


def measure_storm(deployed: Deployment, job: jobs.Job, fault: str,
                  arguments: argparse.Namespace) -> dict[str, float]:
    network = deployed.site.network
    racks = Racks(deployed.site.group, network, arguments.workers, arguments.rack_size,
                  arguments.worker_mbit, arguments.oversubscription)
    storm_workers = deployed.add_workers()
    for worker, namespace in zip(storm_workers, racks.worker_namespaces):
        rack_options = [f"--rack=rack{worker.index // arguments.rack_size}"] * arguments.name_racks
        worker.mount_command = namespace.wrap_command([*worker.mount_command, *rack_options])
    time.sleep(start.PROXY_UPTIME_S)
    peaks, stop_event = {"proxy_connections": 0, "worker_connections": 0}, threading.Event()

    def sample_connections() -> None:
        while not stop_event.wait(0.2):
            for name, namespaces in zip(peaks, ([network.proxies], racks.worker_namespaces)):
                peaks[name] = max(peaks[name], *(count_connections(namespace.pid)
                                                 for namespace in namespaces))

    sampler = threading.Thread(target=sample_connections)
    sampler.start()
    steal_s, wan_bytes = read_steal_seconds(), network.get_counters()["wan_bytes"]
    outcomes = run_storm(deployed.site.group, storm_workers, job, fault, arguments)
    stop_event.set()
    sampler.join()
    proxy_bytes = network.workers.get_received_bytes("lan0")
    far_bytes = racks.count_uplink_bytes() - network.proxies.get_received_bytes("lan0")
    peer_bytes = racks.count_downloaded_bytes() - proxy_bytes
    counters = deployed.get_counters(storm_workers)
    segments = count_tcp_segments(network.proxies.pid)
    return {**workers.summarize_outcomes(outcomes), **peaks, "proxy_bytes": proxy_bytes,
            "proxy_loss": segments["RetransSegs"] / (segments["RetransSegs"] + segments["OutSegs"]),
            "far_fraction": max(far_bytes, 0) / max(peer_bytes, 1) if len(storm_workers) > 1 else 0,
            "wan_mb": (counters["wan_bytes"] - wan_bytes) / 1e6,
            "client_cpu_s": counters["client_cpu_s"], "proxy_cpu_s": counters["proxy_cpu_s"],
            "steal_s": read_steal_seconds() - steal_s}


def simulate_storm(job_bytes: float, proxy_loss: float, fault: str,
                   arguments: argparse.Namespace) -> dict[str, float]:
    options = {"job-mb": job_bytes / 1e6, "proxy-mbit": arguments.lan_mbit / arguments.proxies,
               "proxy-loss": proxy_loss, "fault": fault,
               **{name.replace("_", "-"): getattr(arguments, name) for name in (
                   "workers", "window", "proxies", "worker_mbit", "rack_size", "oversubscription",
                   "lan_rtt_ms", "fault_time", "variants")}}
    return dict(json.loads(run_checked(
        [SIMULATION, *(f"--{name}={value}" for name, value in options.items())])))


def measure_cases(paths: workspace.Workspace, systems: list[Zenith], job: jobs.Job,
                  arguments: argparse.Namespace) -> Iterator[results.Record]:
    """The ratios are to the same repeat's lone worker of the first system."""
    lone_arguments = argparse.Namespace(**{**vars(arguments), "workers": 1, "window": 0})
    for system in systems:
        system.publish_tree(job.tree)
        with deploy_system(paths, system, lone_arguments) as deployed:
            successor.run_history(deployed, [jobs.Job(job.name, job.tree, [command], job.release)
                                             for command in job.commands])
            system.save_site(deployed.site)
    cases = [("lone", "none", lone_arguments),
             *((fault, fault, arguments) for fault in arguments.fault or ["none"])]
    for _ in range(arguments.repeats):
        lone: dict[str, float] = {}
        for case, fault, case_arguments in cases:
            rows = {}
            for system in systems:
                with deploy_system(paths, system, case_arguments) as deployed:
                    row = rows[system.label] = measure_storm(deployed, job, fault, case_arguments)
                lone = lone or row
                row["proxy_copies"] = row["proxy_bytes"] / lone["proxy_bytes"]
            if arguments.simulate:
                rows["simulation"] = simulate_storm(lone["proxy_bytes"], row["proxy_loss"], fault,
                                                    case_arguments)
            for label, row in rows.items():
                row["lone_ratio"] = row["p99_s"] / lone["p99_s"]
                print(f"{case}, {label}: p99 {row['p99_s']:.2f} s", file=sys.stderr)
                yield results.create_record(case_arguments, label, job.name, case, row)


def format_summary(records: list[results.Record]) -> str:
    """Returns the median over the repeats of every column, and the range of p99."""
    rows = [["case", "workers", "system", "p99 range", *COLUMNS.values()]]
    for repeats in results.group_records(records).values():
        tails = [record["p99_s"] for record in repeats]
        rows.append([*(str(repeats[0][name]) for name in ("state", "workers", "system")),
                     f"{min(tails):.2f}-{max(tails):.2f}",
                     *(f"{statistics.median(record[name] for record in repeats):.4g}"
                       if name in repeats[0] else "" for name in COLUMNS)])
    return results.format_markdown(rows)


def run_command(arguments: argparse.Namespace) -> None:
    if not 0 < arguments.rack_size <= MAX_RACK_SIZE or arguments.lan_mbit <= 0:
        raise BenchmarkError(f"--rack-size must be 1 to {MAX_RACK_SIZE}, and --lan-mbit positive")
    if arguments.proxies < 2 and any(fault.endswith("proxy") for fault in arguments.fault or []):
        raise BenchmarkError("a fault of a proxy needs --proxies 2 or more")
    paths = workspace.isolate_run(arguments)
    variants = arguments.zenith or [
        parse_variant(f"{workspace.BUILD_DIRECTORY / 'zenith'} --peer-listen :0")]
    systems = [Zenith(paths, variant, arguments.pinned, arguments.republish)
               for variant in variants]
    records = []
    for record in measure_cases(paths, systems, jobs.create_job(paths, "synthetic", arguments),
                                arguments):
        records.append(record)
        results.append_record(arguments.json, record)
    print(format_summary(records))
    if any(record.get("failed_jobs") for record in records):
        raise BenchmarkError("at least one job failed")
