"""Network namespaces joined by delay lines: workers --LAN-- proxies --WAN-- servers."""

import collections
import dataclasses
import os
import re
from pathlib import Path

from .processes import Command, ProcessGroup, read_process_file, run_checked

# From the range that RFC 5737 reserves for documentation. The namespaces have no other routes.
SERVER_ADDRESS = "192.0.2.1"
PROXY_WAN_ADDRESS = "192.0.2.2"
PROXY_LAN_ADDRESS = "192.0.2.3"
WORKER_ADDRESS = "192.0.2.4"


@dataclasses.dataclass(frozen=True)
class Link:
    round_trip_ms: float
    mbit_per_s: float


class Namespace:
    """A network namespace, identified by a process in it."""

    def __init__(self, pid: int) -> None:
        self.pid = pid
        self.path = f"/proc/{pid}/ns/net"

    def wrap_command(self, command: Command) -> Command:
        return ["nsenter", f"--net={self.path}", *command]

    def fetch_text(self, url: str) -> str:
        return run_checked(self.wrap_command(["curl", "-sSf", "--noproxy", "*", "-m", "10", url]))

    def get_received_bytes(self, device: str) -> int:
        for line in read_process_file(self.pid, "net/dev").splitlines():
            name, _, counters = line.partition(":")
            if name.strip() == device:
                return int(counters.split()[0])
        return 0


def create_namespace(group: ProcessGroup, name: str) -> Namespace:
    script = "ip link set lo up && echo ready && exec sleep infinity"
    return Namespace(group.start_server(f"network-{name}",
                                        ["unshare", "--net", "sh", "-c", script], "ready").pid)


def connect_namespaces(group: ProcessGroup, tool: Path, device: str, link: Link,
                       *ends: tuple[Namespace, str]) -> None:
    """Starts a delay line with the role network-`device` between two namespaces and addresses."""
    options = [word for namespace, address in ends
               for word in ("--namespace", namespace.path, "--address", address)]
    group.start_server(f"network-{device}", [
        tool, "delay-line", "--device", device, "--rtt-ms", str(link.round_trip_ms),
        "--mbit", str(link.mbit_per_s), "--log-requests", *options], "ready")


class Network:
    """The calling process is on the workers' side. Without `lan`, so are the proxies."""

    def __init__(self, group: ProcessGroup, tool: Path, wan: Link, lan: Link | None) -> None:
        self._group = group
        self.workers = Namespace(os.getpid())
        self.servers = create_namespace(group, "servers")
        self.proxies = create_namespace(group, "proxies") if lan else self.workers
        self.proxy_address = PROXY_LAN_ADDRESS if lan else "127.0.0.1"
        connect_namespaces(group, tool, "wan0", wan, (self.proxies, PROXY_WAN_ADDRESS),
                           (self.servers, SERVER_ADDRESS))
        if lan:
            connect_namespaces(group, tool, "lan0", lan, (self.workers, WORKER_ADDRESS),
                               (self.proxies, PROXY_LAN_ADDRESS))

    def get_wan_requests(self) -> list[str]:
        """Returns the request target of each HTTP request without a range that crossed the WAN."""
        lines = self._group.read_log("network-wan0").splitlines()
        return [fields[2] for fields in map(str.split, lines) if len(fields) == 4]

    def get_wan_ranges(self) -> list[tuple[str, int]]:
        """Returns the request target and the size of each range that was requested over the WAN."""
        matches = re.findall(r"(\S+) HTTP/1.1 bytes=(\d+)-(\d+)",
                             self._group.read_log("network-wan0"))
        return [(target, int(last) - int(first) + 1) for target, first, last in matches]

    def get_counters(self) -> dict[str, float]:
        """Returns cumulative counts. Bytes are measured at the IP layer."""
        targets = self.get_wan_requests()
        objects = collections.Counter(target for target in targets
                                      if "/objects/" in target or "/data/" in target)
        return {"wan_requests": len(targets) + len(self.get_wan_ranges()),
                "wan_object_requests": objects.total(),
                "wan_distinct_objects": len(objects),
                "wan_bytes": self.proxies.get_received_bytes("wan0"),
                "lan_bytes": sum(map(self.workers.get_received_bytes, ("lo", "lan0")))}
