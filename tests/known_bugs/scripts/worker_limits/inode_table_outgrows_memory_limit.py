"""A mount keeps within its cgroup's memory limit by making the kernel drop unused inodes
(docs/workers.md, Memory), and a read never hangs, and fails only with EIO (docs/guarantees.md,
bounded failure). Expected: every job ends, and no process is killed.

A mount has 128 MiB. One job after another walks its own release, and the releases differ in the
length of their file names. The inode table has a free list for each record size and never shrinks,
so each length takes its own memory. With `control`, all names have the longest length. $TMPDIR must
be on a disk, because a cache in tmpfs counts against the limit."""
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

LIMIT_MIB, FILE_COUNT, COPY_COUNT, JOB_TIMEOUT, MAX_KILL_COUNT = 128, 170_000, 10, 60, 50
NAME_LENGTHS = [8, 16, 24, 32, 40, 48, 56, 64, 72, 80]


def check_memory(cluster):
    start_origin(cluster)
    for release_index, name_length in enumerate(
        [max(NAME_LENGTHS)] * len(NAME_LENGTHS) if IS_CONTROL else NAME_LENGTHS
    ):
        publish_members(
            cluster,
            f"app/{release_index}/0",
            (
                (f"{index // 500}/{index:0{name_length}}", b"")
                for index in range(FILE_COUNT // COPY_COUNT)
            ),
        )
        for copy_index in range(1, COPY_COUNT):
            run_setup_change(
                "cp",
                cluster.origin.url,
                f"app/{release_index}/0",
                f"app/{release_index}/{copy_index}",
                *cluster.publisher_key,
            )
    with create_memory_cgroup(LIMIT_MIB * MIB) as (cgroup, prefix):
        mount = start_mount(cluster, prefix=prefix)
        failure_count = 0
        for release_index in range(len(NAME_LENGTHS)):
            start_time = time.monotonic()
            job = subprocess.Popen(
                [ZENITH, "run", mount.path, "--", "du", "-s", mount.path / f"app/{release_index}"],
                stdout=subprocess.DEVNULL,
                stderr=subprocess.DEVNULL,
            )
            wait_until(
                lambda: job.poll() is not None
                or read_cgroup_counter(cgroup, "oom_kill") >= MAX_KILL_COUNT,
                JOB_TIMEOUT,
            )
            print(
                f"job {release_index}: exit code {job.poll()} after"
                f" {time.monotonic() - start_time:.1f} s; shared memory"
                f" {read_cgroup_counter(cgroup, 'shmem') // MIB} MiB;"
                f" {read_cgroup_counter(cgroup, 'oom_kill')} OOM kills"
            )
            if job.poll() != 0:
                failure_count += 1
                break
        kill_count = read_cgroup_counter(cgroup, "oom_kill")
        mount.stop()
    return "failed jobs and OOM kills", failure_count + kill_count


run_scenario(check_memory)
