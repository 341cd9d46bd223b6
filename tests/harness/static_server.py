"""A plain web server that knows nothing of Zenith."""

import contextlib
import functools
import http.server
import threading


@contextlib.contextmanager
def serve_directory(directory):
    """Yields the URL of a static web server."""
    handler = functools.partial(http.server.SimpleHTTPRequestHandler, directory=directory)
    with http.server.ThreadingHTTPServer(("127.0.0.1", 0), handler) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        try:
            yield f"http://127.0.0.1:{server.server_port}/"
        finally:
            server.shutdown()
