"""Mounts by the real autofs daemon and by systemd. They run only under scripts/test-kernel."""

import contextlib
import os
import subprocess
import time
from pathlib import Path

import pytest

from harness import ZENITH_BINARY, wait_until
from harness.system_mount import SystemMount, start_reader
from test_mount_helper import CONTAINER, KERNEL_VERSION

IDLE_TIMEOUT_SECONDS = 2

pytestmark = pytest.mark.skipif(
    "ZENITH_IN_VIRTUAL_MACHINE" not in os.environ, reason="changes the system's directories"
)


@contextlib.contextmanager
def install_helper(mount):
    """Adds the helper to /usr/sbin, which is read-only."""
    directory = mount.path.with_name("helpers")
    directory.mkdir()
    for name in ("mount.zenith", "mount.fuse.zenith"):
        (directory / name).symlink_to(mount.helper)
    options = f"lowerdir={directory}:/usr/sbin"
    subprocess.check_call(["mount", "-t", "overlay", "overlay", "-o", options, "/usr/sbin"])
    try:
        yield
    finally:
        subprocess.check_call(["umount", "--lazy", "/usr/sbin"])


def configure_autofs(mount):
    """Returns the automounter's command line."""
    master, direct = mount.path.with_name("auto.master"), mount.path.with_name("auto.zenith")
    master.write_text(f"/- file:{direct} --timeout={IDLE_TIMEOUT_SECONDS}\n")
    source = mount.url.replace(":", "\\:")
    direct.write_text(f"{mount.path} -fstype=zenith,{mount.options} :{source}\n")
    return ["automount", "--foreground", "--dont-check-daemon", master]


@pytest.fixture
def mount(cluster, tmp_path):
    cluster.start_origin()
    cluster.publish({"file": "content"}, "/app")
    created = SystemMount(cluster, tmp_path)
    created.options += ",timeout=5s"
    with install_helper(created):
        yield created


@pytest.fixture
def autofs(mount):
    with subprocess.Popen(configure_autofs(mount), process_group=0) as process:
        wait_until(lambda: list_mount_types(mount) == ["autofs"], "the automount trigger")
        yield
        process.terminate()


def list_mount_types(mount):
    lines = map(str.split, Path("/proc/self/mounts").read_text().splitlines())
    return [fields[2] for fields in lines if fields[1] == str(mount.path)]


def read_file(mount):
    command = ["timeout", "--signal=KILL", "60", "cat", mount.path / "app/file"]
    result = subprocess.run(command, capture_output=True, text=True)
    return result.returncode, result.stdout


def test_autofs_mounts_on_access_and_expires(mount, autofs):
    for _ in range(2):
        assert read_file(mount) == (0, "content")
        wait_until(lambda: list_mount_types(mount) == ["autofs"], "the expiry")
    assert mount.count_caches() == 1


def test_autofs_access_fails_if_the_mount_fails(cluster, mount, autofs):
    cluster.origin.stop()
    assert read_file(mount) == (1, "")
    assert list_mount_types(mount) == ["autofs"]


@pytest.mark.parametrize("user", ["pinned job", "container"])
def test_autofs_timeouts_under_a_job_add_no_daemon(mount, autofs, user):
    if user == "container" and KERNEL_VERSION < (5, 15):
        pytest.skip("FUSE cannot mount a connection again")
    wrapper = CONTAINER if user == "container" else [ZENITH_BINARY, "run", mount.path, "--"]
    with open(mount.path / "app/file") as file, start_reader(wrapper, file.name) as read_in_job:
        first_pid = mount.get_status()["supervisor_pid"]
        file.close()
        for _ in range(2):
            time.sleep(2.5 * IDLE_TIMEOUT_SECONDS)
            assert mount.get_status()["supervisor_pid"] == first_pid
        assert read_in_job() == "content"
    assert mount.count_caches() == 1


def test_remount_by_mount_point_alone(mount):
    subprocess.check_call(["mount", "-t", "zenith", mount.url, mount.path, "-o", mount.options])
    try:
        subprocess.check_call(["mount", "-o", "remount,cache-size=256M", mount.path])
        assert mount.get_status()["cache"]["capacity_bytes"] == 256 << 20
    finally:
        mount.unmount("--lazy")


def test_systemd_mounts_an_fstab_entry_on_access_and_expires_it(mount, tmp_path):
    units = tmp_path / "units"
    units.mkdir()
    options = f"{mount.options},x-systemd.automount,x-systemd.idle-timeout={IDLE_TIMEOUT_SECONDS}"
    (tmp_path / "fstab").write_text(f"{mount.url} {mount.path} zenith {options} 0 0\n")
    generator = "/lib/systemd/system-generators/systemd-fstab-generator"
    subprocess.check_call([generator, *[units] * 3], env={"SYSTEMD_FSTAB": tmp_path / "fstab"})
    (automount,) = (path.name for path in units.glob("*.automount"))
    (tmp_path / "job").write_text(
        f"for round in 1 2; do cat {mount.path}/app/file; "
        f"while grep -q '{mount.path} fuse' /proc/mounts; do sleep 0.2; done; done"
    )
    (units / "job.service").write_text(
        f"[Unit]\nDefaultDependencies=no\nRequires={automount}\nAfter={automount}\n"
        "SuccessAction=exit-force\nFailureAction=exit-force\n"
        f"[Service]\nType=oneshot\nTimeoutStartSec=90\nExecStart=/bin/sh {tmp_path}/job\n"
        f"StandardOutput=file:{tmp_path}/output\n"
    )
    environment = {"container": "test", "SYSTEMD_UNIT_PATH": units, "SYSTEMD_GENERATOR_PATH": units}
    script = f"mount --bind {tmp_path}/fstab /etc/fstab && exec setsid /lib/systemd/systemd"
    command = ["unshare", "--pid", "--fork", "--mount-proc", "sh", "-c",
               f"{script} --unit=job.service --show-status=no"]
    subprocess.run(command, env=environment, timeout=200)
    assert (tmp_path / "output").read_text() == "content" * 2
