"""Unchanged jobs of an ordinary user under Slurm, on two workers that have the package."""

import json
import signal
import time
from pathlib import Path

import pytest

from harness import wait_until, write_tree
from harness.fault_relay import FaultRelay
from harness.processes import TIMEOUT_SECONDS
from harness.worker_node import publish_during_job
from test_mount_preload import DEVICE_HOLDER
from test_site_mounts import (
    LINKED_SITE_TREE,
    MOUNT_SITE_DIRECTORY,
    READ_SITE_FILE,
    publish_blocked_revision,
)

CONFIGURATION = """
ClusterName=test
SlurmctldHost=localhost
SlurmUser=root
AuthInfo=socket=/run/munge.socket
StateSaveLocation=/run/slurmctld
SlurmdSpoolDir=/run/slurmd
SlurmctldLogFile=/mnt/shared/slurmctld.log
SlurmdLogFile=/mnt/shared/%n.log
ProctrackType=proctrack/linuxproc
SelectType=select/cons_tres
SelectTypeParameters=CR_CPU_Memory
SlurmdParameters=config_overrides
SchedulerParameters=batch_sched_delay=0,bf_interval=1
MessageTimeout=60
NodeName=first NodeAddr=127.0.0.1 Port=7001 RealMemory=1000
NodeName=second NodeAddr=127.0.0.1 Port=7002 RealMemory=1000
PartitionName=all Nodes=ALL Default=YES
"""
THIRD_NODE = "NodeName=third NodeAddr=127.0.0.1 Port=7003 RealMemory=1000\n"
READ = "cat /mnt/sw/app/file"
ATTACHED_SRUN = "env -u SLURM_JOB_ID -u SLURM_JOB_NODELIST srun --jobid=$SLURM_JOB_ID"
# Each value is also the name of a program.
AMBIGUOUS_OPTIONS = "-J test --task-epilog /bin/true --open-mode truncate"
STOP_SLURMD = """
pid=$(cat /run/slurmd.pid); kill $pid
while grep -qs '^State:.[^Z]' /proc/$pid/status; do sleep 0.1; done
"""


@pytest.fixture
def nodes(start_worker_node, request):
    """A login node without a Zenith mount, and two workers. The parameter extends slurm.conf, and
    may define a third worker."""
    configuration = CONFIGURATION + getattr(request, "param", "")
    login, first, second = (start_worker_node() for _ in range(3))
    (login.shared_directory / "slurm.conf").write_text(configuration)
    login.run("umount /mnt/sw; mungekey --create --keyfile munge.key")
    daemons = {login: "slurmctld", first: "slurmd -N first", second: "slurmd -N second"}
    if THIRD_NODE in configuration:
        daemons[start_worker_node()] = "slurmd -N third"
    for node, daemon in daemons.items():
        node.run(f"""
            cp slurm.conf /etc/slurm/
            echo BasePath=/run/containers >/etc/slurm/job_container.conf
            mkdir -p /run/containers/first /run/containers/second
            munged --force --key-file $PWD/munge.key --socket /run/munge.socket \
                --pid-file /run/munge.pid --log-file /run/munge.log --seed-file /run/munge.seed
            {daemon}
        """)
    wait_until(lambda: login.run("sinfo --noheader --format '%D %t'") == f"{len(daemons) - 1} idle")
    return tuple(daemons)


def start_allocation(login, options, script):
    """Returns once `script`, which runs in the shell of salloc, is in `wait_for_publish`."""
    login.write_script("job", script)
    job = login.start(f"$AS_USER salloc --quiet {options} ./job 2>errors")
    wait_until(lambda: (login.shared_directory / "waiting").exists() or job.poll() is not None)
    return job


def publish_and_read_output(job, *workers):
    publish_during_job(*workers, process=job)
    return job.communicate(timeout=TIMEOUT_SECONDS)[0].split()


def test_batch_job_has_one_revision_in_all_steps_and_a_job_that_it_submits_has_its_own(nodes):
    login, *workers = nodes
    for worker in workers:
        worker.mount_repository("'/mnt/other sw'")
    login.write_script("job", f"""
        wait_for_publish
        {READ}
        srun {READ}
        srun --export=NONE /bin/cat '/mnt/other sw/app/file'
        srun --chdir=/mnt/sw/app cat file
        env -i /usr/bin/srun --jobid=$SLURM_JOB_ID -N2 /bin/{READ}
        zenith run /mnt/sw -- {READ}
        sbatch --quiet -N1 --output next.out --wrap '{READ}'
    """)
    login.run("$AS_USER sbatch -N2 --output job.out job")
    publish_during_job(*workers)
    next_output = login.shared_directory / "next.out"
    assert wait_until(lambda: next_output.exists() and next_output.read_text()) == "two\n"
    assert login.run("cat job.out") == "one " * 9 + "two"
    wait_until(lambda: not any(worker.run("ls /run/zenith-slurm") for worker in workers))


@pytest.mark.parametrize("allocation, late_step", [
    ("-N2", "srun -N1 -w second"),
    ("-N2", "env -i /usr/bin/srun --jobid=$SLURM_JOB_ID -N1 -w second"),
    ("-w first : -w second", "srun --het-group=1"),
    ("-N2", "srun -N1 -w first true : -N1 -w second"),
], ids=["salloc", "jobid_option", "heterogeneous_job", "heterogeneous_step"])
def test_node_that_joins_an_allocation_late_gets_its_revision(nodes, allocation, late_step):
    login, *workers = nodes
    login.write_script("job", f"""
        srun -N1 -w first {READ}
        wait_for_publish
        {late_step} /bin/{READ}
    """)
    job = login.start(f"$AS_USER salloc --quiet {allocation} ./job")
    publish_during_job(*workers, process=job)
    assert job.communicate(timeout=TIMEOUT_SECONDS)[0].split() == ["one"] * 2


def test_nodes_agree_although_they_list_a_mount_under_different_paths(nodes):
    login, first, second = nodes
    for worker in (first, second):
        worker.run("mkdir /mnt/alias; mount --bind /mnt/sw /mnt/alias")
    first.run("umount /mnt/sw; mount --bind /mnt/alias /mnt/sw")
    assert first.run("zenith pins") != second.run("zenith pins")
    second.run("umount /mnt/alias")
    job = start_allocation(login, "-N2", f"srun -N1 -w first {READ}; wait_for_publish; srun {READ}")
    assert publish_and_read_output(job, first, second) == ["one"] * 3


@pytest.mark.parametrize("late_step", ["srun", "env -i /usr/bin/srun --jobid=$SLURM_JOB_ID"],
                         ids=["salloc", "jobid_option"])
def test_allocation_keeps_its_revision_after_its_first_node_fails(nodes, late_step):
    login, first, second = nodes
    script = f"srun -N1 -w first {READ}; wait_for_publish; {late_step} -N1 -w second /bin/{READ}"
    job = start_allocation(login, "--no-kill -N2", script)
    login.run("scontrol update nodename=first state=down reason=failure")
    assert publish_and_read_output(job, second) == ["one", "one"]


def test_node_selects_no_revision_in_place_of_a_failed_first_node(nodes):
    login, first, second = nodes
    script = f"srun -N1 -w first {READ}; wait_for_publish; srun -N1 -w second {READ}"
    job = start_allocation(login, "--no-kill -N2", script)
    second.run("rm -f /run/zenith-slurm/*")
    login.run("scontrol update nodename=first state=down reason=failure")
    assert publish_and_read_output(job, second) == ["one"]
    assert "this node lacks the job's revisions" in login.run("cat errors")


def test_srun_works_with_sigchld_ignored(nodes):
    command = f"$AS_USER env --ignore-signal=CHLD srun --quiet -N2 {READ}"
    assert nodes[0].run(command) == "one one"


@pytest.mark.parametrize("arguments", ["-N2", f"-w first {READ} : -w second"])
def test_srun_gives_a_lagging_node_the_revision_of_the_first(nodes, arguments):
    login, first, second = nodes
    # Makes `zenith pins` on the second node report the old revision.
    login.write_script("lagging-zenith", "echo /mnt/sw 1")
    second.run("mount --bind lagging-zenith /usr/bin/zenith")
    first.wait_for_revision(first.cluster.publish({"file": "two\n"}, "/app")["revision"])
    assert login.run(f"$AS_USER srun --quiet -w second {READ}") == "one"
    assert login.run(f"$AS_USER srun --quiet {arguments} {READ}") == "two two"


def test_step_waits_for_a_revision_that_its_node_cannot_fetch_yet(nodes):
    login, first, _ = nodes
    login.write_script("job", f'SLURM_ZENITH_PINS="$SLURM_JOB_ID /mnt/sw 2" srun {READ} 2>errors')
    job = login.start("$AS_USER salloc --quiet -w first ./job")
    wait_until(lambda: first.run("cat /run/zenith-slurm/* || true") == "1 /mnt/sw 2")
    first.cluster.publish({"file": "two\n"}, "/app")
    assert job.communicate(timeout=TIMEOUT_SECONDS)[0] == "two\n"


@pytest.mark.parametrize("fault", ["refused", "silent", "lagging"])
def test_node_without_the_revision_starts_tasks_and_only_their_reads_wait(nodes, fault):
    login, first, second = nodes
    cluster = first.cluster
    with FaultRelay(cluster.origin.port) as relay:
        replica = cluster.start_replica(upstreams=[relay])
        replica.wait_for_revision(1)
        second.run(f"""
            umount /mnt/sw; mkdir /mnt/app
            zenith mount {replica.url} /mnt/sw --trust {cluster.trust_key} --cache /run/cache
            mount --bind /mnt/sw/app /mnt/app; mount -t tmpfs tmpfs /mnt/sw/app/site
            echo local >/mnt/sw/app/site/file; {READ}
        """)
        relay.is_cut = True
        if fault != "lagging":
            replica.kill() if fault == "refused" else replica.send_signal(signal.SIGSTOP)
        first.wait_for_revision(cluster.publish({"file": "two\n", "site": None}, "/app",
                                                wait=False)["revision"])
        assert login.run("$AS_USER srun --quiet -N2 hostname") == "localhost localhost"

        readers = [READ, "cat /mnt/app/file", "cat /mnt/app/site/file", "ls /mnt/sw",
                   "cat /mnt/sw/.zenith/revision", "stat -c %Y /mnt/app", "stat -c %Y /mnt/sw",
                   f"zenith run /mnt/sw --tag stable -- {READ}"]
        login.write_script("task", "mkdir $SLURMD_NODENAME; cd $SLURMD_NODENAME\n" + "".join(
            f"{reader} >{index} 2>&1 &\n" for index, reader in enumerate(readers)) + "wait")
        job = login.start("$AS_USER srun --quiet -N2 ./task")
        wait_until(lambda: (login.shared_directory / f"second/{len(readers) - 1}").exists())
        second.run("zenith reload /mnt/sw")
        time.sleep(5)  # Longer than a search for the revision takes to fail.
        assert login.run("cat second/*") == "" and job.poll() is None
        if fault == "lagging":
            assert json.loads(second.run("zenith status /mnt/sw --json"))["problem"] == ""
        relay.is_cut = False
        replica.start() if fault == "refused" else replica.send_signal(signal.SIGCONT)
        job.communicate(timeout=TIMEOUT_SECONDS)
    assert login.run("cat second/[01234] second/7") == "two two local app 2 one"
    assert login.run("cat second/6") == login.run("cat first/6")
    assert login.run("cat second/5") == first.run("stat -c %Y /mnt/sw/app")


def test_tasks_get_the_revision_of_their_srun_and_later_steps_that_of_the_job(nodes):
    login, first, second = nodes
    revision = first.cluster.publish({"file": "two\n"}, "/app")["revision"]
    for worker in (first, second):
        worker.wait_for_revision(revision)
    login.write_script("job", f"""
        run="zenith run /mnt/sw --tag stable --"
        $run srun {READ}
        $run env -i /usr/bin/srun --jobid=$SLURM_JOB_ID --export=NONE -N2 /bin/{READ}
        $run srun -N1 -w second srun --overlap -N1 -w first printenv ZENITH_REVISION
        srun {READ}
        sbatch --test-only --quiet --wrap true 2>&1 | grep -c 'does not inherit'
        $run sbatch --test-only --quiet --wrap true 2>&1 | grep -c 'does not inherit'
    """)
    login.run("$AS_USER sbatch --wait -N2 --output job.out job")
    assert login.run("cat job.out") == "one one one one 1 two two 0 1"
    job = f"$AS_USER zenith run /mnt/sw --tag stable -- srun --quiet -N2 {READ}"
    assert first.run(job) == "one one"
    assert "its tasks are not" in first.run(f"ZENITH_PIN=no {job}")
    second.run("mkdir -p /etc/zenith; touch /etc/zenith/no-job-pinning")
    assert "its tasks are not" in first.run(job)


def test_steps_see_the_mounts_of_their_job_and_the_later_ones_of_the_node(nodes):
    login, first, _ = nodes
    first.run(f"""
        install -d -o batch /mnt/own; mkdir /mnt/data /mnt/alias
        install -m 644 {first.cluster.trust_key} root.pub
    """)
    login.write_script("job", f"""
        zenith mount {first.cluster.origin.url} /mnt/own --trust root.pub --cache cache 2>mount.log
        srun cat /mnt/own/app/file
        wait_for_publish
        srun cat /mnt/data/file /mnt/sw/app/file; srun ls -A /mnt/alias
        zenith run /mnt/sw -- srun sh -c 'cat /mnt/sw/app/file; ls /mnt/own'
        fusermount3 -u /mnt/own
    """)
    job = login.start("$AS_USER sbatch --quiet --wait -w first --output job.out job")
    wait_until(lambda: (login.shared_directory / "waiting").exists())
    first.run("mount -t tmpfs tmpfs /mnt/data; echo data >/mnt/data/file")
    first.run("mount --bind /mnt/sw /mnt/alias")
    publish_during_job(first)
    job.communicate(timeout=TIMEOUT_SECONDS)
    assert login.run("cat job.out") == "one data one two app"
    wait_until(lambda: not first.run("ls /run/zenith-slurm-namespaces"))
    assert "namespaces" not in first.run("cat /proc/self/mountinfo")


@pytest.mark.parametrize("has_own_mount", [False, True])
def test_step_writes_to_the_mount_that_has_replaced_another(nodes, has_own_mount):
    login, first, _ = nodes
    first.run("""
        cd /mnt; mkdir scratch own
        for path in scratch sw/app/site; do mount -t tmpfs tmpfs $path; done
    """)
    own_path = "/mnt/scratch/own" if has_own_mount else "/mnt/own"
    login.write_script("job", f"""
        mkdir -p {own_path}; mount -t tmpfs tmpfs {own_path}; touch {own_path}/own
        wait_for_publish
        srun sh -c 'touch /mnt/scratch/result /mnt/sw/app/site/result; ls /mnt/own' >job.out
    """)
    job = login.start("sbatch --quiet --wait -w first ./job")
    wait_until(lambda: (login.shared_directory / "waiting").exists())
    first.run("for path in /mnt/scratch /mnt/sw/app/site; do umount $path\n"
              "mount -t tmpfs tmpfs $path; done")
    (login.shared_directory / "published").touch()
    job.communicate(timeout=TIMEOUT_SECONDS)
    assert first.run("ls /mnt/scratch; ls /mnt/sw/app/site") == "result result"
    assert login.run("cat job.out") == ("" if has_own_mount else "own")


@pytest.mark.parametrize("removal", ["mv /run/data /run/old", "rmdir /run/data"])
def test_step_writes_to_the_directory_that_has_replaced_a_bound_one(nodes, removal):
    login, first, _ = nodes
    bind = "mkdir -m 777 /run/data; mount --bind /run/data /mnt/scratch"
    first.run(f"mkdir /mnt/scratch; {bind}")
    script = "srun true; wait_for_publish; srun touch /mnt/scratch/result"
    job = start_allocation(login, "-w first", script)
    first.run(f"umount /mnt/scratch; {removal}; {bind}")
    publish_and_read_output(job, first)
    assert first.run("ls /mnt/scratch") == "result"


def test_job_keeps_the_site_s_mount_in_a_release_that_a_publish_removes(nodes):
    login, first, _ = nodes
    first.run("mount -t tmpfs tmpfs /mnt/sw/app/site; echo local >/mnt/sw/app/site/file")
    step = "srun cat /mnt/sw/app/site/file"
    job = start_allocation(login, "-w first", f"{step}; wait_for_publish; {step}")
    publish_blocked_revision({"file": "without site"}, first)
    first.run("umount /mnt/sw/app/site")
    assert publish_and_read_output(job, first) == ["local", "local"]


def test_job_gets_the_live_revision_if_the_newest_conflicts_with_the_site_s_mount(nodes):
    login, first, second = nodes
    for worker in (first, second):
        worker.run(MOUNT_SITE_DIRECTORY)
    revision = publish_blocked_revision(LINKED_SITE_TREE, first, second)
    login.write_script("job", f"srun -N2 {READ_SITE_FILE} >job.out 2>errors")
    for prefix in ("", "salloc -N2", "sbatch --wait -N2"):
        login.run(f"rm -f job.out errors; $AS_USER {prefix} ./job")
        assert login.run("cat job.out") == "local local", prefix
        assert "warning: new jobs get revision 1" in login.run("cat errors"), prefix

    # The first node now selects the revision that conflicts with the mount of the second.
    first.run("umount /mnt/sw/app/site")
    first.wait_for_revision(revision)
    step = f"srun -N1 -w second {READ_SITE_FILE} 2>errors"
    assert login.run(f"$AS_USER salloc -N2 {step}", expected_exit_code=1) == ""
    assert "unpinned): revision 2 conflicts with the mount" in login.run("cat errors")
    assert login.run("sinfo --noheader --states drain --format %N") == ""


def test_node_without_cap_sys_admin_runs_jobs_only_if_pinning_is_turned_off(nodes):
    login, first, _ = nodes
    first.run(f"umount /mnt/sw\n{STOP_SLURMD}\nsetpriv --bounding-set -sys_admin slurmd -N first")
    job = "$AS_USER srun --quiet -w first echo started"
    first.run("mkdir -p /etc/zenith; touch /etc/zenith/no-job-pinning")
    assert login.run(job) == "started"
    first.run("rm /etc/zenith/no-job-pinning")
    output = login.run(job, expected_exit_code=1)
    assert "lacks CAP_SYS_ADMIN; grant it, or create /etc/zenith/no-job-pinning" in output
    wait_until(lambda: login.run("sinfo --noheader --nodes first --format %t") == "drain")


def test_step_has_an_inner_mount_that_the_revision_of_an_earlier_step_lacks(nodes):
    login, first, second = nodes
    revision = first.cluster.publish({"file": "published"}, "/added")["revision"]
    for worker in (first, second):
        worker.wait_for_revision(revision)
    first.run("mount -t tmpfs tmpfs /mnt/sw/added; echo local >/mnt/sw/added/file")
    login.write_script("job", f"""
        zenith run /mnt/sw --tag stable -- srun {READ}
        srun cat /mnt/sw/added/file
    """)
    assert second.run("$AS_USER salloc --quiet -w first ./job") == "one local"


def test_step_runs_after_its_mount_point_was_removed_between_two_steps(nodes):
    login, first, _ = nodes
    # As after an autofs expiry, the next mount has the device number of the previous one.
    job = start_allocation(login, "-w first", f"srun {READ}; wait_for_publish; srun {READ}")
    first.run("""
        mkdir /run/same; mount --bind /mnt/sw /run/same
        umount --lazy /mnt/sw; rmdir /mnt/sw; mkdir /mnt/sw
        mount --bind /run/same /mnt/sw; umount /run/same
    """)
    assert publish_and_read_output(job, first) == ["one", "one"]


def test_step_enters_its_working_directory_in_the_revision_of_its_job(nodes):
    login, first, second = nodes

    def publish_releases(*names):
        tree = {f"{name}/file": name for name in names} | {"latest": Path(names[-1])}
        revision = first.cluster.publish(tree, "/releases")["revision"]
        for worker in (first, second):
            worker.wait_for_revision(revision)

    publish_releases("v1")
    job = start_allocation(login, "-N2", """
        srun -N1 -w first true; wait_for_publish
        srun -N1 -w second --chdir /mnt/sw/releases/latest cat file; echo
        for node in first second; do srun -N1 -w $node --chdir /mnt/sw/releases/v2 pwd; done
    """)
    publish_releases("v1", "v2")
    assert publish_and_read_output(job, second) == ["v1"]
    assert login.run("cat errors").count("lacks the working directory") == 2


def test_queued_job_runs_the_batch_script_of_its_own_revision(nodes):
    _, first, _ = nodes

    def publish_scripts(version, **scripts):
        files = {"file": f"{version}\n", "job": f"#!/bin/sh\necho {version} $({READ})\n"} | scripts
        first.wait_for_revision(first.cluster.publish(files, "/app")["revision"])

    constant_script = f"#!/bin/sh\n{READ}\n"
    publish_scripts("old", constant=constant_script, removed="#!/bin/sh\necho ran\n")
    first.write_script("own", "echo own")
    first.run("cp /mnt/sw/app/job copy; printf 'PATH=/usr/bin\\0' >variables")
    commands = {
        "copy": "copy /mnt/sw/app/job", "file": "--export-file variables /mnt/sw/app/job",
        "path": "--export NONE /mnt/sw/app/job", "search": "job", "input": "</mnt/sw/app/job",
        "constant": "/mnt/sw/app/constant", "own": "own /mnt/sw/app/job",
        "removed": "/mnt/sw/app/removed",
    }
    for name, command in commands.items():
        first.run(f"""PATH=$PATH:/mnt/sw/app $AS_USER sbatch --hold -w first \\
            --output {name}.out --error {name}.err {command}""")
    publish_scripts("new", constant=constant_script)
    first.run("scontrol release $(squeue --noheader --format %i | paste -sd ,)")
    wait_until(lambda: first.run("squeue --noheader") == "")
    assert {name: first.run(f"cat {name}.out") for name in commands} == {
        "path": "new new", "search": "new new", "input": "new new", "constant": "new",
        "own": "own", "removed": "", "copy": "old new", "file": "new new",
    }
    assert "/mnt/sw/app/job differs in the job's revision" in first.run("cat path.err")
    assert "lacks the batch script /mnt/sw/app/removed" in first.run("cat removed.err")
    assert first.run("cat constant.err own.err") == ""


def test_task_does_not_start_with_input_of_another_revision(nodes):
    login, first, _ = nodes
    job = "$AS_USER sbatch --wait -w first --input /mnt/sw/app/file --output job.out --wrap cat"
    login.run(job)
    assert login.run("cat job.out") == "one"
    # The job selects revision 1, as if the publish came just after that.
    login.write_script("lagging-zenith", "echo /mnt/sw 1")
    first.wait_for_revision(first.cluster.publish({"file": "two\n"}, "/app")["revision"])
    first.run("mount --bind lagging-zenith /usr/bin/zenith")
    login.run(job, expected_exit_code=1)
    assert "standard input in another revision" in login.run("cat job.out")


def publish_tools(nodes, tmp_path, version):
    """srun --bcast sometimes drops the output of a short task, so these write to job.out."""
    programs = {name: f"#!/bin/sh\necho {word} >>/mnt/shared/job.out"
                for name, word in [("changed", version), ("same", "same")]}
    directory = write_tree(tmp_path / version, programs | {"list": f"0 /bin/echo {version}\n"})
    for name in programs:
        (directory / name).chmod(0o755)
    revision = nodes[0].cluster.publish(directory, "/tools")["revision"]
    for node in nodes:
        node.wait_for_revision(revision)


def run_forwarding_steps(nodes, tmp_path, allocation, srun):
    """Runs steps that forward files which have changed since the job's start, and returns their
    output. The last two forward an unchanged program, and one of the job's revision."""
    nodes[0].mount_repository()
    publish_tools(nodes, tmp_path, "old")
    job = start_allocation(nodes[0], allocation, f"""
        PATH=/mnt/sw/tools:$PATH; step="{srun} -N1 -w first"; file=/mnt/sw/app/file
        $step --input $file cat; wait_for_publish
        for option in "--input " --input= "-i " -i "-ui "; do $step $option$file cat; done
        SLURM_STDINMODE=$file $step cat
        $step --multi-prog /mnt/sw/tools/list
        $step --bcast=/mnt/shared/copy1 changed
        $step --chdir /mnt/sw/tools --bcast=/mnt/shared/copy2 ./changed
        for name in SLURM_REMOTE_CWD SLURM_WORKING_DIR; do
          env $name=/mnt/sw/tools $step --bcast=/mnt/shared/$name ./changed
        done
        $step --bcast=/mnt/shared/copy3 /mnt/sw/tools/same -i $file changed
        zenith run /mnt/sw --revision 2 -- $step --bcast=/mnt/shared/copy4 changed
    """)
    publish_tools(nodes, tmp_path, "new")
    return publish_and_read_output(job, *nodes)


@pytest.mark.parametrize("allocation, srun", [
    ("-w first", "srun"), ("-N2", "srun"), ("-w first", "setpriv --no-new-privs srun"),
], ids=["one_node", "two_nodes", "user_namespace"])
def test_srun_in_an_allocation_forwards_the_files_of_the_job(nodes, tmp_path, allocation, srun):
    assert run_forwarding_steps(nodes, tmp_path, allocation, srun) == ["one"] * 7 + ["old"]
    assert nodes[0].run("cat job.out") == "old old old old same old"
    assert "zenith" not in nodes[0].run("cat errors")


def test_attached_srun_forwards_only_files_that_equal_those_of_the_job(nodes, tmp_path):
    assert run_forwarding_steps(nodes, tmp_path, "-N2", ATTACHED_SRUN) == ["one"]
    assert nodes[0].run("cat job.out") == "same old"
    assert nodes[0].run("cat first.log").count("in another revision than the job's") == 11


@pytest.mark.parametrize("request_libraries", ["$srun --send-libs", "SLURM_SEND_LIBS=yes $srun"])
def test_attached_srun_sends_only_libraries_that_equal_those_of_the_job(nodes, request_libraries):
    login = nodes[0]
    library = Path("/usr/lib/x86_64-linux-gnu/libselinux.so.1")

    def publish_library(padding):
        revision = login.cluster.publish({library.name: library.read_bytes() + padding}, "/lib")
        for node in nodes:
            node.wait_for_revision(revision["revision"])

    login.mount_repository()
    publish_library(b"")
    job = start_allocation(login, "-w first", f"""
        export LD_LIBRARY_PATH=/mnt/sw/lib; srun="{ATTACHED_SRUN}"
        {request_libraries} --bcast=/mnt/shared/copy1 /bin/mkdir same; wait_for_publish
        {request_libraries} --bcast=/mnt/shared/copy2 /bin/mkdir changed
        $srun --bcast=/mnt/shared/copy3 /bin/mkdir unsent
    """)
    publish_library(b"padding")
    publish_and_read_output(job, *nodes)
    assert login.run("ls -d same changed unsent 2>/dev/null || true") == "same unsent"
    assert f"srun reads /mnt/sw/lib/{library.name} in another" in login.run("cat first.log")


def test_srun_that_cannot_pin_itself_forwards_only_files_that_equal_those_of_the_job(nodes):
    login = nodes[0]
    login.mount_repository()
    login.run("mkdir /mnt/app; mount --bind /mnt/sw/app /mnt/app")  # Prevents a user namespace.
    job = start_allocation(login, "-N2", f"""
        srun="setpriv --no-new-privs srun"; file=/mnt/sw/app/file
        $srun true; wait_for_publish
        $srun -N1 -n1 -w first uniq -i $file : -N1 -n1 -w second uniq -i $file
        SRUN_INPUT=$file $srun true || echo refused
        $srun {AMBIGUOUS_OPTIONS} -N1 -n1 -w first -i $file cat : -N1 -n1 -w second true ||
          echo refused
    """)
    assert publish_and_read_output(job, *nodes) == ["one", "one", "refused", "refused"]
    assert "srun itself is not pinned" in login.run("cat errors")


def test_heterogeneous_step_gets_the_input_of_the_job_after_ambiguous_options(nodes):
    login = nodes[0]
    login.mount_repository()
    program = "uniq -i /mnt/sw/app/file"
    job = start_allocation(login, "-N2", f"""
        first="-N1 -n1 -w first"; second="-N1 -n1 -w second"
        srun true; wait_for_publish
        srun $first {program} : $second {program}
        srun {AMBIGUOUS_OPTIONS} $first --input /mnt/sw/app/file cat : $second true
    """)
    assert publish_and_read_output(job, *nodes) == ["one"] * 3


def test_queued_srun_forwards_the_file_that_it_has_checked_and_selects_no_revision(nodes):
    login, first, second = nodes
    login.mount_repository()
    first.run("umount /mnt/sw")
    first.mount_repository(options="--switch manual")
    srun = "$AS_USER srun --quiet --hold --input /mnt/sw/app/file"
    jobs = [login.start(f"{srun} -w {name} cat") for name in ("first", "second")]
    wait_until(lambda: login.run("squeue --noheader --format %T") == "PENDING PENDING")
    revision = login.cluster.publish({"file": "two\n"}, "/app")["revision"]
    for node in (login, second):
        node.wait_for_revision(revision)
    login.run("scontrol release 1,2")
    outputs = [job.communicate(timeout=TIMEOUT_SECONDS)[0] for job in jobs]
    assert outputs[0] == "one\n"
    assert jobs[1].returncode == 1 and "one" not in outputs[1].split()
    assert "in another revision than the job's" in login.run("cat second.log")


def test_srun_that_pins_itself_keeps_its_environment_and_descriptors(nodes):
    login = nodes[0]
    login.mount_repository()
    login.write_script("job", """
        umask 027; ulimit -S -s 4000; ulimit -S -n 500
        echo first | { echo input | LD_LIBRARY_PATH=/lib srun --nodelist /dev/fd/3 sh -c \\
          'cat; echo $LD_LIBRARY_PATH $#; umask; ulimit -s; ulimit -n' sh '' 'a b' >job.out; } 3<&0
    """)
    login.run("$AS_USER salloc -w first ./job")
    assert login.run("cat job.out") == "input /lib 2 0027 4000 500"


@pytest.mark.parametrize("variables", ["", "SLURM_JOB_ID=1 SLURM_JOB_NODELIST=first,second"],
                         ids=["outside_job", "job_variables"])
@pytest.mark.parametrize("is_interleaved", [False, True], ids=["alone", "interleaved"])
def test_attached_step_gets_the_revision_of_a_batch_script_on_the_second_node(
        nodes, variables, is_interleaved):
    login, first, second = nodes
    login.write_script("job", "echo $SLURMD_NODENAME; touch waiting; exec sleep infinity")
    login.run("""
        for name in first second; do
          scontrol update nodename=$name availablefeatures=$name activefeatures=$name
        done
        $AS_USER sbatch -N2 --constraint 'first|second' --batch second --output job.out job
    """)
    publish_during_job(first, second)
    if is_interleaved:
        # Another srun has asked the first node, and has yet to ask the others.
        login.run("SLURM_ZENITH_AUXILIARY_STEP=1 $AS_USER srun --jobid 1 --overlap "
                  "-N1 -w first true")
    step = f"{variables} $AS_USER srun --jobid 1 --overlap {READ}"
    assert login.run(f"cat job.out; {step}") == "second one one"


def test_jobs_leave_no_namespace_if_slurmd_started_before_the_installation(nodes):
    login, first, _ = nodes
    configure = "/usr/libexec/zenith/configure-schedulers"
    first.run(f"{configure} disable\n{STOP_SLURMD}\nslurmd -N first")
    login.run("$AS_USER srun --quiet -w first true")  # slurmd has read its configuration.
    first.run(f"{configure} enable")
    assert login.run("$AS_USER srun --quiet -w first ls /mnt/sw/.zenith") == "revision"
    assert "namespaces" not in first.run("cat /proc/self/mountinfo")


with_job_container = pytest.mark.parametrize(
    "nodes", ["JobContainerType=job_container/tmpfs\nPrologFlags=Contain\n"], indirect=True,
    ids=["job_container"],
)


@with_job_container
def test_job_starts_although_its_container_hides_a_mount(nodes, tmp_path):
    login, first, _ = nodes
    first.mount_repository(tmp_path / "hidden")  # The container has its own /tmp.
    login.run(f"$AS_USER sbatch --quiet --wait -w first --output job.out --wrap '{READ}' || true")
    assert login.run("cat job.out") == "one"


@with_job_container
def test_step_runs_after_a_mount_that_its_job_container_lacks(nodes):
    login, first, _ = nodes
    login.write_script("job", f"wait_for_publish; srun {READ}")
    job = login.start("$AS_USER sbatch --quiet --wait -w first --output job.out job")
    wait_until(lambda: (login.shared_directory / "waiting").exists())
    first.mount_repository("/mnt/late")
    publish_during_job(first)
    job.communicate(timeout=TIMEOUT_SECONDS)
    assert login.run("cat job.out") == "one"


@pytest.mark.parametrize("signal_number", [signal.SIGKILL, signal.SIGSTOP], ids=["kill", "stop"])
def test_node_without_its_proxy_runs_the_tasks_but_shows_no_other_revision(nodes, signal_number):
    login, first, second = nodes
    proxy = first.cluster.start_proxy(allowed=[first.cluster.origin])
    second.run("umount /mnt/sw")
    second.mount_repository(options=f"--proxy {proxy.url} --timeout 3s")
    assert second.run(READ) == "one"
    proxy.send_signal(signal_number)
    try:
        # A publish asks every running proxy for its status.
        wait_until(lambda: proxy.is_paused or not proxy.is_running())
        first.wait_for_revision(first.cluster.publish({"file": "two\n"}, "/app")["revision"])
        job = f"$AS_USER srun --quiet -N2 sh -c '{READ} || true' 2>errors"
        assert login.run(job) == "two"
        assert "app/file: Input/output error" in login.run("cat errors")
        errors = json.loads(second.run("zenith status /mnt/sw --json"))["recent_errors"]
        assert any(error["message"].startswith("I/O error on") for error in errors), errors
    finally:
        proxy.kill()


def test_task_that_starts_during_a_proxy_outage_reads_the_revision_of_its_job(nodes):
    login, first, second = nodes
    proxy = first.cluster.start_proxy(allowed=[first.cluster.origin])
    second.run("umount /mnt/sw")
    second.mount_repository(options=f"--proxy {proxy.url}")
    proxy.send_signal(signal.SIGSTOP)
    try:
        first.wait_for_revision(first.cluster.publish({"file": "two\n"}, "/app")["revision"])
        job = login.start(f"$AS_USER srun --quiet -N2 {READ}")
        time.sleep(30)
    finally:
        proxy.send_signal(signal.SIGCONT)
    assert job.communicate(timeout=TIMEOUT_SECONDS)[0] == "two\ntwo\n"


def test_step_receives_no_bind_mount_that_follows_the_job_s_start(nodes):
    login, first, _ = nodes
    first.run("mkdir /run/whole /run/app")
    login.write_script("job", f"wait_for_publish; srun find /run/whole /run/app -type f\n"
                              f"srun {READ}")
    job = login.start("$AS_USER sbatch --quiet --wait -w first --output job.out job")
    wait_until(lambda: (login.shared_directory / "waiting").exists())
    first.run("mount --bind /mnt/sw /run/whole; mount --bind /mnt/sw/app /run/app")
    publish_during_job(first)
    job.communicate(timeout=TIMEOUT_SECONDS)
    assert login.run("cat job.out") == "one"


def test_steps_agree_on_a_mount_that_the_first_node_lacks(nodes):
    login, first, second = nodes
    first.run("umount /mnt/sw")
    step = f"srun -N1 -w second {READ}"
    login.write_script("job", f"{step}; wait_for_publish; {step}")
    job = login.start("$AS_USER sbatch --quiet --wait -N2 --output job.out job")
    publish_during_job(second)
    job.communicate(timeout=TIMEOUT_SECONDS)
    assert login.run("cat job.out") == "one one"


@pytest.mark.parametrize("nodes", [THIRD_NODE], indirect=True, ids=["three_nodes"])
def test_nodes_never_read_two_revisions_of_a_mount_that_the_first_node_lacks(nodes):
    login, first, second, third = nodes
    first.run("umount /mnt/sw")
    second.run("umount /mnt/sw")
    second.mount_repository(options="--switch manual")
    third.wait_for_revision(first.cluster.publish({"file": "two\n"}, "/app")["revision"])
    read = f"sh -c '/bin/{READ} 2>/dev/null || true'"
    assert login.run(f"$AS_USER srun --quiet -N3 {read}") == "one one"
    login.write_script("job", f"env -i /usr/bin/srun --jobid=$SLURM_JOB_ID /bin/{read}")
    assert login.run("$AS_USER salloc --quiet -N3 ./job") == "one one"

    steps = [f"srun {options} {read}"
             for options in ("-N1 -w second --export=PATH", "-N1 -w third", "")]
    login.write_script("job", "{ %s; } >job.out 2>errors" % "; ".join(steps))
    for command in ("sbatch --wait -N3", "salloc -N3"):
        login.run(f"rm -f job.out errors; $AS_USER {command} --quiet ./job")
        assert login.run("cat job.out") == "two two two two", command
    login.write_script("components", f"srun --het-group=0-2 {read} >job.out")
    login.run("$AS_USER sbatch --wait --quiet -w first : -w second : -w third ./components")
    assert login.run("cat job.out") == "two two"

    # With another mount on the first node, srun cannot tell that the record lacks one.
    first.mount_repository("/mnt/other")
    login.write_script("job", f"srun -N1 -w second {READ} 2>errors; srun {read} >job.out")
    login.run("rm job.out errors; $AS_USER sbatch --wait -N3 --quiet ./job")
    assert login.run("cat job.out") == "two"
    assert "is unavailable for new jobs" in login.run("cat errors")
    assert "not connected" in login.run("cat errors")


@pytest.mark.parametrize("nodes", [THIRD_NODE], indirect=True, ids=["three_nodes"])
def test_allocation_reads_a_repository_that_only_its_first_node_lacks(nodes):
    login, first, *others = nodes
    first.run("umount /mnt/sw")
    first.mount_repository("/mnt/other")
    job = start_allocation(login, "-N3", f"""
        srun -N1 -w second {READ}; wait_for_publish; srun -N2 -w second,third {READ}
    """)
    assert publish_and_read_output(job, *others) == ["one"] * 3


@pytest.mark.parametrize("allocation, groups", [("-N2", ""), ("-w first : -w second", "0,1")])
def test_nodes_never_read_two_revisions_of_a_mount_that_follows_the_job_s_start(
        nodes, allocation, groups):
    login, first, second = nodes
    for worker in (first, second):
        worker.run("umount /mnt/sw")
    step = f"srun {groups and '--het-group=' + groups} sh -c '{READ} 2>/dev/null || true'"
    login.write_script("job", f"wait_for_publish; {step} >job.out")
    job = login.start(f"$AS_USER sbatch --quiet --wait {allocation} ./job")
    wait_until(lambda: (login.shared_directory / "waiting").exists())
    first.mount_repository(options="--switch manual")
    second.mount_repository()
    publish_during_job(second)
    job.communicate(timeout=TIMEOUT_SECONDS)
    assert login.run("cat job.out") == "two"


def test_environment_selects_neither_paths_nor_the_record_or_namespace_of_another_job(nodes):
    login, first, _ = nodes
    first.wait_for_revision(first.cluster.publish({"file": "two\n"}, "/app")["revision"])
    first.run("mkdir -p /run/zenith-slurm; echo 77 /mnt/sw 2 >/run/zenith-slurm/77")
    login.write_script("job", f"""
        id=$SLURM_JOB_ID
        SLURM_JOB_ID=77 SLURM_ZENITH_PINS="77 /mnt/sw 1" srun --jobid=$id {READ}
        SLURM_ZENITH_PINS="$id /mnt/sw 1 /etc none" srun sh -c '{READ}; ls /etc/passwd'
        SLURM_ZENITH_PINS="$id /mnt/sw none /usr none" srun ls -A /mnt/sw 2>errors
        wait_for_publish
    """)
    job = login.start("$AS_USER salloc --quiet -w first ./job")
    wait_until(lambda: (login.shared_directory / "waiting").exists() or job.poll() is not None)
    assert first.run("cat /run/zenith-slurm/*") == "1 /mnt/sw none /usr none 77 /mnt/sw 2"
    assert first.run("ls /run/zenith-slurm-namespaces") == "1"
    assert first.run("stat -c %a /run/zenith-slurm-namespaces") == "700"
    (login.shared_directory / "published").touch()
    assert job.communicate(timeout=TIMEOUT_SECONDS)[0].split() == ["two", "one", "/etc/passwd"]
    assert "could not read it" in login.run("cat errors")
    login.run(
        "SLURM_ZENITH_CALLER_PINS='/mnt/sw 1' "
        f"$AS_USER sbatch --wait -w first --output job.out --wrap '{READ}'"
    )
    assert login.run("cat job.out") == "two"


def test_job_runs_in_a_working_directory_that_root_cannot_enter(nodes):
    login, first, _ = nodes
    # Without these capabilities, root has the permissions that it has on NFS with root_squash.
    first.run(f"""
        install -d -o batch -m 700 /mnt/home
        {STOP_SLURMD}
        setpriv --bounding-set -dac_override,-dac_read_search slurmd -N first
    """)
    output = login.run(f"$AS_USER srun --quiet -w first --chdir /mnt/home sh -c 'pwd -P; {READ}'")
    assert output == "/mnt/home one"


def test_job_is_warned_of_an_unmounted_fstab_entry_and_never_reads_its_later_mount(nodes):
    login, first, _ = nodes
    first.run("umount /mnt/sw; echo 'url /mnt/sw zenith noauto' >/etc/fstab")
    login.write_script("job", "wait_for_publish; ls /mnt/sw && ! srun ls /mnt/sw")
    job = login.start("$AS_USER sbatch --wait -w first --output job.out --error errors job")
    wait_until(lambda: (login.shared_directory / "waiting").exists())
    first.mount_repository()
    publish_during_job(first)
    job.communicate(timeout=TIMEOUT_SECONDS)
    assert job.returncode == 0 and login.run("cat job.out") == ""
    assert "/etc/fstab is not mounted" in login.run("cat errors")
    assert "not connected" in login.run("cat errors")


def test_opting_out_and_failure_to_pin(nodes):
    login, first, _ = nodes
    job = "$AS_USER srun --quiet --nodelist first ls /mnt/sw/.zenith"
    pinned_listing, live_listing = "revision", "revision revisions"
    assert login.run(job) == pinned_listing
    assert login.run(f"ZENITH_PIN=no {job}") == live_listing
    first.run("mkdir -p /etc/zenith; touch /etc/zenith/no-job-pinning")
    assert login.run(job) == live_listing
    first.run("rm /etc/zenith/no-job-pinning")

    login.write_script("wrapper", "echo 'ld.so: a warning' >&2; echo /mnt/sw 1")
    first.run("mount --bind wrapper /usr/bin/zenith")
    assert login.run(job) == pinned_listing
    login.write_script("wrapper", "exit 1")
    assert "cannot pin the job" in login.run(job, expected_exit_code=1)


def test_node_with_a_dead_mount_starts_no_task_and_drains_itself(nodes):
    login, *workers = nodes
    for worker in workers:
        worker.mount_repository("/mnt/dead")
        # With the mount busy, --force only aborts its connection.
        worker.run("cd /mnt/dead; umount --force /mnt/dead", expected_exit_code=32)
    output = login.run("$AS_USER srun --quiet -w first touch started", expected_exit_code=1)
    assert '"/mnt/dead" is unavailable' in output
    login.run("$AS_USER sbatch --quiet --wrap 'touch started'")
    wait_until(lambda: login.run("sinfo --noheader --format '%D %t'") == "2 drain")
    assert "'/mnt/dead' is unavailable" in login.run("sinfo --noheader --format %E")
    wait_until(lambda: login.run("squeue --noheader --format %T") == "PENDING")
    assert not (login.shared_directory / "started").exists()

    workers[0].run("umount --lazy /mnt/dead /mnt/sw; scontrol update nodename=first state=resume")
    assert login.run("$AS_USER srun --quiet --nodelist first echo unmounted") == "unmounted"


def test_drained_node_requeues_only_its_own_task_of_an_array(nodes):
    login, _, second = nodes
    second.run("cd /mnt/sw; umount --force /mnt/sw", expected_exit_code=32)
    login.run("$AS_USER sbatch --quiet --array 0-1 --wrap 'sleep infinity'")
    wait_until(lambda: "Restarts=1" in login.run("scontrol show job 1_1"))
    first_task = login.run("scontrol show job 1_0")
    assert "JobState=RUNNING" in first_task and "Restarts=0" in first_task


def test_plugin_imports_only_functions_whose_abi_is_the_same_in_all_releases(start_worker_node):
    symbols = start_worker_node().run("nm -D --undefined-only /usr/lib/zenith/zenith-slurm.so")
    assert {name for name in symbols.split() if name.startswith(("slurm", "spank"))} == {
        "slurm_api_version", "slurm_error", "slurm_hostlist_create", "slurm_hostlist_destroy",
        "slurm_hostlist_shift", "spank_context", "spank_get_item", "spank_getenv", "spank_remote",
        "spank_job_control_setenv", "spank_setenv", "spank_unsetenv",
    }


def test_node_with_a_stopped_mount_drains_itself_and_returns_the_job_to_the_queue(nodes):
    login, first, _ = nodes
    daemon_pid = json.loads(first.run("zenith status /mnt/sw --json"))["worker_pid"]
    login.write_script("wrapper", 'exec /run/zenith-program "$@" --timeout 1s')
    first.run(f"""
        touch /run/zenith-program; mount --bind --make-private /usr/bin/zenith /run/zenith-program
        mount --bind wrapper /usr/bin/zenith; kill -STOP {daemon_pid}
    """)
    try:
        login.run("$AS_USER sbatch --quiet -w first --wrap 'touch started'")
        wait_until(lambda: "did not answer" in login.run("sinfo --states drain --format %E"))
        wait_until(lambda: login.run("squeue --noheader --format %T") == "PENDING")
    finally:
        first.run(f"kill -CONT {daemon_pid}")
    assert not (login.shared_directory / "started").exists()


def test_job_fails_if_a_blocked_store_keeps_its_killed_mount_connected(nodes):
    login, first, _ = nodes
    (login.shared_directory / "holder.py").write_text(DEVICE_HOLDER)
    assert login.run("$AS_USER srun --quiet -w first ls /mnt/sw/.zenith") == "revision"
    assert first.run("pgrep -c zenith-watch", expected_exit_code=1) == "0"
    login.write_script("job", f"wait_for_publish; {READ}")
    job = login.start("$AS_USER srun --quiet -w first ./job")
    wait_until(lambda: (login.shared_directory / "waiting").exists())
    # The node has its own PID namespace, so these are the processes of its mount.
    first.run("""
        pids=$(pgrep -x 'zenith|zenith-broker|zenith-preload')
        python3 holder.py $(pgrep -ox zenith) >/dev/null 2>&1 &
        until grep -q '^State:.Z' /proc/$!/status; do sleep 0.05; done
        kill -STOP $pids; kill -KILL $pids; touch published
    """)
    output = job.communicate(timeout=TIMEOUT_SECONDS)[0]
    assert "not connected" in output or "connection abort" in output


def test_plugin_names_a_release_that_departs_from_slurm_s_schedule(start_worker_node):
    node = start_worker_node()
    (node.shared_directory / "host.c").write_text("""
        #include <dlfcn.h>
        #include <stdio.h>
        long slurm_api_version(void) { return 60 << 16; }
        int main(void) {
          dlopen("./auth_mock.so", RTLD_LAZY);
          void* plugin = dlopen("/usr/lib/zenith/zenith-slurm.so", RTLD_LAZY);
          printf("%x", *(unsigned*)dlsym(plugin, "plugin_version"));
        }
    """)
    assert node.run("""
        echo 'unsigned plugin_version = 0x1f0300;' | cc -shared -xc -o auth_mock.so -
        cc -rdynamic host.c -ldl; ./a.out
    """) == "1f0300"


def test_plugin_stack_is_created_although_slurm_is_not_in_path(nodes):
    login, first, _ = nodes
    first.run("""
        rm -r /etc/slurm/plugstack.conf*
        mkdir /run/programs; ln -s /usr/bin/* /run/programs/; rm /run/programs/srun
        PATH=/run/programs /usr/libexec/zenith/configure-schedulers enable
    """)
    assert login.run("$AS_USER srun --quiet -w first ls /mnt/sw/.zenith") == "revision"
    # With the content of Debian's file, dpkg installs Slurm's package later without a question.
    checksum = first.run("md5sum </etc/slurm/plugstack.conf").split()[0]
    conffiles = first.run("dpkg-query --show --showformat '${Conffiles}' 'slurm*'")
    assert f"/etc/slurm/plugstack.conf {checksum}" in conffiles


def test_existing_plugin_stack_is_extended_once_and_restored(start_worker_node):
    node = start_worker_node()
    configure = "/usr/libexec/zenith/configure-schedulers"
    node.run(f"echo optional site.so >/etc/slurm/plugstack.conf; {configure} enable")
    assert node.run(f"{configure} enable; cat /etc/slurm/plugstack.conf") == (
        "optional site.so include /etc/slurm/plugstack.conf.d/zenith.conf"
    )
    assert node.run(f"{configure} disable; cat /etc/slurm/plugstack.conf") == "optional site.so"
    assert node.run("find /etc/slurm /etc/condor -name '*zenith*'") == ""
