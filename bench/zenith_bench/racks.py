"""Racks of workers, each worker in a network namespace of its own behind a rate-limited link."""

from .network import WORKER_ADDRESS, Namespace, Network, create_namespace
from .processes import ProcessGroup, run_checked

# From the range that RFC 2544 reserves for benchmarks. Each rack has a /24.
SITE_PREFIX = "198.18"
MAX_RACK_SIZE = 254
# Without ARP, a frame is addressed to its sender's own address. The kernel's ARP table is global,
# and would overflow.
LINK_OPTIONS = "address 02:00:00:00:00:01 arp off up"
QUEUE_TIME = "20ms"


def run_script(namespace: Namespace, script: str) -> None:
    run_checked(namespace.wrap_command(["sh", "-ec", script]))


def connect_namespaces(parent: Namespace, child: Namespace, device: str, subnet: str,
                       mbit_per_s: float) -> None:
    """Routes `subnet` to `child`, whose end of the link is its default route `uplink`."""
    run_script(parent, f"ip link add name {device} type veth peer name uplink netns {child.pid}")
    for namespace, name, route in ((parent, device, subnet), (child, "uplink", "default")):
        run_script(namespace, f"""
            echo 1 >/proc/sys/net/ipv4/ip_forward
            ip link set dev {name} {LINK_OPTIONS}
            ip route add {route} dev {name}
            tc qdisc add dev {name} root tbf rate {mbit_per_s}mbit burst 128k latency {QUEUE_TIME}
        """)


class Racks:
    """The racks' uplinks meet in the workers' namespace of `network`."""

    def __init__(self, group: ProcessGroup, network: Network, worker_count: int, rack_size: int,
                 worker_mbit: float, oversubscription: float) -> None:
        self.worker_namespaces: list[Namespace] = []
        self._core = network.workers
        self._devices: list[str] = []
        run_script(network.proxies, f"ip route add {SITE_PREFIX}.0.0/16 via {WORKER_ADDRESS}")
        for index in range(worker_count):
            rack_index, slot = divmod(index, rack_size)
            if slot == 0:
                rack = create_namespace(group, f"rack-{rack_index}")
                self._devices.append(f"rack{rack_index}")
                connect_namespaces(self._core, rack, self._devices[-1],
                                   f"{SITE_PREFIX}.{rack_index}.0/24",
                                   worker_mbit * rack_size / oversubscription)
            address = f"{SITE_PREFIX}.{rack_index}.{slot + 1}"
            worker = create_namespace(group, f"worker-{index}")
            connect_namespaces(rack, worker, f"worker{slot}", address, worker_mbit)
            run_script(worker, f"ip address add {address} dev uplink")
            self.worker_namespaces.append(worker)

    def count_downloaded_bytes(self) -> int:
        return sum(worker.get_received_bytes("uplink") for worker in self.worker_namespaces)

    def count_uplink_bytes(self) -> int:
        """Returns the bytes that have left a rack, requests to the proxies included."""
        return sum(map(self._core.get_received_bytes, self._devices))
