"""A mount survives the death and the upgrade of its processes."""

import contextlib
import ctypes
import mmap
import multiprocessing
import os
import random
import select
import shutil
import signal
import subprocess
import threading
import time
import traceback
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from harness import ZENITH_BINARY, run_zenith, wait_until
from harness.processes import count_mounts, is_mounted

KILL_COUNT = int(os.environ.get("ZENITH_KILL_COUNT", 150))
FILE_COUNT = 20
READER_COUNT = 4
PR_GET_IO_FLUSHER = 58
PF_MEMALLOC_NOIO = 0x80000


def make_content(version, index):
    line = f"{version:08} {index:06}\n".encode()
    return line * (1 + index**3 * 3)


def make_tree(version):
    tree = {f"files/{index}": make_content(version, index) for index in range(FILE_COUNT)}
    tree.update({f"names/{version}-{index}": "" for index in range(200)})
    return {**tree, "link": Path("./" * (version % 5) + "files")}


def check_file(tree, index, minimum_version, use_mapping):
    with open(tree / f"link/{index}", "rb") as file:
        os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
        if use_mapping:
            with mmap.mmap(file.fileno(), 0, prot=mmap.PROT_READ) as mapping:
                content = mapping[:]
        else:
            content = file.read()
    version = int(content[:8])
    assert content == make_content(version, index)
    assert version >= minimum_version
    return version


def check_listing(tree, minimum_version):
    names = os.listdir(tree / "names")
    version = int(names[0].split("-")[0])
    assert sorted(names) == sorted(f"{version}-{index}" for index in range(200))
    assert version >= minimum_version
    return version


def run_reader(tree, seed, started, stop, results):
    """Puts (round count, longest round in seconds) or a traceback in `results`."""
    generator = random.Random(seed)
    version = round_count = longest_seconds = 0
    started.wait()
    try:
        with open(tree / "files/9", "rb", buffering=0) as held_file:
            held_content = held_file.read()
            while not stop.is_set():
                start_time = time.monotonic()
                version = check_file(tree, generator.randrange(FILE_COUNT), version, seed % 2)
                version = check_listing(tree, version)
                assert not os.path.lexists(tree / f"absent{generator.randrange(1000)}")
                os.posix_fadvise(held_file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
                assert os.pread(held_file.fileno(), 1 << 20, 0) == held_content
                longest_seconds = max(longest_seconds, time.monotonic() - start_time)
                round_count += 1
        results.put((round_count, longest_seconds))
    except (AssertionError, OSError, ValueError):
        results.put(traceback.format_exc())


@contextlib.contextmanager
def apply_load(cluster, mount):
    """Reads, maps, lists and publishes until the block ends, and checks all that was read."""
    # pytest-xdist may run a test on a thread that `threading` has not started. A child that is
    # forked from such a thread always exits with 1.
    context = multiprocessing.get_context("spawn")
    started = context.Barrier(READER_COUNT + 1, timeout=120)
    stop, results = context.Event(), context.Queue()
    readers = [
        context.Process(target=run_reader, args=(mount.path / "tree", seed, started, stop, results))
        for seed in range(READER_COUNT)
    ]
    for reader in readers:
        reader.start()
    started.wait()

    def publish_until_stopped():
        version = 1
        while not stop.is_set():
            version += 1
            cluster.publish(make_tree(version), "/tree", wait=False)
            shutil.rmtree(cluster.directory / f"source{version}")
        return version

    with ThreadPoolExecutor() as executor:
        publisher = executor.submit(publish_until_stopped)
        try:
            yield
        finally:
            stop.set()
    for reader in readers:
        reader.join(120)
    assert [reader.exitcode for reader in readers] == [0] * len(readers)
    outcomes = [results.get(timeout=60) for _ in readers]
    assert all(isinstance(outcome, tuple) and outcome[0] > 0 for outcome in outcomes), outcomes
    mount.wait_for_revision(publisher.result())
    print(f"rounds and longest round per reader: {outcomes}; revisions: {publisher.result()}")


@pytest.fixture
def mount(cluster):
    cluster.start_origin()
    cluster.publish(make_tree(1), "/tree")
    return cluster.start_mount()


def find_worker(supervisor_pid, excluded_pid):
    children = Path(f"/proc/{supervisor_pid}/task/{supervisor_pid}/children").read_text().split()
    return next((int(pid) for pid in children if int(pid) != excluded_pid), None)


def test_readers_notice_no_kill_of_the_worker(cluster, mount):
    generator = random.Random(1)
    worker_pid = None
    with apply_load(cluster, mount):
        for _ in range(KILL_COUNT):
            worker_pid = wait_until(lambda: find_worker(mount.process.pid, worker_pid))
            # Kills land during the start of a worker, during switches and in between.
            time.sleep(generator.uniform(0, 0.1))
            os.kill(worker_pid, signal.SIGKILL)
    status = mount.get_status()
    assert status["restart_count"] == KILL_COUNT
    print(f"switches: {status['switch_count']}")


@pytest.mark.sanitizers
def test_readers_notice_no_kill_of_the_supervisor_and_no_reload(cluster, mount):
    try:
        with apply_load(cluster, mount):
            for _ in range(5):
                status = mount.get_status()
                os.kill(status["supervisor_pid"], signal.SIGKILL)
                wait_until(lambda: mount.get_status()["supervisor_pid"] != status["supervisor_pid"])
                run_zenith("reload", mount.path)
                time.sleep(0.2)
        status = mount.get_status()
        assert status["restart_count"] == 10
        os.kill(status["supervisor_pid"], signal.SIGTERM)
        wait_until(lambda: not is_mounted(mount.path))
    finally:
        mount.kill()


def test_takeover_neither_searches_the_mount_nor_inherits_sockets(cluster, monkeypatch):
    cluster.start_origin()
    cluster.publish({"file": "content"}, "/tree")
    link = cluster.directory / "link"
    link.symlink_to("mount0/tree")
    with monkeypatch.context() as patch:
        patch.setenv("LD_LIBRARY_PATH", f"{cluster.directory}/mount0/tree/lib:{link}/lib", ":")
        mount = cluster.start_mount()
    try:
        status = mount.get_status()
        os.kill(status["supervisor_pid"], signal.SIGKILL)
        wait_until(lambda: mount.read_log().count("serving revision") == 2, "the next worker")
        assert (mount.path / "tree/file").read_text() == "content"
        descriptors = Path(f"/proc/{mount.get_status()['supervisor_pid']}/fd").iterdir()
        assert not [path for path in descriptors if os.readlink(path).startswith("socket:")]
    finally:
        os.killpg(mount.process.pid, signal.SIGKILL)


def test_worker_does_not_reclaim_inodes(mount):
    if ctypes.CDLL(None).prctl(PR_GET_IO_FLUSHER, *[ctypes.c_ulong(0)] * 4) < 0:
        pytest.skip("PR_SET_IO_FLUSHER needs CAP_SYS_RESOURCE")
    statistics = Path(f"/proc/{mount.get_status()['worker_pid']}/stat").read_text()
    assert int(statistics.rpartition(")")[2].split()[6]) & PF_MEMALLOC_NOIO


def test_stalled_request_and_switch_survive_a_kill(cluster):
    cluster.start_origin()
    cluster.publish({"file": "old"}, "/tree")
    mount = cluster.start_mount("--timeout", "120s")
    contents = []
    with open(mount.path / "tree/file") as file:
        mount.wait_for_revision(cluster.publish({"file": "new"}, "/tree")["revision"])
        cluster.origin.send_signal(signal.SIGSTOP)
        reader = threading.Thread(target=lambda: contents.append(file.read()))
        reader.start()
        for restart_count in range(1, 4):
            os.kill(mount.get_status()["worker_pid"], signal.SIGKILL)
            wait_until(lambda: mount.get_status()["restart_count"] == restart_count)
        cluster.origin.send_signal(signal.SIGCONT)
        reader.join(120)
    assert contents == ["old"]


def test_upgrade_runs_the_new_program_and_refuses_a_broken_one(cluster, tmp_path):
    cluster.start_origin()
    cluster.publish({"file": "content"}, "/tree")
    program, mount_point = tmp_path / "zenith", tmp_path / "mount"
    shutil.copy(ZENITH_BINARY, program)
    shutil.copy(cluster.trust_key, tmp_path)
    mount_point.mkdir()
    (tmp_path / "mount.toml").write_text('switch = "auto"\n')
    options = ["--trust", "root.pub", "--cache", "cache", "--config", "mount.toml"]
    command = [program, "mount", cluster.origin.url, "mount", *options]
    try:
        subprocess.run(command, cwd=tmp_path, check=True)
        with open(mount_point / "tree/file") as file:
            program.unlink()
            shutil.copy("/bin/false", program)
            assert "stays" in run_zenith("reload", mount_point, expected_exit_code=1).stderr
            shutil.copy(ZENITH_BINARY, program)
            (tmp_path / "mount.toml").write_text('switch = "manual"\n')
            run_zenith("reload", mount_point)
            lines = run_zenith("status", mount_point).stdout.splitlines()
            status = {key: value.strip() for key, _, value in (x.partition(":") for x in lines)}
            assert status["switch mode"] == "manual"
            assert os.readlink(f"/proc/{status['worker pid']}/exe") == str(program)
            assert file.read() == "content"
    finally:
        subprocess.run(["umount", "--force", "--lazy", mount_point], check=True)


def test_mount_replaces_one_whose_processes_are_all_gone(cluster, mount):
    worker_descriptor = os.pidfd_open(mount.get_status()["worker_pid"])
    mount.send_signal(signal.SIGKILL)
    mount.process.wait()
    # The FUSE device stays open until the worker's last thread has exited.
    wait_until(lambda: select.select([worker_descriptor], [], [], 0)[0])
    os.close(worker_descriptor)
    assert "not connected" in run_zenith("probe", mount.path, expected_exit_code=1).stderr
    mount.start()
    assert (mount.path / "tree/files/0").read_bytes() == make_content(1, 0)
    assert count_mounts(mount.path) == 1
