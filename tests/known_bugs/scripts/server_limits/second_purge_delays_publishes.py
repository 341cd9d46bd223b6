"""Expected: "Publishes continue during the purge, and wait only for its commit" (docs/recovery.md,
A secret is published), also if that purge follows another. Needs zenith-bench in
$ZENITH_BUILD_DIRECTORY. Trigger: two `zenith purge --quick` commands start together in a tree of 2
million files, so that the origin runs one after the other. The origin has one core, which stands in
for a larger tree. With `control`, the second starts after the first has ended. The figure counts
one-file publishes that take 4 s or more."""
import os
import subprocess
import time

from _common import IS_CONTROL, build_change_command, isolate_state, run_change, start_change
from cluster_harness import run_scenario

BENCH = os.path.join(os.environ.get("ZENITH_BUILD_DIRECTORY", "build/release"), "zenith-bench")
FILE_COUNT = int(os.environ.get("FILE_COUNT", 2_000_000))
MAX_PUBLISH_SECONDS, MAX_PUBLISH_COUNT = 4, 400


def publish_during_two_purges(cluster):
    isolate_state(cluster)
    cluster.start_servers(0)
    generator = subprocess.Popen(
        [BENCH, "generate", "-", "--files", str(FILE_COUNT), "--mean-file-size", "40"],
        stdout=subprocess.PIPE,
    )
    subprocess.run(
        build_change_command(cluster, "publish", ["-", "--path", "large", "--quiet"]),
        stdin=generator.stdout,
        check=True,
    )
    for name in ("first", "second"):
        cluster.publish_tree(name, {"secret": os.urandom(5000)})
    subprocess.run(
        [
            "taskset",
            "--all-tasks",
            "--cpu-list",
            "--pid",
            str(min(os.sched_getaffinity(0))),
            str(cluster.origin.process.pid),
        ],
        check=True,
        stdout=subprocess.DEVNULL,
    )
    durations, start_time = [], time.monotonic()
    for names in [["first"], ["second"]] if IS_CONTROL else [["first", "second"]]:
        purges = [
            start_change(cluster, "purge", f"{name}/secret", "--quick", "--timeout", "120s")
            for name in names
        ]
        while any(purge.poll() is None for purge in purges) and len(durations) < MAX_PUBLISH_COUNT:
            result = run_change(
                cluster, "publish", "--symlink", f"link{len(durations)}=large", "--force", "--quiet"
            )
            durations.append(result.elapsed_seconds)
            time.sleep(0.5)
        for purge in purges:
            assert purge.wait() == 0, purge.stdout.read()
    print(
        (
            f"the purges took {time.monotonic() - start_time:.1f} s; the slowest of"
            f" {len(durations)} publishes took"
        ),
        ", ".join(f"{duration:.1f} s" for duration in sorted(durations)[-3:]),
    )
    return f"publishes that took {MAX_PUBLISH_SECONDS} s or more", sum(
        duration >= MAX_PUBLISH_SECONDS for duration in durations
    )


run_scenario(publish_during_two_purges)
