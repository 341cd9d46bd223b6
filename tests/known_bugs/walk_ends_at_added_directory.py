"""Each system call on the live tree must give a result of the old or the new revision, and never
ESTALE. Each publish moves the link `current` to the other slot. Only the slot that it does not name
has `staging` and the wrong `file`. Arguments: the number of busy processes on the core of the
walkers (default 3), and the duration in seconds (default 45)."""
import collections
import ctypes
import errno
import multiprocessing
import os
import shutil
import subprocess
import sys
import time
from pathlib import Path

from cluster_harness import Mount, run_scenario, wait_until

LIBC = ctypes.CDLL(None, use_errno=True)


def check_result(result):
    if result < 0:
        raise OSError(ctypes.get_errno(), "")


def run_walker(root, core, stop_event, queue):
    os.sched_setaffinity(0, {core})
    counts, watcher, root_descriptor = (
        collections.Counter(),
        LIBC.inotify_init1(0),
        os.open(root, os.O_PATH),
    )
    added, buffer = f"{root}/current/a/b/staging", ctypes.create_string_buffer(4096)
    absent_calls = {
        "O_PATH": lambda: os.close(os.open(added, os.O_PATH)),
        "stat": lambda: os.stat(added),
        "statfs": lambda: os.statvfs(added),
        "access F_OK": lambda: check_result(LIBC.access(added.encode(), 0)),
        "readlink": lambda: os.readlink(added),
        "listxattr": lambda: os.listxattr(added),
        "opendir": lambda: os.close(os.open(added, os.O_DIRECTORY)),
        "inotify_add_watch": lambda: check_result(
            LIBC.inotify_add_watch(watcher, added.encode(), 2)
        ),
        "statx AT_EMPTY_PATH": lambda: check_result(
            LIBC.statx(-100, added.encode(), 0x1000, 0x7FF, buffer)
        ),
    }
    file_paths = {
        "read": f"{root}/current/a/b/file",
        "read through /proc": f"/proc/self/fd/{root_descriptor}/current/a/b/file",
        "read with ..": f"{root}/current/a/b/../../a/b/file",
    }
    while not stop_event.is_set():
        for slot in ("slot0", "slot1"):
            os.path.exists(f"{root}/{slot}/a/b/staging")
        for name, call in [
            *absent_calls.items(),
            *((name, Path(path).read_text) for name, path in file_paths.items()),
        ]:
            try:
                result = call()
                result = result if name in file_paths else "exists"
            except OSError as error:
                result = errno.errorcode[error.errno]
            counts[
                (
                    "correct"
                    if result == ("live" if name in file_paths else "ENOENT")
                    else f"{name}: {result}"
                )
            ] += 1
    queue.put(counts)


def check_walks(cluster):
    busy_count, seconds = map(int, sys.argv[1:] + ["3", "45"][len(sys.argv) - 1:])
    cluster.start_servers(1)
    mount = Mount(cluster, "worker", [cluster.replicas[0].url]).start()

    def switch_to(version):
        live, other = f"slot{version % 2}", f"slot{1 - version % 2}"
        source = cluster.write_tree(
            {
                f"{live}/a/b/file": "live",
                f"{other}/a/b/file": "unreleased",
                f"{other}/a/b/staging/file": "",
            }
        )
        (source / "current").symlink_to(live)
        revision = cluster.publish_directory("tree", source)
        shutil.rmtree(source)
        assert wait_until(lambda: mount.get_revision() == revision, 90)

    switch_to(0)
    core, stop_event, queue = (
        max(os.sched_getaffinity(0)),
        multiprocessing.Event(),
        multiprocessing.Queue(),
    )
    busy_processes = [
        subprocess.Popen(["taskset", "-c", str(core), "sh", "-c", "while :; do :; done"])
        for _ in range(busy_count)
    ]
    for _ in range(3):
        multiprocessing.Process(
            target=run_walker, args=(mount.path / "tree", core, stop_event, queue), daemon=True
        ).start()
    deadline, version = time.monotonic() + seconds, 0
    while time.monotonic() < deadline:
        switch_to(version := version + 1)
    stop_event.set()
    for process in busy_processes:
        process.kill()
    counts = sum((queue.get() for _ in range(3)), collections.Counter())
    print(f"{version} switches, {busy_count} busy processes: {dict(counts)}")
    return "results of neither revision", counts.total() - counts["correct"]


run_scenario(check_walks)
