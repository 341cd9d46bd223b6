"""The cache holds up to `--cache-size` and needs no maintenance (docs/workers.md), and with every
server down, reads of cached data succeed (availability). Expected: the mount stays healthy, reloads
and caches a new file, or it refuses to start under the limit.

A mount has a hard limit of 256 descriptors and a cache of 2 GiB. It keeps one descriptor for each
of the cache's 256 segments, so it runs out of them as jobs fill the cache, and never writes to it
again. With `control`, the limit is 1,024. Needs 5 GB in $TMPDIR."""
import os
import subprocess
import time

from _common import (
    IS_CONTROL,
    MIB,
    ZENITH,
    Mount,
    publish_members,
    read_log,
    run_zenith,
    start_origin,
    wait_until,
)
from cluster_harness import run_scenario

DESCRIPTOR_LIMIT, FILE_COUNT, FILE_MIB = 1024 if IS_CONTROL else 256, 22, 100


def run_job(mount, name):
    command = [
        "timeout",
        "-s",
        "KILL",
        "30",
        ZENITH,
        "run",
        mount.path,
        "--",
        "cat",
        mount.path / name,
    ]
    result = subprocess.run(command, stdout=subprocess.DEVNULL, stderr=subprocess.PIPE, text=True)
    if result.returncode != 0:
        print(
            f"the job that reads {name} exits with {result.returncode}:"
            f" {result.stderr.strip()[-150:]}"
        )
    return int(result.returncode != 0)


def check_descriptors(cluster):
    start_origin(cluster)
    publish_members(
        cluster,
        "data",
        ((f"file{index}", os.urandom(FILE_MIB * MIB)) for index in range(FILE_COUNT)),
    )
    mount = Mount(
        cluster, "worker", [cluster.origin.url], ["--cache-size", "2GiB", "--timeout", "5s"]
    )
    mount.command = ["prlimit", f"--nofile={DESCRIPTOR_LIMIT}", *mount.command]
    if mount.start(is_required=IS_CONTROL).get_revision() < 0:
        assert "ulimit" in read_log(mount) or "descriptors" in read_log(mount), read_log(mount)
        return "failures", 0
    failure_count = sum(run_job(mount, f"data/file{index}") for index in range(FILE_COUNT))
    print("segments:", len(list(mount.cache_directory.glob("data-*/*.cache-data"))))
    revision = cluster.publish_tree("new", {"file": os.urandom(MIB)})
    assert wait_until(
        lambda: mount.get_revision() == revision, 65
    ), f"the mount did not adopt revision {revision}"
    failure_count += run_job(mount, "new/file")
    time.sleep(5)
    problem, reload = mount.get_status()["problem"], run_zenith("reload", mount.path)
    print(
        f"problem: {problem!r}; zenith reload exits with"
        f" {reload.returncode} {reload.stderr.strip()[-150:]}"
    )
    mount.stop()
    cluster.origin.stop()
    mount.command = mount.command[2:]  # The new mount has no limit.
    if mount.start(is_required=False).get_revision() < 0:
        print("offline, a new mount fails:", read_log(mount).splitlines()[-1][:200])
        failure_count += 1
    else:
        failure_count += run_job(mount, "new/file")
    return "failures", failure_count + bool(problem) + (reload.returncode != 0)


run_scenario(check_descriptors)
