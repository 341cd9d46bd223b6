"""A local cluster in which every link is a relay and every node has its own disk and clock."""

import contextlib
import shutil
import threading
from dataclasses import dataclass
from pathlib import Path
from typing import Optional

from harness import run_zenith
from harness.cluster import repeat_option

from .administrator import GC_GRACE_S, SIGNING_KEY_FILES
from .auditor import Address, Auditor
from .events import EventLog, Route
from .host_faults import HostFaults, build_preload_library
from .nodes import Node, build_clock_library, mount_tmpfs, unmount_tmpfs
from .relay import LOOPBACK_HOST
from .relay_process import Link, RelayProcess
from .store_journal import JournaledRepository

AREA_COUNT = 2
REPLICA_COUNT = 3
LIFETIME_S = 5
SYNC_INTERVAL_S = 1
TAKEOVER_TIMEOUT_S = 4
WAN_ROUND_TRIP_S = 0.01


@dataclass(frozen=True)
class Site:
    """Mounts behind shared proxies. Mounts in a site without proxies contact the replicas."""

    name: str
    proxy_count: int
    switch_modes: tuple[str, ...]  # One mount for each.
    mount_options: tuple[str, ...] = ()
    proxy_options: tuple[str, ...] = ()


# A cache of this size holds the current revision, but must evict older ones.
SMALL_CACHE_OPTIONS = ("--cache-size", "8M")
SITES = (
    Site("a", 2, ("auto", "manual"), mount_options=("--peer-listen", f"{LOOPBACK_HOST}:0"),
         proxy_options=("--peer-threshold", "0")),
    Site("b", 1, ("auto",), mount_options=SMALL_CACHE_OPTIONS, proxy_options=SMALL_CACHE_OPTIONS),
    Site("c", 0, ("auto",)),
)


class Deployment(contextlib.ExitStack):
    """An origin, three replicas and SITES. Leaving the context removes all of it."""

    def __init__(self, directory: Path, log: EventLog) -> None:
        super().__init__()
        self.directory, self.log = directory, log
        self.keys = directory / "keys"
        self.trust_key = self.keys / "root.pub"
        self.nodes: dict[str, Node] = {}
        self.links: list[Link] = []
        self.auditors: dict[str, Auditor] = {}
        self.routes: list[Route] = []
        self.origin_url = ""  # As publishers reach it.
        self._clock_library = build_clock_library(directory)
        self.host_faults = HostFaults(directory)
        self.relays = RelayProcess()
        self.callback(self.relays.close)
        # It stays at revision 0 and never reaches a replica. Faults do not apply to it.
        self.stale_origin = self._create_node("stale-origin", "origin")

    def list_nodes(self, *roles: str) -> list[Node]:
        return [node for node in self.nodes.values() if node.role in roles]

    def list_links(self, name: str) -> list[Link]:
        return [link for link in self.links if name == link.callee or name in link.callers]

    def create_nodes(self, format_version: int = 2) -> None:
        origin = self._add_node("origin", "origin")
        replicas = [self._add_node(f"replica-{index}", "replica") for index in range(REPLICA_COUNT)]
        run_zenith("init", origin.data_directory, "--name", "history", "--keys", self.keys,
                   "--lifetime", f"{LIFETIME_S}s", "--format-version", format_version)
        run_zenith("key", "generate", self.keys / SIGNING_KEY_FILES[1])
        self.origin_url = self.add_links(["publisher"], [origin], 0.0)[0].url
        self._set_server_arguments(
            origin, *repeat_option("--key", [self.keys / name for name in SIGNING_KEY_FILES]),
            *repeat_option("--replica", self.add_links([origin.name], replicas, WAN_ROUND_TRIP_S)))
        shutil.copytree(origin.data_directory, self.stale_origin.data_directory)
        for replica in replicas:
            upstreams = [origin, *(sibling for sibling in replicas if sibling is not replica)]
            self._set_server_arguments(
                replica, "--trust", self.trust_key, "--sync-interval", f"{SYNC_INTERVAL_S}s",
                "--gc-interval", f"{GC_GRACE_S // 2}s", "--gc-grace", f"{GC_GRACE_S}s",
                *repeat_option(
                    "--upstream", self.add_links([replica.name], upstreams, WAN_ROUND_TRIP_S)))
        for site in SITES:
            self._add_site(site, replicas)

    def add_standby(self) -> None:
        """Gives both servers --standby. The first start of "origin" finds no other origin."""
        origin, standby = self.nodes["origin"], self._add_node("standby", "origin")
        self._set_server_arguments(standby, *origin.arguments[origin.arguments.index("--key"):])
        replica_names = [replica.name for replica in self.list_nodes("replica")]
        for node in (origin, standby):
            url = self.add_links(replica_names, [node], WAN_ROUND_TRIP_S)[0].url
            node.arguments += ["--standby", "--url", url, "--trust", str(self.trust_key),
                               "--takeover-timeout", f"{TAKEOVER_TIMEOUT_S}s"]
        self.origin_url += "," + self.add_links(["publisher"], [standby], 0.0)[0].url

    def start_servers(self) -> None:
        """Starts the servers, and the auditors of the origin and the replicas."""
        stop = threading.Event()
        self.callback(stop.set)
        self._start_stale_origin()
        library = build_preload_library("store_journal.c", self.directory)
        for node in self.list_nodes("origin", "replica"):
            self._add_auditor(node, library)
        for node in self.list_nodes("origin", "replica", "proxy"):
            node.start()
        for node in self.list_nodes("origin", "replica"):
            def get_address(node: Node = node) -> Optional[Address]:
                return (LOOPBACK_HOST, port) if (port := node.port) else None

            self.log.start_recorder(node.name, self.auditors[node.name].run, get_address, stop)

    def _add_auditor(self, node: Node, journal_library: Path) -> None:
        # On a tmpfs, so that a busy disk does not delay the server.
        journal_directory = self.directory / "journals" / node.name
        mount_tmpfs(journal_directory)
        self.callback(unmount_tmpfs, journal_directory)
        repository = JournaledRepository(node.data_directory, journal_directory, GC_GRACE_S)
        repository.extend_environment(journal_library, node.environment)
        self.auditors[node.name] = Auditor(node.name, node.role == "replica", repository,
                                           self.trust_key, AREA_COUNT, self.log)

    def _start_stale_origin(self) -> None:
        self._set_server_arguments(self.stale_origin, "--key", self.keys / SIGNING_KEY_FILES[0])
        # After one start, its directory no longer counts as a restored copy.
        self.stale_origin.start().shut_down(graceful=True)
        self.stale_origin.arguments += ["--replica", self.relays.add_link([], "no-replica").url]
        self.stale_origin.start()

    def _create_node(self, name: str, role: str) -> Node:
        node = Node(name, role, self.directory, self._clock_library, self.relays.set_node_port)
        self.callback(node.close)
        return node

    def _add_node(self, name: str, role: str) -> Node:
        self.nodes[name] = node = self._create_node(name, role)
        self.host_faults.extend_environment(name, node.environment)
        return node

    def add_links(self, callers: list[str], callees: list[Node],
                  round_trip_s: float) -> list[Link]:
        has_host_name = any(node.name in callers for node in self.list_nodes("proxy", "mount"))
        links = [self.relays.add_link(callers, callee.name, round_trip_s, has_host_name)
                 for callee in callees]
        self.links += links
        return links

    @staticmethod
    def _set_server_arguments(node: Node, *options: object) -> None:
        node.arguments = [node.role, str(node.data_directory), "--listen", f"{LOOPBACK_HOST}:0",
                          *map(str, options)]

    def _add_site(self, site: Site, replicas: list[Node]) -> None:
        proxies = [self._add_node(f"proxy-{site.name}{index}", "proxy")
                   for index in range(site.proxy_count)]
        mounts = [self._add_node(f"mount-{site.name}{index}", "mount")
                  for index in range(len(site.switch_modes))]
        wan_links = self.add_links(
            [node.name for node in proxies or mounts], replicas, WAN_ROUND_TRIP_S)
        sibling_links = self.add_links(
            [proxy.name for proxy in proxies], proxies if len(proxies) > 1 else [], 0.0)
        for proxy in proxies:
            self._set_server_arguments(
                proxy, *repeat_option("--allow", wan_links),
                *repeat_option("--sibling", sibling_links), *site.proxy_options)
        for mount, switch_mode in zip(mounts, site.switch_modes):
            mount.arguments = list(map(str, [
                "mount", ",".join(link.url for link in wan_links), mount.mountpoint, "--foreground",
                "--trust", self.trust_key, "--cache", mount.data_directory, "--switch", switch_mode,
                *repeat_option("--proxy", self.add_links([mount.name], proxies, 0.0)),
                *site.mount_options]))
            self.routes.append(Route(
                mount.name, [proxy.name for proxy in proxies], LIFETIME_S + SYNC_INTERVAL_S))
