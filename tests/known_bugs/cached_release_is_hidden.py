"""With every server down, reads of cached data succeed, also after mounting again (G10, Z77).
`manual`: a manual mount adopts a sibling publish, a job then reads the release, and the node mounts
again in an outage. `slow`: two sibling publishes follow each other while the replica answers after
2.5 s. `control` leaves the trigger out."""
import os
import sys
import time

from cluster_harness import (
    Mount,
    Relay,
    run_scenario,
    run_zenith,
    wait_until,
)

IS_CONTROL = "control" in sys.argv[1:]


def check_cached_release(cluster):
    cluster.start_servers(1)
    cluster.publish_tree(
        "packages", {f"package{index}/1.0/README": str(index) for index in range(3000)}
    )
    cluster.publish_tree(
        "packages/app/1.0", {f"lib/file{index}": os.urandom(50_000) for index in range(20)}
    )
    relay, is_manual = Relay(cluster.replicas[0].port), "slow" not in sys.argv
    mount = Mount(
        cluster, "worker", [relay.url], ["--timeout", "6s", *["--switch", "manual"] * is_manual]
    ).start()
    command = [
        "run",
        mount.path,
        "--",
        "sh",
        "-c",
        f"cd {mount.path}/packages/app/1.0/lib && sha256sum *",
    ]

    def wait_for_adoption(revision):
        assert wait_until(lambda: mount.get_status()["adopted_revision"] == revision, 40)

    if IS_CONTROL or not is_manual:
        first_job = run_zenith(*command, check=True)
    if is_manual:
        wait_for_adoption(cluster.publish_tree("packages/app/2.0", {"file": "new"}))
        first_job = run_zenith(*command, check=True)
    else:
        relay.delay = 0 if IS_CONTROL else 2.5
        for version in range(2, 8):
            revision = cluster.publish_tree(f"packages/app/{version}.0", {"file": "new"})
            time.sleep(1.5)
        wait_for_adoption(revision)
        relay.delay = 0
    time.sleep(8)
    for node in (cluster.origin, *cluster.replicas):
        node.stop()
    if is_manual:
        mount.stop()
        mount.start()
    second_job = run_zenith(*command, timeout=150)
    print(
        f"the job in the outage exited with {second_job.returncode}:"
        f" {second_job.stderr.splitlines()[-1:]}"
    )
    return "cached files that a new job cannot read, of 20", len(
        set(first_job.stdout.splitlines()) - set(second_job.stdout.splitlines())
    )


run_scenario(check_cached_release)
