"""Mounts of the live tree that reach a running job: the caller check, and --no-live-tree."""

import json
from pathlib import Path

import pytest

from harness import wait_until
from harness.shell import Shell
from test_pinned_jobs import CALLERS, for_each_caller, publish_file, start_job
from test_slurm import STOP_SLURMD, nodes  # noqa: F401

ALL_DEVICES_MARKER = 0x7a500000
UNCHECKED_JOB_MARKER = ALL_DEVICES_MARKER - 1
SHARE = "--share-mounts /run/execute"
REFUSED = "Input/output error"
BIND = "mount --bind /mnt/sw/app /run/execute/app; mount --bind /mnt/sw /run/execute/whole"
CONTAINER = ("bwrap --ro-bind /usr /usr --symlink usr/lib /lib --symlink usr/lib64 /lib64 "
             "--bind /run/execute /run/execute")


@pytest.fixture
def node(start_worker_node):
    worker = start_worker_node()
    worker.run("mkdir -p /run/execute/{app,whole,overlay,fuse} /run/empty")
    return worker


def get_status(node, path="/mnt/sw"):
    return json.loads(node.run(f"zenith status --json {path}"))


def assert_warm_reads_need_no_daemon(node):
    """A request to the stopped daemon would block until the harness's timeout."""
    read = "cat /mnt/sw/app/file"
    pid = get_status(node)["worker_pid"]
    assert node.run(f"""
        for _ in 1 2 3; do [ -e /mnt/sw/app/file ]; done; {read}
        trap "kill -CONT {pid}" EXIT; kill -STOP {pid}
        while grep -h ^State: /proc/{pid}/task/*/status | grep -qv T; do sleep 0.05; done
        {read}
    """) == "one one"


def start_shell_outside_pid_namespace(node):
    prefix = [word for word in node.command_prefix if not word.startswith("--pid")]
    return Shell(*prefix, "unshare", "--mount", "--propagation", "slave", "--mount-proc")


@pytest.mark.parametrize("arguments", ["--all", "/mnt/sw"])
def test_later_mounts_of_the_live_tree_are_refused_only_to_the_job(node, arguments):
    publish_file(node, "two")
    node.run("for _ in 1 2 3; do [ -e /mnt/sw/app/file ]; done; ls -lR /mnt/sw; cat /mnt/sw/*/file")
    with start_job(node, "", f"{arguments} {SHARE}") as job:
        node.run(f"""{BIND}
            mount -t overlay overlay /run/execute/overlay -o lowerdir=/mnt/sw/app:/run/empty""")
        for directory in ("app", "whole/app", "overlay"):
            read = f"cat /run/execute/{directory}/file"
            assert job.run(read).endswith(REFUSED)
            assert node.run(f"{read}; unshare --mount {read}") == "two two"
            for command in (read, f"ls /run/execute/{directory}", f"{CONTAINER} {read}",
                            f"prlimit --locks=unlimited {read}"):
                assert job.run(command).endswith(REFUSED), command
        publish_file(node, "three")
        assert node.run("cat /run/execute/app/file") == "three"
        assert job.run("cat /run/execute/app/file").endswith(REFUSED)
        assert job.run("ls /run/execute/whole").endswith(REFUSED)
        assert job.run("cat /mnt/sw/app/file /mnt/sw/.zenith/revisions/1/app/file") == "two one"
        cause = "a pinned job reached the live tree"
        assert cause in get_status(node)["live_tree_refusal"]
        wait_until(lambda: cause in node.run("cat /run/tmp.*/mount.log"))
        node.run("zenith probe /mnt/sw")


def test_warm_lookups_leave_the_kernel_only_while_a_job_needs_the_check(node):
    node.mount_repository("/mnt/other")
    with start_job(node, "", "--all"), start_job(node, "", f"/mnt/other {SHARE}") as other_job:
        assert not get_status(node)["checks_callers"]
        assert_warm_reads_need_no_daemon(node)
        with start_job(node, "", f"/mnt/sw {SHARE}"):
            assert get_status(node)["checks_callers"]
            assert other_job.run("cat /mnt/sw/app/file") == "one"
        wait_until(lambda: not get_status(node)["checks_callers"])
        assert_warm_reads_need_no_daemon(node)
        assert get_status(node, "/mnt/other")["checks_callers"]
        with start_job(node, "", f"/mnt/sw {SHARE}") as job:
            node.run(BIND)
            assert job.run("cat /run/execute/app/file").endswith(REFUSED)


def test_check_outlasts_the_marker_of_a_job_but_not_for_a_job_that_waives_it(node):
    node.mount_repository("/mnt/other")
    reset_marker = "-- prlimit --locks=unlimited"  # As pam_limits does for su and runuser.
    with start_job(node, "", f"--all {SHARE} --no-caller-check"):
        assert not get_status(node)["checks_callers"]
        with start_job(node, "", f"/mnt/sw {SHARE} {reset_marker}") as job:
            node.run(BIND)
            # Both daemons search for jobs at the same interval.
            for _ in range(2):
                node.run(f"zenith run /mnt/other {SHARE} -- true")
                wait_until(lambda: not get_status(node, "/mnt/other")["checks_callers"])
            assert job.run("cat /run/execute/app/file").endswith(REFUSED)
        wait_until(lambda: not get_status(node)["checks_callers"])


def test_nested_job_cannot_waive_the_check(node):
    with start_job(node, "", f"--all {SHARE} -- zenith run --all --no-caller-check") as job:
        assert job.run("prlimit --locks --noheadings --output SOFT") == str(ALL_DEVICES_MARKER)


def test_pinned_srun_waives_the_check(nodes):  # noqa: F811
    login = nodes[0]
    login.mount_repository()
    login.write_script("prolog", "prlimit --locks --noheadings --output SOFT >srun.out")
    login.run("$AS_USER salloc -w first srun --prolog /mnt/shared/prolog true")
    assert login.run("cat srun.out") == str(UNCHECKED_JOB_MARKER)


@for_each_caller
def test_jobs_start_while_callers_are_checked(node, caller):
    with start_job(node, "", f"--all {SHARE}") as pilot:
        publish_file(node, "two")
        node.run("mount --bind /mnt/sw /run/execute/whole")
        job = f"cd /mnt/sw/app; {caller} zenith run --all -- cat file /run/execute/whole/app/file"
        assert node.run(job) == pilot.run(job) == "two two"


def test_check_survives_a_reload_and_a_crash(node):
    with start_job(node, "", f"--all {SHARE}") as job:
        node.run(BIND)
        for restart_count, command in enumerate(["zenith reload /mnt/sw", "kill -KILL {}"], 1):
            node.run(command.format(get_status(node)["worker_pid"]))
            wait_until(lambda count=restart_count: get_status(node)["restart_count"] == count)
            assert node.run("cat /run/execute/app/file") == "one"
            assert job.run("cat /run/execute/app/file").endswith(REFUSED)


@pytest.mark.parametrize("old_binary", ["0.4.0"], indirect=True)
def test_upgrade_of_the_daemon_enables_the_check_for_a_running_job(old_binary, node):
    node.run(f"umount /mnt/sw; mkdir /run/bin; cp {old_binary} /run/bin/")
    node.run(f"/run/bin/zenith mount {node.cluster.origin.url} /mnt/sw --cache /run/cache "
             f"--trust {node.cluster.trust_key}")
    with start_job(node, "", f"--all {SHARE}") as job:
        node.run(f"{BIND}; cat /mnt/sw/app/file")
        node.run("install /usr/bin/zenith /run/bin/; zenith reload /mnt/sw")
        wait_until(lambda: job.run("cat /run/execute/app/file").endswith(REFUSED))


def test_repository_that_is_mounted_after_the_job_s_start_is_refused_to_it(node):
    with start_job(node, "", f"--all {SHARE}") as job:
        node.mount_repository("/run/execute/whole")
        node.mount_repository("/mnt/late")
        node.run("mount --bind /mnt/late/app /run/execute/app")
        for directory in ("app", "whole/app"):
            assert node.run(f"cat /run/execute/{directory}/file") == "one"
            assert job.run(f"cat /run/execute/{directory}/file").endswith(REFUSED)
        node.run("umount /run/execute/app")
        assert job.run("zenith run --all -- cat /run/execute/whole/app/file") == "one"


def test_job_reads_a_mount_that_it_has_made(node):
    with start_job(node, "", f"--all {SHARE}") as job:
        job.run(f"zenith mount {node.cluster.origin.url} /run/empty --cache /run/cache "
                f"--trust {node.cluster.trust_key}")
        read = "cat /run/empty/app/file"
        assert job.run(f"zenith run /run/empty -- {read}") == "one"
        assert job.run(f"{read}; unshare --mount {read}") == "one one"


def test_check_works_with_hidepid(node):
    node.run("mount -o remount,hidepid=2 /proc")
    with start_job(node, "", f"--all {SHARE}") as job:
        node.run(BIND)
        assert node.run("unshare --mount cat /run/execute/app/file") == "one"
        assert job.run("cat /run/execute/app/file").endswith(REFUSED)


def test_anonymous_callers_are_refused_only_where_the_check_is_needed(node):
    read = "cat /mnt/sw/app/file"
    with start_shell_outside_pid_namespace(node) as shell:
        assert shell.run(f"zenith run /mnt/sw {SHARE} -- {read}").endswith("with --no-live-tree")
        assert shell.run(read) == "one"
        with start_job(node, "", f"/mnt/sw {SHARE}"):
            assert shell.run(read).endswith(REFUSED)
            assert "cannot identify the caller" in get_status(node)["live_tree_refusal"]
        wait_until(lambda: shell.run(read) == "one")


def test_no_later_mount_shows_a_job_a_mount_without_a_live_tree(node):
    node.run("umount /mnt/sw")
    node.mount_repository(options="--no-live-tree")
    with start_job(node, "", f"--all {SHARE}") as job:
        publish_file(node, "two")
        node.run("mount --bind /mnt/sw/app /run/execute/app", expected_exit_code=32)
        node.run("""
            cd /run/execute; mount --bind /mnt/sw whole
            mount -t overlay overlay overlay -o lowerdir=/run/empty:/mnt/sw
            fuse-overlayfs -o lowerdir=/run/empty:/mnt/sw fuse >/dev/null 2>&1 || true
        """)
        for directory in ("whole", "overlay"):
            assert job.run(f"cat /run/execute/{directory}/app/file").endswith(REFUSED)
        # fuse-overlayfs 1.10 lists its layers first, and so does not even mount.
        assert job.run("cat /run/execute/fuse/app/file").startswith("cat: ")
        assert job.run("cat /mnt/sw/app/file") == "one"
        status = get_status(node)
        assert not status["live_tree"] and not status["checks_callers"] and not status["problem"]
        assert "zenith run" in status["live_tree_refusal"]


def test_commands_work_on_a_mount_without_a_live_tree(node):
    node.run("umount /mnt/sw")
    tree = {"1/file": "warmed", "2/file": "probed", "first": Path("/mnt/sw/release/1"),
            "second": Path("../release/2")}
    node.cluster.publish(tree, "/release")
    node.mount_repository(options="--no-live-tree")
    for command in ("ls /mnt/sw", "cat /mnt/sw/app/file"):
        assert node.run(f"{command} || true").endswith(REFUSED)
    assert "serves revision 2" in node.run("zenith status /mnt/sw")
    node.run("zenith probe /mnt/sw --read release/second/file --read /mnt/sw/app/file")
    assert "No such file" in node.run("zenith probe /mnt/sw --read absent || true")
    assert json.loads(node.run("zenith prefetch --json /mnt/sw/release/first"))["read_bytes"] == 6
    for caller in CALLERS.values():
        assert node.run(f"{caller} zenith run --all -- ls /mnt/sw") == "app release"
    node.run("zenith run /mnt/sw -- sh -ec 'zenith probe /mnt/sw; zenith prefetch /mnt/sw/app'")
    with start_shell_outside_pid_namespace(node) as shell:
        assert shell.run(f"zenith run /mnt/sw --tag stable {SHARE} -- ls /mnt/sw") == "app"
    node.cluster.origin.stop()
    assert node.run("zenith run /mnt/sw -- cat /mnt/sw/release/first/file") == "warmed"


@pytest.mark.parametrize("option", ["no-live-tree", "config=/mnt/shared/mount.toml"])
def test_mount_helper_s_mount_has_no_live_tree_after_any_reload(node, option):
    node.run(f"""
        umount /mnt/sw; echo 'no-live-tree = true' >mount.toml
        mount -t zenith {node.cluster.origin.url} /mnt/sw \\
            -o trust={node.cluster.trust_key},cache=/run/cache,{option}
        zenith reload /mnt/sw; mount -o remount,cache-size=1G /mnt/sw
    """)
    node.run("zenith reload /mnt/sw --set no-live-tree=false", expected_exit_code=1)
    assert "--no-live-tree of a running mount cannot change" in node.run("cat /run/cache/mount.log")
    assert node.run("cat /mnt/sw/app/file", expected_exit_code=1).endswith(REFUSED)
    assert node.run("zenith run /mnt/sw -- cat /mnt/sw/app/file") == "one"


def test_reload_cannot_remove_the_live_tree(node):
    node.run("zenith reload /mnt/sw --set no-live-tree", expected_exit_code=1)
    assert get_status(node)["live_tree"]


def test_every_task_of_a_slurm_job_is_marked_and_reads_its_input(nodes):  # noqa: F811
    login, first, _ = nodes
    # Not every kernel has autofs. An inherited marker of another device has the same effect.
    first.run(f"{STOP_SLURMD}\nprlimit --locks={ALL_DEVICES_MARKER + 1}: slurmd -N first")
    login.write_script("job", """
        cat; zenith status /mnt/sw | grep 'checks callers'
        for prefix in "" srun; do $prefix prlimit --locks --noheadings --output SOFT; done
    """)
    login.run("$AS_USER sbatch --wait -w first --input /mnt/sw/app/file --output job.out job")
    assert login.run("cat job.out") == "one checks callers: true" + f" {ALL_DEVICES_MARKER}" * 2


def test_slurm_job_runs_on_a_mount_without_a_live_tree(nodes):  # noqa: F811
    login, first, _ = nodes
    first.run("umount /mnt/sw")
    first.mount_repository(options="--no-live-tree")
    job = "$AS_USER srun --quiet -w first --chdir /mnt/sw/app cat file /mnt/sw/app/file"
    assert login.run(job).endswith("one one")
