"""Where a mount cannot prove that a path walk stays in one revision, it fails closed."""

import contextlib
import os
import signal
import subprocess
from pathlib import Path

import pytest

from harness import ZENITH_BINARY, run_zenith, wait_until
from test_path_walks import start_process

pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="needs root for mounts and namespaces")


def pause_daemon(stack, mount):
    """Returns a stack whose closure continues the daemon."""
    pid, pause = mount.get_status()["worker_pid"], stack.enter_context(contextlib.ExitStack())
    os.kill(pid, signal.SIGSTOP)
    pause.callback(os.kill, pid, signal.SIGCONT)
    wait_until(lambda: all(") T " in path.read_text()
                           for path in Path(f"/proc/{pid}/task").glob("*/stat")), "SIGSTOP")
    return pause


def wait_for_sleep_outside(mount, process):
    """Waits until `process` sleeps in a FUSE request that is not for `mount`."""
    def read_sleep_count():
        status = Path(f"/proc/{process.pid}/status").read_text()
        return "State:\tS" in status and status[status.index("voluntary_ctxt_switches"):]

    def is_asleep():
        sleep_count = read_sleep_count()
        mount.get_status()
        return ("fuse" in Path(f"/proc/{process.pid}/stack").read_text()
                and sleep_count and sleep_count == read_sleep_count())

    wait_until(is_asleep, "the walk to reach the other file system")


def publish_and_tag(cluster, contents):
    revision = cluster.publish(contents, "app", "--overlay")["revision"]
    cluster.run_publisher_command("tag", "stable", revision, "--force")
    return revision


def test_walk_that_sleeps_in_other_file_systems_is_restarted_and_postpones_a_switch(cluster):
    cluster.start_origin()
    publish_and_tag(cluster, {"version": "1"})
    live = cluster.start_mount("--no-prefetch", "--tag", "stable")
    others = {name: cluster.start_mount("--no-prefetch") for name in ("blue", "green")}
    contents = {"blue/file": "old", "green/file": "unreleased", "current": Path("blue")}
    for name, other in others.items():
        contents |= {f"{name}/site": other.path / f"app/to_{name}",
                     f"to_{name}": live.path / "app" / name}
    revision = publish_and_tag(cluster, contents)
    for mount in (live, *others.values()):
        mount.wait_for_revision(revision)
    with contextlib.ExitStack() as processes, contextlib.ExitStack() as stack:
        pauses = {name: pause_daemon(stack, other) for name, other in others.items()}
        reader = start_process(processes, "cat", live.path / "app/current/site/file",
                               stdout=subprocess.PIPE)
        wait_for_sleep_outside(live, reader)
        live_revision = publish_and_tag(
            cluster, {"blue/file": "unreleased", "green/file": "new", "current": Path("green")})
        live.wait_for_revision(live_revision)
        # A walk that has not been restarted postpones no switch.
        for version in "234":
            live_revision = publish_and_tag(cluster, {"version": version})
            live.wait_for_revision(live_revision)
        pauses["blue"].close()
        wait_until(lambda: reader.poll() is not None
                   or live.get_metric("zenith_mount_walk_restarts_total") > 0, "the restart")
        others["blue"].get_status()
        assert reader.poll() is None, reader.stdout.read()
        wait_for_sleep_outside(live, reader)

        for version in "56":
            revision = publish_and_tag(cluster, {"version": version})
            wait_until(lambda: live.get_status()["job_revision"] == revision, "the job revision")
            job = run_zenith("run", live.path, "--", "cat", live.path / "app/version")
            assert job.stdout == version
        message = (f"the switch is postponed, because thread {reader.pid} may be resolving a path "
                   "and is blocked or gets no CPU time; let that thread run, or end it")
        assert message in wait_until(lambda: live.get_status()["switch_error"], timeout=120)
        assert message in run_zenith("status", live.path, expected_exit_code=None).stdout
        assert message in live.read_log()
        assert live.get_revision() == live_revision
        run_zenith("probe", live.path)

        pauses["green"].close()
        assert reader.stdout.read() == b"new"
        live.wait_for_revision(revision)
        wait_until(lambda: not live.get_status()["switch_error"], "the error to be cleared")


@pytest.mark.parametrize("has_own_proc", [False, True])
def test_caller_outside_the_pid_namespace_follows_no_live_symlink(cluster, has_own_proc):
    cluster.start_origin()
    cluster.publish({"blue/file": "content", "current": Path("blue")}, "app")
    mount = cluster.start_mount("--no-prefetch")
    mount.stop()
    mount.binary = "unshare"
    mount.arguments[:0] = ["--pid", "--kill-child", *["--mount-proc"] * has_own_proc, ZENITH_BINARY]
    try:
        pid = mount.start().process.pid

        def run_command(*command):
            return subprocess.run(["nsenter", f"--mount=/proc/{pid}/ns/mnt", *command], text=True,
                                  stdout=subprocess.PIPE, stderr=subprocess.STDOUT).stdout

        path = mount.path / "app/current/file"
        # Neither a listing nor the lookup of a visible caller may cache the link.
        assert run_command("ls", mount.path / "app") == "blue\ncurrent\n"
        if has_own_proc:
            assert run_command(f"--pid=/proc/{pid}/ns/pid_for_children", "cat", path) == "content"
        assert "Input/output error" in run_command("cat", path)
        for text in (mount.read_log(), run_command(ZENITH_BINARY, "status", mount.path)):
            assert ("a symlink of the live tree is refused to a process that the mount cannot see "
                    "in /proc; run the mount in the host's PID namespace, or the program under "
                    "`zenith run`") in text
        assert "does not run in the host's PID namespace" in mount.read_log()
        assert run_command("cat", mount.path / "app/blue/file") == "content"
        assert run_command("unshare", "--mount-proc", ZENITH_BINARY, "run", mount.path, "--",
                           "cat", path) == "content"
        assert run_command(ZENITH_BINARY, "status", mount.path).startswith("OK")
    finally:
        mount.kill()
