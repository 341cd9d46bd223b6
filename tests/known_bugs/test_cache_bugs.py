"""The open bugs of a mount's disk cache. Each test states the correct behaviour."""

import os
import random
import signal
from pathlib import Path

import pytest

from harness import wait_until
from history.test_slow_sources import restart_with_host_faults

pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="needs root for mounts")


def test_file_whose_cache_write_was_queued_at_a_crash_is_readable_offline(cluster, tmp_path):
    content = random.Random(1).randbytes(100_000)
    cluster.start_origin()
    cluster.publish({"file": content}, "app")
    mount = cluster.start_mount("--no-prefetch", "--timeout=3s")
    faults = restart_with_host_faults(mount, tmp_path)
    path = mount.path / "app/file"
    assert path.exists()
    mount.restart()  # Stores the catalogs, so that only the file's blocks are lost.
    assert path.exists()
    daemon_pid = mount.get_status()["worker_pid"]
    with faults.hang_disk("node", mount.cache_directory):
        assert path.read_bytes() == content
        os.kill(daemon_pid, signal.SIGKILL)
        wait_until(lambda: not Path(f"/proc/{daemon_pid}").exists(), "the daemon's exit")
    assert path.read_bytes() == content
    mount.stop()
    cluster.origin.stop()
    mount.start()
    assert path.exists()
    assert path.read_bytes() == content
