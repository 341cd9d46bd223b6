"""Measures the first job on a new release while a slow site's push is still under way."""

import argparse
import time

from . import jobs, release_pairs, start, successor, workspace
from .deployment import Deployment, deploy_system
from .jobs import Job
from .processes import BenchmarkError
from .results import format_markdown
from .zenith import Zenith

IDLE_INTERVAL_S = 1.5
IDLE_BYTES = 100_000


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--pair", required=True,
                        choices=[*release_pairs.PAIR_NAMES, *release_pairs.UPDATE_PAIRS],
                        help="a release and its predecessor")
    parser.add_argument("--scatter", action="store_true",
                        help="the job reads 300 random small files, which no trace predicts")
    parser.add_argument("--delay", type=float, nargs="+", default=[1, 15], metavar="SECONDS",
                        help="from the publish to the job (default: %(default)s)")
    start.add_comparison_arguments(parser)
    parser.set_defaults(wan_rtt_ms=250, wan_mbit=200, lan_rtt_ms=0.3, all_programs=False)


def wait_for_idle_wan(deployed: Deployment) -> float:
    """Returns the bytes that have crossed the WAN."""
    previous_bytes = -float("inf")
    while True:
        wan_bytes = deployed.site.network.get_counters()["wan_bytes"]
        if wan_bytes - previous_bytes < IDLE_BYTES:
            return wan_bytes
        previous_bytes = wan_bytes
        time.sleep(IDLE_INTERVAL_S)


def measure_job(deployed: Deployment, system: Zenith, job: Job, delay_s: float) -> list[float]:
    """Returns its seconds, its MB on the LAN, and the MB on the WAN including the push."""
    time.sleep(IDLE_INTERVAL_S)  # The proxies' padding starts after a few round trips.
    initial_bytes = wait_for_idle_wan(deployed)
    system.publish_to_site(deployed.site, job.tree)
    time.sleep(delay_s)
    measurement = start.measure_storm(deployed, deployed.add_workers(), job, 0)
    if measurement["failed_jobs"]:
        raise BenchmarkError(f"{job.name} failed on {job.release}")
    wan_bytes = wait_for_idle_wan(deployed) - initial_bytes
    start.verify_files(deployed, job)
    return [measurement["p99_s"], measurement["lan_bytes"] / 1e6, wan_bytes / 1e6]


def run_command(arguments: argparse.Namespace) -> None:
    paths = workspace.isolate_run(arguments)
    pair = release_pairs.create_pair(paths, arguments.pair, arguments)
    systems = [system for system in start.create_systems(paths, arguments)
               if isinstance(system, Zenith)]
    fast_site = argparse.Namespace(**{**vars(arguments), "wan_rtt_ms": 20, "wan_mbit": 1000})
    for system in systems:
        system.publish_tree(pair.old_jobs[0].tree)
        with deploy_system(paths, system, fast_site) as deployed:
            successor.run_history(deployed, pair.old_jobs[:1])
            wait_for_idle_wan(deployed)
            system.save_site(deployed.site)
    job = pair.new_jobs[0]
    if arguments.scatter:
        job = jobs.create_scattered_job(paths, job.tree, job.tree.releases[0])
    rows = [["system", "delay s", "job s", "LAN MB", "WAN MB with the push"]]
    for delay_s in arguments.delay * arguments.repeats:
        for system in systems:
            with deploy_system(paths, system, arguments) as deployed:
                figures = measure_job(deployed, system, job, delay_s)
            rows.append([system.label, f"{delay_s:g}", *(f"{value:.1f}" for value in figures)])
    print(format_markdown(rows))
