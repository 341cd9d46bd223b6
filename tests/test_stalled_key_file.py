"""An origin serves readers while the file system of its --key file stalls."""

import contextlib
import fcntl
import signal
import urllib.request

from harness import wait_until


@contextlib.contextmanager
def block_open_calls(path):
    """Holds a write lease, which the kernel breaks only after 45 s."""
    with open(path) as file:
        def try_acquire_lease():
            with contextlib.suppress(BlockingIOError):  # Another process has the file open.
                return fcntl.fcntl(file, fcntl.F_SETLEASE, fcntl.F_WRLCK) == 0

        fcntl.fcntl(file, fcntl.F_SETSIG, signal.SIGURG)  # Unlike SIGIO, it is ignored.
        wait_until(try_acquire_lease, f"a lease on {path}")
        yield


def test_origin_signs_its_status_without_opening_the_key_file(cluster):
    origin = cluster.start_origin()
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    with block_open_calls(cluster.keys / "signing.key"):
        with opener.open(f"{origin.url}/status?nonce=1", timeout=30) as response:
            assert response.headers["Zenith-Status-Signature"]
        assert origin.get_revision() == 0
