"""An HTTP relay on one loopback link between two nodes, where network faults are injected."""

import _thread
import contextlib
import http.client
import http.server
import random
import socket
import struct
import threading
import time
import urllib.parse
from dataclasses import dataclass, field
from typing import Any, Callable, Optional

LOOPBACK_HOST = "127.0.0.1"
LOOPBACK_HOSTS = (LOOPBACK_HOST, "127.0.0.2")
THROTTLED_CHUNK_BYTES = 4096
UPSTREAM_TIMEOUT_S = 300
_TCP_INFO_LAST_DATA_RECEIVED = struct.Struct("52xI")  # tcpi_last_data_recv, in milliseconds.
_HOP_BY_HOP_HEADERS = frozenset(
    {"connection", "content-length", "expect", "keep-alive", "transfer-encoding"})


@dataclass
class Exchange:
    """A request and its reply. Filters change them in place."""

    method: str
    target: str
    request_headers: dict[str, str]
    request_body: bytes
    connection_time: float = 0.0  # When the caller connected, by time.monotonic.
    status: int = 0  # A request filter that sets this answers in place of the server.
    reply_headers: dict[str, str] = field(default_factory=dict)
    reply_body: bytes = b""
    # If set, only this many body bytes are sent; then `on_cut` runs and the connection closes.
    cut_offset: Optional[int] = None
    on_cut: Callable[[], object] = lambda: None
    # If set, it runs with the size of each chunk of the body before that is sent.
    throttle: Optional[Callable[[int], object]] = None

    def is_manifest_request(self) -> bool:
        return self.method == "GET" and urllib.parse.urlsplit(self.target).path == "/manifest"

    def is_object_request(self) -> bool:
        return self.method == "GET" and "/objects/" in self.target


# A filter may block, and may raise ConnectionError to close the caller's connection.
Filter = Callable[[Exchange], None]


class _RelayHandler(http.server.BaseHTTPRequestHandler):
    """Relays the requests of one connection over one connection to the callee."""

    protocol_version = "HTTP/1.1"
    disable_nagle_algorithm = True
    server: "Relay"
    _upstream: Optional[http.client.HTTPConnection] = None

    def setup(self) -> None:
        super().setup()
        self._connection_time = time.monotonic()

    def relay_request(self) -> None:
        if self.connection.getsockname()[0] != self.server.current_address:
            raise ConnectionResetError("the server has moved to another address")
        self.server.record_request_delay(self.connection)
        body_size = int(self.headers.get("Content-Length", 0))
        exchange = Exchange(self.command, self.path, _select_end_to_end(self.headers.items()),
                            self.rfile.read(body_size), self._connection_time)
        if len(exchange.request_body) != body_size:
            raise ConnectionError("the caller closed the connection inside the request body")
        for request_filter in list(self.server.request_filters):
            request_filter(exchange)
        time.sleep(self.server.round_trip_s / 2)
        if not exchange.status:
            self._forward(exchange)
        time.sleep(self.server.round_trip_s / 2)
        for reply_filter in list(self.server.reply_filters):
            reply_filter(exchange)
        self._send_reply(exchange)

    do_GET = do_HEAD = do_POST = do_PUT = do_DELETE = relay_request

    def finish(self) -> None:
        if self._upstream is not None:
            self._upstream.close()
        super().finish()

    def log_message(self, format: str, *args: Any) -> None:
        """Suppresses the access log."""

    def _forward(self, exchange: Exchange) -> None:
        """Like a network, also delivers a request that its caller has abandoned."""
        port = self.server.get_callee_port()
        if port is None:
            raise ConnectionRefusedError(f"{self.server.callee} is not running")
        if self._upstream is None or self._upstream.port != port:
            self._upstream = http.client.HTTPConnection(LOOPBACK_HOST, port, UPSTREAM_TIMEOUT_S)
        self._upstream.request(exchange.method, exchange.target, exchange.request_body or None,
                               {**exchange.request_headers,
                                "Connection": self.headers.get("Connection", "keep-alive")})
        self._relay_interim_replies(self._upstream.sock)
        reply = self._upstream.getresponse()
        exchange.status, exchange.reply_body = reply.status, reply.read()
        exchange.reply_headers = _select_end_to_end(reply.getheaders())
        if exchange.method == "HEAD":
            exchange.reply_headers["Content-Length"] = reply.getheader("Content-Length", "0")

    def _relay_interim_replies(self, upstream: socket.socket) -> None:
        """Passes on a proxy's progress reports, unless a fault applies to the replies."""
        prefix = b"HTTP/1.1 102"
        while upstream.recv(len(prefix), socket.MSG_PEEK) == prefix:
            with upstream.makefile("rb", buffering=0) as lines:
                reply = b""
                while not reply.endswith(b"\r\n\r\n") and (line := lines.readline()):
                    reply += line
            if not self.server.reply_filters:
                self.wfile.write(reply)

    def _send_reply(self, exchange: Exchange) -> None:
        self.send_response_only(exchange.status)
        headers = {"Content-Length": str(len(exchange.reply_body)), **exchange.reply_headers}
        for name, value in headers.items():
            self.send_header(name, value)
        self.end_headers()
        body = memoryview(exchange.reply_body)[:exchange.cut_offset]
        while exchange.throttle and body:
            chunk, body = body[:THROTTLED_CHUNK_BYTES], body[THROTTLED_CHUNK_BYTES:]
            exchange.throttle(len(chunk))
            self.wfile.write(chunk)
        self.wfile.write(body)
        if exchange.cut_offset is not None:
            exchange.on_cut()
            self.close_connection = True


def _select_end_to_end(headers: list[tuple[str, str]]) -> dict[str, str]:
    return {name: value for name, value in headers if name.lower() not in _HOP_BY_HOP_HEADERS}


class Relay:
    """Forwards every request from `callers` to `callee`, through lists of filters.

    Its URL stays the same when the callee restarts on another port. The filter lists may be
    changed from any thread; a change also applies to the replies of requests in flight.
    """

    def __init__(self, callers: list[str], callee: str,
                 get_callee_port: Callable[[], Optional[int]], round_trip_s: float = 0.0) -> None:
        self.callers, self.callee = callers, callee
        self.get_callee_port = get_callee_port
        self.round_trip_s = round_trip_s
        self.request_filters: list[Filter] = []
        self.reply_filters: list[Filter] = []
        self.current_address = LOOPBACK_HOST
        # The longest time from a request's arrival in the kernel until its filters ran.
        self.max_request_delay_s = 0.0
        self._listeners: list[socket.socket] = []
        self.server_port = self._start_listener(LOOPBACK_HOST, 0)
        self.url = f"http://{LOOPBACK_HOST}:{self.server_port}"

    def assign_host_name(self) -> None:
        """Puts a name in `url` that host_faults.c resolves, and listens on a second address."""
        self.url = f"http://link-{self.server_port}.history.test:{self.server_port}"
        self._start_listener(LOOPBACK_HOSTS[1], self.server_port)

    def set_address(self, address: str) -> None:
        self.current_address = address

    def record_request_delay(self, connection: socket.socket) -> None:
        (delay_ms,) = _TCP_INFO_LAST_DATA_RECEIVED.unpack(connection.getsockopt(
            socket.IPPROTO_TCP, socket.TCP_INFO, _TCP_INFO_LAST_DATA_RECEIVED.size))
        self.max_request_delay_s = max(self.max_request_delay_s, delay_ms / 1000)

    def _start_listener(self, host: str, port: int) -> int:
        listener = socket.create_server((host, port), backlog=socket.SOMAXCONN)
        self._listeners.append(listener)
        threading.Thread(target=self._accept_connections, args=(listener,), daemon=True).start()
        return int(listener.getsockname()[1])

    def _accept_connections(self, listener: socket.socket) -> None:
        with listener:
            while self._listeners:
                with contextlib.suppress(OSError):
                    # Unlike Thread.start, this does not wait until the new thread has run.
                    _thread.start_new_thread(self._handle_connection, listener.accept())

    def _handle_connection(self, connection: socket.socket, address: Any) -> None:
        # Faults cause network errors all the time.
        with connection, contextlib.suppress(OSError, http.client.HTTPException):
            try:
                _RelayHandler(connection, address, self)
            finally:
                connection.shutdown(socket.SHUT_WR)

    def close(self) -> None:
        listeners, self._listeners = self._listeners, []
        for listener in listeners:
            with contextlib.suppress(OSError):  # Its thread may have closed it.
                listener.shutdown(socket.SHUT_RDWR)


def flip_random_bit(data: bytes, generator: random.Random) -> bytes:
    if not data:
        return data
    changed = bytearray(data)
    changed[generator.randrange(len(data))] ^= 1 << generator.randrange(8)
    return bytes(changed)
