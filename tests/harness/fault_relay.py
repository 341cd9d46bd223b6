"""An HTTP relay to one server, through which a test injects faults."""

import http.client
import threading
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

# In the envelope of docs/publish-protocol.md, the type follows the version and the signer's key.
REQUEST_TYPE_OFFSET = len(b"zenith-publish\n") + 1 + 32
QUERY_REQUEST_TYPE = 2
UPLOAD_REQUEST_TYPE = 3
COMMIT_REQUEST_TYPE = 4
ABORT_REQUEST_TYPE = 5
PURGE_REQUEST_TYPE = 8
CONFIRM_REQUEST_TYPE = 10


class RelayHandler(BaseHTTPRequestHandler):
    def do_GET(self):
        relay = self.server
        # A request that bypasses caches, or names ranges, is still a request for the same file.
        path = self.path.partition("?unique=")[0].partition("?ranges=")[0]
        relay.paths.append(path)
        relay.targets.append(self.path)
        request_body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
        connection = http.client.HTTPConnection("127.0.0.1", relay.target_port, timeout=120)

        def forward():
            connection.request(self.command, self.path, request_body, dict(self.headers))
            return connection.getresponse()

        try:
            if relay.is_cut:
                return
            response = relay.intercept(request_body, forward)
            status, body = relay.rewrite(path, response.status, response.read())
            if relay.is_cut:
                return
            self.send_response(status)
            self.send_header("Connection", "close")
            for name, value in response.getheaders():
                if name.lower() == "connection":
                    continue
                if name.startswith("Zenith-") and relay.drops_zenith_headers:
                    continue
                is_length = name.lower() == "content-length"
                self.send_header(name, max(int(value), len(body)) if is_length else value)
            self.end_headers()
            self.wfile.write(body)
        except (OSError, http.client.HTTPException):
            pass
        finally:
            connection.close()
            self.close_connection = True

    do_POST = do_GET

    def log_message(self, *_):
        pass


class FaultRelay(ThreadingHTTPServer):
    """Set is_cut to drop everything, or rewrite(path, status, body) -> (status, body).

    A body that is shorter than the server's is sent as a truncated response.
    intercept(request_body, forward) returns the response of forward(), or raises OSError.
    """

    request_queue_size = 256
    block_on_close = False

    def __init__(self, target_port):
        super().__init__(("127.0.0.1", 0), RelayHandler)
        self.target_port = target_port
        self.url = f"http://127.0.0.1:{self.server_port}"
        self.paths = []
        self.targets = []  # The paths with their queries.
        self.is_cut = False
        self.drops_zenith_headers = False
        self.rewrite = lambda path, status, body: (status, body)
        self.intercept = lambda request_body, forward: forward()
        threading.Thread(target=self.serve_forever, args=(0.05,), daemon=True).start()

    def intercept_once(self, request_type, handle_request):
        """Gives the first publish request of `request_type` to handle_request(forward).

        Returns a function that tells whether there was such a request.
        """
        first_request_lock = threading.Lock()

        def intercept(request_body, forward):
            has_type = request_body[REQUEST_TYPE_OFFSET:][:1] == bytes([request_type])
            if has_type and first_request_lock.acquire(blocking=False):
                return handle_request(forward)
            return forward()

        self.intercept = intercept
        return first_request_lock.locked

    def __exit__(self, *_):
        self.shutdown()
        self.server_close()
