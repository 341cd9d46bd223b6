"""Measures the CPU time that any verifying client needs to deliver a synthetic job's bytes."""

import argparse
import hashlib
import os
import socket
import threading
import time
from collections.abc import Callable
from pathlib import Path

from . import jobs, results, workspace
from .processes import run_checked

BLOCK_BYTES = 128 * 1024


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--cores", type=int, default=4, help="default: %(default)s")
    jobs.add_arguments(parser)
    workspace.add_arguments(parser)


def read_blocks(job: jobs.Job) -> list[bytes]:
    """Returns the content that `job` reads, in path order, cut into blocks."""
    _, _, directory, plan, *_ = job.commands[0]
    operations = [line.split(" ", 2) for line in Path(plan).read_text().splitlines()]
    content = b"".join(Path(directory, path).read_bytes()
                       for path in sorted(path for kind, _, path in operations if kind == "r"))
    return [content[offset:offset + BLOCK_BYTES] for offset in range(0, len(content), BLOCK_BYTES)]


def measure_cpu_s(process_block: Callable[[bytes], object], blocks: list[bytes]) -> float:
    start = time.thread_time()
    for block in blocks:
        process_block(block)
    return time.thread_time() - start


def measure_receive_cpu_s(blocks: list[bytes]) -> float:
    with socket.create_server(("127.0.0.1", 0)) as listener, \
            socket.create_connection(listener.getsockname()) as sender, \
            listener.accept()[0] as receiver:
        threading.Thread(target=measure_cpu_s, args=(sender.sendall, blocks), daemon=True).start()
        buffer = bytearray(2 * BLOCK_BYTES)
        return measure_cpu_s(
            lambda block: receiver.recv_into(buffer, len(block), socket.MSG_WAITALL), blocks)


def measure_write_cpu_s(directory: Path, blocks: list[bytes]) -> float:
    descriptor = os.open(directory, os.O_TMPFILE | os.O_WRONLY)
    cpu_s = measure_cpu_s(lambda block: os.write(descriptor, block), blocks)
    os.close(descriptor)
    return cpu_s


def run_command(arguments: argparse.Namespace) -> None:
    # Imported here, because no other command needs it.
    import zstandard

    paths = workspace.isolate_run(arguments)
    job = jobs.create_job(paths, "synthetic", arguments)
    blocks = read_blocks(job)
    stored_blocks = list(map(zstandard.ZstdCompressor(level=3).compress, blocks))
    start = time.monotonic()
    run_checked(job.commands[0])
    stages = {
        "the job, from the page cache": time.monotonic() - start,
        "receive over TCP": measure_receive_cpu_s(stored_blocks),
        "SHA-256": measure_cpu_s(hashlib.sha256, stored_blocks),
        "write the disk cache": measure_write_cpu_s(paths.run_directory, stored_blocks),
        "decompress": measure_cpu_s(zstandard.ZstdDecompressor().decompress, stored_blocks),
        "fill the page cache": measure_write_cpu_s(paths.run_directory, blocks),
    }
    total_s = sum(stages.values())
    print(f"{sum(map(len, blocks)) / 1e6:.0f} MB, {sum(map(len, stored_blocks)) / 1e6:.0f} MB "
          "compressed; FUSE upcalls are not included")
    print(results.format_markdown([
        ["Stage", "CPU s"], *([name, f"{cpu_s:.2f}"] for name, cpu_s in stages.items()),
        [f"total / {arguments.cores} cores", f"{total_s / arguments.cores:.2f}"]]))
