"""A repository directory of random packs, and a client for them, to measure the proxy alone."""

import hashlib
import http.client
import random
import time
from pathlib import Path

from .network import SERVER_ADDRESS, Network
from .processes import BenchmarkError, ProcessGroup, run_checked

PACK_BYTES = 2 << 20
UPSTREAM_PORT = 8000
UPSTREAM_URL = f"http://{SERVER_ADDRESS}:{UPSTREAM_PORT}"


def get_object_path(digest: str) -> str:
    return f"/objects/{digest[:2]}/{digest[2:]}"


def create_repository(binary: Path, directory: Path, pack_count: int) -> list[str]:
    """Fills `directory`/origin and returns the hashes of its packs, which no catalog names."""
    run_checked([binary, "init", directory / "origin", "--name", "bench", "--keys",
                 directory / "keys"])
    digests = []
    for index in range(pack_count):
        content = random.Random(index).randbytes(PACK_BYTES)
        digests.append(hashlib.sha256(content).hexdigest())
        path = Path(f"{directory}/origin{get_object_path(digests[-1])}")
        path.parent.mkdir(exist_ok=True)
        path.write_bytes(content)
    return digests


def start_origin(group: ProcessGroup, network: Network, binary: Path, directory: Path) -> None:
    group.start_server("origin", network.servers.wrap_command([
        binary, "origin", directory / "origin", "--listen", f"0.0.0.0:{UPSTREAM_PORT}",
        "--key", directory / "keys" / "signing.key"]))


class ProxyConnection:
    """One persistent connection to a proxy on the loopback interface."""

    def __init__(self, port: int) -> None:
        self._connection = http.client.HTTPConnection("127.0.0.1", port, timeout=120)

    def send_request(self, target: str, body: str | None = None,
                     headers: dict[str, str] | None = None) -> bytes:
        self._connection.request("POST" if body else "GET", target, body, headers or {})
        response = self._connection.getresponse()
        content = response.read()
        if response.status >= 300:
            raise BenchmarkError(f"{target}: status {response.status}: {content[:200]!r}")
        return content

    def time_pack(self, digest: str) -> float:
        """Fetches and checks a pack, and returns the seconds that the fetch took."""
        start = time.monotonic()
        # Workers request ranges of packs, and the proxy selects its connection pool by that.
        content = self.send_request(UPSTREAM_URL + get_object_path(digest),
                                    headers={"Range": "bytes=0-"})
        seconds = time.monotonic() - start
        if hashlib.sha256(content).hexdigest() != digest:
            raise BenchmarkError(f"the proxy returned wrong bytes for {digest}")
        return seconds
