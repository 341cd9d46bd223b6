"""`zenith prefetch` succeeds only if the disk cache holds the release."""

import random
import subprocess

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
