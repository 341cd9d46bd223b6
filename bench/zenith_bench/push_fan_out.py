"""Measures how soon the last of many sites has a push from replicas with limited links."""

import argparse
import concurrent.futures
import json
import random
import time
import urllib.request
from pathlib import Path
from typing import Any

from . import workspace
from .processes import ProcessGroup, run_checked, wait_until
from .results import format_markdown

ORIGIN_PORT = 7999
FIRST_REPLICA_PORT = 8000
FIRST_PROXY_PORT = 10_000
FILE_NAMES = [f"lib{index:02}.so" for index in range(16)]


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--zenith", action="append", type=Path, metavar="BINARY",
                        help="repeatable (default: build/zenith)")
    parser.add_argument("--sites", type=int, default=120, help="each has one proxy")
    parser.add_argument("--replica-mbit", type=int, nargs="+", default=[400, 400, 400],
                        help="the link of each replica (default: %(default)s)")
    parser.add_argument("--push-mb", type=int, default=32, help="default: %(default)s")
    parser.add_argument("--repeats", type=int, default=1)
    workspace.add_arguments(parser)


def get_url(port: int) -> str:
    return f"http://127.0.0.1:{port}"


def fetch_status(port: int) -> Any:
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    with opener.open(f"{get_url(port)}/status", timeout=60) as response:
        return json.load(response)


def has_push(port: int, release: str) -> bool:
    return any((push["release"], push["state"]) == (release, "complete")
               for push in fetch_status(port)["prefetch"])


class Grid:
    """An origin, replicas and one proxy per site, on the loopback interface."""

    def __init__(self, group: ProcessGroup, binary: Path, directory: Path,
                 arguments: argparse.Namespace) -> None:
        self._group, self._binary, self._directory = group, binary, directory
        self._keys = directory / "keys"
        self.replica_ports = [FIRST_REPLICA_PORT + index
                              for index in range(len(arguments.replica_mbit))]
        self.proxy_ports = [FIRST_PROXY_PORT + index for index in range(arguments.sites)]
        run_checked([binary, "init", directory / f"origin-{ORIGIN_PORT}", "--name", "bench",
                     "--keys", self._keys])
        self._start_server("origin", ORIGIN_PORT, f"--key={self._keys}/signing.key")
        for port in self.replica_ports:
            self._start_server("replica", port, f"--trust={self._keys}/root.pub",
                               f"--upstream={get_url(ORIGIN_PORT)}")
        for port in self.proxy_ports:
            self._start_server("proxy", port, "--threads=1", "--no-warm-up",
                               *(f"--allow={get_url(replica)}" for replica in self.replica_ports))

    def _start_server(self, role: str, port: int, *options: str) -> None:
        self._group.start_server(f"{role}-{port}", [
            self._binary, role, self._directory / f"{role}-{port}", f"--listen=127.0.0.1:{port}",
            *options])

    def publish_release(self, version: int, size: int) -> None:
        """Returns once a replica serves it."""
        source = self._directory / f"source-{version}"
        source.mkdir()
        for name in FILE_NAMES:
            (source / name).write_bytes(
                random.Random(f"{version} {name}").randbytes(size // len(FILE_NAMES)))
        run_checked([self._binary, "publish", get_url(ORIGIN_PORT), source,
                     f"--path=/app/v{version}", "--key", self._keys / "publisher.key"])
        wait_until(lambda: any(fetch_status(port)["revision"] == version
                               for port in self.replica_ports), f"revision {version}")

    def run_job(self, proxy_port: int) -> None:
        """Reads release 1 on a new worker, and waits until the site counts as one that runs it."""
        mount_point = self._directory / f"mount-{proxy_port}"
        mount_point.mkdir()
        run_checked([self._binary, "mount", ",".join(map(get_url, self.replica_ports)), mount_point,
                     "--trust", self._keys / "root.pub", "--cache", f"{mount_point}.cache",
                     "--proxy", get_url(proxy_port)])
        run_checked(["setsid", "env", "-C", mount_point / "app/v1", "cksum", *FILE_NAMES])
        run_checked(["umount", mount_point])
        wait_until(lambda: has_push(proxy_port, "/app/v1"), "the first push")


def limit_links(ports: list[int], rates_mbit: list[int]) -> None:
    run_checked("tc qdisc add dev lo root handle 1: htb".split())
    for number, (port, rate) in enumerate(zip(ports, rates_mbit), 2):
        for words in (f"class add dev lo parent 1: classid 1:{number} htb rate 100gbit",
                      f"qdisc add dev lo parent 1:{number} handle {number}: tbf rate {rate}mbit "
                      "burst 1m latency 200ms",
                      f"filter add dev lo parent 1: protocol ip u32 match ip sport {port} 0xffff "
                      f"flowid 1:{number}"):
            run_checked(["tc", *words.split()])


def measure_push(grid: Grid, arguments: argparse.Namespace) -> dict[str, str]:
    grid.publish_release(1, 2_000_000)
    with concurrent.futures.ThreadPoolExecutor(8) as executor:
        list(executor.map(grid.run_job, grid.proxy_ports))
    limit_links(grid.replica_ports, arguments.replica_mbit)
    grid.publish_release(2, arguments.push_mb * 1_000_000)
    start_time = time.monotonic()
    for port in grid.proxy_ports:
        wait_until(lambda: has_push(port, "/app/v2"), "the push", timeout_s=900)
    seconds = time.monotonic() - start_time
    queues = json.loads(run_checked("tc -s -j qdisc show dev lo".split()))
    run_checked("tc qdisc delete dev lo root".split())
    bound_s = 8 * arguments.push_mb * arguments.sites / sum(arguments.replica_mbit)
    return {"MB by replica": ", ".join(f"{queue['bytes'] / 1e6:.0f}" for queue
                                       in sorted(queues, key=lambda queue: str(queue["handle"]))
                                       if queue["kind"] == "tbf"),
            "last site, s": f"{seconds:.1f}", "links allow, s": f"{bound_s:.1f}",
            "ratio": f"{seconds / bound_s:.2f}"}


def run_command(arguments: argparse.Namespace) -> None:
    paths = workspace.isolate_run(arguments)
    run_checked("ip link set lo mtu 9000".split())
    rows = []
    binaries = arguments.zenith or [workspace.BUILD_DIRECTORY / "zenith"]
    for binary in binaries * arguments.repeats:
        directory = paths.make_directory("grid")
        with ProcessGroup(directory / "log") as group:
            grid = Grid(group, paths.copy_binary(binary), directory, arguments)
            figures = measure_push(grid, arguments)
        run_checked(["rm", "-rf", directory])
        rows.append([str(binary), *figures.values()])
    print(format_markdown([["binary", *figures], *rows]))
