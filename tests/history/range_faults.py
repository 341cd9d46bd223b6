"""Relay filters that damage the replies to requests for ranges of objects."""

import math
import random
import time
import urllib.parse
from typing import Callable

from .relay import Exchange, flip_random_bit

DELAY_S = 2.0
# Returns the whole object of an exchange. Raises OSError if it is not stored.
ObjectReader = Callable[[Exchange], bytes]


def is_range_reply(exchange: Exchange) -> bool:
    return exchange.is_object_request() and (
        exchange.status == 206 or "Zenith-Part" in exchange.reply_headers)


def get_object_path(exchange: Exchange) -> str:
    """Returns "objects/ab/cdef..."."""
    path = urllib.parse.urlsplit(exchange.target).path
    return path[path.index("objects/"):]


def corrupt_body(exchange: Exchange, content: bytes, generator: random.Random) -> None:
    exchange.reply_body = flip_random_bit(exchange.reply_body, generator)


def close_connection(exchange: Exchange, content: bytes, generator: random.Random) -> None:
    exchange.cut_offset = generator.randrange(len(exchange.reply_body))


def shorten_body(exchange: Exchange, content: bytes, generator: random.Random) -> None:
    """Unlike after close_connection, the body matches its Content-Length."""
    exchange.reply_body = exchange.reply_body[:generator.randrange(len(exchange.reply_body))]


def send_whole_object(exchange: Exchange, content: bytes, generator: random.Random) -> None:
    """HTTP allows this reply."""
    exchange.status, exchange.reply_body = 200, content
    for name in ("Content-Range", "Zenith-Part"):
        exchange.reply_headers.pop(name, None)


def send_whole_object_as_range(exchange: Exchange, content: bytes,
                               generator: random.Random) -> None:
    exchange.reply_body = content


def send_range_as_whole_object(exchange: Exchange, content: bytes,
                               generator: random.Random) -> None:
    send_whole_object(exchange, exchange.reply_body, generator)


def shift_body(exchange: Exchange, content: bytes, generator: random.Random) -> int:
    """Sends another range of the same size under the requested headers. Returns its offset."""
    size = len(exchange.reply_body)
    offset = generator.randint(0, len(content) - size)
    exchange.reply_body = content[offset:offset + size]
    return offset


def send_other_range(exchange: Exchange, content: bytes, generator: random.Random) -> None:
    """Like shift_body, but Content-Range describes the body."""
    offset = shift_body(exchange, content, generator)
    if exchange.status == 206:
        last_offset = offset + len(exchange.reply_body) - 1
        exchange.reply_headers["Content-Range"] = f"bytes {offset}-{last_offset}/{len(content)}"


def refuse_range(exchange: Exchange, content: bytes, generator: random.Random) -> None:
    exchange.status, exchange.reply_body = 416, b""
    exchange.reply_headers = {name: value for name, value in exchange.reply_headers.items()
                              if name == "Zenith-Proxy"}


def delay_reply(exchange: Exchange, content: bytes, generator: random.Random) -> None:
    """Lets a purge overtake the reply."""
    time.sleep(generator.uniform(0, DELAY_S))


RANGE_FAULTS = {function.__name__: function for function in (
    corrupt_body, close_connection, shorten_body, send_whole_object, send_whole_object_as_range,
    send_range_as_whole_object, shift_body, send_other_range, refuse_range, delay_reply)}


class RangeFault:
    """A reply filter that applies one of RANGE_FAULTS to a fraction of the range replies."""

    def __init__(self, kind: str, read_object: ObjectReader, seed: float = 0,
                 probability: float = 1.0, max_reply_count: float = math.inf) -> None:
        self._apply_fault = RANGE_FAULTS[kind]
        self._read_object = read_object
        self._generator = random.Random(seed)
        self._probability = probability
        self._max_reply_count = max_reply_count
        self.reply_count = 0

    def __call__(self, exchange: Exchange) -> None:
        if (not is_range_reply(exchange) or self.reply_count >= self._max_reply_count
                or self._generator.random() >= self._probability):
            return
        try:
            content = self._read_object(exchange)
        except FileNotFoundError:
            return  # A purge or `gc` has deleted the object.
        self.reply_count += 1
        self._apply_fault(exchange, content, self._generator)
