"""Each system call on the live tree resolves its path within one revision.

ZENITH_SWITCH_COUNT sets the number of switches in each scenario.
"""

import contextlib
import json
import os
import random
import shutil
import signal
import subprocess
import sys
import time
from pathlib import Path

import pytest

from harness import path_walker, run_zenith
from harness.fault_relay import FaultRelay
from harness.trees import write_tree

pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="needs root for mounts and namespaces")

SWITCH_COUNT = int(os.environ.get("ZENITH_SWITCH_COUNT", 12))
WALKER_COUNT = 3


def make_release(name, is_nested):
    """With `is_nested`, each directory is large enough for a catalog of its own."""
    contents = {f"{name}/a/b/file": "live"}
    for directory in ("", "a/", "a/b/") if is_nested else ():
        contents |= {f"{name}/{directory}{random.randbytes(120).hex()}": "" for _ in range(300)}
    return contents


def publish_version(cluster, mount_path, version, is_nested=False):
    """Every link leads to the live slot. The other slot has the wrong answer to each operation."""
    live, other = f"slot{version % 2}", f"slot{1 - version % 2}"
    contents = make_release(f"v{version}", is_nested) | {
        "latest": Path(f"v{version}"), "current": Path(live), "deep": Path(f"{live}/a/b"),
        "absolute": mount_path / "tree" / live,
        f"{live}/inner": Path(f"../v{version}/a"), f"{other}/inner": Path("missing"),
        f"{other}/a/b/extra": "", f"{other}/a/b/staging": None,
    }
    contents |= {"variant/a/b/file": "live"} if version % 2 else {"variant": Path(live)}
    for slot, text, program in ((live, "live", "true"), (other, "unreleased", "false")):
        contents |= {
            f"{slot}/a/b/file": text, f"{slot}/sibling": text, f"{slot}/alias": Path("a"),
            f"{slot}/a/b/version": str(version), f"{slot}/a/b/covered/file": "detached",
            f"{slot}/a/b/program": f"#!/bin/{program}\n",
        }
    source = write_tree(cluster.directory / "source", contents)
    for slot in (live, other):
        (source / slot / "a/b/program").chmod(0o755)
        os.utime(source / slot / "alias", (1, 1), follow_symlinks=False)
    os.setxattr(source / live / "a/b", "user.live", b"1")
    os.setxattr(source / other / "a/b", "user.unreleased", b"1")
    os.utime(source / live / "a/b", (0, path_walker.LIVE_MTIME_S))
    revision = cluster.publish(source, "/tree", "--force")["revision"]
    shutil.rmtree(source)
    return revision


def delay_large_objects(relay, delay_s):
    def rewrite(path, status, body):
        time.sleep(delay_s if len(body) > 10_000 else 0)
        return status, body

    relay.rewrite = rewrite


def start_process(stack, *command, **options):
    process = stack.enter_context(subprocess.Popen(list(map(str, command)), **options))
    stack.callback(process.terminate)
    return process


def restart_daemon(mount, version):
    if version % 3 == 0:
        run_zenith("reload", mount.path)
        return
    os.kill(mount.get_status()["worker_pid"], signal.SIGKILL)


@pytest.mark.parametrize("scenario", [
    "free", "cold", "starved", "cold-starved-restarts",
    pytest.param("idle", marks=[pytest.mark.real_time, pytest.mark.starves_threads])])
def test_system_calls_stay_in_one_revision(cluster, tmp_path, scenario):
    stop_file = tmp_path / "stop"
    with contextlib.ExitStack() as stack:
        source = cluster.start_origin()
        if "cold" in scenario:
            source = stack.enter_context(FaultRelay(cluster.origin.port))
            delay_large_objects(source, 0.15)
        mount = cluster.start_mount("--switch", "manual", sources=[source])

        def switch_to(version):
            # The next version is small, so that its switch overtakes the walks in this one.
            is_nested = "cold" in scenario and version % 2 == 1
            revision = publish_version(cluster, mount.path, version, is_nested)
            previous_revision = mount.get_revision()
            while (result := run_zenith("switch", mount.path, expected_exit_code=None)).returncode:
                assert scenario == "idle" and "switch is postponed" in result.stderr, result.stderr
                assert mount.get_revision() == previous_revision
            assert mount.get_revision() == revision

        switch_to(0)
        root, cover = mount.path / "tree", write_tree(tmp_path / "cover", {"file": "live"})
        for covered in (root / f"slot{index}/a/b/covered" for index in range(2)):
            subprocess.run(["mount", "--bind", cover, covered], check=True)
            stack.callback(subprocess.run, ["umount", "--lazy", covered])
        walkers = [
            start_process(stack, sys.executable, path_walker.__file__, root, stop_file,
                          stdout=subprocess.PIPE) for _ in range(WALKER_COUNT)]
        for walker in walkers:
            assert walker.stdout.readline() == b"\n"
        with contextlib.ExitStack() as load:
            busy_count = 3 if "starved" in scenario else 1 if "idle" in scenario else 0
            busy = [start_process(load, "sh", "-c", "while :; do :; done")
                    for _ in range(busy_count)]
            core = random.choice(sorted(os.sched_getaffinity(0)))
            for process in busy + walkers if busy else ():
                os.sched_setaffinity(process.pid, {core})
            for walker in walkers if "idle" in scenario else ():
                os.sched_setscheduler(walker.pid, os.SCHED_IDLE, os.sched_param(0))
                load.callback(os.sched_setscheduler, walker.pid, os.SCHED_OTHER, os.sched_param(0))
            for version in range(1, SWITCH_COUNT + 1):
                switch_to(version)
                if "restarts" in scenario:
                    restart_daemon(mount, version)
        stop_file.touch()
        counts = [json.load(walker.stdout) for walker in walkers]
        print(f"{scenario}: {SWITCH_COUNT} switches, results {counts}")
        assert [list(count) for count in counts] == [["correct"]] * WALKER_COUNT
