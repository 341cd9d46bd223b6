"""Runs `zenith export`, and describes what it should write."""

import json
import random
import signal
import subprocess
import threading

from harness.fault_relay import FaultRelay
from harness.processes import TIMEOUT_SECONDS, ZENITH_BINARY, run_zenith

MIB = 1 << 20


def generate_content(seed, size=MIB):
    return random.Random(seed).randbytes(size)


def make_export_arguments(cluster, export_format, output, *arguments, url=None):
    return ["export", url or cluster.origin.url, *arguments, "--trust", cluster.trust_key,
            "--format", export_format, "--output", output]


def run_export(cluster, export_format, output, *arguments, url=None):
    """Returns the JSON result, with the standard error as "errors"."""
    arguments = make_export_arguments(cluster, export_format, output, *arguments, url=url)
    result = run_zenith(*arguments, "--json")
    return json.loads(result.stdout) | {"errors": result.stderr}


def run_failing_export(cluster, export_format, output, *arguments, url=None, exit_code=1):
    arguments = make_export_arguments(cluster, export_format, output, *arguments, url=url)
    return run_zenith(*arguments, expected_exit_code=exit_code).stderr


def count_stored_bytes(store):
    return sum(path.stat().st_size for path in store.glob("segments/*"))


def start_stalled_export(cluster, export_format, output, *arguments):
    """Starts an export that never receives the first pack of 1 MiB or more. Returns a function
    that kills it."""
    relay, first_pack, is_killed = FaultRelay(cluster.origin.port), {}, threading.Event()

    def withhold_first_pack(path, status, body):
        if len(body) >= MIB and first_pack.setdefault("path", path) == path:
            is_killed.wait(TIMEOUT_SECONDS)
        return status, body

    relay.rewrite = withhold_first_pack
    arguments = make_export_arguments(cluster, export_format, output, *arguments, url=relay.url)
    process = subprocess.Popen([ZENITH_BINARY, *map(str, arguments), "--timeout=10m"])

    def kill_export():
        process.kill()
        assert process.wait() == -signal.SIGKILL
        is_killed.set()

    return kill_export
