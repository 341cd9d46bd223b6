"""Deploys one system on this machine, with empty caches, and removes it afterwards."""

import argparse
import contextlib
import shutil
import tempfile
from collections.abc import Iterator
from pathlib import Path

from .network import Link, Network
from .processes import ProcessGroup
from .system import Site, System
from .workers import Worker
from .workspace import Workspace


def add_arguments(parser: argparse.ArgumentParser) -> None:
    group = parser.add_argument_group("site")
    group.add_argument("--wan-rtt-ms", type=float, default=100, help="default: %(default)s")
    group.add_argument("--wan-mbit", type=float, default=1000, help="default: %(default)s")
    group.add_argument("--lan-rtt-ms", type=float, default=0, help="between workers and proxies")
    group.add_argument("--lan-mbit", type=float, default=0,
                       help="limit for all proxies together (default: none)")
    group.add_argument("--proxies", type=int, default=1, help="number of Zenith proxies")


class Deployment:

    def __init__(self, system: System, site: Site, arguments: argparse.Namespace) -> None:
        self.system = system
        self.site = site
        self.workers: list[Worker] = []
        self._arguments = arguments

    def add_workers(self) -> list[Worker]:
        """Returns --workers new workers that have not mounted yet."""
        workers = [Worker(index, self.system, self.site.group, self.site.proxy_urls,
                          self.site.directory, self._arguments)
                   for index in range(self._arguments.workers)]
        self.workers += workers
        return workers

    def get_counters(self, workers: list[Worker]) -> dict[str, float]:
        """Returns cumulative counts. Only the mounts of `workers` count as clients."""
        counters = dict.fromkeys(
            (f"{role}_cpu_s" for role in ("client", "proxy", "replica", "origin", "network")), 0.0)
        client_roles = {worker.role for worker in workers}
        for role, seconds in self.site.group.get_cpu_seconds().items():
            if role in client_roles or not role.startswith("client"):
                counters[f"{role.partition('-')[0]}_cpu_s"] += seconds
        return {**counters, **self.site.network.get_counters(),
                "lan_requests": self.system.count_proxy_requests(self.site)}


@contextlib.contextmanager
def deploy_system(workspace: Workspace, system: System,
                  arguments: argparse.Namespace) -> Iterator[Deployment]:
    directory = workspace.make_directory("site")
    workspace.log_directory.mkdir(parents=True, exist_ok=True)
    log_directory = tempfile.mkdtemp(prefix=system.label.replace("/", "-") + "-",
                                     dir=workspace.log_directory)
    has_lan = arguments.lan_rtt_ms or arguments.lan_mbit
    with ProcessGroup(Path(log_directory)) as group:
        network = Network(group, workspace.tool, Link(arguments.wan_rtt_ms, arguments.wan_mbit),
                          Link(arguments.lan_rtt_ms, arguments.lan_mbit) if has_lan else None)
        deployment = Deployment(system, Site(group, network, directory, arguments.proxies),
                                arguments)
        system.start_servers(deployment.site)
        try:
            yield deployment
        finally:
            for worker in deployment.workers:
                worker.unmount()
    shutil.rmtree(directory)
