"""Measures ten teams' small publishes while a large repository grows, is maintained and fails."""

import argparse
import concurrent.futures
import contextlib
import math
import os
import shlex
import signal
import subprocess
import threading
import time
from collections.abc import Iterator
from pathlib import Path

from . import workspace
from .origin_group import ORIGINS, REPLICAS, TIMEOUT_S, OriginGroup, get_url
from .processes import BenchmarkError, ProcessGroup, run_checked, wait_until
from .publishing import get_directory_bytes, print_measurement
from .workspace import Workspace

TEAM_COUNT = 10
PUBLISH_INTERVAL_S = 1
MIN_STEP_S = 10
MIN_FILE_BYTES = 32  # Shorter files would often have the same content.


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--binary", type=Path, default=workspace.BUILD_DIRECTORY / "zenith")
    parser.add_argument("--files", type=int, default=100_000_000,
                        help="distinct files of all teams together (default: %(default)s)")
    parser.add_argument("--packages", type=int, default=5,
                        help="that each team imports one after another (default: %(default)s)")
    parser.add_argument("--mean-file-size", type=int, default=16, metavar="BYTES",
                        help=f"before each file is extended to {MIN_FILE_BYTES} bytes")
    parser.add_argument("--wan-rtt-ms", type=float, default=20, help="to each replica")
    parser.add_argument("--wan-mbit", type=float, default=200, help="to each replica")
    parser.add_argument("--lan-rtt-ms", type=float, default=1, help="from the publishers")
    parser.add_argument("--lan-mbit", type=float, default=1000, help="from the publishers")
    parser.add_argument("--second-directory", type=Path, metavar="DIRECTORY",
                        help="an empty directory on another file system, for the standby and "
                             "one replica, which need 40%% of the space")
    workspace.add_arguments(parser)


class Teams:
    """Each team publishes one new file at a time, while a step is being measured."""

    def __init__(self, paths: Workspace, servers: OriginGroup) -> None:
        self._servers = servers
        self._sources = [paths.make_directory("source") / "file" for _ in range(TEAM_COUNT)]
        self.confirmed_names: list[set[str]] = [set() for _ in range(TEAM_COUNT)]

    def _publish_files(self, team: int, stop: threading.Event) -> list[float]:
        """Returns the seconds of each publish, which are infinite unless it was confirmed."""
        samples: list[float] = []
        while not stop.wait(PUBLISH_INTERVAL_S * (1 if samples else team / TEAM_COUNT)):
            name = os.urandom(16).hex()
            self._sources[team].write_text(name)
            command = self._servers.build_command(
                "publish", str(self._sources[team]), "--path", f"team{team}/small/{name}")
            start = time.monotonic()
            result = subprocess.run(command, capture_output=True, text=True, check=False)
            samples.append(time.monotonic() - start if result.returncode == 0 else math.inf)
            if result.returncode == 0:
                self.confirmed_names[team].add(name)
            else:
                print(result.stderr[-300:], end="", flush=True)
        return samples

    @contextlib.contextmanager
    def measure_step(self, step: str) -> Iterator[None]:
        stop, start = threading.Event(), time.monotonic()
        with concurrent.futures.ThreadPoolExecutor(TEAM_COUNT) as executor:
            futures = [executor.submit(self._publish_files, team, stop)
                       for team in range(TEAM_COUNT)]
            try:
                yield
                seconds = time.monotonic() - start
                time.sleep(max(0, MIN_STEP_S - seconds))
            finally:
                stop.set()
        samples = sorted(sample for future in futures for sample in future.result())
        print_measurement("zenith", step, {
            "seconds": seconds, "publishes": len(samples), "failures": samples.count(math.inf),
            "p50_s": samples[len(samples) // 2], "p99_s": samples[len(samples) * 99 // 100],
            "max_s": samples[-1], "load_average": os.getloadavg()[0]})

    def check_confirmed_files(self, server: str) -> None:
        for team, names in enumerate(self.confirmed_names):
            listing = run_checked([self._servers.binary, "ls", get_url(server),
                                   f"team{team}/small", "--trust", self._servers.keys / "root.pub"])
            if lost_names := names - set(listing.split()):
                raise BenchmarkError(f"team {team} has lost the confirmed files {lost_names}")
        print_measurement("zenith", "check", {"files": sum(map(len, self.confirmed_names))})


def publish_release(paths: Workspace, servers: OriginGroup, arguments: argparse.Namespace,
                    team: int, package: int, release: int) -> None:
    generator = [paths.tool, "generate", "-",
                 f"--files={arguments.files // TEAM_COUNT // arguments.packages}",
                 f"--seed={package * TEAM_COUNT + team + 1}", f"--min-file-size={MIN_FILE_BYTES}",
                 f"--mean-file-size={arguments.mean_file_size}", f"--release={release}"]
    publisher = servers.build_command("publish", "-", "--threads=2", "--quiet",
                                      "--path", f"team{team}/package{package}/v{release}")
    # A team's build machine takes no CPU time from the servers.
    run_checked(["nice", "-n19", "bash", "-o", "pipefail", "-c",
                 " | ".join(shlex.join(map(str, words)) for words in (generator, publisher))])


def import_packages(paths: Workspace, servers: OriginGroup, arguments: argparse.Namespace,
                    team: int) -> None:
    for package in range(arguments.packages):
        publish_release(paths, servers, arguments, team, package, 1)


def measure_maintenance(teams: Teams, servers: OriginGroup) -> None:
    secret = f"team0/small/{teams.confirmed_names[0].pop()}"
    commands = {
        "cp": ["cp", "team0/package0/v1", "team0/copy"],
        "cp over a release": ["cp", "team0/package0/v2", "team0/copy", "--allow=overwrite"],
        "rm": ["rm", "team0/package0/v2"],
        "purge": ["purge", secret, "--quick", "--timeout=1h"],
        "gc": ["gc", "--keep=1m"]}
    for step, command in commands.items():
        with teams.measure_step(step):
            run_checked(servers.build_command(*command))
    secrets = [f"team{team}/small/{teams.confirmed_names[team].pop()}" for team in (1, 2)]
    purges = [servers.build_command("purge", path, "--timeout=1h") for path in secrets]
    with teams.measure_step("two purges"), concurrent.futures.ThreadPoolExecutor() as executor:
        list(executor.map(run_checked, purges))
    with teams.measure_step("replica killed"):
        servers.kill_server(REPLICAS[0])
        time.sleep(MIN_STEP_S)
        servers.start_server(REPLICAS[0])
        servers.wait_for_voter(REPLICAS[0])
    with teams.measure_step("rolling restart"):
        for replica in REPLICAS:
            servers.group.stop_roles([replica])
            servers.start_server(replica)
            servers.wait_for_voter(replica)


def measure_takeovers(teams: Teams, servers: OriginGroup) -> str:
    """Returns the origin after them. A step lasts until the standby accepts publishes."""
    origin, standby = ORIGINS
    for fault in ("killed", "paused", "cut off"):
        servers.wait_for_standby(standby)
        with teams.measure_step(f"origin {fault}"):
            time.sleep(PUBLISH_INTERVAL_S)
            if fault == "killed":
                servers.kill_server(origin)
            elif fault == "paused":
                servers.group.send_signal(origin, signal.SIGSTOP)
            else:
                servers.signal_links(origin, signal.SIGSTOP)
            servers.wait_for_origin(standby)
        if fault == "killed":
            servers.start_server(origin)
        servers.group.send_signal(origin, signal.SIGCONT)
        servers.signal_links(origin, signal.SIGCONT)
        origin, standby = standby, origin
    return origin


def measure_recovery(servers: OriginGroup) -> None:
    """Starts the first origin on an empty directory, without a standby."""
    def list_served_bytes() -> list[float]:
        return [servers.get_metric(replica, "zenith_served_bytes_total") for replica in REPLICAS]

    for origin in ORIGINS:
        servers.kill_server(origin, erases_disk=True)
    time.sleep(MIN_STEP_S)  # The replicas must not take the last origin for a running one.
    served_bytes, start = list_served_bytes(), time.monotonic()
    servers.start_server(ORIGINS[0])
    servers.wait_for_origin(ORIGINS[0])
    ready_time = time.monotonic()
    wait_until(lambda: "deduplication index has" in servers.group.read_log(ORIGINS[0]),
               "the index", TIMEOUT_S)
    copied_bytes = [after - before for before, after in zip(served_bytes, list_served_bytes())]
    print_measurement("zenith", "empty origin", {
        "copy_s": ready_time - start, "index_s": time.monotonic() - ready_time,
        "copied_bytes": sum(copied_bytes), "largest_share": max(copied_bytes) / sum(copied_bytes)})


def run_command(arguments: argparse.Namespace) -> None:
    paths = workspace.isolate_run(arguments)
    with ProcessGroup(paths.log_directory) as group:
        servers = OriginGroup(paths, group, arguments)
        for name in (*REPLICAS, *ORIGINS):
            servers.start_server(name)
        servers.wait_for_standby(ORIGINS[1])
        teams = Teams(paths, servers)
        with teams.measure_step("idle"):
            pass
        with teams.measure_step("ten imports"), \
                concurrent.futures.ThreadPoolExecutor(TEAM_COUNT) as executor:
            list(executor.map(lambda team: import_packages(paths, servers, arguments, team),
                              range(TEAM_COUNT)))
        print_measurement("zenith", "size", {
            "files": arguments.files,
            "index_keys": servers.get_metric(ORIGINS[0], "zenith_origin_index_keys"),
            "stored_bytes": get_directory_bytes(servers.get_directory(ORIGINS[0]) / "objects"),
            "origin_memory_mb": group.get_peak_memory_bytes()[ORIGINS[0]] / 2**20})
        with teams.measure_step("next release"):
            publish_release(paths, servers, arguments, 0, 0, 2)
        measure_maintenance(teams, servers)
        teams.check_confirmed_files(measure_takeovers(teams, servers))
        measure_recovery(servers)
        teams.check_confirmed_files(ORIGINS[0])
