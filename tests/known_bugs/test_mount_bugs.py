"""The open bugs of mounts. Each docstring starts with the bug's id in journal/bugs/."""

import os
import shutil
import signal
import subprocess
import sys
import time

import pytest

from harness import run_zenith, wait_until, write_tree
from harness.cluster import sum_metric
from harness.fault_relay import FaultRelay
from test_mount_cache_faults import make_records_read_only
from test_mount_memory import limited_mount, read_memory_statistic  # noqa: F401
from test_mount_offline import PACKAGES, publish_and_wait_for_adoption
from test_mount_preload import imitate_blocked_store
from test_mount_reload import offline_mount_with_root_in_memory, read_in_job  # noqa: F401
from test_mount_users import check_inode_limit_through_fusermount, run_script  # noqa: F401
from test_mount_waiting import KERNEL_VERSION

pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="needs root for mounts and namespaces")


def test_listing_outlasts_the_history_of_switches(cluster):
    """Z34"""
    cluster.start_origin()
    cluster.publish({str(index): "" for index in range(5000)}, "app")
    mount = cluster.start_mount("--switch", "manual")
    with os.scandir(mount.path / "app") as entries:
        next(entries)
        cluster.publish({"file": ""}, "app/added")
        deadline = time.monotonic() + 180
        for index in range(1024):
            assert time.monotonic() < deadline, f"only {index} switches within the timeout"
            cluster.run_publisher_command("tag", f"tag{index}", 1)
            run_zenith("switch", mount.path)
        assert 1 + len(list(entries)) == 5000


def test_cached_file_is_readable_if_an_outage_interrupts_the_renewal(cluster):
    """N1103"""
    with FaultRelay(cluster.start_origin().port) as relay:
        cluster.publish(PACKAGES, "packages")
        mount = cluster.start_mount("--timeout", "5s", "--no-prefetch", "--switch", "manual",
                                    sources=[relay])
        path = mount.path / "packages/package7/1.0/file"
        assert path.read_text() == "7"
        relay.rewrite = lambda _, status, body: (503, b"") if len(body) > 2000 else (status, body)
        publish_and_wait_for_adoption(cluster, mount, {"file": ""}, "packages/package7/2.0")
        relay.is_cut = True
        mount.restart()
        assert path.read_text() == "7"


def test_holes_of_a_file_with_many_extents_are_not_counted(cluster, tmp_path):
    """Z110"""
    with open(write_tree(tmp_path / "source", {"file": ""}) / "file", "wb") as file:
        for index in range(100):
            os.pwrite(file.fileno(), os.urandom(4096), index << 22)
    cluster.start_origin()
    cluster.publish(tmp_path / "source", "app")
    attributes = (cluster.start_mount().path / "app/file").stat()
    assert 512 * attributes.st_blocks < attributes.st_size / 2


def test_key_change_is_adopted_while_the_cache_cannot_be_written(cluster):
    """Z85"""
    cluster.start_origin()
    mount = cluster.start_mount()
    with make_records_read_only(mount):
        revision = cluster.rotate_root_key(cluster.directory / "root2.key")
        run_zenith("switch", mount.path, timeout=60)
        assert mount.get_revision() == revision


def test_reader_fails_if_a_blocked_store_keeps_its_killed_mount_connected(cluster):
    """Z90"""
    cluster.start_origin()
    mount = cluster.start_mount("--no-prefetch")
    with imitate_blocked_store(mount):
        mount.send_signal(signal.SIGKILL)
        mount.process.wait(60)
        reader = subprocess.Popen(["stat", mount.path / "file"])
        assert reader.wait(10) == 1


@pytest.mark.skipif(KERNEL_VERSION >= (6, 18) or not shutil.which("fusermount3"),
                    reason="needs fusermount3 and a kernel before 6.18; see scripts/test-kernel")
def test_mount_through_fusermount_drops_inodes_on_older_kernels(run_script, cluster):  # noqa: F811
    """Z94"""
    check_inode_limit_through_fusermount(run_script, cluster)


def test_crash_in_an_outage_is_invisible_without_the_root_catalog_on_disk(
        offline_mount_with_root_in_memory):  # noqa: F811
    """N4662"""
    os.kill(offline_mount_with_root_in_memory.get_status()["worker_pid"], signal.SIGKILL)
    assert read_in_job(offline_mount_with_root_in_memory) == "second"


def test_locks_on_pages_preloaded_earlier_do_not_count_against_the_mount(
        cluster, limited_mount):  # noqa: F811
    """locked_pages_kill_mount"""
    if len(os.sched_getaffinity(0)) < 2:
        pytest.skip("a mount with one core does not preload")
    file_bytes = 64 << 10
    files = {f"{index:03}": f"{index:{file_bytes}}" for index in range(100)}
    profile = "".join(f"0 {file_bytes} {file_bytes} {name}\n" for name in files)
    files[".zenith-profiles/job"] = "zenith-profile 1\n" + profile
    limited_mount.wait_for_revision(cluster.publish(files, "/app")["revision"])
    run_zenith("run", limited_mount.path, "--", "sh", "-c", "cd $0; cat 000 001 002",
               limited_mount.path / "app")
    wait_until(lambda: sum_metric(run_zenith("status", limited_mount.path, "--metrics").stdout,
                                  "zenith_mount_preloaded_bytes_total") > 3 << 20)
    script = """
import ctypes, glob, mmap, sys
assert ctypes.CDLL(None).mlockall(2) == 0  # MCL_FUTURE
mappings = []
for path in glob.glob(sys.argv[1] + "/*"):
    with open(path) as file:
        mappings.append(mmap.mmap(file.fileno(), 0, prot=mmap.PROT_READ))
print(len(mappings), flush=True)
sys.stdin.read()
"""
    with subprocess.Popen([sys.executable, "-c", script, limited_mount.path / "app"], text=True,
                          stdin=subprocess.PIPE, stdout=subprocess.PIPE) as job:
        assert job.stdout.readline() == "100\n"
        assert read_memory_statistic(limited_mount.cgroup, "unevictable") == 0
