"""Runs the origin and the replica, publishes a release, and collects the storm's results."""

import argparse
import json
import time
from pathlib import Path

from .. import jobs, workspace
from ..jobs import Job
from ..processes import BenchmarkError, ProcessGroup, run_checked
from ..results import Record
from ..zenith import ORIGIN_PORT, ORIGIN_URL, REPLICA_PORT, publish_releases
from . import coordination, lower_bound, summary, workload
from .coordination import Coordinator


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--listen", required=True, metavar="HOST",
                        help="the address for proxies and workers, on a trusted network")
    parser.add_argument("--workers", type=int, required=True, help="machines with storm-worker")
    parser.add_argument("--proxies", type=int, default=2, help="machines with storm-proxy")
    parser.add_argument("--publish-delay", type=float, default=2, metavar="SECONDS",
                        help="from the publish to the first arrival (default: %(default)s)")
    parser.add_argument("--window", type=float, default=60, metavar="SECONDS",
                        help="workers arrive at random times in it (default: %(default)s)")
    parser.add_argument("--omit-variant", type=int, metavar="INDEX",
                        help="no worker runs this variant, so the next storm's history lacks it")
    parser.add_argument("--unrelated-jobs", action="store_true",
                        help="workers take the variants in turn, and not by Zipf's law")
    exclusive = parser.add_mutually_exclusive_group()
    exclusive.add_argument("--fault", choices=coordination.FAULTS,
                           help="hits one server or every fifth worker, in mid-window")
    exclusive.add_argument("--measure-bounds", action="store_true",
                           help="measure each worker's lower bound after the storm")
    parser.add_argument("--output", type=Path, required=True, help="the input of storm-report")
    workload.add_arguments(parser)
    jobs.add_arguments(parser)
    coordination.add_arguments(parser)
    parser.set_defaults(mean_file_size=150_000, variants=4)


def start_servers(group: ProcessGroup, binary: Path, directory: Path, host: str) -> None:
    keys = directory / "keys"
    if not keys.exists():
        run_checked([binary, "init", directory / "origin", "--name", "bench.example.org",
                     "--keys", keys])
    group.start_server("origin", [
        binary, "origin", directory / "origin", "--listen", f"127.0.0.1:{ORIGIN_PORT}",
        "--key", keys / "signing.key", "--replica", f"http://{host}:{REPLICA_PORT}"])
    group.start_server("replica", [
        binary, "replica", directory / "replica", "--listen", f"{host}:{REPLICA_PORT}",
        "--trust", keys / "root.pub", "--upstream", ORIGIN_URL])


def run_storm(paths: workspace.Workspace, group: ProcessGroup, keys: Path, variants: list[Job],
              arguments: argparse.Namespace) -> Record:
    coordinator = Coordinator(arguments.listen, arguments.name, arguments.barrier_timeout)
    for index, variant in enumerate(variants):
        coordinator.publish_document(f"variant-{index}", workload.describe_variant(variant))
    proxies = coordinator.run_barrier("proxies", arguments.proxies)
    coordinator.run_barrier("proxies-started", arguments.proxies)
    coordinator.publish_document("site", {
        "root_key": (keys / "root.pub").read_text(),
        "variants": [index for index in range(len(variants)) if index != arguments.omit_variant],
        "has_unrelated_jobs": arguments.unrelated_jobs,
        "proxy_urls": [proxy["sender"] for proxy in proxies]})
    worker_count = len(coordinator.run_barrier("workers-ready", arguments.workers))

    publish_releases([arguments.zenith.binary], ORIGIN_URL, keys / "publisher.key",
                     variants[0].tree)
    schedule = {"start_time": time.time() + arguments.publish_delay, "window_s": arguments.window,
                "fault": arguments.fault, "measure_bounds": arguments.measure_bounds}
    coordinator.publish_document("schedule", schedule)
    coordination.schedule_fault(schedule, "replica", group, "replica")
    coordination.sleep_until(schedule["start_time"] + arguments.window)
    compressed_bytes = [workload.measure_compressed_bytes(paths, job) for job in variants]
    coordinator.publish_document("compressed-bytes", compressed_bytes)
    coordinator.run_barrier("jobs-ended", worker_count + len(proxies))
    result = {**schedule, "system": arguments.zenith.label, "pair": arguments.pair,
              "worker_count": arguments.workers, "compressed_bytes": compressed_bytes,
              "proxies": coordinator.run_barrier("proxy-results", len(proxies)),
              "workers": coordinator.run_barrier("worker-results", worker_count)}
    if arguments.measure_bounds:
        arguments.output.write_text(json.dumps(result))  # In case the next step is interrupted.
        result["bounds"] = lower_bound.coordinate_measurements(coordinator, worker_count)
        worker_count = len(result["bounds"])
    coordinator.run_barrier("end", worker_count + len(proxies))
    return result


def run_command(arguments: argparse.Namespace) -> None:
    paths = workspace.isolate_run(arguments, private_network=False)
    variants = workload.create_variants(paths, arguments)
    if arguments.omit_variant is not None and (
            len(variants) == 1 or arguments.omit_variant not in range(len(variants))):
        raise BenchmarkError(f"--omit-variant {arguments.omit_variant} must name one of several "
                             f"variants; their indexes are 0 to {len(variants) - 1}")
    directory = coordination.get_state_directory(paths, arguments)
    with ProcessGroup(paths.log_directory) as group:
        start_servers(group, arguments.zenith.binary, directory, arguments.listen)
        result = run_storm(paths, group, directory / "keys", variants, arguments)
        arguments.output.write_text(json.dumps(result))
        time.sleep(coordination.SERVER_SHUTDOWN_DELAY_S)
        coordination.stop_servers(group, ["replica", "origin"])
    print(summary.format_summary({arguments.name: result}))
    if summary.count_failed_jobs(result):
        raise BenchmarkError("at least one job failed")
