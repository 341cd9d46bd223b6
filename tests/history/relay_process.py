"""The relays of a deployment, in processes where no auditor or publisher delays them."""

import contextlib
import itertools
import multiprocessing
import multiprocessing.managers
import os
import queue
import random
import sys
from dataclasses import dataclass
from pathlib import Path
from typing import ContextManager, Iterator, Optional

from .network_faults import apply_link_fault
from .relay import LOOPBACK_HOST, Relay

RELAY_NICENESS = -15
# One interpreter relays about 700 requests a second, which a run's bursts exceed.
PROCESS_COUNT = 4
MAX_FAULT_COUNT = 16

_link_locks: list[ContextManager[object]] = []


def _configure_process(link_locks: list[ContextManager[object]]) -> None:
    """The relays stand in for the network, which the load of the nodes must not slow down."""
    _link_locks[:] = link_locks
    # After this interval, a thread that waits for the interpreter lock loses its queue position.
    sys.setswitchinterval(1)
    os.setsid()  # With autogroups, the kernel shares the CPUs between sessions first.
    with contextlib.suppress(OSError):
        os.setpriority(os.PRIO_PROCESS, 0, RELAY_NICENESS)
        Path("/proc/self/autogroup").write_text(str(RELAY_NICENESS))


class _RelayTable:
    """The state of one relay process. A relay is identified by its port."""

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
                    old_manifests: list[bytes], lock_index: int) -> None:
        assert node not in self._faults, f"{node} already has a link fault"
        relays = [self._relays[port] for port in relay_ports]
        self._faults[node] = stack = contextlib.ExitStack()
        stack.enter_context(apply_link_fault(
            kind, node, relays, generator, old_manifests, _link_locks[lock_index]))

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
        context = multiprocessing.get_context("spawn")
        self._link_locks = [context.Lock() for _ in range(MAX_FAULT_COUNT)]
        self._free_lock_indexes: queue.SimpleQueue[int] = queue.SimpleQueue()
        for index in range(MAX_FAULT_COUNT):
            self._free_lock_indexes.put(index)
        self._managers = [_RelayManager(ctx=context) for _ in range(PROCESS_COUNT)]
        for manager in self._managers:
            manager.start(_configure_process, (self._link_locks,))
        self._tables: list[_RelayTable] = [
            getattr(manager, "create_table")() for manager in self._managers]
        self._next_tables = itertools.cycle(self._tables)

    def set_node_port(self, name: str, port: Optional[int]) -> None:
        for table in self._tables:
            table.set_node_port(name, port)

    def get_max_request_delay_s(self) -> float:
        return max(table.get_max_request_delay_s() for table in self._tables)

    def add_link(self, callers: list[str], callee: str, round_trip_s: float = 0.0,
                 has_host_name: bool = False) -> Link:
        table = next(self._next_tables)
        port, url = table.add_relay(callers, callee, round_trip_s, has_host_name)
        return Link(callers, callee, has_host_name, port, url, table)

    @contextlib.contextmanager
    def apply_fault(self, kind: str, node: str, links: list[Link], generator: random.Random,
                    old_manifests: list[bytes]) -> Iterator[None]:
        """Like `apply_link_fault`. A node has one such fault at a time."""
        with contextlib.ExitStack() as stack:
            lock_index = self._free_lock_indexes.get_nowait()
            stack.callback(self._free_lock_indexes.put, lock_index)
            for table in self._tables:
                ports = [link.server_port for link in links if link.table is table]
                table.start_fault(kind, node, ports, random.Random(generator.random()),
                                  list(old_manifests), lock_index)
                stack.callback(table.end_fault, node)
            yield

    def close(self) -> None:
        for manager in self._managers:
            manager.shutdown()
