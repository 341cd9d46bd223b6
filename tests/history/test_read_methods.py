"""Recording, inherited and false traces, and kills never change what any kind of read returns."""

import contextlib
import os
import random
import signal
import subprocess
import time
from pathlib import Path

import pytest

from harness import ZENITH_BINARY, write_tree
from harness.processes import TIMEOUT_SECONDS
from harness.traces import list_reads, post_report, wait_for_release

from . import commands

VERSION_COUNT = 3
JOB_COUNT = 2
FILE_SIZES = (1, 4095, 4096, 4097, 70_000, 131_073, 300_000, 1_500_000)
KILLS_PER_VERSION = 6

pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="the mount needs its broker")


def generate_release(version):
    """Files shrink, grow and gain holes between versions, and share content at odd offsets."""
    generator = random.Random(version)
    files = {"bin/job": generator.randbytes(9000)}
    for index in range(40):
        size = generator.choice(FILE_SIZES)
        parts = [random.Random(index).randbytes(size), bytes(size), b"%d " % version * (size // 2)]
        generator.shuffle(parts)
        files[f"lib/{index % 3}/{index}"] = b"x" + b"".join(parts[:generator.randint(1, 3)])
    return files


def kill_one_process(mount, generator):
    """Kills the mount daemon, its broker or its preload process."""
    pids = []
    for path in Path("/proc").glob("[0-9]*"):
        with contextlib.suppress(ProcessLookupError):
            if os.getpgid(int(path.name)) == mount.process.pid != int(path.name):
                pids.append(int(path.name))
    with contextlib.suppress(ProcessLookupError, IndexError):
        os.kill(generator.choice(pids), signal.SIGKILL)


@pytest.mark.parametrize("kill_count, cache_size", [(0, "8M"), (KILLS_PER_VERSION, "1G")])
def test_every_kind_of_read_returns_the_published_bytes(running_cluster, kill_count, cache_size):
    cluster, generator = running_cluster, random.Random(0)
    mount = cluster.start_mount("--cache-size", cache_size)
    for version in range(1, VERSION_COUNT + 1):
        files = generate_release(version)
        source = write_tree(cluster.directory / "release", files)
        (source / "bin/job").chmod(0o755)
        mount.wait_for_revision(cluster.publish(source, "app/1.0")["revision"])
        jobs = [subprocess.Popen(
            [ZENITH_BINARY, "run", mount.path, "--", *commands.build_module_command(
                "history.read_methods", mount.path / "app/1.0", source, 2 * index)],
            cwd=commands.TESTS_DIRECTORY) for index in range(JOB_COUNT)]
        for _ in range(kill_count):
            time.sleep(generator.uniform(0, 0.2))
            kill_one_process(mount, generator)
        assert [job.wait(TIMEOUT_SECONDS) for job in jobs] == [0] * JOB_COUNT
        post_report(cluster.origin, list_reads("app/1.0", files, sorted(files)))
        wait_for_release(cluster, "/app/1.0")
