"""Measures what a proxy miss costs over an emulated WAN, on new and on used connections."""

import argparse
import json
import shutil
import statistics
import time
from pathlib import Path

from . import workspace
from .network import Link, Network
from .processes import ProcessGroup, wait_until
from .results import format_markdown
from .static_repository import (PACK_BYTES, UPSTREAM_URL, ProxyConnection, create_repository,
                                start_origin)

PROXY_PORT = 3128
IDLE_S = 12
DEMAND_PACK_COUNT = 64


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--zenith", action="append", type=Path, metavar="BINARY",
                        help="the proxy; repeatable (default: build/zenith)")
    parser.add_argument("--wan-rtt-ms", type=float, default=100, help="default: %(default)s")
    parser.add_argument("--wan-mbit", type=float, default=1000, help="default: %(default)s")
    parser.add_argument("--hinted-packs", type=int, default=256, help="default: %(default)s")
    parser.add_argument("--repeats", type=int, default=1)
    workspace.add_arguments(parser)


def measure_misses(digests: list[str]) -> dict[str, float]:
    proxy = ProxyConnection(PROXY_PORT)
    demanded, hinted = digests[:DEMAND_PACK_COUNT], digests[DEMAND_PACK_COUNT:]

    def time_miss_ms() -> float:
        return 1000 * proxy.time_pack(demanded.pop())

    def are_hints_done() -> bool:
        cached_count = int(json.loads(proxy.send_request("/status"))["cache_objects"])
        return cached_count == len(digests) - len(demanded)

    figures = {"first miss, ms": time_miss_ms(), "second, ms": time_miss_ms(),
               "third, ms": time_miss_ms()}
    time.sleep(IDLE_S)
    figures[f"after {IDLE_S} s idle, ms"] = time_miss_ms()

    start = time.monotonic()
    proxy.send_request(f"{UPSTREAM_URL}/prefetch",
                       "".join(f"{digest} {PACK_BYTES}\n" for digest in hinted))
    times_ms = [time_miss_ms()]
    while len(demanded) > 1 and not are_hints_done():
        times_ms.append(time_miss_ms())
    wait_until(are_hints_done, "the hinted packs")
    fetched_bits = 8 * PACK_BYTES * (len(hinted) + len(times_ms))
    figures["hints, Mbit/s"] = fetched_bits / 1e6 / (time.monotonic() - start)
    figures["during hints, median ms"] = statistics.median(times_ms)
    figures["after hints, ms"] = time_miss_ms()
    return figures


def run_command(arguments: argparse.Namespace) -> None:
    paths = workspace.isolate_run(arguments)
    binaries = arguments.zenith or [workspace.BUILD_DIRECTORY / "zenith"]
    origin_binary = paths.copy_binary(workspace.BUILD_DIRECTORY / "zenith")
    repository = paths.make_directory("repository")
    digests = create_repository(origin_binary, repository,
                                DEMAND_PACK_COUNT + arguments.hinted_packs)
    rows = []
    for binary in binaries * arguments.repeats:
        directory = paths.make_directory("site")
        with ProcessGroup(directory) as group:
            link = Link(arguments.wan_rtt_ms, arguments.wan_mbit)
            start_origin(group, Network(group, paths.tool, link, None), origin_binary, repository)
            group.start_server("proxy", [binary, "proxy", directory / "cache", "--allow",
                                         UPSTREAM_URL, "--listen", f"127.0.0.1:{PROXY_PORT}"])
            time.sleep(1)
            figures = measure_misses(digests)
        shutil.rmtree(directory)
        rows.append([str(binary), *(f"{value:.0f}" for value in figures.values())])
    print(format_markdown([["proxy", *figures], *rows]))
