"""Pinned jobs on an indirect autofs map. This runs only under scripts/test-kernel."""

import shutil
import subprocess
import time

import pytest

from harness import ZENITH_BINARY, wait_until
from harness.processes import is_mounted
from harness.shell import Shell
from test_automount import IDLE_TIMEOUT_SECONDS, mount, pytestmark  # noqa: F401


@pytest.fixture(params=["sw", "*"])
def entry(cluster, mount, request):  # noqa: F811
    """The path of an entry that is not mounted yet."""
    master, indirect = mount.path.with_name("auto.master"), mount.path.with_name("auto.zenith")
    master.write_text(f"{mount.path} file:{indirect} --timeout={IDLE_TIMEOUT_SECONDS}\n")
    source = mount.url.replace(":", "\\:")
    shutil.copy(cluster.trust_key, mount.path.with_name("key-sw.pub"))
    options = f"trust={mount.path.parent}/key-&.pub,cache={mount.path.parent}/cache-&"
    indirect.write_text(f"{request.param} -fstype=zenith,{options} :{source}\n")
    command = ["automount", "--foreground", "--dont-check-daemon", master]
    with subprocess.Popen(command, process_group=0) as automounter:
        try:
            wait_until(lambda: is_mounted(mount.path), "the automount trigger")
            yield mount.path / "sw"
            wait_until(lambda: not is_mounted(mount.path / "sw"), "the expiry")
        finally:
            automounter.terminate()


def test_job_pins_an_entry_that_is_not_mounted_and_never_reads_its_replacement(cluster, entry):
    file = entry / "app/file"
    with Shell(ZENITH_BINARY, "run", "--all", "--") as job:
        time.sleep(3 * IDLE_TIMEOUT_SECONDS)
        cluster.publish({"file": "changed"}, "/app")
        wait_until(lambda: file.read_text() == "changed")
        assert job.run(f"cat {file}") == "content"

        # The next mount is idle, so its expiry removes the directory.
        subprocess.check_call(["umount", "--lazy", entry])
        assert file.read_text() == "changed"
        wait_until(lambda: not list(entry.parent.iterdir()), "the expiry")
        assert file.read_text() == "changed"
        assert job.run(f"cat {file}").startswith("cat: ")


def test_entry_expires_after_its_job(entry):
    subprocess.check_call([ZENITH_BINARY, "run", entry, "--", "cat", entry / "app/file"])
