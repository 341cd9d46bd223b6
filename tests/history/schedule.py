"""The sequence of faults, as a pure function of a seed."""

import random
from typing import Iterator, NamedTuple

from .network_faults import LINK_FAULTS

NODE_FAULTS = ("kill", "terminate", "pause", "old_disk", "empty_disk", "damaged_disk", "full_disk",
               "hung_disk", "clock_jump")
SERVER_FAULT_CASES = [("origin", "fewer_replicas"), ("replica", "stale_origin"),
                      ("replica", "address_change"), ("proxy", "address_change")]
DATA_LOSS_FAULTS = frozenset({"old_disk", "empty_disk", "damaged_disk", "fewer_replicas"})
# A confirmed publish is on the origin and two of three replicas, so two of them may lose data.
CONCURRENT_DATA_LOSS_COUNT_MAX = 2
CONCURRENT_FAULT_COUNT_MAX = 4
SHORT_DURATION_RANGE_S = (0.1, 1.5)
LONG_DURATION_RANGE_S = (4.0, 15.0)  # Longer than the manifest lifetime and request timeouts.
TAKEOVER_LONG_FAULT_PROBABILITY = 0.3


class PlannedFault(NamedTuple):
    node: str
    kind: str
    delay_s: float  # From the start of its round.
    duration_s: float
    seed: int


def list_fault_cases(roles: set[str]) -> list[tuple[str, str]]:
    """Returns every (role, kind) pair that a schedule contains."""
    cases = [(role, kind) for role in sorted(roles) for kind in (*NODE_FAULTS, *LINK_FAULTS)]
    cases += SERVER_FAULT_CASES
    return cases + [("mount", "worker_kill"), ("mount", "worker_kill"), ("mount", "reload")]


def generate_takeover_rounds(seed: int,
                             roles_by_node: dict[str, str]) -> Iterator[list[PlannedFault]]:
    """Like `generate_rounds`, with only the faults under which a standby must take over unaided.

    It needs a majority of voters, so a round restarts at most one replica.
    """
    for plans in generate_rounds(seed, roles_by_node, TAKEOVER_LONG_FAULT_PROBABILITY):
        plans = [plan for plan in plans if plan.kind not in ("fewer_replicas", "stale_origin")]
        restarts = [plan for plan in plans if roles_by_node[plan.node] == "replica"
                    and plan.kind in ("kill", "terminate", *DATA_LOSS_FAULTS)]
        if plans and len(restarts) <= 1:
            yield plans


def generate_rounds(seed: int, roles_by_node: dict[str, str],
                    long_fault_probability: float) -> Iterator[list[PlannedFault]]:
    """Yields sets of concurrent faults on distinct nodes, without end.

    The cases are drawn from successive shuffles of `list_fault_cases`, so that each occurs about
    equally often.
    """
    generator = random.Random(seed)
    cases = list_fault_cases(set(roles_by_node.values()))
    pending: list[tuple[str, str]] = []
    while True:
        pending = pending or generator.sample(cases, len(cases))
        fault_count = generator.randint(2, CONCURRENT_FAULT_COUNT_MAX)
        is_long = generator.random() < long_fault_probability
        faults: list[PlannedFault] = []
        data_loss_count = 0
        for role, kind in list(pending):
            free_nodes = [node for node, node_role in roles_by_node.items()
                          if node_role == role and all(fault.node != node for fault in faults)]
            loses_data = role in ("origin", "replica") and kind in DATA_LOSS_FAULTS
            if (len(faults) == fault_count or not free_nodes
                    or data_loss_count + loses_data > CONCURRENT_DATA_LOSS_COUNT_MAX):
                continue
            pending.remove((role, kind))
            data_loss_count += loses_data
            duration_s = generator.uniform(
                *(LONG_DURATION_RANGE_S if is_long else SHORT_DURATION_RANGE_S))
            faults.append(PlannedFault(generator.choice(free_nodes), kind,
                                       generator.uniform(0, 0.5), duration_s,
                                       generator.getrandbits(32)))
        yield faults
