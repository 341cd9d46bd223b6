"""Fails whichever of the origin and its standby publishes, until the other has taken over."""

import contextlib
import http.client
import itertools
import json
import random
from typing import Callable, ContextManager, Iterator

from harness import wait_until

from .deployment import TAKEOVER_TIMEOUT_S, Deployment
from .events import Fault, get_time
from .injector import FaultInjector, fetch_path
from .nodes import Node
from .schedule import generate_takeover_rounds

TAKEOVER_FAULTS = ("kill", "pause", "empty_disk", "unreachable", "old_disk", "terminate")
# The replicas cannot fetch from the origin, which continues to commit for the publishers.
PARTIAL_PARTITION = "unreachable_from_replicas"
CONFIRMATIONS_PER_TAKEOVER = 10


def _has_status(node: Node, role: str, problem: str) -> bool:
    with contextlib.suppress(OSError, http.client.HTTPException):  # As during a demotion.
        status = json.loads(fetch_path(node, "/status"))
        return bool(status["role"] == role and status["problem"] == problem)
    return False


def _is_origin(node: Node) -> bool:
    return _has_status(node, "origin", "")


def _is_standby(node: Node) -> bool:
    return _has_status(node, "standby",
                       "this is a standby, which takes over once the origin is lost")


class TakeoverInjector:
    """Causes one takeover at a time."""

    def __init__(self, deployment: Deployment, injector: FaultInjector,
                 has_concurrent_faults: bool) -> None:
        self._deployment, self._injector = deployment, injector
        self._has_concurrent_faults = has_concurrent_faults

    def run_takeovers(self, takeover_count: int, generator: random.Random,
                      count_confirmations: Callable[[], int]) -> None:
        kinds = [*TAKEOVER_FAULTS, *[PARTIAL_PARTITION] * 2 * self._has_concurrent_faults]
        for kind in itertools.islice(itertools.cycle(generator.sample(kinds, len(kinds))),
                                     takeover_count):
            origin, standby = self._wait_for_roles()
            event = Fault(origin.name, kind, get_time(), 0.0)
            try:
                with self._make_fault_context(origin, kind, generator):
                    if self._has_concurrent_faults:
                        self._inject_concurrent_faults(origin, generator)
                    wait_until(lambda: _is_origin(standby), f"a takeover after {event}")
                    expected_count = count_confirmations() + CONFIRMATIONS_PER_TAKEOVER
                    wait_until(lambda: count_confirmations() >= expected_count,
                               f"confirmed publishes after {event}")
                    if self._has_concurrent_faults:
                        self._wait_for_voters()
                self._wait_for_roles()
            finally:
                event.end = get_time()
                self._deployment.log.append(event)

    def remove_standby(self) -> None:
        """Leaves the node "origin" as the only origin, whichever role it has."""
        deployment = self._deployment
        self._wait_for_roles()
        start = get_time()
        self._injector.stop_node(deployment.nodes.pop("standby"), graceful=True)
        deployment.auditors.pop("standby").record_stored_revisions()
        wait_until(lambda: _is_origin(deployment.nodes["origin"]), "the last takeover")
        deployment.log.append(Fault("standby", "terminate", start, get_time()))

    def _inject_concurrent_faults(self, origin: Node, generator: random.Random) -> None:
        """Runs a round on the other nodes, from a time between the failure and the takeover."""
        roles = {node.name: node.role for node in self._deployment.nodes.values()
                 if node is not origin}
        # Most rounds hit only the sites.
        plans = next(plans for plans in generate_takeover_rounds(generator.getrandbits(32), roles)
                     if sum(roles[plan.node] in ("origin", "replica") for plan in plans) >= 2)
        delay_s = generator.uniform(TAKEOVER_TIMEOUT_S / 2, TAKEOVER_TIMEOUT_S + 1)
        self._injector.run_round([plan._replace(delay_s=plan.delay_s + delay_s) for plan in plans])

    def _wait_for_voters(self) -> None:
        for replica in self._deployment.list_nodes("replica"):
            wait_until(lambda: json.loads(fetch_path(replica, "/status"))["voter"],
                       f"the admission of {replica.name}")

    def _wait_for_roles(self) -> tuple[Node, Node]:
        """Returns the origin and its standby."""
        pairs = list(itertools.permutations(self._deployment.list_nodes("origin")))
        roles: tuple[Node, Node] = wait_until(
            lambda: next((pair for pair in pairs if _is_origin(pair[0]) and _is_standby(pair[1])),
                         None), "an origin and a standby")
        return roles

    def _make_fault_context(self, node: Node, kind: str,
                            generator: random.Random) -> ContextManager[None]:
        if kind == "pause":
            return node.pause()
        if kind not in ("unreachable", PARTIAL_PARTITION):
            return self._stop_node(node, kind)
        # Both servers reach the replicas through the same links, as their --replica URLs are equal.
        links = [link for link in self._deployment.links if link.callee == node.name
                 and (kind == "unreachable" or "publisher" not in link.callers)]
        return self._deployment.relays.apply_fault("partition", node.name, links, generator, [])

    @contextlib.contextmanager
    def _stop_node(self, node: Node, kind: str) -> Iterator[None]:
        self._injector.stop_node(node, graceful=kind == "terminate")
        if kind == "empty_disk":
            node.erase_disk()
        elif kind == "old_disk":
            node.restore_snapshot()
        yield
        self._injector.start_node(node, kind.removesuffix("_disk") if "disk" in kind else "kept")
