"""Requests that wait for an unreachable source."""

import ctypes
import os
import signal
import subprocess
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from harness import ZENITH_BINARY, run_zenith, wait_until
from harness.cluster import sum_metric
from harness.fault_relay import FaultRelay
from harness.processes import TIMEOUT_SECONDS

FILES = {f"lib/{index}": f"content {index}" for index in range(3000)}
JOB = """
import mmap, os, signal, sys
signal.signal(signal.SIGUSR1, lambda *_: None)
release, operation = sys.argv[1:]
if operation == "lookup":
    os.stat(f"{release}/lib/77")
elif operation == "direct-read":
    assert os.read(os.open(f"{release}/data", os.O_RDONLY | os.O_DIRECT), 4096) == b"data"
else:
    assert mmap.mmap(os.open(f"{release}/data", os.O_RDONLY), 0, prot=mmap.PROT_READ)[:] == b"data"
"""
TIMEOUT_SYSCTL = Path("/proc/sys/fs/fuse/default_request_timeout")
KERNEL_VERSION = tuple(map(int, os.uname().release.split(".")[:2]))
OPERATIONS = ["lookup", "direct-read", "page-fault"]


@pytest.fixture
def mount(cluster):
    """A mount whose only source is paused. It knows app/data, but not the names in app/lib."""
    cluster.start_origin()
    cluster.publish({**FILES, "data": "data"}, "/app")
    mount = cluster.start_mount("--timeout", f"{10 * TIMEOUT_SECONDS}s", "--no-prefetch")
    (mount.path / "app/data").stat()
    cluster.origin.send_signal(signal.SIGSTOP)
    yield mount
    cluster.origin.send_signal(signal.SIGCONT)


def wait_for_pending_requests(mount, request_count):
    def get_pending_count():
        metrics = run_zenith("status", mount.path, "--metrics").stdout
        return sum_metric(metrics, "zenith_mount_pending_requests") - 1  # Without this request.

    wait_until(lambda: get_pending_count() >= request_count, f"{request_count} pending requests")


def start_interrupted_job(mount, operation):
    """Returns a job that has received a handled signal while it waits."""
    job = subprocess.Popen([sys.executable, "-c", JOB, mount.path / "app", operation])
    wait_for_pending_requests(mount, 1)
    job.send_signal(signal.SIGUSR1)
    time.sleep(0.6)  # The mount daemon inspects the job several times.
    assert job.poll() is None
    return job


@pytest.mark.parametrize("operation", OPERATIONS)
@pytest.mark.parametrize("signal_number", [signal.SIGKILL, signal.SIGTERM])
def test_fatal_signal_ends_a_waiting_job(mount, operation, signal_number):
    if signal_number == signal.SIGKILL:
        job = start_interrupted_job(mount, operation)
    else:
        job = subprocess.Popen([sys.executable, "-c", JOB, mount.path / "app", operation])
        wait_for_pending_requests(mount, 1)
    job.send_signal(signal_number)
    assert job.wait(TIMEOUT_SECONDS) == -signal_number
    assert mount.get_status()["io_errors"] == 0


def test_signal_that_a_debugger_discards_does_not_fail_a_waiting_job(cluster, mount):
    ptrace_seize, ptrace_detach = 0x4206, 17
    ptrace = ctypes.CDLL(None).ptrace
    job = subprocess.Popen(["stat", mount.path / "app/lib/77"], stdout=subprocess.DEVNULL)
    wait_for_pending_requests(mount, 1)
    assert ptrace(ptrace_seize, job.pid, None, None) == 0
    job.send_signal(signal.SIGINT)
    time.sleep(1)  # The mount daemon inspects the job several times.
    cluster.origin.send_signal(signal.SIGCONT)
    os.waitpid(job.pid, 0)
    assert ptrace(ptrace_detach, job.pid, None, None) == 0
    assert job.wait(TIMEOUT_SECONDS) == 0


@pytest.mark.parametrize("operation", OPERATIONS)
def test_handled_signal_does_not_fail_a_waiting_job(cluster, mount, operation):
    job = start_interrupted_job(mount, operation)
    cluster.origin.send_signal(signal.SIGCONT)
    assert job.wait(TIMEOUT_SECONDS) == 0


@pytest.mark.sanitizers
def test_slow_job_leaves_one_log_line(cluster, mount):
    with subprocess.Popen(["cat", mount.path / "app/data"], stdout=subprocess.DEVNULL) as job:
        wait_for_pending_requests(mount, 1)
        time.sleep(6)
        cluster.origin.send_signal(signal.SIGCONT)
    wait_until(lambda: "slow job" in mount.read_log())
    [line] = [line for line in mount.read_log().splitlines() if "slow job" in line]
    assert " s for file content; " in line and f'"/app/data" in thread {job.pid};' in line


def test_waiting_requests_occupy_no_threads(cluster, mount):
    names = list(FILES)[:300]
    with ThreadPoolExecutor(len(names)) as executor:
        contents = executor.map(lambda name: (mount.path / "app" / name).read_text(), names)
        try:
            wait_for_pending_requests(mount, len(names))
            assert len(os.listdir(f"/proc/{mount.get_status()['worker_pid']}/task")) < 64
        finally:
            cluster.origin.send_signal(signal.SIGCONT)
        assert list(contents) == [FILES[name] for name in names]


def test_jobs_that_wait_for_a_tag_delay_no_other_job_start(cluster, mount):
    jobs = [subprocess.Popen([ZENITH_BINARY, "run", mount.path, "--tag", f"v{index}", "--", "true"])
            for index in range(64)]
    try:
        wait_for_pending_requests(mount, len(jobs) - 16)
        run_zenith("run", mount.path, "--", "true")
        assert sum(job.poll() is None for job in jobs) > 16
    finally:
        for job in jobs:
            job.kill()
    for job in jobs:
        job.wait(TIMEOUT_SECONDS)


def test_probe_fails_while_a_job_waits_within_a_long_timeout(cluster, mount):
    job = subprocess.Popen([ZENITH_BINARY, "run", mount.path, "--", "cat", mount.path / "app/data"])
    wait_until(lambda: "reads wait" in mount.get_status()["problem"])
    run_zenith("probe", mount.path, expected_exit_code=1)
    cluster.origin.send_signal(signal.SIGCONT)
    assert job.wait(TIMEOUT_SECONDS) == 0
    run_zenith("probe", mount.path)


@pytest.mark.skipif((6, 19) <= KERNEL_VERSION < (7, 2), reason="a switch waits in the daemon there")
def test_lookup_fails_if_all_processes_are_killed_while_a_switch_waits_for_it(cluster):
    with FaultRelay(cluster.start_origin().port) as relay:
        cluster.publish(FILES, "/app")
        mount = cluster.start_mount("--timeout", f"{10 * TIMEOUT_SECONDS}s", "--no-prefetch",
                                    sources=[relay])
        (mount.path / "app/lib").stat()
        held_paths, is_released = [], threading.Event()

        def hold_first_large_object(path, status, body):
            if len(body) > 2000:
                held_paths.append(path)
            if path in held_paths[:1]:
                is_released.wait(10 * TIMEOUT_SECONDS)
            return status, body

        def is_invalidation_blocked():
            command = ["ps", "-o", "state=", "--ppid", str(mount.get_status()["worker_pid"])]
            return b"D" in subprocess.run(command, capture_output=True).stdout

        relay.rewrite = hold_first_large_object
        job = subprocess.Popen(["stat", mount.path / "app/lib/77"])
        try:
            wait_until(lambda: held_paths)
            cluster.publish({"lib/file": ""}, "/app", "--force")
            wait_until(is_invalidation_blocked)
            mount.send_signal(signal.SIGKILL)
            assert job.wait(TIMEOUT_SECONDS) == 1
        finally:
            is_released.set()


@pytest.mark.skipif("ZENITH_IN_VIRTUAL_MACHINE" not in os.environ or not TIMEOUT_SYSCTL.exists(),
                    reason="changes a global setting of Linux 6.15; see scripts/test-kernel")
@pytest.mark.parametrize("kind, exit_code", [("default", 0), ("max", 1)])
def test_mount_survives_an_outage_longer_than_the_kernel_s_timeout(cluster, kind, exit_code):
    cluster.start_origin()
    cluster.publish({"data": "data"}, "/app")
    setting = TIMEOUT_SYSCTL.with_name(f"{kind}_request_timeout")
    previous_value = setting.read_text()
    setting.write_text("15")
    try:
        mount = cluster.start_mount("--no-prefetch")
    finally:
        setting.write_text(previous_value)
    path = mount.path / "app/data"
    path.stat()
    cluster.origin.send_signal(signal.SIGSTOP)
    job = subprocess.Popen([ZENITH_BINARY, "run", mount.path, "--", "cat", path])
    time.sleep(45)  # The kernel checks every 15 s.
    cluster.origin.send_signal(signal.SIGCONT)
    assert job.wait(TIMEOUT_SECONDS) == exit_code
    assert run_zenith("run", mount.path, "--", "cat", path).stdout == "data"


def test_lookup_reaches_the_only_replica_of_five_that_answers(cluster):
    cluster.start_origin()
    replicas = [cluster.start_replica() for _ in range(5)]
    cluster.publish(FILES, "app")

    def delay_reply(path, status, body):
        time.sleep(0.1)  # Ranks the replica last.
        return status, body

    with FaultRelay(replicas[-1].port) as relay:
        relay.rewrite = delay_reply
        sources = [*replicas[:-1], relay]
        for _ in range(2):
            cluster.start_proxy(allowed=sources)
        mount = cluster.start_mount("--no-prefetch", sources=sources)
        for replica in replicas[:-1]:
            replica.send_signal(signal.SIGSTOP)
        os.stat(mount.path / "app/lib/77")
        assert mount.get_status()["io_errors"] == 0


@pytest.mark.parametrize("prefix", [[], ["unshare", "--mount"]], ids=["host", "service"])
def test_mounted_revision_does_not_pin_readers_of_the_live_tree(cluster, tmp_path, prefix):
    cluster.start_origin()
    revision = cluster.publish({"data": os.urandom(100_000)}, "/app")["revision"]
    mount = cluster.start_mount("--no-prefetch")
    (mount.path / "app/data").stat()
    volume = tmp_path / "volume"
    volume.mkdir()
    subprocess.run(["mount", "--bind", mount.path / f".zenith/revisions/{revision}", volume],
                   check=True)
    try:
        cluster.origin.stop()
        result = subprocess.run([*prefix, "cat", mount.path / "app/data"], capture_output=True,
                                text=True, timeout=TIMEOUT_SECONDS)
        assert "Input/output error" in result.stderr
    finally:
        subprocess.run(["umount", volume], check=True)
