"""The mount daemon makes the kernel drop unused inodes when they are too many, and its inode table
is limited to `ulimit -f` and to a quarter of `ulimit -v` (docs/workers.md, Memory). With a source
up, all reads succeed (docs/guarantees.md, availability). Expected: both jobs succeed, or the mount
refuses to start under the limit.

Root's mount runs under `ulimit -f` of 100 MiB. One job walks 600,000 files and ends. The table is
then full, but the threshold for a drop is 8 million inodes, so each later lookup of a new name
fails with EIO, also after a reload. With `control`, there is no limit."""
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
)
from cluster_harness import run_scenario

FILE_COUNT = 600_000


def run_job(mount, *command):
    result = subprocess.run(
        [ZENITH, "run", mount.path, "--", *command], capture_output=True, text=True, timeout=100
    )
    error_lines = result.stderr.splitlines()
    print(
        f"{command[0]} exits with {result.returncode} and {len(error_lines)} errors"
        f" {error_lines[:1]}"
    )
    return int(result.returncode != 0)


def check_full_table(cluster):
    start_origin(cluster)
    publish_members(
        cluster,
        "large",
        ((f"{index // 500}/header_{index:06}.h", b"") for index in range(FILE_COUNT)),
    )
    cluster.publish_tree("small", {"lib/libexample.so": "content"})
    mount = Mount(cluster, "worker", [cluster.origin.url])
    if not IS_CONTROL:
        mount.command = ["prlimit", f"--fsize={100 * MIB}", *mount.command]
    if mount.start(is_required=IS_CONTROL).get_revision() < 0:
        assert "ulimit" in read_log(mount), read_log(mount)
        return "failed jobs", 0
    failure_count = run_job(mount, "du", "-s", mount.path / "large")
    time.sleep(40)  # More than the interval of the periodic drops.
    failure_count += run_job(mount, "cat", mount.path / "small/lib/libexample.so")
    print("zenith reload exits with", run_zenith("reload", mount.path).returncode)
    failure_count += run_job(mount, "cat", mount.path / "small/lib/libexample.so")
    status = mount.get_status()
    print(
        f"inodes: {status['inode_count']}; problem: {status['problem']!r}; last log line:"
        f" {read_log(mount).splitlines()[-1]}"
    )
    return "failed jobs", failure_count


run_scenario(check_full_table)
