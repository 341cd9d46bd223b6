"""The nodes of a run: an origin, two replicas, three sibling proxies and mounts with peers."""

import collections
import dataclasses
import random
import subprocess
from pathlib import Path
from typing import Optional

from harness import ZENITH_BINARY, Cluster, Mount, Server, wait_until
from harness.cluster import repeat_option, sum_metric
from harness.csi import Plugin
from harness.processes import Process

from ..range_faults import get_object_path
from ..relay import Exchange, Relay

SITE_NAME = "site"
PROXY_COUNT = 3
# From 50 ms, workers claim blocks before they fetch them.
LAN_ROUND_TRIP_S = 0.06
# From 25 ms, a proxy fetches a reader's range before its pack.
WAN_ROUND_TRIP_S = 0.03
REPORT_OPTIONS = [f"--site={SITE_NAME}", "--report-interval=200ms"]
COUNTED_METRICS = (
    "zenith_proxy_part_fetches_total", "zenith_proxy_rejected_packs_total",
    "zenith_proxy_sibling_fetches_total", "zenith_proxy_denied_blocks_total",
    "zenith_proxy_peer_claims_total", "zenith_proxy_live_segments_total",
    "zenith_proxy_pushed_bytes_total", "zenith_peer_downloaded_bytes_total",
    "zenith_fetch_verification_failures_total",
)


@dataclasses.dataclass
class RunOptions:
    seed: int
    directory: Path
    faults: list[tuple[str, str]]  # Pairs of a role and a kind; see injector.py.
    mount_count: int = 5
    runs_gc: bool = True  # With a retention of seconds, so that it overtakes slow jobs.
    # Nodes of `old_roles` run this program. Without roles, one replica does, and each proxy and
    # mount selects one of the two programs at every start.
    old_binary: Optional[Path] = None
    old_roles: tuple[str, ...] = ()


class Site:
    """Every request to a replica or proxy passes a relay, also those between siblings."""

    def __init__(self, options: RunOptions) -> None:
        self.options = options
        init_options = ["--format-version=1"] if options.old_binary else []
        self.cluster = Cluster(options.directory, *init_options)
        self.relays: dict[Process, Relay] = {}
        self.plugin: Optional[Plugin] = None
        self.counters: collections.Counter[str] = collections.Counter()
        self.worker_options: list[str] = []
        self.replica_urls = ""

    def start_servers(self) -> None:
        cluster = self.cluster
        cluster.start_origin(*["--allow-unverified-replicas"] * bool(self.options.old_binary),
                             replica_count=2)
        for replica in cluster.replicas:
            if "replica" in self.options.old_roles or (
                    self._mixes_versions() and replica is cluster.replicas[0]):
                replica.binary = str(self.options.old_binary)
                replica.restart()
        wan_relays = [self._start_relay(replica, WAN_ROUND_TRIP_S) for replica in cluster.replicas]
        self.replica_urls = ",".join(relay.url for relay in wan_relays)
        options = [*repeat_option("--allow", wan_relays), "--trust", cluster.trust_key,
                   "--cache-size=96M", "--push-budget=1T", "--peer-threshold=0", "--no-warm-up",
                   "--threads=2"]
        cluster.proxies += [Server("proxy", cluster.directory / f"proxy{index}", options)
                            for index in range(PROXY_COUNT)]
        lan_relays = [self._start_relay(proxy, LAN_ROUND_TRIP_S) for proxy in cluster.proxies]
        self.worker_options = ["--trust", str(cluster.trust_key),
                               *repeat_option("--proxy", lan_relays)]
        for index, proxy in enumerate(cluster.proxies):
            proxy.arguments += repeat_option("--sibling", lan_relays)
            self.start_node(proxy, random.Random(index))

    def start_mounts(self) -> None:
        """The first two mounts share one cache."""
        cluster = self.cluster
        for index in range(self.options.mount_count):
            options = [*self.worker_options, "--peer-listen=127.0.0.1:0", "--cache-size=32M",
                       "--poll-time=0"]
            cache_directory = cluster.directory / f"mount{max(index, 1)}.cache"
            cluster.mounts.append(Mount(cluster.directory / f"mount{index}",
                                        [self.replica_urls], options, cache_directory))
            self.start_node(cluster.mounts[-1], random.Random(index))
        (cluster.directory / "pods").mkdir()
        self.plugin = Plugin(cluster.directory / "pods", cluster.directory)

    def _mixes_versions(self) -> bool:
        return bool(self.options.old_binary) and not self.options.old_roles

    def _start_relay(self, server: Server, round_trip_s: float) -> Relay:
        self.relays[server] = Relay([], get_name(server), lambda: server.port, round_trip_s)
        return self.relays[server]

    def start_node(self, node: Process, generator: random.Random) -> None:
        """Repeats the start of a mount that reaches no replica."""
        def try_start() -> bool:
            try:
                return bool(node.start())
            except AssertionError:
                if role != "mount":
                    raise
                node.kill()
                return False

        role = node.arguments[0]
        if role in ("proxy", "mount"):
            is_old = role in self.options.old_roles or (
                self._mixes_versions() and generator.random() < 0.5)
            node.binary = str(self.options.old_binary) if is_old else ZENITH_BINARY
            node.arguments = [word for word in node.arguments if word not in REPORT_OPTIONS]
            node.arguments += REPORT_OPTIONS if role == "proxy" and not is_old else []
        wait_until(try_start, f"the start of {get_name(node)}")

    def read_object(self, exchange: Exchange) -> bytes:
        return (self.cluster.origin.directory / get_object_path(exchange)).read_bytes()

    def count_metrics(self, node: Process) -> None:
        """Adds the metrics of a proxy or mount to `counters`. Call it before the node ends."""
        if isinstance(node, Mount):
            text = subprocess.run([node.binary, "status", node.path, "--metrics"],
                                  capture_output=True, text=True).stdout
        else:
            text = node.fetch("metrics").decode()
        self.counters.update({name: int(sum_metric(text, name)) for name in COUNTED_METRICS})

    def list_nodes(self) -> list[Process]:
        cluster = self.cluster
        return [cluster.origin, *cluster.replicas, *cluster.proxies, *cluster.mounts]

    def close(self) -> None:
        if self.plugin:
            self.plugin.stop()
        for node in filter(None, self.list_nodes()):
            node.kill()
        for relay in self.relays.values():
            relay.close()


def get_name(node: Process) -> str:
    return node.log_path.stem
