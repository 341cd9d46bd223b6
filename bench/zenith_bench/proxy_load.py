"""Measures the hit path of the proxy, nginx and Squid under the same range requests, with wrk."""

import argparse
import math
import os
import random
import re
import resource
import shutil
import time
from pathlib import Path

from . import squid, workspace
from .network import Link, Network
from .processes import BenchmarkError, ProcessGroup, wait_until
from .results import format_markdown
from .static_repository import (PACK_BYTES, UPSTREAM_URL, ProxyConnection, create_repository,
                                get_object_path, start_origin)
from .system import Site

SERVERS = ["zenith", "nginx", "squid"]
PACK_COUNT = 256
REQUEST_COUNT = 4000

# nginx at its cheapest: static files with cached descriptors, no log and no cache lookup. Its
# processes run without a master, which would overwrite the environment that identifies them.
NGINX_CONFIGURATION = """\
daemon off; master_process off; pid {directory}/nginx.pid;
error_log stderr notice;
events {{ worker_connections 16384; }}
http {{
  access_log off; sendfile on; tcp_nopush on; keepalive_requests 100000000;
  open_file_cache max=1000 inactive=1h; open_file_cache_valid 1h;
  server {{ listen 127.0.0.1:{port} reuseport backlog=4096; root {root}; }}
}}
"""

WRK_SCRIPT = """\
local requests = {{}}
local thread_count = 0
function setup(thread)
  thread_count = thread_count + 1
  thread:set("seed", thread_count)
end
function init()
  math.randomseed(seed)
  for line in io.lines("{path}") do
    local url, range = line:match("(%S+) (%S+)")
    table.insert(requests, wrk.format("GET", url, {{Range = range, Host = url:match("//([^/]+)")}}))
  end
end
function request() return requests[math.random(#requests)] end
function done(summary)
  local errors = summary.errors
  print(string.format("result %d %.0f %d", summary.requests, summary.bytes,
                      errors.connect + errors.read + errors.write + errors.status))
end
"""


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--server", action="append", choices=SERVERS, help="default: all")
    parser.add_argument("--zenith", type=Path, default=workspace.BUILD_DIRECTORY / "zenith")
    parser.add_argument("--cores", type=int, action="append",
                        help="of the server; repeatable (default: 1); wrk gets the others")
    parser.add_argument("--connections", type=int, default=256, help="default: %(default)s")
    parser.add_argument("--mean-range-kib", type=float, default=128,
                        help="sizes are exponentially distributed (default: %(default)s)")
    parser.add_argument("--seconds", type=int, default=5, help="default: %(default)s")
    parser.add_argument("--repeats", type=int, default=1)
    workspace.add_arguments(parser)


def write_wrk_script(directory: Path, digests: list[str], mean_range_kib: float) -> Path:
    """Pack popularity follows Zipf's law."""
    generator = random.Random(1)
    weights = [1 / rank for rank in range(1, len(digests) + 1)]
    with open(directory / "requests", "w") as output:
        for digest in generator.choices(digests, weights, k=REQUEST_COUNT):
            size = min(PACK_BYTES, 1 + int(generator.expovariate(1 / (1024 * mean_range_kib))))
            first = generator.randint(0, PACK_BYTES - size)
            print(f"{UPSTREAM_URL}{get_object_path(digest)} bytes={first}-{first + size - 1}",
                  file=output)
    (directory / "load.lua").write_text(WRK_SCRIPT.format(path=directory / "requests"))
    return directory / "load.lua"


def start_proxy(server: str, site: Site, binary: Path, repository: Path, core_count: int) -> None:
    if server == "squid":
        squid.start_squid(site, core_count)
    elif server == "nginx":
        path = site.directory / "nginx.conf"
        path.write_text(NGINX_CONFIGURATION.format(directory=site.directory, port=squid.PORT,
                                                   root=repository / "origin"))
        for _ in range(core_count):
            site.group.start_process("proxy-0", ["nginx", "-c", path])
        wait_until(lambda: site.group.read_log("proxy-0").count("event method") == core_count,
                   "nginx")
    else:
        site.group.start_server("proxy-0", [binary, "proxy", site.directory / "cache", "--allow",
                                            UPSTREAM_URL, "--listen", f"127.0.0.1:{squid.PORT}"])


def measure_load(group: ProcessGroup, script: Path,
                 arguments: argparse.Namespace) -> dict[str, str]:
    """Runs wrk, and meanwhile polls the manifest as a worker would."""
    poller = ProxyConnection(squid.PORT)
    poller.send_request(f"{UPSTREAM_URL}/manifest")
    initial_cpu_s = group.get_cpu_seconds()["proxy-0"]
    thread_count = min(len(os.sched_getaffinity(0)), arguments.connections)
    load_start = time.monotonic()
    wrk = group.start_process("wrk", [
        "wrk", f"-t{thread_count}", f"-c{arguments.connections}", f"-d{arguments.seconds}",
        "-s", script, f"http://127.0.0.1:{squid.PORT}"])
    poll_times_ms = []
    while wrk.poll() is None:
        start = time.monotonic()
        poller.send_request(f"{UPSTREAM_URL}/manifest")
        poll_times_ms.append(1000 * (time.monotonic() - start))
        time.sleep(0.02)
    elapsed_s = time.monotonic() - load_start
    cpu_s = group.get_cpu_seconds()["proxy-0"] - initial_cpu_s
    result = re.search(r"result (\d+) (\d+) (\d+)", group.read_log("wrk"))
    if not result:
        raise BenchmarkError(f"wrk failed: {group.read_log('wrk')}")
    request_count, byte_count, error_count = map(int, result.groups())
    return {"GB/s": f"{byte_count / 1e9 / elapsed_s:.2f}",
            "requests/s": f"{request_count / elapsed_s:.0f}",
            "CPU s/GB": f"{cpu_s * 1e9 / byte_count:.3f}",
            "CPU us/request": f"{cpu_s * 1e6 / request_count:.1f}", "errors": str(error_count),
            "poll p99 ms": f"{sorted(poll_times_ms)[math.ceil(0.99 * len(poll_times_ms)) - 1]:.0f}",
            "memory MB": f"{group.get_peak_memory_bytes()['proxy-0'] / 1e6:.0f}"}


def run_command(arguments: argparse.Namespace) -> None:
    if not shutil.which("wrk"):
        raise BenchmarkError("wrk is not installed")
    paths = workspace.isolate_run(arguments)
    # Zenith avoids BBR's pacing by itself. This spares nginx and Squid that cost too.
    Path("/proc/sys/net/ipv4/tcp_congestion_control").write_text("reno")
    descriptor_limit = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (descriptor_limit, descriptor_limit))
    binary = paths.copy_binary(arguments.zenith)
    repository = paths.make_directory("repository")
    digests = create_repository(binary, repository, PACK_COUNT)
    script = write_wrk_script(repository, digests, arguments.mean_range_kib)
    cores = sorted(os.sched_getaffinity(0))
    rows = []
    for core_count in (arguments.cores or [1]) * arguments.repeats:
        for server in arguments.server or SERVERS:
            directory = paths.make_directory("site")
            with ProcessGroup(directory) as group:
                network = Network(group, paths.tool, Link(0, 0), None)
                start_origin(group, network, binary, repository)
                os.sched_setaffinity(0, cores[:core_count])
                start_proxy(server, Site(group, network, directory, 1), binary, repository,
                            core_count)
                os.sched_setaffinity(0, cores[core_count:] or cores)
                connection = ProxyConnection(squid.PORT)
                for digest in digests:
                    connection.time_pack(digest)
                figures = measure_load(group, script, arguments)
            shutil.rmtree(directory)
            rows.append([server, str(core_count), *figures.values()])
    print(format_markdown([["server", "cores", *figures], *rows]))
