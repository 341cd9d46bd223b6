"""No role ends because it cannot start a thread or a process."""

import contextlib
import os
import random
import signal
import subprocess
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness import run_zenith, wait_until
from harness.cgroups import create_cgroup, write_cgroup_wrapper
from harness.processes import TIMEOUT_SECONDS, is_mounted

SHORTAGE_MESSAGE = "cannot start a thread or process"
FILES = {f"lib/{index}": random.Random(index).randbytes(200_000) for index in range(16)}


@contextlib.contextmanager
def restart_in_cgroup(node, tmp_path):
    """Yields the path of the cgroup's task limit."""
    node.stop()
    with create_cgroup("pids", "max") as cgroup:
        node.binary = write_cgroup_wrapper(cgroup, tmp_path)
        try:
            node.start()
            yield cgroup / "pids.max"
        finally:
            (cgroup / "pids.max").write_text("max")
            node.stop()
    assert "terminate called" not in node.read_log()


def read_files(directory):
    with ThreadPoolExecutor(8) as executor:
        return dict(zip(FILES, executor.map(lambda name: (directory / name).read_bytes(), FILES)))


def wait_for_shortage(node):
    wait_until(lambda: SHORTAGE_MESSAGE in node.read_log() or not node.is_running())
    assert node.is_running()


@pytest.fixture
def mount(cluster):
    cluster.start_origin()
    cluster.publish(FILES, "/app")
    return cluster.start_mount()


def test_mount_reads_and_pins_without_a_new_task_and_switches_later(cluster, mount, tmp_path):
    with restart_in_cgroup(mount, tmp_path) as task_limit:
        task_limit.write_text("0")
        assert read_files(mount.path / "app") == FILES
        assert "stays" in run_zenith("reload", mount.path, expected_exit_code=1).stderr
        revision = cluster.publish({"file": "new"}, "/other")["revision"]
        wait_until(lambda: "cannot fork" in mount.get_status()["switch_error"])
        assert run_zenith("run", mount.path, "--", "cat", mount.path / "other/file").stdout == "new"
        task_limit.write_text("max")
        mount.wait_for_revision(revision)
        assert (mount.path / "other/file").read_text() == "new"
        assert mount.get_status()["restart_count"] == 0


# The limits stop the supervisor, each fork and thread of the broker, the preload process and the
# daemon's threads.
@pytest.mark.parametrize("task_count", [1, 2, 3, 4, 5, 6, 8, 25])
def test_daemon_is_replaced_once_tasks_can_start(mount, tmp_path, task_count):
    with restart_in_cgroup(mount, tmp_path) as task_limit:
        daemon_pid = mount.get_status()["worker_pid"]
        task_limit.write_text(str(task_count))
        os.kill(daemon_pid, signal.SIGKILL)
        wait_for_shortage(mount)
        task_limit.write_text("max")
        assert read_files(mount.path / "app") == FILES
        assert mount.get_status()["restart_count"] == 1


def test_supervisor_that_waits_for_a_task_unmounts_on_sigterm(mount, tmp_path):
    with restart_in_cgroup(mount, tmp_path) as task_limit:
        daemon_pid = mount.get_status()["worker_pid"]
        task_limit.write_text("0")
        os.kill(daemon_pid, signal.SIGKILL)
        wait_for_shortage(mount)
        mount.process.terminate()
        assert mount.process.wait(TIMEOUT_SECONDS) == 0
        assert not is_mounted(mount.path)


@pytest.mark.parametrize("task_count", [1, 2, 3, 4, 5, 6, 8, 25])
def test_new_mount_names_a_task_limit_that_is_too_low(mount, tmp_path, task_count):
    mount.stop()
    with create_cgroup("pids", task_count) as cgroup:
        result = subprocess.run([write_cgroup_wrapper(cgroup, tmp_path), *mount.arguments],
                                capture_output=True, text=True, timeout=TIMEOUT_SECONDS)
    assert result.returncode == 1 and f"zenith mount: {SHORTAGE_MESSAGE}" in result.stderr
    assert not is_mounted(mount.path)


@pytest.mark.parametrize("role", ["origin", "replica", "proxy"])
def test_server_serves_without_a_new_task_and_resumes_its_other_work(cluster, tmp_path, role):
    origin = cluster.start_origin(replica_count=1)
    replica, proxy = cluster.replicas[0], cluster.start_proxy()
    revision = cluster.publish(FILES, "/app")["revision"]
    server = {"origin": origin, "replica": replica, "proxy": proxy}[role]
    with ThreadPoolExecutor() as executor, restart_in_cgroup(server, tmp_path) as task_limit:
        source = origin if server is origin else replica
        source.wait_for_revision(revision)
        task_limit.write_text("0")
        mount = cluster.start_mount(sources=[source])
        assert read_files(mount.path / "app") == FILES
        publish = executor.submit(cluster.publish, {"file": "new"}, "/other")
        wait_until(lambda: publish.done() or SHORTAGE_MESSAGE in server.read_log())
        task_limit.write_text("max")
        mount.wait_for_revision(publish.result()["revision"])
        assert (mount.path / "other/file").read_text() == "new"
        assert server.is_running()
