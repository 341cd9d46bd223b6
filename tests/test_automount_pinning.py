"""Pinned jobs on an indirect autofs map. This runs only under scripts/test-kernel."""

import subprocess
import time

from harness import ZENITH_BINARY, wait_until
from harness.processes import is_mounted
from harness.shell import Shell
from test_automount import IDLE_TIMEOUT_SECONDS, mount, pytestmark  # noqa: F401


def test_job_pins_an_entry_that_is_not_mounted_and_delays_its_expiry(cluster, mount):  # noqa: F811
    master, indirect = mount.path.with_name("auto.master"), mount.path.with_name("auto.zenith")
    master.write_text(f"{mount.path} file:{indirect} --timeout={IDLE_TIMEOUT_SECONDS}\n")
    source = mount.url.replace(":", "\\:")
    indirect.write_text(f"sw -fstype=zenith,{mount.options} :{source}\n")
    file = mount.path / "sw/app/file"
    command = ["automount", "--foreground", "--dont-check-daemon", master]
    with subprocess.Popen(command, process_group=0) as automounter:
        try:
            wait_until(lambda: is_mounted(mount.path), "the automount trigger")
            with Shell(ZENITH_BINARY, "run", "--all", "--") as job:
                time.sleep(3 * IDLE_TIMEOUT_SECONDS)
                cluster.publish({"file": "changed"}, "/app")
                wait_until(lambda: file.read_text() == "changed")
                assert job.run(f"cat {file}") == "content"
            wait_until(lambda: not is_mounted(mount.path / "sw"), "the expiry")
        finally:
            automounter.terminate()
