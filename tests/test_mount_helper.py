"""The helper behind mount(8): generic options, remounts, and mounting again under a container."""

import os
import re
import signal
import subprocess
import sys
import threading

import pytest

from harness import run_zenith, wait_until
from harness.fault_relay import FaultRelay
from harness.system_mount import SystemMount, start_reader

CONTAINER = ["unshare", "--mount", "--propagation", "private"]
KERNEL_VERSION = tuple(map(int, re.findall(r"\d+", os.uname().release)[:2]))


@pytest.fixture
def mount(cluster, tmp_path):
    cluster.start_origin()
    cluster.publish({"file": "content"}, "/app")
    created = SystemMount(cluster, tmp_path)
    yield created
    created.unmount("--force", "--lazy")


def allows_execution(mount):
    return not os.statvfs(mount.path).f_flag & os.ST_NOEXEC


def test_generic_options_are_accepted_and_noexec_has_effect(mount):
    mount.run_helper('nodiratime,sync,lazytime,users,x-a="b,c",timeout=1s,timeout=9s,noexec')
    assert (mount.path / "app/file").read_text() == "content"
    assert not allows_execution(mount)
    mount.run_helper("remount")
    assert allows_execution(mount)
    mount.run_helper("remount,noexec")
    assert not allows_execution(mount)


def test_unknown_option_is_ignored_only_by_a_sloppy_mount(mount):
    assert "intr" in mount.run_helper("intr", expected_exit_code=32)
    assert "intr" in mount.run_helper("intr,cache_size=1G", "-s")
    assert mount.get_status()["cache"]["capacity_bytes"] == 1 << 30


@pytest.mark.sanitizers
def test_remount_changes_options_for_good(mount):
    mount.run_helper("cache-size=1G")
    with open(mount.path / "app/file") as file:
        mount.run_helper("cache-size=1G,remount,cache-size=512M")
        mount.options = "user_id=0,group_id=0,default_permissions,allow_other"  # Not in fstab.
        mount.run_helper("remount,switch=manual")
        assert file.read() == "content"
    before = mount.get_status()
    os.kill(before["supervisor_pid"], signal.SIGKILL)
    wait_until(lambda: mount.get_status()["restart_count"] > before["restart_count"])
    for status in (before, mount.get_status()):
        assert (status["cache"]["capacity_bytes"], status["switch_mode"]) == (512 << 20, "manual")


@pytest.mark.parametrize(
    "option, cause",
    [
        ("cache=/nonexistent", "--cache of a running mount cannot change"),
        ("cache-size=large", "large"),
        ("unknown", "no option"),
        ("proxy=ftp://127.0.0.1", "cannot take over"),
    ],
)
def test_failed_remount_changes_nothing(mount, option, cause):
    mount.run_helper()
    assert cause in mount.run_helper(f"remount,switch=manual,{option}", expected_exit_code=32)
    assert mount.get_status()["switch_mode"] == "auto"
    assert (mount.path / "app/file").read_text() == "content"


@pytest.mark.sanitizers
@pytest.mark.skipif(KERNEL_VERSION < (5, 15), reason="FUSE cannot mount a connection again")
@pytest.mark.parametrize("options, is_reused", [("", True), ("cache-size=1G", False)])
def test_daemon_of_a_container_is_reused_with_equal_options(cluster, mount, options, is_reused):
    mount.run_helper()
    first_pid = mount.get_status()["supervisor_pid"]
    with start_reader(CONTAINER, mount.path / "app/file") as read_file:
        assert mount.unmount() == 0
        mount.run_helper(options)
        assert (mount.get_status()["supervisor_pid"] == first_pid) == is_reused
        assert mount.count_caches() == 1
        assert read_file() == "content"
    cluster.publish({"file": "new"}, "/app")
    wait_until(lambda: (mount.path / "app/file").read_text() == "new")


def test_daemon_that_exits_slowly_causes_no_second_cache(mount):
    mount.run_helper()
    pid = mount.get_status()["worker_pid"]
    os.kill(pid, signal.SIGSTOP)
    threading.Timer(4, os.kill, (pid, signal.SIGCONT)).start()
    assert mount.unmount("--lazy") == 0
    mount.run_helper()
    assert mount.count_caches() == 1


REQUEST_DEVICE = """
import glob, os, socket, sys
os.chdir(sys.argv[1])
(name,) = glob.glob("*")
with socket.socket(socket.AF_UNIX, socket.SOCK_SEQPACKET) as connection:
    connection.connect(name)
    socket.send_fds(connection, [b"0"], [os.open("/proc/self/ns/mnt", os.O_RDONLY)])
    print(len(socket.recv_fds(connection, 1, 1)[1]))
"""


def test_device_is_sent_only_within_the_mount_namespace(mount):
    mount.run_helper()
    run_zenith("reload", mount.path)
    directory = mount.cache_directory / "sockets"
    assert directory.stat().st_mode & 0o777 == 0o700
    request = [sys.executable, "-c", REQUEST_DEVICE, directory]
    assert subprocess.check_output(request) == b"1\n"
    assert subprocess.check_output([*CONTAINER, *request]) == b"0\n"


def test_sockets_of_exited_daemons_are_removed(mount):
    for options in ("cache-size=1G", "cache-size=2G"):
        mount.run_helper(options)
        pid = mount.get_status()["supervisor_pid"]
        assert len(list(mount.cache_directory.glob("sockets/*"))) == 1
        assert mount.unmount() == 0
        wait_until(lambda: not os.path.exists(f"/proc/{pid}/exe"))


def test_socket_directory_of_another_user_is_not_used(mount):
    directory = mount.cache_directory / "sockets"
    directory.mkdir(0o700, parents=True)
    os.chown(directory, 4100, 4100)
    mount.run_helper()
    assert (mount.path / "app/file").read_text() == "content"
    assert not list(directory.iterdir())


@pytest.mark.skipif(KERNEL_VERSION < (5, 15), reason="FUSE cannot mount a connection again")
@pytest.mark.parametrize("options", ["switch=manual", "switch=manual,tag=production"])
def test_manual_mount_reuses_a_daemon_only_at_the_current_revision(cluster, mount, options):
    cluster.run_publisher_command("tag", "production")
    mount.run_helper(options)
    first_pid = mount.get_status()["supervisor_pid"]
    with start_reader(CONTAINER, mount.path / "app/file") as read_file:
        assert mount.unmount() == 0
        mount.run_helper(options)
        assert mount.get_status()["supervisor_pid"] == first_pid
        assert mount.unmount() == 0
        cluster.publish({"file": "new"}, "/app", "--tag", "production", "--move-tag")
        mount.run_helper(options)
        assert (mount.path / "app/file").read_text() == "new"
        assert read_file() == "content"


def test_daemon_that_is_behind_its_cache_is_not_reused(cluster, mount):
    with FaultRelay(cluster.origin.port) as relay:
        def mount_from(url):
            mount.url = url
            mount.run_helper()
            return mount.get_status()["revision"]

        mount_from(relay.url)
        with start_reader(CONTAINER, mount.path / "app/file") as read_file:
            assert (mount.path / "app/file").read_text() == "content"
            relay.is_cut = True
            revision = cluster.publish({"file": "new"}, "/app")["revision"]
            for url in (cluster.origin.url, relay.url):
                assert mount.unmount() == 0
                assert mount_from(url) == revision
            assert read_file() == "content"


def test_remount_keeps_a_url_that_a_reload_has_set(cluster, mount):
    mount.run_helper()
    with FaultRelay(cluster.origin.port) as relay:
        run_zenith("reload", mount.path, f"--set=url={relay.url}")
        mount.run_helper("remount,cache-size=1G")
        assert mount.get_status()["preferred_replica"] == relay.url
    run_zenith("reload", mount.path, f"--set=url={mount.url}")
    assert mount.get_status()["preferred_replica"] == mount.url


def test_remount_returns_to_the_first_url_if_fstab_names_it(cluster, mount, tmp_path, monkeypatch):
    (tmp_path / "fstab").write_text(f"{mount.url} {mount.path} zenith defaults 0 0\n")
    monkeypatch.setenv("LIBMOUNT_FSTAB", str(tmp_path / "fstab"))
    mount.run_helper()
    with FaultRelay(cluster.origin.port) as relay:
        run_zenith("reload", mount.path, f"--set=url={relay.url}")
        mount.run_helper("remount")
        assert mount.get_status()["preferred_replica"] == mount.url
