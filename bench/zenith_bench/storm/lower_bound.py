"""Measures a worker's job on a local copy in memory, and a plain download of that job's bytes."""

import argparse
import concurrent.futures
import contextlib
import itertools
import os
import socket
import socketserver
import statistics
import sys
import threading
import time
from collections.abc import Iterable, Iterator

from .. import workers
from ..jobs import Job
from ..processes import BenchmarkError, ProcessGroup, run_checked
from ..results import Record
from ..system import LocalDisk
from ..trees import Tree
from ..workers import Worker
from ..workspace import Workspace
from .coordination import Coordinator, CoordinatorClient

# In each turn, every TURN_COUNT-th worker downloads, from workers that do not. One source or one
# bulk stream would understate what a machine can receive; see journal/release-storm.md.
TURN_COUNT = 4
SOURCE_COUNT = 8
CONNECTIONS_PER_SOURCE = 2
CHUNK_BYTES = 1 << 20
FIRST_PORT = 9000
LOCAL_RUN_COUNT = 3
# Files that no job has read are fetched one by one, many of them across the WAN.
COPY_PROCESS_COUNT = 32
# A machine that takes this much longer than the median for a step gets no bound.
STRAGGLER_TIMEOUT_S = 45


class DownloadServer(socketserver.ThreadingTCPServer):
    allow_reuse_address = True
    daemon_threads = True


class DownloadHandler(socketserver.StreamRequestHandler):
    disable_nagle_algorithm = True
    CHUNK = os.urandom(CHUNK_BYTES)

    def handle(self) -> None:
        while self.rfile.read(1):
            self.request.sendall(self.CHUNK)


def download_chunks(connection: socket.socket, chunk_indexes: Iterable[int]) -> None:
    buffer = memoryview(bytearray(CHUNK_BYTES))
    for _ in chunk_indexes:
        connection.sendall(b"?")
        offset = 0
        while offset < CHUNK_BYTES:
            if not (size := connection.recv_into(buffer[offset:])):
                raise BenchmarkError(f"a chunk ended after {offset} of {CHUNK_BYTES} bytes")
            offset += size


def measure_download_rate(addresses: list[tuple[str, int]], byte_count: int) -> float:
    """Returns the bytes per second of a download that is neither verified nor stored."""
    with contextlib.ExitStack() as stack:
        connections = [stack.enter_context(socket.create_connection(address, timeout=60))
                       for address in addresses * CONNECTIONS_PER_SOURCE]
        executor = stack.enter_context(concurrent.futures.ThreadPoolExecutor(len(connections)))
        list(executor.map(download_chunks, connections, itertools.repeat(range(1))))
        chunk_count = byte_count // CHUNK_BYTES + 1
        start_time = time.monotonic()
        # The connections share one iterator, so the faster ones take more chunks.
        list(executor.map(download_chunks, connections, itertools.repeat(iter(range(chunk_count)))))
        elapsed_s = time.monotonic() - start_time
    return chunk_count * CHUNK_BYTES / elapsed_s


def measure_local_start(paths: Workspace, worker: Worker, job: Job,
                        arguments: argparse.Namespace) -> float:
    """Copies the release from the mount of `worker`, and returns the job's median time there."""
    tree = Tree("local", paths.make_directory("local"), job.tree.releases)
    # Writing and deleting 200,000 files takes minutes on a slow disk. The mount ends with this run.
    run_checked(["mount", "--types=tmpfs", "tmpfs", tree.directory])
    copy = tree.directory / tree.releases[0]
    copy.mkdir()
    with concurrent.futures.ThreadPoolExecutor(COPY_PROCESS_COUNT) as executor:
        list(executor.map(lambda entry: run_checked(["cp", "--archive", entry, copy]),
                          (worker.mount_point / tree.releases[0]).iterdir()))
    system = LocalDisk("local")
    system.publish_tree(tree)
    with ProcessGroup(paths.log_directory) as group:
        local_worker = Worker(worker.index, system, group, [], paths.run_directory, arguments)
        return statistics.median(workers.run_storm([local_worker], job, 0)[0].start_s
                                 for _ in range(LOCAL_RUN_COUNT))


@contextlib.contextmanager
def record_error(report: Record) -> Iterator[None]:
    """A machine whose measurement fails must still reach the barriers."""
    try:
        yield
    except (BenchmarkError, OSError) as error:
        report["error"] = str(error)
        print(f"no lower bound: {error}", file=sys.stderr)


def measure_bounds(paths: Workspace, client: CoordinatorClient, worker: Worker, job: Job,
                   variant: int, arguments: argparse.Namespace) -> None:
    report: Record = {}
    with record_error(report):
        report["local_s"] = measure_local_start(paths, worker, job, arguments)
    byte_count = client.wait_for_document("compressed-bytes")[variant]
    hosts = client.wait_for_document("local-runs-ended")
    if str(worker.index) not in hosts:
        raise BenchmarkError(f"the downloads have begun without machine {worker.index}")
    indexes = sorted(map(int, hosts))
    position = indexes.index(worker.index)
    addresses = [(hosts[str(index)], FIRST_PORT + index)
                 for index in indexes[position:] + indexes[:position]]
    sources = [address for distance, address in enumerate(addresses)
               if distance % TURN_COUNT][:SOURCE_COUNT]
    with DownloadServer(addresses[0], DownloadHandler) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        for turn in range(TURN_COUNT):
            client.wait_for_document(f"download-{turn}")
            if position % TURN_COUNT != turn:
                continue
            with record_error(report):
                report["download_bytes_per_s"] = measure_download_rate(sources, byte_count)
        client.wait_for_document("bounds", report)
        server.shutdown()


def coordinate_measurements(coordinator: Coordinator, worker_count: int) -> list[Record]:
    for name in ("local-runs-ended", *(f"download-{turn}" for turn in range(TURN_COUNT))):
        worker_count = len(coordinator.run_barrier(name, worker_count, STRAGGLER_TIMEOUT_S))
    return coordinator.run_barrier("bounds", worker_count, STRAGGLER_TIMEOUT_S)
