"""A static web server for a repository directory that counts requests and can misbehave."""

import collections
import contextlib
import http.server
import threading
import time
import urllib.parse


class CountingServer(contextlib.AbstractContextManager):
    def __init__(self, directory, manifest_max_age=2):
        self.request_counts = collections.Counter()
        self.request_targets = set()  # The paths with their queries.
        self.object_delay_seconds = 0
        self.closes_object_requests = False  # Without a response, after the delay.
        self.paths_to_corrupt_once = set()
        lock = threading.Lock()
        server = self

        class Handler(http.server.BaseHTTPRequestHandler):
            protocol_version = "HTTP/1.1"

            def do_GET(self):
                path = urllib.parse.urlsplit(self.path).path
                with lock:
                    if self.command == "GET":
                        server.request_counts[path] += 1
                        server.request_targets.add(self.path)
                if not (directory / path[1:]).is_file():
                    return self.send_error(404)
                body = (directory / path[1:]).read_bytes()
                is_object = path.startswith("/objects/")
                time.sleep(server.object_delay_seconds if is_object else 0)
                if is_object and server.closes_object_requests:
                    self.close_connection = True
                    return
                if self.command == "GET" and path in server.paths_to_corrupt_once:
                    server.paths_to_corrupt_once.discard(path)
                    body = bytes(len(body))
                self.send_response(200)
                max_age = 31536000 if is_object else manifest_max_age
                self.send_header("Cache-Control", f"public, max-age={max_age}")
                self.send_header("Content-Length", str(len(body)))
                self.end_headers()
                if self.command == "GET":
                    self.wfile.write(body)

            do_HEAD = do_GET

            def log_message(self, *arguments):
                pass

        class HttpServer(http.server.ThreadingHTTPServer):
            request_queue_size = 512

        self._server = HttpServer(("127.0.0.1", 0), Handler)
        self.port = self._server.server_port
        self.url = f"http://127.0.0.1:{self.port}"
        threading.Thread(target=self._server.serve_forever, daemon=True).start()

    def __exit__(self, *exception):
        self._server.shutdown()
        self._server.server_close()

    def get_object_request_counts(self):
        return {path: count for path, count in self.request_counts.items() if "/objects/" in path}
