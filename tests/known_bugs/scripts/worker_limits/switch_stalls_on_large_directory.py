"""A mount adopts a revision within the manifest's lifetime plus the sync interval
(docs/guarantees.md, freshness), and the live tree gets each revision as it is adopted. Expected:
the live tree shows a one-file publish within the lifetime of 60 s.

A directory has 600,000 files, of which programs have looked up 100,000 in no particular order. A
publish adds one file to it. The switch compares every known name in the order of the lookups, and
decodes a shard for nearly each. With `control`, the same names are looked up in sorted order."""
import random
import subprocess
import time

from _common import (
    IS_CONTROL,
    find_daemon,
    publish_members,
    read_cpu_seconds,
    start_mount,
    start_origin,
    wait_until,
)
from cluster_harness import run_scenario

FILE_COUNT, LOOKUP_COUNT, LIFETIME_SECONDS = 600_000, 100_000, 60


def check_freshness(cluster):
    start_origin(cluster, f"{LIFETIME_SECONDS}s")
    names = [f"payload-{index:08}.db" for index in range(FILE_COUNT)]
    publish_members(cluster, "conditions", ((name, name.encode()) for name in names))
    mount = start_mount(cluster)
    used_names = random.Random(1).sample(names, LOOKUP_COUNT)
    paths = [
        f"{mount.path}/conditions/{name}"
        for name in (sorted(used_names) if IS_CONTROL else used_names)
    ]
    start_time = time.monotonic()
    subprocess.run(
        ["xargs", "-P", "1" if IS_CONTROL else "4", "-n", "2000", "stat", "-c", "%s"],
        input="\n".join(paths),
        text=True,
        stdout=subprocess.DEVNULL,
        check=True,
        timeout=200,
    )
    print(f"the lookups took {time.monotonic() - start_time:.0f} s")
    daemon_id = find_daemon(mount)
    start_cpu_seconds = read_cpu_seconds(daemon_id)
    revision = cluster.publish_tree("conditions", {"new.db": "new"}, "--overlay")
    start_time = time.monotonic()
    wait_until(lambda: mount.get_revision() == revision, 90)
    elapsed_seconds = time.monotonic() - start_time
    print(
        f"{elapsed_seconds:.1f} s after revision {revision}, the live tree shows"
        f" {mount.get_revision()}; the daemon has used"
        f" {read_cpu_seconds(daemon_id) - start_cpu_seconds:.0f} s of CPU time"
    )
    return "late switches", int(elapsed_seconds > LIFETIME_SECONDS + 5)


run_scenario(check_freshness)
