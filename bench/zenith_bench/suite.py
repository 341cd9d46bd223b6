"""The named cases behind the tables of docs/performance.md."""

import argparse
import shlex
import subprocess
import sys
from pathlib import Path

from .processes import BenchmarkError

FOUR_JOBS = "--job scipy --job torch --job root --job gcc"
COLD_STATES = "--state cold-proxy --state warm-proxy"

# Maps a case to its options for `bench/run start`. The WAN has 100 ms and 1 Gbit/s by default.
CASES = {
    "wan-100": FOUR_JOBS,
    "wan-20": f"{FOUR_JOBS} --state cold-proxy --wan-rtt-ms 20",
    "wan-0": f"{FOUR_JOBS} --state cold-proxy --wan-rtt-ms 0",
    "open-rate-1": "--job open-rate --state warm-mount --wan-rtt-ms 0",
    "open-rate-8": "--job open-rate --state warm-mount --wan-rtt-ms 0 --job-threads 8",
    "find": "--job find",
    "large-job": "--mean-file-size 150000 --state warm-proxy --wan-rtt-ms 0 --cores-per-worker 4",
    "release-30": f"--release 30 --history {COLD_STATES}",
    "release-30-alone": f"--release 30 {COLD_STATES}",
    "small-files": "--files 190000 --state warm-proxy --wan-rtt-ms 0 --cores-per-worker 4",
    "scatter": f"--job scatter {COLD_STATES}",
    "sparse-mmap": f"--job sparse-mmap {COLD_STATES}",
    "synthetic": COLD_STATES,
    "upgrade": f"--job scipy --previous-job scipy-previous {COLD_STATES}",
    "small-cache": f"--job root {COLD_STATES} --cache-size-mb 100",
    "many-jobs": "--files 5000 --tree-files 100000 --variants 32 --jobs-per-worker 32 "
                 f"{COLD_STATES}",
    "one-core": f"{FOUR_JOBS} --state warm-proxy --wan-rtt-ms 0 --cores-per-worker 1",
    "held-out": "--job r --job java",
    "storm": "--job scipy --workers 32 --state cold-proxy --wan-rtt-ms 20 --squid-processes 4",
}


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--case", action="append", choices=CASES, metavar="NAME",
                        help=f"repeatable (default: all of {', '.join(CASES)})")
    parser.add_argument("json", type=Path, help="append the results here")
    parser.add_argument("options", nargs=argparse.REMAINDER,
                        help="further options of `start`, such as the systems and --repeats")


def run_command(arguments: argparse.Namespace) -> None:
    failed_cases = []
    for name in arguments.case or CASES:
        command = [sys.argv[0], "start", *shlex.split(CASES[name]), *arguments.options,
                   f"--case={name}", f"--json={arguments.json}"]
        print(shlex.join(command), flush=True)
        if subprocess.run([sys.executable, *command], check=False).returncode != 0:
            failed_cases.append(name)
    if failed_cases:
        raise BenchmarkError(f"failed cases: {', '.join(failed_cases)}")
