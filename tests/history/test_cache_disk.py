"""Commands and jobs while a worker's cache disk is slow or hangs."""

import random
import subprocess
import tempfile
import time
from pathlib import Path

from harness import ZENITH_BINARY, run_zenith, wait_until

from .test_slow_sources import restart_with_host_faults

BACKLOG_BYTES = 40 << 20


def test_prefetch_loses_no_block_to_a_slow_cache_disk(cluster, tmp_path):
    generator = random.Random(1)
    files = {str(index): generator.randbytes(8 << 20) for index in range(12)}
    cluster.start_origin()
    cluster.publish(files, "app")
    mount = cluster.start_mount()
    faults = restart_with_host_faults(mount, tmp_path)
    # A write that hangs before the command's first check of the cache would end the command there.
    assert len(list((mount.path / "app").iterdir())) == len(files)
    wait_until(lambda: mount.get_status()["cache"]["queued_bytes"] == 0)
    with faults.hang_disk("node", mount.cache_directory):
        command = subprocess.Popen([ZENITH_BINARY, "prefetch", mount.path / "app"])
        wait_until(lambda: command.poll() is not None
                   or mount.get_status()["cache"].get("queued_bytes", 0) > BACKLOG_BYTES)
    # On a loaded machine the disk can hang for so long that the mount gives up and reports it.
    if command.wait() != 0:
        assert mount.get_status()["cache"]["failed_writes"] > 0
        run_zenith("prefetch", mount.path / "app")
    mount.kill()
    cluster.origin.stop()
    mount.start()
    for name, content in files.items():
        assert (mount.path / "app" / name).read_bytes() == content


def test_reload_leaves_the_daemon_running_while_the_cache_disk_hangs(cluster, tmp_path):
    cluster.start_origin()
    cluster.publish({"file": "content"}, "app")
    mount = cluster.start_mount()
    # Another device than that of the log.
    with tempfile.TemporaryDirectory(dir="/dev/shm") as cache_directory:
        mount.arguments[mount.arguments.index("--cache") + 1] = cache_directory
        faults = restart_with_host_faults(mount, tmp_path)
        with faults.hang_disk("node", Path(cache_directory)):
            command = subprocess.Popen([ZENITH_BINARY, "reload", mount.path])
            wait_until(lambda: "reloading from" in mount.read_log())
            time.sleep(1)  # The trial has begun.
            reader = ["timeout", "--signal=KILL", "60", "cat", mount.path / "app/file"]
            assert subprocess.run(reader, capture_output=True).stdout == b"content"
        command.wait()
        run_zenith("reload", mount.path)
        mount.stop()


def test_tagged_job_starts_while_the_cache_disk_hangs(cluster, tmp_path):
    cluster.start_origin()
    cluster.publish({"file": "1"}, "app", "--tag", "production")
    mount = cluster.start_mount("--timeout", "5s")
    job = ["timeout", "--signal=KILL", "60", ZENITH_BINARY, "run", "--tag", "production",
           mount.path, "--", "cat", mount.path / "app/file"]
    with tempfile.TemporaryDirectory(dir="/dev/shm") as cache_directory:
        mount.arguments[mount.arguments.index("--cache") + 1] = cache_directory
        faults = restart_with_host_faults(mount, tmp_path)
        with faults.hang_disk("node", Path(cache_directory)):
            assert subprocess.run(job, stdout=subprocess.PIPE).stdout == b"1"
            revision = cluster.publish({"file": "2"}, "app")["revision"]
            assert subprocess.run(job, stdout=subprocess.PIPE).stdout == b"1"
        mount.wait_for_revision(revision)
        mount.stop()
