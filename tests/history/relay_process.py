"""The relays of a deployment, in a process where no auditor or publisher delays them."""

import contextlib
import multiprocessing
import multiprocessing.managers
import os
import random
from dataclasses import dataclass
from pathlib import Path
from typing import Iterator, Optional

from .network_faults import apply_link_fault
from .relay import LOOPBACK_HOST, Relay

RELAY_NICENESS = -15


def _configure_scheduling() -> None:
    """The relays stand in for the network, which the load of the nodes must not slow down."""
    os.setsid()  # With autogroups, the kernel shares the CPUs between sessions first.
    with contextlib.suppress(OSError):
        os.setpriority(os.PRIO_PROCESS, 0, RELAY_NICENESS)
        Path("/proc/self/autogroup").write_text(str(RELAY_NICENESS))


class _RelayTable:
    """The state of the relay process. A relay is identified by its port."""

    def __init__(self) -> None:
        self._relays: dict[int, Relay] = {}
        self._targets: dict[int, Optional[str]] = {}
        self._node_ports: dict[Optional[str], Optional[int]] = {}
        self._faults: dict[str, contextlib.ExitStack] = {}

    def add_relay(self, callers: list[str], callee: str, round_trip_s: float,
                  has_host_name: bool) -> tuple[int, str]:
        relay: Relay = Relay(
            callers, callee, lambda: self._node_ports.get(self._targets[relay.server_port]),
            round_trip_s)
        if has_host_name:
            relay.assign_host_name()
        self._relays[relay.server_port], self._targets[relay.server_port] = relay, callee
        return relay.server_port, relay.url

    def set_node_port(self, name: str, port: Optional[int]) -> None:
        self._node_ports[name] = port

    def set_target(self, relay_port: int, name: Optional[str]) -> None:
        self._targets[relay_port] = name

    def set_address(self, relay_port: int, address: str) -> None:
        self._relays[relay_port].set_address(address)

    def start_fault(self, kind: str, node: str, relay_ports: list[int], generator: random.Random,
                    old_manifests: list[bytes]) -> None:
        assert node not in self._faults, f"{node} already has a link fault"
        relays = [self._relays[port] for port in relay_ports]
        self._faults[node] = stack = contextlib.ExitStack()
        stack.enter_context(apply_link_fault(kind, node, relays, generator, old_manifests))

    def end_fault(self, node: str) -> None:
        self._faults.pop(node).close()

    def get_max_request_delay_s(self) -> float:
        return max((relay.max_request_delay_s for relay in self._relays.values()), default=0.0)


class _RelayManager(multiprocessing.managers.BaseManager):
    pass


_RelayManager.register("create_table", _RelayTable)


@dataclass
class Link:
    """The handle of one relay."""

    callers: list[str]
    callee: str
    has_host_name: bool
    server_port: int
    url: str
    table: _RelayTable
    current_address: str = LOOPBACK_HOST

    def set_target(self, name: Optional[str]) -> None:
        """Forwards to the node `name`, which is at first `callee`. None refuses all requests."""
        self.table.set_target(self.server_port, name)

    def set_address(self, address: str) -> None:
        self.current_address = address
        self.table.set_address(self.server_port, address)


class RelayProcess:
    """Thread-safe. Every call has taken effect in the relays when it returns."""

    def __init__(self) -> None:
        self._manager = _RelayManager(ctx=multiprocessing.get_context("spawn"))
        self._manager.start(_configure_scheduling)
        self._table: _RelayTable = getattr(self._manager, "create_table")()
        self.set_node_port = self._table.set_node_port
        self.get_max_request_delay_s = self._table.get_max_request_delay_s

    def add_link(self, callers: list[str], callee: str, round_trip_s: float = 0.0,
                 has_host_name: bool = False) -> Link:
        port, url = self._table.add_relay(callers, callee, round_trip_s, has_host_name)
        return Link(callers, callee, has_host_name, port, url, self._table)

    @contextlib.contextmanager
    def apply_fault(self, kind: str, node: str, links: list[Link], generator: random.Random,
                    old_manifests: list[bytes]) -> Iterator[None]:
        """Like `apply_link_fault`. A node has one such fault at a time."""
        self._table.start_fault(
            kind, node, [link.server_port for link in links], generator, list(old_manifests))
        try:
            yield
        finally:
            self._table.end_fault(node)

    def close(self) -> None:
        self._manager.shutdown()
