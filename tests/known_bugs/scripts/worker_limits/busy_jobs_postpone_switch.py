"""The live tree gets each revision as it is adopted, within the manifest's lifetime
(docs/guarantees.md, freshness). Only a thread that gets no CPU time or is blocked in a path walk
postpones a switch. Expected: the live tree shows each publish within 60 s.

256 pinned jobs keep the mount daemon busy with lookups. An idle process has once used the live
tree. Publishes add a release and move `latest`. The switch can confirm the idle process's sleep
only while the kernel's request queue is empty, which is rare. With `control`, the jobs sleep. The
scenario runs on four cores, and the mount on two of them."""
import os
import subprocess
import sys
import time

from _common import IS_CONTROL, ZENITH, start_mount, start_origin, wait_until
from cluster_harness import run_scenario

JOB_COUNT, LIFETIME_SECONDS, SWITCH_TIMEOUT = 256, 60, 70
MAX_PUBLISH_COUNT, PUBLISH_SECONDS = 8, 65
CORES = sorted(os.sched_getaffinity(0))[-4:]
# Searches for modules that the release lacks, as an interpreter or a linker does.
JOB_SOURCE = """
import itertools, os, sys, time
print("ready", flush=True)
sys.stdin.readline()
deadline = time.monotonic() + 150
for index in itertools.count():
    os.access(f"{sys.argv[1]}/module_{sys.argv[2]}_{index}", os.F_OK)
    if time.monotonic() > deadline:
        break
"""


def check_freshness(cluster):
    start_origin(cluster, f"{LIFETIME_SECONDS}s")
    cluster.publish_tree("app/1", {"lib/file": "1"}, "--symlink", "app/latest=1")
    mount = start_mount(cluster, prefix=["taskset", "-c", ",".join(map(str, CORES[:2]))])
    idle_process = subprocess.Popen(
        ["sh", "-c", f"read line < {mount.path}/app/latest/lib/file; exec sleep 300"]
    )
    jobs = [
        subprocess.Popen(
            [
                ZENITH,
                "run",
                mount.path,
                "--",
                sys.executable,
                "-S",
                "-c",
                JOB_SOURCE,
                mount.path / "app/1/lib",
                str(index),
            ],
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            bufsize=0,
        )
        for index in range(JOB_COUNT)
    ]
    assert all(job.stdout.readline() == b"ready\n" for job in jobs)
    for job in [] if IS_CONTROL else jobs:
        job.stdin.write(b"\n")
    time.sleep(2)
    last_publish_time = time.monotonic() + PUBLISH_SECONDS
    for version in range(2, 2 + MAX_PUBLISH_COUNT):
        (mount.path / "app/latest/lib/file").read_text()
        revision = cluster.publish_tree(
            f"app/{version}", {"lib/file": str(version)}, "--symlink", f"app/latest={version}"
        )
        start_time = time.monotonic()
        while mount.get_revision() != revision and time.monotonic() < start_time + SWITCH_TIMEOUT:
            time.sleep(1)
        elapsed_seconds = time.monotonic() - start_time
        print(
            f"{elapsed_seconds:.1f} s after revision {revision}, the live tree shows"
            f" {mount.get_revision()}"
        )
        if time.monotonic() > last_publish_time:
            break
    print(
        f"the idle process is {idle_process.pid}; switch error:"
        f" {mount.get_status()['switch_error']!r}"
    )
    for job in jobs:
        job.kill()
    print(
        "once the jobs are killed, it switches:",
        wait_until(lambda: mount.get_revision() == revision, 40),
    )
    return "late switches", int(elapsed_seconds > LIFETIME_SECONDS + 5)


os.sched_setaffinity(0, CORES)
run_scenario(check_freshness)
