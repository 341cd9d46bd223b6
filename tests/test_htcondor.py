"""Unchanged jobs of an ordinary user under HTCondor, on a worker that has the package."""

import subprocess

import pytest

from harness import wait_until
from harness.worker_node import publish_during_job
from test_site_mounts import (
    LINKED_SITE_TREE,
    MOUNT_SITE_DIRECTORY,
    READ_SITE_FILE,
    publish_blocked_revision,
)

# HTCondor reads this file after the package's.
LOCAL_CONFIGURATION = """
CONDOR_IDS = 1.1
CONDOR_HOST = 127.0.0.1
NETWORK_INTERFACE = 127.0.0.1
DAEMON_LIST = MASTER COLLECTOR NEGOTIATOR SCHEDD STARTD
LOCAL_DIR = /run
LOG = /mnt/shared/condor
SEC_DEFAULT_AUTHENTICATION_METHODS = FS
FS_LOCAL_DIR = /dev/shm
ALLOW_ADMINISTRATOR = *
ALLOW_DAEMON = *
ALLOW_NEGOTIATOR = *
ALLOW_WRITE = *
TRUST_UID_DOMAIN = true
BASE_CGROUP =
NUM_CPUS = 1
RUNBENCHMARKS = false
ENABLE_KERNEL_TUNING = false
NEGOTIATOR_INTERVAL = 1
NEGOTIATOR_CYCLE_DELAY = 1
NEGOTIATOR_MIN_INTERVAL = 1
SCHEDD_MIN_INTERVAL = 1
UPDATE_INTERVAL = 1
DISABLE_SETUID = true
USER_JOB_WRAPPER = /mnt/shared/wrapper
"""
PARALLEL_CONFIGURATION = """
NUM_CPUS = 2
SLOT_TYPE_1 = cpus=1
SLOT_TYPE_1_PARTITIONABLE = false
NUM_SLOTS_TYPE_1 = 2
SCHEDD_NAME = schedd@test
DedicatedScheduler = "DedicatedScheduler@schedd@test"
STARTD_ATTRS = $(STARTD_ATTRS) DedicatedScheduler
RANK = Scheduler =?= $(DedicatedScheduler)
STARTER = /mnt/shared/starter
"""


@pytest.fixture
def node(htcondor_root, start_worker_node):
    created = start_worker_node(htcondor_root / "usr")
    created.write_script("wrapper", 'echo wrapped; exec "$@"')
    created.run(f"cp -r {htcondor_root}/etc/condor/* /etc/condor/")
    return created


def start_htcondor(node, settings=""):
    (node.shared_directory / "condor_config.local").write_text(LOCAL_CONFIGURATION + settings)
    node.run("""
        cp condor_config.local /etc/condor/
        install -d -o 1 -g 1 condor /run/{run,lock,spool}/condor /run/lib/condor/execute
        condor_master
    """)
    wait_until(lambda: node.run("condor_q >/dev/null 2>&1 && echo ready || true"))


def test_jobs_keep_their_wrapper_and_are_pinned_unless_opted_out(node):
    node.write_script("job", """
        wait_for_publish
        cat /mnt/sw/app/file; ls /mnt/sw/.zenith; id -Gn; echo $LD_LIBRARY_PATH
        zenith run /mnt/sw -- cat /mnt/sw/app/file
    """)
    start_htcondor(node)

    def submit_job():
        node.run(
            "rm -f job.log; $AS_USER condor_submit executable=job output=job.out log=job.log "
            "error=error.log environment=LD_LIBRARY_PATH=/mnt/sw/app /dev/null -queue 1"
        )

    def wait_for_output():
        return node.run("condor_wait job.log >/dev/null; cat job.out")

    submit_job()
    publish_during_job(node)
    assert wait_for_output() == "wrapped one revision batch physics /mnt/sw/app two"
    submit_job()
    assert wait_for_output() == "wrapped two revision batch physics /mnt/sw/app two"
    node.run("mkdir -p /etc/zenith; touch /etc/zenith/no-job-pinning")
    submit_job()
    assert wait_for_output() == "wrapped two revision revisions batch physics /mnt/sw/app two"


def test_job_gets_the_live_revision_if_the_newest_conflicts_with_the_site_s_mount(node):
    node.run(MOUNT_SITE_DIRECTORY)
    publish_blocked_revision(LINKED_SITE_TREE, node)
    node.write_script("job", READ_SITE_FILE)
    start_htcondor(node)
    node.run("""
        $AS_USER condor_submit executable=job output=job.out error=errors log=job.log \\
            /dev/null -queue 1
        condor_wait job.log
    """)
    assert node.run("cat job.out") == "wrapped local"
    assert "warning: new jobs get revision 1" in node.run("cat errors")


def run_parallel_job(node, commands, settings=PARALLEL_CONFIGURATION):
    """Runs /mnt/shared/job in two slots. The starter of slot 2 gets revision 1 instead of 2, as
    on a worker that lags behind."""
    node.wait_for_revision(node.cluster.publish({"file": "two\n"}, "/app")["revision"])
    node.run("mkdir /run/zenith-htcondor; mount -t tmpfs -o noexec tmpfs /run/zenith-htcondor")
    node.write_script("starter", """
        [[ $* == *slot2* ]] && mkdir /run/lagging && prefix="zenith run /mnt/sw --revision 1 --"
        exec $prefix /usr/sbin/condor_starter "$@"
    """)
    # Only bash passes on a variable whose name has a dot.
    node.run("sed -i 1s/sh/bash/ starter")
    start_htcondor(node, settings)
    wait_until(lambda: node.run("condor_status -autoformat State") == "Unclaimed Unclaimed")
    (node.shared_directory / "job.submit").write_text(
        f'+ParallelShutdownPolicy = "WAIT_FOR_ALL"\nshould_transfer_files = no\n{commands}\n'
    )
    node.run("""
        $AS_USER condor_submit universe=parallel executable=job log=job.log \\
            'output=$(Node).out' 'error=$(Node).err' job.submit
        condor_wait job.log; test -d /run/lagging
    """)


@pytest.mark.parametrize("queue_statements", [
    "machine_count=2\nqueue", "machine_count=1\nqueue\nmachine_count=1\nqueue",
], ids=["one_process", "two_processes"])
def test_nodes_of_a_parallel_job_agree_and_are_warned_of_an_unmounted_entry(node, queue_statements):
    node.run("echo 'url /mnt/absent zenith noauto' >/etc/fstab")
    node.write_script("job", "cat /mnt/sw/app/file")
    run_parallel_job(node, queue_statements)
    assert node.run("cat 0.out") == node.run("cat 1.out") in ("wrapped one", "wrapped two")
    assert "/etc/fstab is not mounted" in node.run("cat 1.err")


@pytest.mark.parametrize("prefix", ["STARTER", "SLOT_TYPE_1"])
def test_nodes_of_a_parallel_job_agree_if_the_settings_have_prefixes(node, prefix):
    node.write_script("job", "cat /mnt/sw/app/file")
    node.write_script("prefixed", 'echo prefixed; exec "$@"')
    settings = PARALLEL_CONFIGURATION.replace("\nDedicated", "\nSTARTD.Dedicated")
    settings += f"{prefix}.USER_JOB_WRAPPER = /mnt/shared/prefixed\n"
    run_parallel_job(node, "machine_count=2\nqueue", settings)
    assert node.run("cat 0.out") == node.run("cat 1.out") in ("prefixed one", "prefixed two")


@pytest.mark.parametrize("commands", [
    'should_transfer_files=yes\ntransfer_output_files=""\n'
    "transfer_input_files=file:///mnt/sw/app/file\narguments=file",
    "input=/mnt/sw/app/file\narguments=-",
    'should_transfer_files=yes\ntransfer_output_files=""\n'
    "input=file:///mnt/sw/app/file\narguments=-",
], ids=["file_url", "standard_input", "standard_input_url"])
def test_node_with_input_of_another_revision_does_not_start(node, commands):
    node.write_script("job", "cat $1 /mnt/sw/app/file")
    run_parallel_job(node, f"{commands}\nmachine_count=2\nqueue")
    assert node.run("cat 0.out 1.out") in ("wrapped one one", "wrapped two two")
    assert "input from another revision" in node.run("cat 1.err")


def publish_release(node, version):
    source = node.cluster.directory / version
    (source / "data").mkdir(parents=True)
    (source / "data/file").write_text(f"{version}\n")
    (source / "other/data").mkdir(parents=True)
    (source / "other/data/added").write_text("constant\n")
    (source / "constant").write_text("constant\n")
    (source / "run").write_text(f"#!/bin/sh\necho {version}\n")
    (source / "run").chmod(0o755)
    node.wait_for_revision(node.cluster.publish(source, "release")["revision"])


def run_transfer_jobs(node, jobs, starter_revision, submit_options=""):
    """Runs a job for each item of `jobs`, which maps names to submit commands. The access point
    has revision 3."""
    publish_release(node, "old")
    publish_release(node, "new")
    node.write_script("job", "cat $1")
    node.write_script("starter", f"""
        exec zenith run /mnt/sw --revision {starter_revision} -- /usr/sbin/condor_starter "$@"
    """)
    node.run("sed -i 1s/sh/bash/ starter; ln -s /mnt/sw/release link; echo own >file")
    start_htcondor(node, f"NUM_CPUS = {len(jobs)}\nSTARTER = /mnt/shared/starter\n")
    for name, commands in jobs.items():
        (node.shared_directory / "job.submit").write_text(
            'executable=/mnt/shared/job\nshould_transfer_files=yes\ntransfer_output_files=""\n'
            f"request_memory=1\nlog=/mnt/shared/job.log\noutput=/mnt/shared/{name}.out\n"
            f"error=/mnt/shared/{name}.err\n{commands}\nqueue\n"
        )
        node.run(f"$AS_USER condor_submit {submit_options} job.submit")
    if submit_options:
        wait_until(lambda: node.run("condor_q -allusers -autoformat JobStatus") == "4")
        node.run("$AS_USER condor_transfer_data -all")
    else:
        node.run("condor_wait job.log")
    return {name: node.run(f"cat {name}.out {name}.err") for name in jobs}


TRANSFERS_OF_CHANGED_FILES = {
    "executable": "executable=/mnt/sw/release/run",
    "input": "input=/mnt/sw/release/data/file",
    "stream": "input=/mnt/sw/release/data/file\nstream_input=true",
    "symlink": "transfer_input_files=job, link/data/file\narguments=file",
    "directory": "transfer_input_files=/mnt/sw/release/data\narguments=data/file",
    "content": "transfer_input_files=/mnt/sw/release/data/\narguments=file",
    "merged": "transfer_input_files=/mnt/sw/release/data, /mnt/sw/release/other/data\n"
              "arguments=data/file",
    "relative": "initialdir=/mnt/sw\npreserve_relative_paths=true\n"
                "transfer_input_files=release/data/file\narguments=release/data/file",
}


def test_job_starts_with_transferred_files_of_its_revision(node):
    outputs = run_transfer_jobs(node, TRANSFERS_OF_CHANGED_FILES, starter_revision=3)
    assert outputs == dict.fromkeys(TRANSFERS_OF_CHANGED_FILES, "wrapped new")


def test_job_does_not_start_with_transferred_files_of_another_revision(node):
    outputs = run_transfer_jobs(node, TRANSFERS_OF_CHANGED_FILES, starter_revision=2)
    for name, output in outputs.items():
        assert output.startswith("zenith: cannot pin the job: HTCondor has transferred"), name


def test_job_starts_although_its_own_input_has_replaced_a_transferred_file(node):
    node.run("mkdir overrides; echo own >overrides/file")
    inputs = "arguments=file\ntransfer_input_files=/mnt/sw/release/data/"
    outputs = run_transfer_jobs(node, {
        "directory": f"{inputs}, overrides/",
        "url": f"{inputs}, file:///mnt/shared/file",
        "pre_command": f'{inputs}\n+PreCmd="/bin/sed"\n+PreArguments="-i s/new/own/ file"',
    }, starter_revision=3)
    assert outputs["url"] == "wrapped own"
    for name in ("directory", "pre_command"):
        assert outputs[name].startswith("wrapped own zenith: warning: the copy of"), name


def test_job_does_not_start_with_a_file_that_the_newest_revision_has_added(node):
    node.cluster.publish({"file": "one\n", "site": None, "added": "added\n"}, "/app")
    outputs = run_transfer_jobs(node, {
        "added": "transfer_input_files=/mnt/sw/app/\narguments=added",
    }, starter_revision=1)
    assert "has transferred /mnt/sw/app/added from another revision" in outputs["added"]


def test_job_with_another_writer_does_not_start_with_a_file_of_the_newest_revision(node):
    node.run("mkdir own; touch own/other")
    inputs = "arguments=file\ntransfer_input_files=/mnt/sw/release/data/file"
    outputs = run_transfer_jobs(node, {
        "directory": f"{inputs}, own/", "pre_command": f'{inputs}\n+PreCmd="/bin/true"',
    }, starter_revision=2)
    for name, output in outputs.items():
        assert output.startswith("zenith: cannot pin the job: HTCondor has transferred"), name


def test_job_does_not_start_with_spooled_files_of_another_revision(node):
    jobs = {"spooled": TRANSFERS_OF_CHANGED_FILES["executable"]}
    outputs = run_transfer_jobs(node, jobs, starter_revision=2, submit_options="-spool")
    assert "has transferred /mnt/sw/release/run from another revision" in outputs["spooled"]


def test_job_on_another_revision_starts_unless_a_transferred_file_differs(node):
    assert run_transfer_jobs(node, {
        "unchanged": "input=/mnt/sw/release/constant",
        "own": "transfer_input_files=file\narguments=file",
        "in_place": "executable=/mnt/sw/release/run\ntransfer_executable=false",
        "shared": "should_transfer_files=if_needed\ntransfer_input_files=/mnt/sw/release/data/\n"
                  "executable=/mnt/sw/release/run",
        "stream": "executable=/bin/readlink\narguments=/proc/self/fd/0\n"
                  "input=/mnt/sw/release/constant\nstream_input=true",
    }, starter_revision=2) == {
        "unchanged": "wrapped constant", "own": "wrapped own", "in_place": "wrapped old",
        "shared": "wrapped old", "stream": "wrapped /mnt/sw/release/constant",
    }


def test_parallel_job_with_a_post_command_is_refused_at_submission(node):
    start_htcondor(node, "DAEMON_LIST = MASTER COLLECTOR SCHEDD\n")
    post_command, queue = '+PostCmd="/bin/true"\n', "machine_count=2\nqueue\n"

    def submit_job(universe, commands, expected_exit_code=0):
        (node.shared_directory / "job.submit").write_text(commands)
        command = f"$AS_USER condor_submit universe={universe} executable=/bin/true job.submit"
        return node.run(command, expected_exit_code)

    for commands in (post_command + queue, queue + post_command + queue):
        assert "cannot pin the PostCmd" in submit_job("parallel", commands, expected_exit_code=1)
    assert node.run("condor_q -allusers -autoformat ClusterId") == ""
    submit_job("parallel", queue)
    edit = """$AS_USER condor_qedit -constraint true PostCmd '"/bin/true"'"""
    assert "immutable attribute" in node.run(edit, expected_exit_code=1)
    assert node.run("condor_q -allusers -autoformat PostCmd") == "undefined"
    submit_job("vanilla", post_command + "queue\n")
    submit_job("vanilla", "queue\n" + post_command + "queue\n")


def test_worker_starts_no_parallel_job_with_a_post_command(node):
    node.write_script("job", "true")
    node.write_script("post", "touch /mnt/shared/post.out")
    # As on a submit node without the package. The site replaces START.
    settings = "SUBMIT_REQUIREMENT_NAMES =\nSTART = TARGET.Cmd =!= undefined\n"
    start_htcondor(node, PARALLEL_CONFIGURATION + settings + "STARTER = /usr/sbin/condor_starter")
    wait_until(lambda: node.run("condor_status -autoformat State") == "Unclaimed Unclaimed")
    (node.shared_directory / "job.submit").write_text(
        'executable=job\n+PostCmd="/mnt/shared/post"\nmachine_count=2\nqueue\n')
    node.run("$AS_USER condor_submit universe=parallel job.submit")
    assert "2 reject your job" in node.run("condor_q -analyze 1.0")
    node.run("$AS_USER condor_submit universe=vanilla log=job.log job.submit; condor_wait job.log")
    assert (node.shared_directory / "post.out").exists()
    assert node.run("condor_q 1 -autoformat JobStatus NumJobStarts") == "1 0"  # Idle.


@pytest.mark.parametrize("command", [
    "/usr/sbin/condor_starter", "/usr/libexec/zenith/htcondor-starter",
], ids=["own", "nested"])
def test_job_is_pinned_and_keeps_a_later_startd_starter(node, command):
    node.write_script("job", "ls /mnt/sw/.zenith")
    node.write_script("starter", f"""
        [ "$1" = -classad ] || touch /mnt/shared/started
        exec {command} "$@"
    """)
    start_htcondor(node, "STARTD.STARTER = /mnt/shared/starter\n")
    node.run("$AS_USER condor_submit executable=job output=job.out log=job.log /dev/null -queue 1")
    assert node.run("condor_wait job.log >/dev/null; cat job.out") == "wrapped revision"
    assert (node.shared_directory / "started").exists()


@pytest.mark.parametrize("name", ["START", "STARTD.START"])
def test_package_extends_the_site_s_start_expression(node, name):
    node.run(f"echo '{name} = Own' >/etc/condor/condor_config.local")
    value = node.run("CONDOR_IDS=1.1 condor_config_val -subsystem STARTD START")
    assert value.startswith("(Own) && ") and "PostCmd" in value


@pytest.mark.parametrize("value", ["", '/bin/echo X="1" |'], ids=["none", "command"])
def test_package_keeps_the_site_s_local_configuration(node, value):
    (node.shared_directory / "setting").write_text(f"LOCAL_CONFIG_FILE = {value}\n")
    node.run("cat setting >>/etc/condor/condor_config")
    query = "CONDOR_IDS=1.1 condor_config_val"
    assert node.run(f"{query} -subsystem STARTD STARTER") == "/usr/libexec/zenith/htcondor-starter"
    if value:
        assert node.run(f"{query} -subsystem STARTD X LOCAL_CONFIG_FILE") == f'"1" {value}'


def test_later_file_passes_the_local_configuration_to_a_command(node):
    assert node.run("""
        printf 'X = 1\\nSTARTD.STARTER = /absent\\n' >/etc/condor/condor_config.local
        echo 'LOCAL_CONFIG_FILE = /bin/cat $(LOCAL_CONFIG_FILE) |' >/etc/condor/config.d/99-zz
        CONDOR_IDS=1.1 condor_config_val -subsystem STARTD X STARTER
    """) == "1 /usr/libexec/zenith/htcondor-starter"


def test_job_s_libraries_and_locale_do_not_reach_the_wrapper(node):
    node.run("mkdir libraries; echo invalid >libraries/libtinfo.so.6")
    variables = {"LD_LIBRARY_PATH": "/mnt/shared/libraries", "LC_ALL": "absent", "PS1": "prompt"}
    variables |= dict.fromkeys(["name", "saved_name", "path", "value", "run"], "own")
    start_htcondor(node)
    environment = " ".join(f"{name}={value}" for name, value in variables.items())
    (node.shared_directory / "job.submit").write_text(
        f'environment="{environment}"\ntransfer_executable=false\nqueue\n')
    node.run("""
        $AS_USER condor_submit executable=/usr/bin/env output=job.out error=job.err log=job.log \\
            job.submit
        condor_wait job.log
    """)
    words = node.run("cat job.out").split()
    assert set(environment.split()) <= set(words) and node.run("cat job.err") == ""
    assert not any(word.startswith(("_ZENITH_", "LD_PRELOAD")) for word in words)


def test_job_starts_with_its_exact_environment(node):
    node.run("mkdir libraries; echo invalid >libraries/libc.so.6")
    source = "int puts(); int main(int c, char** v, char** e) { while (*e) puts(*e++); }"
    subprocess.run(["cc", "-static", "-x", "c", "-", "-o", node.shared_directory / "job"],
                   input=source, text=True, check=True)
    variables = ["LD_LIBRARY_PATH=/mnt/shared/libraries", "IFS=x", "SHELLOPTS=noexec", "LC_ALL=",
                 "_ZENITH_SAVED_0=a=b", "ZENITH_OWN=1"]
    (node.shared_directory / "job.submit").write_text(
        f'environment="{" ".join(variables)}"\nqueue\n')
    start_htcondor(node, "USER_JOB_WRAPPER =\n")
    node.run("$AS_USER condor_submit executable=job output=job.out log=job.log job.submit\n"
             "condor_wait job.log")
    words = node.run("cat job.out").split()
    assert set(variables) <= set(words)
    assert not any(word.startswith(("SHLVL=", "_=")) for word in words)


def test_job_script_without_an_interpreter_line_runs_in_bash(node):
    node.write_script("job", "")
    (node.shared_directory / "job").write_text('words=("$@"); echo "${words[1]}"\n')
    start_htcondor(node, "USER_JOB_WRAPPER =\n")
    node.run("$AS_USER condor_submit executable=job 'arguments=one two' output=job.out "
             "log=job.log /dev/null -queue 1")
    assert node.run("condor_wait job.log >/dev/null; cat job.out") == "two"


def test_job_is_pinned_without_the_program_that_saves_its_environment(node):
    node.run("mount --bind /dev/null /usr/libexec/zenith/htcondor-job-environment")
    node.write_script("job", "ls /mnt/sw/.zenith")
    start_htcondor(node)
    node.run("$AS_USER condor_submit executable=job output=job.out log=job.log /dev/null -queue 1")
    assert node.run("condor_wait job.log >/dev/null; cat job.out") == "wrapped revision"


def test_worker_with_a_dead_mount_leaves_the_pool_and_its_job_stays_in_the_queue(node):
    node.run("cd /mnt/sw; umount --force /mnt/sw", expected_exit_code=32)
    node.write_script("job", "touch /mnt/shared/started")
    start_htcondor(node)
    wait_until(lambda: node.run("condor_status -autoformat State") == "Unclaimed")
    node.run("$AS_USER condor_submit executable=job log=job.log /dev/null -queue 1")
    wait_until(lambda: node.run("pgrep -c condor_startd || true") == "0")
    wait_until(lambda: node.run("condor_q -allusers -autoformat JobStatus") == "1")  # Idle.
    assert not (node.shared_directory / "started").exists()


def run_second_node(node, chirp_script, expected_exit_code):
    """Runs the wrapper as node 1 of a parallel job."""
    node.write_script("chirp", chirp_script)
    (node.shared_directory / "wrapper.settings").write_text(
        "zenith_program=zenith zenith_chirp=./chirp zenith_timeout_seconds=1\n"
    )
    return node.run("""
        ln -s /usr/libexec/zenith/htcondor-job-wrapper wrapper
        _CONDOR_NPROCS=2 _CONDOR_PROCNO=1 zenith run --all -- $AS_USER ./wrapper \\
            sh -c 'cat /mnt/sw/app/file; echo ran' 2>errors
    """, expected_exit_code)


@pytest.mark.parametrize("chirp_script", [
    "exit 1", '[ "$2" = NumShadowStarts ] && echo 2', "echo 2",
], ids=["no_chirp", "no_attribute", "malformed_attribute"])
def test_node_without_the_revisions_of_node_0_does_not_start(start_worker_node, chirp_script):
    node = start_worker_node()
    assert run_second_node(node, chirp_script, expected_exit_code=1) == ""
    assert "node 0 has not passed its revisions" in node.run("cat errors")


def test_mount_that_node_0_lacks_is_unreadable(start_worker_node):
    node = start_worker_node()
    chirp_script = '[ "$2" = NumShadowStarts ] && echo 2 || echo 2:'
    assert run_second_node(node, chirp_script, expected_exit_code=0) == "ran"
    assert "is unavailable" in node.run("cat errors")
    assert "not connected" in node.run("cat errors")


def run_mock_starter(node, script, prefix="", enforces_disk_limits=False):
    node.write_script("starter", script)
    node.write_script("condor_config_val", f"""
        for name; do :; done
        case $name in
          STARTER) echo /mnt/shared/starter ;;
          STARTD_ENFORCE_DISK_LIMITS) echo {enforces_disk_limits} ;;
          EXECUTE) echo /mnt/execute ;;
          _EXECUTE) echo SLOT2_EXECUTE = /run/slot2 ;;
          SLOT2_EXECUTE) echo /run/slot2 ;;
          *) exit 1 ;;
        esac
    """)
    return node.run(f"PATH=$PWD:$PATH {prefix} /usr/libexec/zenith/htcondor-starter -f")


def test_host_sees_the_scratch_mount_of_a_starter_that_stays_pinned(start_worker_node):
    node = start_worker_node()
    node.run("mkdir /mnt/execute")
    assert run_mock_starter(node, f"""
        mkdir /mnt/execute/job; mount -t tmpfs tmpfs /mnt/execute/job; touch /mnt/execute/job/input
        ls /mnt/sw/.zenith
        nsenter --target 1 --mount sh -ec 'umount --lazy /mnt/sw; rmdir /mnt/sw; mkdir /mnt/sw
            zenith mount {node.cluster.origin.url} /mnt/sw --cache /run/cache \\
                --trust {node.cluster.trust_key} 2>/run/mount.log'
        ls /mnt/sw
    """, enforces_disk_limits=True) == "revision"
    assert node.run("ls /mnt/execute/job") == "input"


def test_starter_with_disk_limits_shares_only_the_mounts_of_execute_directories(start_worker_node):
    node = start_worker_node()
    node.run("mkdir -p /run/slot2/{job,other} /run/app /mnt/opt/app")
    node.run("mount -t tmpfs other-scratch /run/slot2/other")
    assert run_mock_starter(node, """
        mount -t tmpfs tmpfs /run/slot2/job; touch /run/slot2/job/input
        nsenter --target 1 --mount sh -ec 'umount /run/slot2/other
            mount --bind /mnt/sw/app /run/app; mount --bind /mnt/sw/app /mnt/opt/app'
        find /run/app /mnt/opt/app -type f; grep other-scratch /proc/self/mountinfo
        cat /mnt/sw/app/file
    """, enforces_disk_limits=True) == "one"
    assert node.run("ls /run/slot2/job") == "input"


def test_starter_without_cap_sys_admin_is_pinned_and_changes_its_user(start_worker_node):
    assert run_mock_starter(
        start_worker_node(), "$AS_USER sh -c 'id -Gn; ls /mnt/sw/.zenith'",
        prefix="setpriv --bounding-set -sys_admin",
    ) == "batch physics revision"
