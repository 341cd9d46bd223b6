"""Faults on the links of one node. Each function returns the filters to install on each link."""

import contextlib
import random
import threading
import time
from dataclasses import dataclass, field
from typing import Callable, ContextManager, Iterator, Optional

from .relay import Exchange, Filter, Relay, flip_random_bit
from .signed_format import forge_manifest

LATE_REPLY_RANGE_S = (0.1, 0.4)
SLOW_SERVER_DELAY_RANGE_S = (0.5, 4.0)
SLOW_LINK_BYTES_PER_S = 50_000
# A worker verifies a larger body on a thread pool, if another transfer is active.
LARGE_REPLY_BYTES = 192 << 10
LARGE_REPLY_CORRUPTION_PROBABILITY = 0.75
FilterPlacement = tuple[list[Filter], Filter]


@dataclass
class LinkFault:
    """The state of one fault on the links of `node`; its methods are the filters."""

    node: str
    generator: random.Random
    old_manifests: list[bytes]
    healed: threading.Event
    link_lock: ContextManager[object]
    start_time: float = field(default_factory=time.monotonic)

    def hold_message(self, exchange: Exchange) -> None:
        """Loses packets: after the heal, TCP either delivers the message late or has given up."""
        self.healed.wait()
        if self.generator.random() < 0.5:
            raise ConnectionResetError("the connection timed out during the partition")

    def delay_reply(self, exchange: Exchange) -> None:
        self.healed.wait(self.generator.uniform(*LATE_REPLY_RANGE_S))

    def share_slow_link(self, exchange: Exchange) -> None:
        def transmit(size: int) -> None:
            with self.link_lock:
                self.healed.wait(size / SLOW_LINK_BYTES_PER_S)

        transmit(len(exchange.request_body))
        exchange.throttle = transmit

    def delay_request(self, exchange: Exchange) -> None:
        self.healed.wait(self.generator.uniform(*SLOW_SERVER_DELAY_RANGE_S))

    def hold_object_request(self, exchange: Exchange) -> None:
        if exchange.is_object_request():
            self.healed.wait()

    def drop_old_connection(self, exchange: Exchange) -> None:
        """Acts as a firewall that has lost its state: only new connections work."""
        if exchange.connection_time < self.start_time:
            self.healed.wait()
            raise ConnectionResetError("the firewall has dropped the connection")

    def corrupt_reply(self, exchange: Exchange) -> None:
        exchange.reply_body = flip_random_bit(exchange.reply_body, self.generator)

    def corrupt_large_reply(self, exchange: Exchange) -> None:
        """Delays large replies so that they overlap. Catalogs pass, so readers reach the files."""
        if len(exchange.reply_body) > LARGE_REPLY_BYTES:
            self.delay_reply(exchange)
            if self.generator.random() < LARGE_REPLY_CORRUPTION_PROBABILITY:
                self.corrupt_reply(exchange)

    def corrupt_request(self, exchange: Exchange) -> None:
        if self.generator.random() < 0.3:
            exchange.request_body = flip_random_bit(exchange.request_body, self.generator)

    def truncate_reply(self, exchange: Exchange) -> None:
        """Cuts the body, with either the original or a matching Content-Length."""
        offset = self.generator.randint(0, max(0, len(exchange.reply_body) - 1))
        if self.generator.random() < 0.5:
            exchange.cut_offset = offset
        else:
            exchange.reply_body = exchange.reply_body[:offset]

    def stall_reply(self, exchange: Exchange) -> None:
        exchange.cut_offset = len(exchange.reply_body) // 2
        exchange.on_cut = self.healed.wait

    def replace_with_error(self, exchange: Exchange) -> None:
        exchange.status = self.generator.choice((403, 404, 500, 503))
        exchange.reply_headers, exchange.reply_body = {}, b"injected error\n"

    def replay_manifest(self, exchange: Exchange) -> None:
        if exchange.is_manifest_request() and exchange.status == 200 and self.old_manifests:
            exchange.reply_body = self.generator.choice(self.old_manifests)

    def sign_with_wrong_key(self, exchange: Exchange) -> None:
        if exchange.is_manifest_request() and exchange.status == 200:
            exchange.reply_body = forge_manifest(exchange.reply_body, self.generator)

    def drop_inbound(self, link: Relay) -> list[FilterPlacement]:
        inbound = link.request_filters if link.callee == self.node else link.reply_filters
        return [(inbound, self.hold_message)]

    def drop_outbound(self, link: Relay) -> list[FilterPlacement]:
        outbound = link.reply_filters if link.callee == self.node else link.request_filters
        return [(outbound, self.hold_message)]


LINK_FAULTS: dict[str, Callable[[LinkFault, Relay], list[FilterPlacement]]] = {
    "partition": lambda fault, link: fault.drop_inbound(link) + fault.drop_outbound(link),
    "inbound_partition": LinkFault.drop_inbound,
    "outbound_partition": LinkFault.drop_outbound,
    "corrupt_reply": lambda fault, link: [(link.reply_filters, fault.corrupt_reply),
                                          (link.request_filters, fault.corrupt_request)],
    "corrupt_large_reply": lambda fault, link: [(link.reply_filters, fault.corrupt_large_reply)],
    "truncated_reply": lambda fault, link: [(link.reply_filters, fault.truncate_reply)],
    "late_reply": lambda fault, link: [(link.reply_filters, fault.delay_reply)],
    "slow_link": lambda fault, link: [(link.request_filters, fault.share_slow_link)],
    "slow_server": lambda fault, link: [(link.request_filters, fault.delay_request)],
    "half_dead_server": lambda fault, link: [(link.request_filters, fault.hold_object_request)],
    "dropped_connections": lambda fault, link: [(link.request_filters, fault.drop_old_connection)],
    "stalled_reply": lambda fault, link: [(link.reply_filters, fault.stall_reply)],
    "error_reply": lambda fault, link: [(link.reply_filters, fault.replace_with_error)],
    "replayed_manifest": lambda fault, link: [(link.reply_filters, fault.replay_manifest)],
    "wrong_key": lambda fault, link: [(link.reply_filters, fault.sign_with_wrong_key)],
}


@contextlib.contextmanager
def apply_link_fault(kind: str, node: str, links: list[Relay], generator: random.Random,
                     old_manifests: list[bytes],
                     link_lock: Optional[ContextManager[object]] = None) -> Iterator[None]:
    """Applies the fault `kind` of `node` to `links` for the duration of the context.

    Processes that apply one fault to different links share `link_lock`, and so its bandwidth.
    """
    fault = LinkFault(node, generator, old_manifests, threading.Event(),
                      link_lock or threading.Lock())
    placements = [placement for link in links for placement in LINK_FAULTS[kind](fault, link)]
    for filters, link_filter in placements:
        filters.append(link_filter)
    try:
        yield
    finally:
        for filters, link_filter in placements:
            filters.remove(link_filter)
        fault.healed.set()
