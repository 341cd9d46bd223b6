"""Named cases of `start`, which `report` compares with their targets."""

import argparse
import concurrent.futures
import shlex
import subprocess
import sys
from pathlib import Path

from .processes import BenchmarkError

FOUR_JOBS = ["scipy", "torch", "root", "gcc"]
SYNTHETIC = ["synthetic"]
COLD_PROXY = "--state cold-proxy"
COLD_WORKER = "--state cold-proxy --state warm-proxy"
# The WAN only fills the proxy in these cases, so it has no delay and no limit.
WARM_PROXY = "--state warm-proxy --wan-rtt-ms 0 --wan-mbit 0"
WARM_MOUNT = "--state warm-mount --wan-rtt-ms 0 --wan-mbit 0"

# Maps a case to its jobs and its options of `start`. The default WAN has 100 ms and 1 Gbit/s.
CASES = {
    "wan-100": (FOUR_JOBS, ""),
    "wan-20": (FOUR_JOBS, f"{COLD_PROXY} --wan-rtt-ms 20"),
    "wan-0": (FOUR_JOBS, f"{COLD_PROXY} --wan-rtt-ms 0"),
    "profile": (FOUR_JOBS, f"{COLD_WORKER} --profile own"),
    "previous-profile": (["scipy"], f"{COLD_PROXY} --profile scipy-previous"),
    "synthetic": (SYNTHETIC, f"{COLD_WORKER} --files 5000 --tree-files 100000"),
    "wrong-profile": (SYNTHETIC, f"{COLD_WORKER} --files 5000 --tree-files 100000 --profile wrong"),
    "open-rate-1": (["open-rate"], WARM_MOUNT),
    "open-rate-8": (["open-rate"], f"{WARM_MOUNT} --job-threads 8"),
    "find": (["find"], ""),
    "large-job": (SYNTHETIC, f"{WARM_PROXY} --mean-file-size 150000 --cores-per-worker 4"),
    "large-job-profile": (SYNTHETIC, f"{WARM_PROXY} --mean-file-size 150000 --cores-per-worker 4 "
                                     "--profile own"),
    "small-files": (SYNTHETIC, f"{WARM_PROXY} --files 190000 --cores-per-worker 4"),
    "release-30": (SYNTHETIC, f"{COLD_WORKER} --release 30 --history"),
    "release-30-alone": (SYNTHETIC, f"{COLD_WORKER} --release 30"),
    "scatter": (["scatter"], COLD_WORKER),
    "sparse-mmap": (["sparse-mmap"], COLD_WORKER),
    "bulk-read": (["tar", "large-file"], COLD_WORKER),
    "upgrade": (["scipy"], f"{COLD_PROXY} --previous-job scipy-previous"),
    "small-cache": (["root"], f"{COLD_WORKER} --cache-size-mb 100"),
    "many-jobs": (SYNTHETIC, f"{COLD_WORKER} --files 5000 --tree-files 100000 --variants 32 "
                             "--jobs-per-worker 32"),
    "one-core": (FOUR_JOBS, f"{WARM_PROXY} --cores-per-worker 1"),
    "held-out": (["r", "java"], COLD_WORKER),
    "storm": (["scipy"], f"{COLD_PROXY} --workers 32 --wan-rtt-ms 20 --squid-processes 4"),
}


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--case", action="append", choices=CASES, metavar="NAME",
                        help=f"repeatable (default: all of {', '.join(CASES)})")
    parser.add_argument("--parallel", type=int, default=1,
                        help="measurements at once; leave each about eight cores")
    parser.add_argument("json", type=Path, help="append the results here")
    parser.add_argument("options", nargs=argparse.REMAINDER,
                        help="further options of `start`, such as the systems and --repeats")


def run_command(arguments: argparse.Namespace) -> None:
    def run_case(name: str, job: str) -> bool:
        command = [sys.argv[0], "start", "--job", job, *shlex.split(CASES[name][1]),
                   *arguments.options, f"--case={name}", f"--json={arguments.json}"]
        print(shlex.join(command), flush=True)
        return subprocess.run([sys.executable, *command], check=False).returncode == 0

    with concurrent.futures.ThreadPoolExecutor(arguments.parallel) as executor:
        futures = {f"{name} ({job})": executor.submit(run_case, name, job)
                   for name in arguments.case or CASES for job in CASES[name][0]}
    if failures := [name for name, future in futures.items() if not future.result()]:
        raise BenchmarkError(f"failed cases: {', '.join(failures)}")
