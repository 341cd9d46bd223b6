"""A mount fetches the catalogs that replace cached ones, also for what jobs cache under older
revisions, so that cached files stay readable in an outage (docs/workers.md, Switches of the live
tree; availability). Expected: a new job reads all 12 files offline.

First 700 revisions are published, and a short job reads a new file in each. The mount keeps all
their trees, but renews the catalogs of only 256. Then, 12 times: a job starts on a new release, a
publish patches that release, and the job reads an unchanged file of it. With `control`, there are
100 earlier revisions."""
import os
import subprocess
import time

from _common import IS_CONTROL, ZENITH, publish_members, start_mount, start_origin, wait_until
from cluster_harness import run_scenario

EARLIER_REVISION_COUNT, RELEASE_COUNT, RENEWAL_SECONDS = 100 if IS_CONTROL else 700, 12, 45


def check_renewal(cluster):
    start_origin(cluster)
    mount = start_mount(cluster)

    def publish_and_wait(path, members, *options):
        revision = publish_members(cluster, path, members, *options)
        assert wait_until(
            lambda: mount.get_revision() == revision
        ), f"the mount did not adopt revision {revision}"

    for index in range(EARLIER_REVISION_COUNT):
        publish_and_wait(f"nightly/{index}", [("library.so", os.urandom(80_000))])
        subprocess.run(
            [ZENITH, "run", mount.path, "--", "cat", mount.path / f"nightly/{index}/library.so"],
            stdout=subprocess.DEVNULL,
            check=True,
        )
    print(
        f"after {EARLIER_REVISION_COUNT} revisions, no job runs, and the mount has"
        f" {mount.get_status()['inode_count']} inodes"
    )
    paths, jobs = [mount.path / f"app/{index}/lib/file1500" for index in range(RELEASE_COUNT)], []
    for index, path in enumerate(paths):
        publish_and_wait(
            f"app/{index}", ((f"lib/file{number:04}", os.urandom(100)) for number in range(3000))
        )
        jobs.append(
            subprocess.Popen(
                [
                    ZENITH,
                    "run",
                    mount.path,
                    "--",
                    "sh",
                    "-c",
                    f"echo; read line; cat {path} | wc -c; read line",
                ],
                stdin=subprocess.PIPE,
                stdout=subprocess.PIPE,
                bufsize=0,
            )
        )
        assert jobs[-1].stdout.readline() == b"\n"
        publish_and_wait(f"app/{index}", [("lib/file1500.patch", b"patch")], "--overlay")
    time.sleep(2)
    for job in jobs:
        job.stdin.write(b"\n")
        assert job.stdout.readline() == b"100\n"
    time.sleep(RENEWAL_SECONDS)  # The pause between two renewals is at most 30 s.
    cluster.origin.stop()
    readers = [
        subprocess.Popen([ZENITH, "run", mount.path, "--", "cat", path], stdout=subprocess.DEVNULL)
        for path in paths
    ]
    wait_until(lambda: all(reader.poll() is not None for reader in readers), 20)
    exit_codes = [reader.poll() for reader in readers]
    print(f"exit codes of the new jobs after at most 20 s (None: still waits): {exit_codes}")
    for process in readers + jobs:
        process.kill()
    return "cached files that a new job cannot read", sum(
        exit_code != 0 for exit_code in exit_codes
    )


run_scenario(check_renewal)
