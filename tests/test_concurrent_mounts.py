"""Of several commands that mount on one directory, one succeeds, and its options are in effect."""

import contextlib
import hashlib
import os
import shutil
import signal
import subprocess
import sys

import pytest

from harness import ZENITH_BINARY, run_zenith, wait_until
from harness.processes import TIMEOUT_SECONDS, count_mounts
from test_mount_helper import mount  # noqa: F401
from test_mount_users import run_script  # noqa: F401

COMMAND_COUNT = 6
HOLD_LOCK = """
import os, socket, sys
os.setuid(int(sys.argv[2]))
with socket.socket(socket.AF_UNIX) as lock:
    lock.bind(("\\0" + sys.argv[1]).ljust(108, "\\0"))
    lock.listen()
    print(flush=True)
    sys.stdin.read()
"""


@contextlib.contextmanager
def hold_lock(path, user_id):
    """Yields the name of the lock's socket."""
    namespace = os.stat("/proc/self/ns/mnt").st_ino
    name = f"zenith-mount/{namespace}/{hashlib.sha256(bytes(path)).hexdigest()}"
    command = [sys.executable, "-c", HOLD_LOCK, name, str(user_id)]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as process:
        assert process.stdout.readline() == b"\n"
        yield name


def count_sockets(name):
    with open("/proc/net/unix", "rb") as table:
        return table.read().count(name.encode())


@pytest.mark.parametrize("has_dead_mount", [False, True])
def test_one_of_several_commands_mounts(cluster, mount, has_dead_mount):  # noqa: F811
    def start_command(index):
        cache = f"{mount.cache_directory}{index}"
        if index % 2 == 0:
            command = [ZENITH_BINARY, "mount", mount.url, mount.path,
                       "--trust", cluster.trust_key, "--cache", cache]
        else:
            command = [mount.helper, mount.url, mount.path, "-o", f"{mount.options},cache={cache}"]
        return subprocess.Popen(command, stderr=subprocess.PIPE, text=True)

    if has_dead_mount:
        mount.run_helper()
        os.killpg(mount.get_status()["supervisor_pid"], signal.SIGKILL)
    with hold_lock(mount.path, os.geteuid()) as name:
        processes = [start_command(index) for index in range(COMMAND_COUNT)]
        wait_until(lambda: count_sockets(name) > COMMAND_COUNT
                   or any(process.poll() is not None for process in processes))
    errors = [process.communicate(timeout=TIMEOUT_SECONDS)[1] for process in processes]
    (index,) = [index for index, process in enumerate(processes) if process.returncode == 0]
    assert sum("already mounted" in error for error in errors) == COMMAND_COUNT - 1
    assert count_mounts(mount.path) == 1
    assert mount.get_status()["cache"]["directory"] == f"{mount.cache_directory}{index}"


@pytest.mark.skipif(os.geteuid() != 0 or not shutil.which("fusermount3"),
                    reason="needs root and fusermount3")
def test_root_and_an_ordinary_user_exclude_each_other(run_script):  # noqa: F811
    output = run_script("""
        for index in 1 2 3; do
            ($AS_USER $MOUNT-user$index && echo mounted) &
            ($MOUNT-root$index && echo mounted) &
        done
        wait
        grep -c "$PWD/mount " /proc/self/mountinfo
        while umount --force --lazy mount; do :; done
    """)
    assert output == ["mounted", "1"]


@pytest.mark.skipif(os.geteuid() != 0, reason="needs root to change users")
def test_lock_of_another_user_does_not_prevent_a_mount(mount):  # noqa: F811
    with hold_lock(mount.path, 65534):
        assert "ignoring another user's lock" in mount.run_helper()
    assert (mount.path / "app/file").read_text() == "content"


def test_second_mount_with_other_options_is_refused(cluster, mount):  # noqa: F811
    cluster.run_publisher_command("tag", "production")
    mount.run_helper()
    assert "keeps its options" in mount.run_helper("tag=production", expected_exit_code=32)
    assert count_mounts(mount.path) == 1 and "--tag" not in mount.get_status()["arguments"]


@pytest.mark.parametrize(
    "option", ["tag=production", "switch=manual", "variant=A=b", "variant-symlinks"])
def test_remount_is_refused_if_fstab_has_lost_an_option_that_selects_the_tree(
        cluster, mount, tmp_path, monkeypatch, option):  # noqa: F811
    (tmp_path / "fstab").write_text(f"{mount.url} {mount.path} zenith defaults 0 0\n")
    monkeypatch.setenv("LIBMOUNT_FSTAB", str(tmp_path / "fstab"))
    cluster.run_publisher_command("tag", "production")
    mount.run_helper(option)
    error = mount.run_helper("remount", expected_exit_code=32)
    assert f"has the option {option.split('=')[0]}," in error
    mount.run_helper(f"remount,{option}")
    run_zenith("probe", mount.path)
