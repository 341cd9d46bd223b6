"""While a switch is postponed, the mount stays healthy (docs/workers.md), and it keeps within its
cgroup's memory limit by making the kernel drop unused inodes. No process crashes, and a read fails
only with EIO (bounded failure). Expected: the jobs end, and the kernel kills none of the mount's
processes.

A mount has 128 MiB. A SCHED_IDLE process that has used the live tree gets no CPU time, so a switch
waits. Four jobs walk 2,400,000 files meanwhile. No inode is freed during a switch, so the table
outgrows the limit. With `control`, that process has the normal policy. $TMPDIR must be on a disk,
because a cache in tmpfs counts against the limit."""
import os
import subprocess
import time

from _common import (
    IS_CONTROL,
    MIB,
    ZENITH,
    create_memory_cgroup,
    publish_members,
    read_cgroup_counter,
    start_mount,
    start_origin,
    wait_until,
)
from cluster_harness import run_scenario, run_setup_change

LIMIT_MIB, JOB_COUNT, RELEASES_PER_JOB, FILE_COUNT, JOB_TIMEOUT, MAX_KILL_COUNT = (
    128,
    4,
    6,
    100_000,
    170,
    30,
)
BUSY_LOOP = "while :; do :; done"


def check_memory(cluster):
    start_origin(cluster)
    publish_members(
        cluster,
        "template",
        ((f"{index // 500}/generated_header_{index:06}.hpp", b"") for index in range(FILE_COUNT)),
    )
    for index in range(JOB_COUNT * RELEASES_PER_JOB):
        run_setup_change(
            "cp",
            cluster.origin.url,
            "template",
            f"group{index % JOB_COUNT}/{index}",
            *cluster.publisher_key,
        )
    cluster.publish_tree("app/1", {"file": "1"}, "--symlink", "app/latest=1")
    with create_memory_cgroup(LIMIT_MIB * MIB) as (cgroup, prefix):
        mount = start_mount(cluster, prefix=prefix)
        core = str(max(os.sched_getaffinity(0)))
        reader = subprocess.Popen(
            [
                "taskset",
                "-c",
                core,
                "sh",
                "-c",
                f"read line < {mount.path}/app/latest/file; echo; {BUSY_LOOP}",
            ],
            stdout=subprocess.PIPE,
        )
        reader.stdout.readline()
        processes = [reader] + [
            subprocess.Popen(["taskset", "-c", core, "sh", "-c", BUSY_LOOP]) for _ in range(8)
        ]
        if not IS_CONTROL:
            os.sched_setscheduler(reader.pid, os.SCHED_IDLE, os.sched_param(0))
        cluster.publish_tree("app/2", {"file": "2"}, "--symlink", "app/latest=2")
        start_time = time.monotonic()
        jobs = [
            subprocess.Popen(
                [ZENITH, "run", mount.path, "--", "du", "-s", mount.path / f"group{index}"],
                stdout=subprocess.DEVNULL,
                stderr=subprocess.DEVNULL,
            )
            for index in range(JOB_COUNT)
        ]
        wait_until(
            lambda: all(job.poll() is not None for job in jobs)
            or read_cgroup_counter(cgroup, "oom_kill") >= MAX_KILL_COUNT,
            JOB_TIMEOUT,
        )
        kill_count, exit_codes = read_cgroup_counter(cgroup, "oom_kill"), [
            job.poll() for job in jobs
        ]
        print(
            f"after {time.monotonic() - start_time:.0f} s: exit codes {exit_codes} (None: still"
            f" runs); shared memory {read_cgroup_counter(cgroup, 'shmem') // MIB} MiB;"
            f" {kill_count} OOM kills"
        )
        for process in processes + jobs:
            process.kill()
        mount.stop()
    return "OOM kills and failed jobs", kill_count + sum(exit_code != 0 for exit_code in exit_codes)


run_scenario(check_memory)
