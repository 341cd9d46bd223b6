"""`zenith exec`, run by an ordinary user without the launcher, on a machine without a mount."""

import contextlib
import json
import os
import pty
import re
import shutil
import signal
import subprocess

import pytest

from harness import wait_until
from harness.cluster import Cluster
from harness.processes import TIMEOUT_SECONDS
from harness.shell import Shell
from harness.worker_node import AS_USER

PATH = "/zenith-test/sw.example.org"
READ = f"cat {PATH}/app/file"
USER = f"{AS_USER} --no-new-privs"
# The children of the keeper have its name until the job starts.
FIND_CALLER = "ps -o ppid= -p $(pgrep --oldest zenith-keeper)"
LIST_PROCESSES = "pgrep --uid batch --runstates D,R,S,T --list-full || true"


@pytest.fixture
def node(start_worker_node):
    node = start_worker_node()
    node.run("umount /mnt/sw; mount -t tmpfs tmpfs /var/tmp")
    wait_until(lambda: node.run("pgrep --runstates D,R,S,T zenith || true") == "")
    shutil.copy(node.cluster.trust_key, node.shared_directory / "root.pub")
    return node


def make_exec(node, options="", path=PATH, caller=USER):
    return (f"{caller} zenith exec {node.cluster.origin.url} --trust /mnt/shared/root.pub "
            f"--at {path} {options} --")


def start_pilot(node, options=""):
    return Shell(*node.command_prefix, *make_exec(node, options).split())


def find_caller_pid(node):
    """Returns the ID of `zenith exec` in the node's PID namespace."""
    return node.run(FIND_CALLER)


@pytest.mark.parametrize("caller, user", [(USER, "batch"), ("", "root")], ids=["user", "root"])
@pytest.mark.parametrize("path", [PATH, "/usr/absent/sw/", "/mnt/sw", "/lib/./sw"])
def test_job_reads_the_repository_at_any_path_and_keeps_its_identity(node, caller, user, path):
    node.run("mount -o remount,ro /usr")
    list_state = "ls -A / /usr /usr/lib /mnt/sw; cat /proc/self/mountinfo"
    state = node.run(list_state)
    job = f"cat {path}/app/file -; id -un; echo $ZENITH_REVISION $PWD; cat <&7; ls /bin/sh"
    command = f"echo input | {make_exec(node, path=path, caller=caller)} sh -c '{job}' 7<<<seven"
    assert node.run(command) == f"one input {user} 1 /mnt/shared seven /bin/sh"
    assert node.run(list_state) == state
    assert node.run("pgrep --runstates D,R,S,T zenith || true") == ""


def test_job_has_no_capability_and_the_caller_s_signal_state(node):
    job = "grep -E '^(Cap|Sig(Blk|Ign)|Umask)' /proc/self/status | grep -v CapBnd"
    prefix = "umask 027; env --ignore-signal=CHLD,HUP --block-signal=USR1"
    assert node.run(f"{prefix} {make_exec(node)} {job}") == node.run(f"{prefix} {USER} {job}")


def test_job_can_create_files_beside_a_path_in_a_writable_directory(node):
    node.run(f"{make_exec(node, path='/mnt/shared/new/sw')} cp new/sw/app/file result")
    assert node.run("cat result; find new") == "one new new/sw"


def test_path_may_have_a_mount_of_the_host_and_hold_the_working_directory(node):
    node.cluster.publish({"file": "two\n"}, "/app")
    node.mount_repository()
    job = make_exec(node, "--tag stable", "/mnt/sw")
    assert node.run(f"cd /mnt/sw/app; {job} cat file /mnt/sw/app/file; cat file") == "one one two"


@pytest.mark.parametrize("path", ["/mnt/sw", "/mnt/sw/", "/mnt/absent"])
@pytest.mark.parametrize("options", ["", ",allow_other"], ids=["private", "shared"])
def test_job_starts_on_and_beside_a_dead_fuse_mount_of_root(node, options, path):
    options = "fd=7,rootmode=40000,user_id=0,group_id=0" + options
    node.run(f"mount -i -t fuse -o {options} dead /mnt/sw 7<>/dev/fuse")
    assert node.run(f"{make_exec(node, path=path)} cat {path}/app/file") == "one"


@pytest.mark.parametrize("caller", ["", USER, f"zenith run /mnt/sw -- {USER}"],
                         ids=["root", "user", "pinned"])
def test_job_has_its_revision_in_the_bind_mounts_of_the_covered_mount(node, caller):
    node.cluster.publish({"file": "two\n"}, "/app")
    node.mount_repository()
    node.run("mkdir /mnt/{app,alias}; mount -B /mnt/sw/app /mnt/app; mount -B /mnt/sw /mnt/alias")
    read = "cat file /mnt/sw/app/file /mnt/app/file /mnt/alias/app/file"
    job = make_exec(node, "--revision 1", "/mnt/sw", caller)
    assert node.run(f"cd /mnt/app; {job} {read}") == "one one one one"
    assert node.run(f"cd /mnt/app; {job} zenith run /mnt/sw -- {read}") == "two two two two"
    assert node.run(f"cd /mnt/app; {read}") == "two two two two"


def test_user_s_job_keeps_its_revision_in_bind_mounts_of_a_removed_directory(node):
    node.mount_repository()
    node.run("for path in /mnt/{a,b} /opt; do mkdir -p $path; mount -B /mnt/sw/app $path; done")
    read = "cat /mnt/sw/app/file ../file /mnt/b/file /opt/file"
    prefix = [*node.command_prefix, "env", "--chdir=/mnt/a/site"]
    with Shell(*prefix, *make_exec(node, path="/mnt/sw").split()) as job:
        assert job.run(read) == "one one one one"
        node.cluster.run_publisher_command("rm", "/app")
        node.wait_for_revision(2)
        node.wait_for_revision(node.cluster.publish({"file": "two\n"}, "/app")["revision"])
        assert job.run(read) == "one one one one"
        assert job.run("cd /mnt/shared; id -un >result; cat result") == "batch"


def test_job_does_not_start_if_it_cannot_replace_a_bind_mount_of_the_covered_mount(node):
    node.mount_repository()
    node.run("mkdir app; mount --bind /mnt/sw/app app")
    output = node.run(f"{make_exec(node, path='/mnt/sw')} true", expected_exit_code=1)
    assert "replace /mnt/shared/app, a bind mount of /mnt/sw" in output
    assert node.run(f"{make_exec(node, '', '/mnt/sw', f'zenith run /mnt/sw -- {USER}')} true") == ""


@pytest.mark.parametrize("caller", ["", USER], ids=["root", "user"])
def test_bind_mounts_of_another_repository_keep_their_content(node, caller, tmp_path):
    node.mount_repository()
    node.run("mkdir /mnt/{app,alias}; mount -B /mnt/sw/app /mnt/app; mount -B /mnt/sw /mnt/alias")
    with contextlib.closing(Cluster(tmp_path / "other")) as other:
        other.start_origin()
        other.publish({"file": "other\n"}, "/app")
        shutil.copy(other.trust_key, node.shared_directory / "other.pub")
        assert node.run(f"""
            {caller} zenith exec {other.origin.url} --trust other.pub --at /mnt/sw -- \\
                cat /mnt/sw/app/file /mnt/app/file /mnt/alias/app/file 2>&1
        """) == "other one one"


def test_job_starts_with_a_warning_beside_the_bind_mount_of_a_dead_mount(node):
    node.mount_repository()
    node.run("mkdir /mnt/app; mount --bind /mnt/sw/app /mnt/app")
    node.run("cd /mnt/sw; umount --force /mnt/sw", expected_exit_code=32)
    assert node.run(f"{make_exec(node, path='/mnt/sw')} cat /mnt/sw/app/file 2>errors") == "one"
    assert "are not pinned" in node.run("cat errors")


def test_pilot_keeps_its_revision_and_its_payloads_get_the_newest(node):
    with start_pilot(node) as pilot:
        node.cluster.publish({"file": "two\n"}, "/app")
        wait_until(lambda: pilot.run(f"zenith run {PATH} -- {READ}") == "two")
        assert pilot.run(READ) == "one"
        assert pilot.run(f"{make_exec(node, '--revision 1', caller='')} {READ}") == "one"


def test_default_cache_serves_a_later_job_in_an_outage(node):
    assert node.run(f"{make_exec(node)} {READ}") == "one"
    node.cluster.origin.stop()
    assert node.run(f"{make_exec(node)} {READ}") == "one"
    assert node.run("stat -c '%U %a' /var/tmp/*") == "batch 700"


def test_job_that_has_lost_its_default_cache_does_not_go_back(node):
    node.cluster.publish({"file": "two\n"}, "/app", "--tag=stable", "--move-tag")
    job = f"HOME=$PWD/first {make_exec(node, '--tag stable')} {READ}"
    assert node.run(f"mkdir -m 777 first second; TMPDIR=$PWD/first {job}") == "two"
    node.cluster.run_publisher_command("tag", "stable", "1", "--move-back")
    assert "would go back to 1" in node.run(f"TMPDIR=$PWD/second {job}", expected_exit_code=1)


def test_default_cache_of_another_user_is_refused(node):
    node.run("mkdir -m 777 /var/tmp/zenith-4100")
    assert "give --cache" in node.run(f"{make_exec(node)} true", expected_exit_code=1)
    assert node.run(f"{make_exec(node, '--cache cache')} {READ}") == "one"


@pytest.mark.parametrize("job, return_code", [
    ("sh -c 'exit 42'", 42), ("sh -c 'kill -USR1 $$'", -signal.SIGUSR1), ("absent", 127),
    ("/etc/passwd", 126),
])
def test_command_ends_as_the_job_does(node, job, return_code):
    script = "import subprocess, sys; print(subprocess.call(sys.argv[1:]))"
    output = node.run(f"python3 -c '{script}' {make_exec(node)} {job} 2>errors")
    assert output == str(return_code)


@pytest.mark.parametrize("name", ["TERM", "INT", "HUP", "QUIT", "USR1", "USR2"])
@pytest.mark.parametrize("targets", ["caller", "all"])
def test_job_handles_a_signal_and_still_reads_its_files(node, name, targets):
    node.write_script("job", f"""
        trap 'touch signalled' {name}; touch waiting
        until [ -e signalled ] && [ -e delivered ]; do sleep 0.02; done 2>/dev/null
        {READ}; exit 7
    """)
    job = node.start(f"env --default-signal {make_exec(node)} ./job")
    wait_until(lambda: (node.shared_directory / "waiting").exists())
    pids = find_caller_pid(node) if targets == "caller" else "$(pgrep --uid batch 'zenith|job')"
    node.run(f"kill -{name} {pids} 2>/dev/null || true; touch delivered")
    assert job.communicate(timeout=TIMEOUT_SECONDS)[0] == "one\n"
    assert job.returncode == 7


def test_interrupt_from_the_terminal_reaches_the_job_once(node):
    program = ("import signal as s; s.pthread_sigmask(s.SIG_BLOCK, {2, 15}); print('ready');"
               "print([s.sigwaitinfo({2, 15}).si_signo], flush=True);"
               "print([s.sigwaitinfo({2, 15}).si_signo])")
    controller, terminal = pty.openpty()
    command = [*node.command_prefix, "setsid", "--ctty", "--wait", *make_exec(node).split()]
    with subprocess.Popen([*command, "python3", "-uc", program], stdin=terminal, text=True,
                          stdout=subprocess.PIPE) as job:
        assert job.stdout.readline() == "ready\n"
        os.write(controller, b"\x03")
        assert job.stdout.readline() == "[2]\n"
        node.run(f"kill {find_caller_pid(node)}")
        assert job.stdout.readline() == "[15]\n"
    os.close(controller)
    os.close(terminal)


def test_background_processes_end_with_the_job_but_not_those_of_the_caller(node):
    job = "sh -c 'setsid sleep 1000 & (unshare --user sleep 1000 &); exit 0'"
    node.run(f"{USER} sleep 999 >/dev/null 2>&1 & exec {make_exec(node)} {job}")
    assert node.run(LIST_PROCESSES).split()[1:] == ["sleep", "999"]


@pytest.mark.parametrize("target", ["{caller}", "-{caller}", "$(pgrep zenith-keeper)"],
                         ids=["caller", "process_group", "keeper"])
def test_nothing_outlives_a_killed_command(node, target):
    node.write_script("job", f"{READ}; setsid sleep 1000 & touch waiting; exec sleep 1000")
    job = node.start(f"setsid --wait {make_exec(node)} ./job")
    wait_until(lambda: (node.shared_directory / "waiting").exists())
    node.run(f"kill -KILL -- {target.format(caller=find_caller_pid(node))}")
    job.communicate(timeout=TIMEOUT_SECONDS)
    wait_until(lambda: node.run(LIST_PROCESSES) == "")


@pytest.mark.parametrize("prelude", ["true", f"zenith reload {PATH}"], ids=["new", "reloaded"])
def test_only_the_job_ends_with_a_command_that_is_killed_with_its_keeper(node, prelude):
    node.write_script("job", f"{prelude}; setsid sleep 1000 & touch waiting; exec sleep 1000")
    job = node.start(f"setsid --wait {make_exec(node)} ./job >/dev/null 2>&1")
    wait_until(lambda: (node.shared_directory / "waiting").exists())
    process_ids = f"{find_caller_pid(node)} {node.run('pgrep zenith-keeper')}"
    with start_pilot(node) as other_pilot:
        assert other_pilot.run(READ) == "one"
        # SIGSTOP keeps either process from reacting to the death of the other.
        node.run(f"kill -STOP {process_ids}; kill -KILL {process_ids}")
        job.communicate(timeout=TIMEOUT_SECONDS)
        wait_until(lambda: not re.search(r"sleep 1000|\./job", node.run(LIST_PROCESSES)))
        assert other_pilot.run(READ) == "one"
    wait_until(lambda: node.run(LIST_PROCESSES) == "")


def test_orphaned_process_is_killed_although_its_main_thread_has_exited(node):
    program = ("import ctypes, threading, time; "
               "threading.Thread(target=time.sleep, args=[1000]).start(); "
               "ctypes.CDLL(None).pthread_exit(0)")
    node.write_script("job", f"/usr/bin/python3 -c '{program}' & "
                      "until grep -q zombie /proc/$!/status; do sleep 0.1; done; "
                      "echo $! >pid; touch waiting; wait")
    job = node.start(f"setsid --wait {make_exec(node)} ./job >/dev/null 2>&1")
    wait_until(lambda: (node.shared_directory / "waiting").exists())
    task_directory = f"/proc/{(node.shared_directory / 'pid').read_text().strip()}/task"
    assert len(node.run(f"ls {task_directory}").split()) == 2
    process_ids = f"{find_caller_pid(node)} {node.run('pgrep zenith-keeper')}"
    node.run(f"kill -STOP {process_ids}; kill -KILL {process_ids}")
    job.communicate(timeout=TIMEOUT_SECONDS)
    wait_until(lambda: len(node.run(f"ls {task_directory} 2>/dev/null || true").split()) < 2)


@pytest.mark.parametrize("name", ["TERM", "KILL"])
def test_signal_during_the_mounting_starts_no_job(node, name):
    def is_ended_by_signal():
        """Returns False if the mount's timeout of 10 s came first."""
        job = node.start(f"{make_exec(node)} touch started")
        wait_until(lambda: node.run("pgrep --runstates D,R,S,T zenith-broker || true")
                   or job.poll() is not None)
        node.run(f"kill -{name} $({FIND_CALLER}) || true")
        output = job.communicate(timeout=TIMEOUT_SECONDS)[0]
        wait_until(lambda: node.run(LIST_PROCESSES) == "")
        assert job.returncode != 0 and not (node.shared_directory / "started").exists()
        return node.cluster.origin.url not in output

    node.cluster.origin.send_signal(signal.SIGSTOP)
    wait_until(is_ended_by_signal, "the signal to end the command before the mount's timeout")


@pytest.mark.parametrize("role", ["worker_pid", "supervisor_pid"])
def test_job_survives_the_death_of_a_mount_process_and_a_reload(node, role):
    with start_pilot(node) as pilot:
        def get_status():
            return json.loads(pilot.run(f"zenith status {PATH} --json"))

        node.run(f"kill -KILL {get_status()[role]}")
        wait_until(lambda: get_status()["restart_count"] > 0)
        assert pilot.run(f"zenith reload {PATH}; {READ}") == "reloaded at revision 1 one"
        assert "cannot change" in pilot.run(f"zenith reload {PATH} --set cache-size=1G")
    assert node.run(LIST_PROCESSES) == ""


@pytest.mark.parametrize("options, path, message, exit_code", [
    ("", "relative", "--at needs an absolute path", 2),
    ("", "/", "is the root directory", 1),
    ("", "/etc/passwd/sw", "is not a directory", 1),
    ("--tag absent", PATH, 'no tag "absent"', 1),
    ("--revision 9", PATH, "no revision 9", 1),
    ("--revision 1 --tag stable", PATH, "exclude each other", 2),
    ("--cache /mnt/sw/cache", "/mnt/sw", "must not be under the mount point", 1),
])
def test_bad_input_names_its_cause_and_starts_nothing(node, options, path, message, exit_code):
    assert message in node.run(f"{make_exec(node, options, path)} touch started", exit_code)
    assert node.run(f"ls; {LIST_PROCESSES}") == "root.pub"


def test_command_works_with_closed_standard_descriptors(node):
    closing = "<&- >&- 2>&-"
    node.run(f"{make_exec(node, '--tag absent')} touch /var/tmp/started {closing}", 1)
    job = f"test ! -e /dev/fd/1 && cp {PATH}/app/file /var/tmp/copy"
    node.run(f"{make_exec(node)} sh -c '{job}' {closing}")
    assert node.run(f"cat /var/tmp/copy; test ! -e /var/tmp/started; {LIST_PROCESSES}") == "one"


def test_refusal_of_fuse_or_user_namespaces_names_it_and_the_alternative(node):
    no_namespaces = f"{USER} bwrap --unshare-user --disable-userns --dev-bind / /"
    output = node.run(f"{make_exec(node, caller=no_namespaces)} true", expected_exit_code=1)
    assert "refuses user namespaces" in output and "zenith export" in output
    output = node.run(f"chmod 600 /dev/fuse; {make_exec(node)} true", expected_exit_code=1)
    assert "refuses FUSE" in output and "zenith export" in output
