"""Measures the first job on a new release, after a site has run jobs on its predecessor."""

import argparse
import collections
import functools
import re
import shutil
import statistics
import sys
import time
from collections.abc import Iterator
from pathlib import Path

from . import profiles, release_pairs, results, start, workers, workspace
from .cvmfs import Cvmfs
from .deployment import Deployment, deploy_system
from .jobs import Job
from .processes import BenchmarkError, wait_until
from .release_pairs import ReleasePair
from .system import System
from .zenith import Zenith, wait_for_replica

# seen: the site ran this program before. unseen: it ran only others. other-site: another site ran
# this program, so the proxy is empty. no-history: nobody has run anything. cached: like seen, but
# the worker itself has run the program on the predecessor.
SCENARIOS = ["no-history", "seen", "cached", "unseen", "other-site"]
# The time for a report to reach the origin, and for what was learned to come back.
REPORT_DELAY_S = 3
# With the pair and the label, these options identify a history that --keep-history has cached.
HISTORY_OPTIONS = ["files", "variants", "all_programs", "repack", "repack_predecessor", "proxies"]


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--pair", action="append", required=True,
                        choices=[*release_pairs.PAIR_NAMES, *release_pairs.UPDATE_PAIRS],
                        help="a release and its predecessor; repeatable")
    parser.add_argument("--all-programs", action="store_true",
                        help="run the twelve programs on a small update too, instead of one job")
    parser.add_argument("--repack-predecessor", action="store_true",
                        help="give the predecessor start packs, as a release with a history has")
    parser.add_argument("--scenario", action="append", choices=SCENARIOS,
                        help="repeatable (default: all)")
    parser.add_argument("--max-programs", type=int, help="measure only this many per scenario")
    parser.add_argument("--publish-delay", type=float, default=2, metavar="SECONDS",
                        help="from the publish to the first job, which also waits until the "
                             "replica serves the release (default: %(default)s)")
    parser.add_argument("--publish-once", action="store_true",
                        help="publish with the history, and restart the servers for each job; "
                             "faster, but the origin has then finished inheriting the traces")
    parser.add_argument("--repack", action="store_true",
                        help="run the earlier jobs on the release itself, then `zenith repack` it")
    parser.add_argument("--keep-history", action="store_true",
                        help="cache the servers' state for later commands with the same pair and "
                             "label; with --repeats 0, only prepare it")
    parser.add_argument("--running-jobs", type=int, default=0, metavar="COUNT",
                        help="CPU-bound processes on each worker's cores during the measured job")
    parser.add_argument("--file-bundles", action="store_true",
                        help="give CernVM-FS file bundles; the pair must have a single program")
    start.add_fault_arguments(parser)
    start.add_comparison_arguments(parser)


def count_seen_programs(pair: ReleasePair) -> int:
    """The least popular third of the programs never runs before it is measured."""
    return len(pair.new_jobs) - len(pair.new_jobs) // 3


def run_history(deployed: Deployment, history_jobs: list[Job], round_count: int = 3) -> None:
    """Runs the job of rank r about 3 / r times and at least once, each time on a new worker."""
    for round_number in range(1, round_count + 1):
        for job in history_jobs if round_number == 1 else history_jobs[:3 // round_number]:
            worker = deployed.add_workers()[0]
            if error := workers.run_storm([worker], job, 0)[0].error:
                raise BenchmarkError(f"{job.name} failed on {job.release}: {error}")
            worker.unmount()
            time.sleep(REPORT_DELAY_S)
            shutil.rmtree(worker.directory, ignore_errors=True)


def publish_successor(deployed: Deployment, system: Zenith, pair: ReleasePair,
                      arguments: argparse.Namespace, job_workers: list[workers.Worker]) -> None:
    """Returns --publish-delay seconds after the publish, or else once jobs can see the release."""
    tree = pair.new_jobs[0].tree
    wan_bytes = deployed.site.network.get_counters()["wan_bytes"]
    if not arguments.repack:
        system.publish_to_site(deployed.site, tree)
    elif system.has_command("repack"):
        system.repack_release(deployed.site, tree.releases[0])
    start_time = time.monotonic() + arguments.publish_delay
    wait_for_replica(deployed.site.network.servers)
    for worker in job_workers:
        if worker.mount_point.is_mount():
            wait_until((worker.mount_point / tree.releases[0]).exists, "the mount's switch")
    time.sleep(max(0, start_time - time.monotonic()))
    pushed_bytes = deployed.site.network.get_counters()["wan_bytes"] - wan_bytes
    print(f"{system.label}: the proxy fetched {pushed_bytes / 1e6:.1f} MB of {tree.name} "
          "before its first job", file=sys.stderr)


def create_site_history(paths: workspace.Workspace, system: Zenith, pair: ReleasePair,
                        arguments: argparse.Namespace) -> None:
    history_jobs = pair.new_jobs if arguments.repack else pair.old_jobs
    system.publish_tree(history_jobs[0].tree)
    with deploy_system(paths, system, arguments) as deployed:
        run_history(deployed, history_jobs[:count_seen_programs(pair)])
        if arguments.repack_predecessor:
            system.repack_release(deployed.site, history_jobs[0].tree.releases[0])
            time.sleep(REPORT_DELAY_S)
            run_history(deployed, history_jobs[:1], round_count=1)
        if arguments.publish_once:
            publish_successor(deployed, system, pair, arguments, [])
        system.save_site(deployed.site)


def select_cached_history(paths: workspace.Workspace, system: Zenith, pair: ReleasePair,
                          arguments: argparse.Namespace) -> None:
    def save_history(directory: Path) -> None:
        create_site_history(paths, system, pair, arguments)
        system.repository.parent.rename(directory)

    options = "-".join(str(getattr(arguments, name)) for name in HISTORY_OPTIONS)
    options += f"-{arguments.publish_delay}" if arguments.publish_once else ""
    label = re.sub(r"/[^+]*", "", system.label)  # Keeps the suffix +squid.
    name = f"histories/{arguments.case}-{pair.new_jobs[0].tree.name}-{options}-{label}"
    system.select_repository(
        paths.get_cached(name, save_history, arguments.republish) / "repository")


def prepare_history(paths: workspace.Workspace, system: System, pair: ReleasePair,
                    arguments: argparse.Namespace) -> None:
    """Readies `system` for the measured jobs. Zenith has the release only with --publish-once."""
    old_job, new_job = pair.old_jobs[0], pair.new_jobs[0]
    if isinstance(system, Cvmfs):
        system.publish_successor(old_job.tree, new_job.tree)
        for job in (old_job, new_job) if arguments.file_bundles else ():
            profiles.publish_file_bundles(paths, system, job)
    elif not isinstance(system, Zenith):
        system.publish_tree(new_job.tree)
    elif arguments.keep_history:
        select_cached_history(paths, system, pair, arguments)
    else:
        create_site_history(paths, system, pair, arguments)


def measure_scenario(paths: workspace.Workspace, systems: list[System], pair: ReleasePair,
                     scenario: str, arguments: argparse.Namespace) -> Iterator[results.Record]:
    seen_count = count_seen_programs(pair)
    selected = pair.new_jobs[seen_count:] if scenario == "unseen" else pair.new_jobs[:seen_count]
    has_late_publish = scenario != "no-history" and not arguments.publish_once
    for job in selected[:arguments.max_programs] * arguments.repeats:
        previous_job = pair.old_jobs[pair.new_jobs.index(job)] if scenario == "cached" else None
        for system in systems:
            if isinstance(system, Zenith):
                system.restores_proxy_caches = scenario != "other-site"
            with deploy_system(paths, system, arguments) as deployed:
                publish = None
                if isinstance(system, Zenith) and has_late_publish:
                    publish = functools.partial(publish_successor, deployed, system, pair,
                                                arguments)
                measurement = start.measure_states(deployed, job, previous_job, arguments,
                                                   arguments.running_jobs, publish)["cold-proxy"]
            print(f"{arguments.case}, {scenario}, {job.name}, {system.label}: "
                  f"{measurement['p99_s']:.2f} s, {measurement['lan_bytes'] / 1e6:.0f} MB",
                  file=sys.stderr)
            yield results.create_record(arguments, system.label, job.name, scenario, measurement)


def format_summary(records: list[results.Record]) -> str:
    """Sums each program's median over the programs, and compares the time with local disk's."""
    fields = {"p99_s": 1, "lan_bytes": 1e6, "wan_bytes": 1e6, "lan_requests": 1, "client_cpu_s": 1}
    sums: dict[tuple[str, ...], dict[str, float]] = {}
    for repeats in results.group_records(records).values():
        total = sums.setdefault(tuple(repeats[0][name] for name in ("case", "state", "system")),
                                collections.defaultdict(float))
        for field, divisor in fields.items():
            total[field] += statistics.median(record[field] for record in repeats) / divisor
        total["worst"] += max(record["p99_s"] for record in repeats)
    rows = [["pair", "scenario", "system", "sum s", "LAN MB", "WAN MB", "LAN req", "client CPU s",
             "sum of worst s", "times local"]]
    for key, total in sums.items():
        local = sums.get((*key[:2], "local"))
        rows.append([*key, *(f"{value:.1f}" for value in total.values()),
                     f"{total['p99_s'] / local['p99_s']:.2f}" if local else ""])
    return results.format_markdown(rows)


def run_command(arguments: argparse.Namespace) -> None:
    paths = workspace.isolate_run(arguments)
    arguments.state = ["cold-proxy"]
    records: list[results.Record] = []
    for arguments.case in arguments.pair:
        pair = release_pairs.create_pair(paths, arguments.case, arguments)
        if arguments.file_bundles and len(pair.new_jobs) > 1:
            raise BenchmarkError(f"--file-bundles needs a pair with one program, but "
                                 f"{arguments.case} has {len(pair.new_jobs)}")
        systems = start.create_systems(paths, arguments)
        has_history = False
        for scenario in sorted(arguments.scenario or SCENARIOS, key=SCENARIOS.index):
            for system in systems:
                if scenario == "no-history":
                    system.publish_tree(pair.new_jobs[0].tree)
                elif not has_history:
                    prepare_history(paths, system, pair, arguments)
            has_history = scenario != "no-history"
            for record in measure_scenario(paths, systems, pair, scenario, arguments):
                records.append(record)
                results.append_record(arguments.json, record)
        for directory in paths.run_directory.glob("saved-*"):
            shutil.rmtree(directory)
    print(format_summary(records))
    if any(record["failed_jobs"] for record in records):
        raise BenchmarkError("at least one job failed")
