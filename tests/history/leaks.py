"""Files that publishers leak beside their area, and their purges."""

import concurrent.futures
import itertools
import random
import threading
from dataclasses import dataclass
from pathlib import Path
from typing import Optional

from harness import wait_until
from harness.stored_copies import list_copies

from .events import EventLog, PurgedFile, PurgeSearch, Update, get_time
from .nodes import Node
from .publisher import record_update

PURGE_INTERVAL_S = 3.0
COMMON_CONTENT = random.Random(0).randbytes(70_000)
NAME_OFFSET = 10_500


@dataclass
class Leak:
    path: Path
    publish: Update
    purge: Optional[Update] = None  # The first that every replica has confirmed.


class LeakTracker:
    """Thread-safe, but only one thread may purge."""

    def __init__(self, origin_url: str, key: Path, directory: Path, log: EventLog) -> None:
        self._arguments: list[object] = ["purge", origin_url, "--key", key, "--timeout", "2s"]
        self._directory, self._log = directory, log
        self._leaks: list[Leak] = []
        self._lock = threading.Lock()
        directory.mkdir()

    def keep_first_origin(self) -> None:
        """Later purges neither use nor wait for the standby."""
        self._arguments[1] = str(self._arguments[1]).split(",")[0]

    def create_file(self) -> Path:
        """Returns a file that holds its random name, and can be a delta of the previous one."""
        path = self._directory / random.randbytes(32).hex()
        path.write_bytes(COMMON_CONTENT[:NAME_OFFSET] + path.name.encode()
                         + COMMON_CONTENT[NAME_OFFSET:])
        return path

    def record_publish(self, path: Path, publish: Update) -> None:
        with self._lock:
            self._leaks.append(Leak(path, publish))

    def run(self, servers: list[Node], stop: threading.Event) -> None:
        """Purges until `stop` is set, and searches one of `servers` after each confirmed purge.

        It also searches the standby after each one that has asked it.
        """
        standbys = [server for server in servers if server.name == "standby"]
        server_cycle = itertools.cycle(server for server in servers if server not in standbys)
        searches = []
        with concurrent.futures.ThreadPoolExecutor(1) as executor:
            while not stop.wait(PURGE_INTERVAL_S):
                if (purge := self._purge_files()).confirmed:
                    asked_standbys = standbys if "," in str(self._arguments[1]) else []
                    searches += [executor.submit(self._search_server, server, purge)
                                 for server in (next(server_cycle), *asked_standbys)]
        for search in searches:
            search.result()

    def _search_server(self, server: Node, purge: Update) -> None:
        with self._lock:
            markers = [leak.path.name.encode() for leak in self._leaks
                       if leak.purge is purge and leak.publish.confirmed]
        if markers:
            names = [marker.decode() for _, marker in list_copies(server.data_directory, *markers)]
            self._log.append(PurgeSearch(server.name, purge.start, get_time(), names))

    def _purge_files(self, *options: object) -> Update:
        """Purges the files that no confirmed purge has named."""
        with self._lock:
            leaks = [leak for leak in self._leaks if leak.purge is None]
        contents = [word for leak in leaks for word in ("--content", leak.path)]
        update = record_update(self._log, "purge", [*self._arguments, *contents, *options])
        for leak in leaks:
            leak.purge = update if update.confirmed else None
        return update

    def record_remaining_copies(self, servers: list[Node]) -> None:
        """Waits until all `servers` report the purges as complete, and searches their disks."""
        options = [word for server in servers if server.role == "proxy"
                   for word in ("--server", f"http://127.0.0.1:{server.port}")]
        wait_until(lambda: self._purge_files(*options).confirmed, "the purges on every server")
        markers = [leak.path.name.encode() for leak in self._leaks]
        copies = {server.name: list_copies(server.data_directory, *markers) for server in servers}
        for leak, marker in zip(self._leaks, markers):
            # The upload of an unconfirmed publish may have arrived after the purge.
            if leak.publish.confirmed and leak.purge:
                holders = [name for name, pairs in copies.items()
                           if any(found == marker for _, found in pairs)]
                self._log.append(
                    PurgedFile(leak.path.name, leak.publish.start, leak.purge.end, holders))
