"""With every server down, reads of cached data succeed (docs/guarantees.md, availability), and one
user's waiting requests do not delay another's cached reads (docs/workers.md, Several users).
Expected: a further user reads a file in the disk cache at once.

In an outage, eight pinned jobs of four users each advise POSIX_FADV_WILLNEED for an uncached file
and read it. The users' limits add up to more than the kernel's 4,096 background requests, so the
kernel blocks every other read. With `control`, one user runs all jobs."""
import os
import subprocess
import sys
import time

from _common import IS_CONTROL, MIB, ZENITH, publish_members, start_mount, start_origin, wait_until
from cluster_harness import allocate_port, fetch_text, run_scenario

JOB_COUNT, USER_COUNT = 8, 1 if IS_CONTROL else 4
FIRST_USER_ID, READER_USER_ID, READ_TIMEOUT, DATA_MIB = 12101, 12100, 20, 128
JOB_SOURCE = """
import os, sys
os.setgroups([]), os.setgid(int(sys.argv[1])), os.setuid(int(sys.argv[1]))
descriptor = os.open(sys.argv[2], os.O_RDONLY)
print("ready", flush=True)
sys.stdin.readline()
for offset in range(0, os.fstat(descriptor).st_size, 128 << 10):
    os.posix_fadvise(descriptor, offset, 128 << 10, os.POSIX_FADV_WILLNEED)
os.read(descriptor, 1)
"""


def check_isolation(cluster):
    start_origin(cluster)
    cached_content, data = os.urandom(MIB), os.urandom(MIB) * DATA_MIB
    cluster.publish_tree("cached", {"file": cached_content})
    publish_members(cluster, "data", ((f"{index}/file", data) for index in range(JOB_COUNT)))
    metrics_address = f"127.0.0.1:{allocate_port()}"
    mount = start_mount(cluster, ["--metrics-listen", metrics_address])
    cached_path = mount.path / "cached/file"
    with open(cached_path, "rb") as file:
        assert file.read() == cached_content
        os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)  # As memory pressure would.
    jobs = [
        subprocess.Popen(
            [
                ZENITH,
                "run",
                mount.path,
                "--",
                sys.executable,
                "-c",
                JOB_SOURCE,
                str(FIRST_USER_ID + index % USER_COUNT),
                mount.path / f"data/{index}/file",
            ],
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            bufsize=0,
        )
        for index in range(JOB_COUNT)
    ]
    assert all(job.stdout.readline() == b"ready\n" for job in jobs)
    time.sleep(1)
    cluster.origin.stop()
    for job in jobs:
        job.stdin.write(b"\n")
        time.sleep(0.2)
    time.sleep(3)
    metric_lines = fetch_text(f"http://{metrics_address}/metrics", 10).splitlines()
    print(*[line for line in metric_lines if line.startswith("zenith_mount_pending_requests")])

    start_time = time.monotonic()
    reader = subprocess.Popen(
        ["cat", cached_path],
        stdout=subprocess.DEVNULL,
        user=READER_USER_ID,
        group=READER_USER_ID,
        cwd="/",
    )
    wait_until(lambda: reader.poll() is not None, READ_TIMEOUT)
    exit_code, elapsed_seconds = reader.poll(), time.monotonic() - start_time
    print(
        f"after {elapsed_seconds:.1f} s, the reader of the cached file "
        f"{'still waits' if exit_code is None else f'has exited with {exit_code}'}"
    )
    for job in jobs:
        job.kill()
    print("once the jobs are killed, its exit code is", reader.wait(timeout=60))
    return "delayed or failed cached reads", int(exit_code != 0 or elapsed_seconds > 5)


run_scenario(check_isolation)
