"""A busy mount uses up to about 300 MB, and less under a cgroup limit below 800 MiB
(docs/workers.md, Memory). No process crashes (docs/guarantees.md, bounded failure). Expected: the
kernel kills none of the mount's processes.

A mount has 192 MiB. 256 pinned jobs start at once, and each reads its own uncached file of 3 MiB
from a fast source. Downloads on demand are limited by the link's rate, not by the memory budget.
With `control`, the jobs start four at a time. $TMPDIR must be on a disk, because a cache in tmpfs
counts against the limit."""
import os
import subprocess

from _common import (
    IS_CONTROL,
    MIB,
    ZENITH,
    create_memory_cgroup,
    publish_members,
    read_cgroup_counter,
    start_mount,
    start_origin,
)
from cluster_harness import run_scenario

LIMIT_MIB, JOB_COUNT, FILE_MIB = 192, 256, 3
CONCURRENT_JOB_COUNT = 4 if IS_CONTROL else JOB_COUNT


def run_jobs(mount, indexes):
    """Start one job for each of `indexes`, let all read at once, and return how many have
    failed."""
    read_end, write_end = os.pipe()
    jobs = [
        subprocess.Popen(
            [
                ZENITH,
                "run",
                mount.path,
                "--",
                "sh",
                "-c",
                f"echo >&2; read line; exec cat {mount.path}/data/{index}/file",
            ],
            stdin=read_end,
            stdout=subprocess.DEVNULL,
            stderr=subprocess.PIPE,
        )
        for index in indexes
    ]
    assert all(job.stderr.readline() == b"\n" for job in jobs)
    os.close(write_end)
    os.close(read_end)
    return sum(job.wait(timeout=60) != 0 for job in jobs)


def check_memory(cluster):
    start_origin(cluster)
    publish_members(
        cluster,
        "data",
        ((f"{index}/file", os.urandom(FILE_MIB * MIB)) for index in range(JOB_COUNT)),
    )
    with create_memory_cgroup(LIMIT_MIB * MIB) as (cgroup, prefix):
        mount = start_mount(cluster, prefix=prefix)
        failure_count = sum(
            run_jobs(mount, range(first_index, first_index + CONCURRENT_JOB_COUNT))
            for first_index in range(0, JOB_COUNT, CONCURRENT_JOB_COUNT)
        )
        kill_count = read_cgroup_counter(cgroup, "oom_kill")
        print(
            f"{failure_count} jobs failed; {kill_count} OOM kills;"
            f" {mount.get_status()['restart_count']} daemons were replaced"
        )
        mount.stop()
    return "OOM kills and failed jobs", kill_count + failure_count


run_scenario(check_memory)
