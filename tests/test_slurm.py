"""Unchanged jobs of an ordinary user under Slurm, on two workers that have the package."""

import pytest

from harness import wait_until
from harness.processes import TIMEOUT_SECONDS
from harness.worker_node import publish_during_job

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
READ = "cat /mnt/sw/app/file"


@pytest.fixture
def nodes(start_worker_node):
    """A login node without a Zenith mount, and two workers."""
    login, first, second = (start_worker_node() for _ in range(3))
    (login.shared_directory / "slurm.conf").write_text(CONFIGURATION)
    login.run("umount /mnt/sw; mungekey --create --keyfile munge.key")
    daemons = {login: "slurmctld", first: "slurmd -N first", second: "slurmd -N second"}
    for node, daemon in daemons.items():
        node.run(f"""
            cp slurm.conf /etc/slurm/
            munged --force --key-file $PWD/munge.key --socket /run/munge.socket \
                --pid-file /run/munge.pid --log-file /run/munge.log --seed-file /run/munge.seed
            {daemon}
        """)
    wait_until(lambda: login.run("sinfo --noheader --format '%D %t'") == "2 idle")
    return login, first, second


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
    login.write_script("job", f'SLURM_ZENITH_PINS="$SLURM_JOB_ID /mnt/sw 2" srun {READ}')
    job = login.start("$AS_USER salloc --quiet -w first ./job")
    wait_until(lambda: first.run("cat /run/zenith-slurm/* || true") == "1 /mnt/sw 2")
    first.cluster.publish({"file": "two\n"}, "/app")
    assert job.communicate(timeout=TIMEOUT_SECONDS)[0] == "two\n"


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


def test_dead_mount_is_empty_and_the_others_are_pinned(nodes):
    login, first, _ = nodes
    first.mount_repository("/mnt/dead")
    # With the mount busy, --force only aborts its connection.
    first.run("cd /mnt/dead; umount --force /mnt/dead", expected_exit_code=32)
    job = "$AS_USER srun --quiet --nodelist first sh -c 'ls -A /mnt/dead; ls /mnt/sw/.zenith'"
    assert login.run(f"{job} 2>errors") == "revision"
    assert "is empty for new jobs" in login.run("cat errors")
    first.run("umount --lazy /mnt/dead /mnt/sw")
    assert login.run("$AS_USER srun --quiet --nodelist first echo unmounted") == "unmounted"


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


def test_existing_plugin_stack_is_extended_once_and_restored(start_worker_node):
    node = start_worker_node()
    configure = "/usr/libexec/zenith/configure-schedulers"
    node.run(f"echo optional site.so >/etc/slurm/plugstack.conf; {configure} enable")
    assert node.run(f"{configure} enable; cat /etc/slurm/plugstack.conf") == (
        "optional site.so include /etc/slurm/plugstack.conf.d/zenith.conf"
    )
    assert node.run(f"{configure} disable; cat /etc/slurm/plugstack.conf") == "optional site.so"
    assert node.run("find /etc/slurm /etc/condor -name '*zenith*'") == ""
