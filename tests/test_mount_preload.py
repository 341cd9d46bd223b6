"""The process that fills the kernel's caches ahead of a job."""

import contextlib
import os
import random
import signal
import subprocess
import sys
import time
from pathlib import Path

import pytest

from harness import ZENITH_BINARY, run_zenith, wait_until, write_tree
from harness.processes import TIMEOUT_SECONDS
from harness.system_mount import start_reader

FILE_COUNT = 1500
FILE_SIZE = 8000
FILES = {f"lib/{index % 7}/{index}": random.Random(index).randbytes(FILE_SIZE)
         for index in range(FILE_COUNT)}
DEVICE_HOLDER = """
import ctypes, os, pathlib, sys, threading, time
SYS_PIDFD_GETFD = 438
libc, pid = ctypes.CDLL(None), int(sys.argv[1])
for link in pathlib.Path(f"/proc/{pid}/fd").iterdir():
    if os.readlink(link) == "/dev/fuse":
        assert libc.syscall(SYS_PIDFD_GETFD, os.pidfd_open(pid), int(link.name), 0) >= 0
pathlib.Path("/proc/self/comm").write_text("zenith-preload")
threading.Thread(target=time.sleep, args=(600,)).start()
libc.pthread_exit(None)
"""

pytestmark = pytest.mark.skipif(os.geteuid() != 0 or len(os.sched_getaffinity(0)) == 1,
                                reason="preloading needs root and two cores")


@pytest.fixture
def mount(running_cluster, tmp_path):
    """A cold mount of a release whose profile lists all of FILES."""
    profile = "zenith-profile 1\n" + "".join(f"0 {FILE_SIZE} {FILE_SIZE} {name}\n"
                                             for name in FILES)
    source = write_tree(tmp_path / "source", {**FILES, ".zenith-profiles/job": profile})
    running_cluster.publish(source, "/app")
    return running_cluster.start_mount()


def check_files(release, file_count=FILE_COUNT):
    for name in list(FILES)[:file_count]:
        assert (release / name).read_bytes() == FILES[name]


def find_preload_pid(worker_pid):
    return int(Path(f"/proc/{worker_pid}/task/{worker_pid}/children").read_text())


def has_exited(pid):
    try:
        return ") Z " in Path(f"/proc/{pid}/stat").read_text()
    except OSError:
        return True


@pytest.mark.sanitizers
@pytest.mark.parametrize("is_pinned", [False, True])
def test_preloaded_files_are_not_requested_again(mount, is_pinned):
    tree = mount.path / (f".zenith/revisions/{mount.get_revision()}" if is_pinned else "")
    check_files(tree / "app", 2)
    total_size = FILE_COUNT * FILE_SIZE
    wait_until(lambda: mount.get_metric("zenith_mount_preloaded_bytes_total") > 0)
    check_files(tree / "app")
    # The kernel may drop a clean page at any time and request it again.
    assert mount.get_metric("zenith_mount_read_bytes_total") < 1.05 * total_size


@pytest.mark.sanitizers
def test_unmount_during_preloading_ends_every_process(mount):
    status = mount.get_status()
    pids = [status["supervisor_pid"], status["worker_pid"], find_preload_pid(status["worker_pid"])]
    check_files(mount.path / "app", 2)
    subprocess.run(["umount", mount.path], check=True, timeout=60)
    wait_until(lambda: all(map(has_exited, pids)), f"the exit of {pids}")


def test_worker_is_replaced_when_killed_during_preloading(mount):
    for round_index in range(1, 10):
        worker_pid = mount.get_status()["worker_pid"]
        preload_pid = find_preload_pid(worker_pid)
        check_files(mount.path / "app", 150 * round_index)
        os.kill(worker_pid, signal.SIGKILL)
        wait_until(lambda: has_exited(preload_pid), "the exit of the preload process")
    check_files(mount.path / "app")


@pytest.mark.parametrize("signal_number", [signal.SIGKILL, signal.SIGSTOP])
def test_reads_do_not_depend_on_the_preload_process(mount, signal_number):
    preload_pid = find_preload_pid(mount.get_status()["worker_pid"])
    os.kill(preload_pid, signal_number)
    check_files(mount.path / "app")
    os.kill(preload_pid, signal.SIGCONT)
    assert mount.get_status()["restart_count"] == 0


@pytest.mark.sanitizers
def test_tree_walk_sees_every_entry_once(running_cluster, tmp_path):
    files = {f"{index % 10}/{index % 100}/{index}/file": "" for index in range(1000)}
    running_cluster.publish(write_tree(tmp_path / "source", files), "/app")
    tree = running_cluster.start_mount().path / "app"
    output = subprocess.check_output(["find", tree, "-type", "f", "-printf", "%P\n"], text=True)
    assert sorted(output.splitlines()) == sorted(files)


@contextlib.contextmanager
def imitate_blocked_store(mount):
    """A process named like the preload process stands in for one that is blocked in a store."""
    holder = subprocess.Popen([sys.executable, "-c", DEVICE_HOLDER, str(mount.process.pid)])
    try:
        wait_until(lambda: has_exited(holder.pid), "the exit of the holder's main thread")
        yield
        assert holder.poll() is None
    finally:
        holder.kill()
        holder.wait()


@pytest.fixture
def plain_mount(running_cluster):
    running_cluster.publish({"file": "content"}, "/app")
    return running_cluster.start_mount("--no-prefetch")


def test_mount_replaces_one_that_a_blocked_store_keeps_connected(plain_mount):
    with imitate_blocked_store(plain_mount):
        plain_mount.send_signal(signal.SIGKILL)
        plain_mount.process.wait()
        assert (plain_mount.start().path / "app/file").read_text() == "content"


def test_job_fails_if_a_blocked_store_keeps_its_killed_mount_connected(plain_mount):
    wrapper = [ZENITH_BINARY, "run", plain_mount.path, "--", "timeout", "--signal=KILL", "300"]
    with imitate_blocked_store(plain_mount), \
            start_reader(wrapper, plain_mount.path / "app/file") as read_file:
        plain_mount.send_signal(signal.SIGKILL)
        start_time = time.monotonic()
        assert read_file() == ""
        assert time.monotonic() - start_time < TIMEOUT_SECONDS


def test_probe_aborts_a_killed_mount_but_not_a_paused_one(plain_mount):
    def probe(timeout):
        return run_zenith("probe", plain_mount.path, "--timeout", timeout, expected_exit_code=1)

    with imitate_blocked_store(plain_mount):
        plain_mount.send_signal(signal.SIGSTOP)
        assert "did not answer" in probe("3s").stderr
        plain_mount.send_signal(signal.SIGCONT)
        assert (plain_mount.path / "app/file").read_text() == "content"
        plain_mount.send_signal(signal.SIGKILL)
        wait_until(lambda: "not connected" in probe("5s").stderr)
