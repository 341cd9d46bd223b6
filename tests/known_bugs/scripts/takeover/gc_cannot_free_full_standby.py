"""After the procedure for a full disk, a standby must follow again and be able to take over
(docs/recovery.md, "A disk is full"). The standby has 64 MiB. A release of 40 MB is published and
removed, and another is published. The origin then expires the first, and `zenith gc` runs on the
standby. With `control`, a replica has the small disk."""
import os
import subprocess

from _standby import IS_CONTROL, describe_result, start_group
from cluster_harness import run_scenario, run_setup_change, run_zenith, wait_until


def check_full_standby(cluster):
    directory = cluster.root / ("replica0" if IS_CONTROL else "standby")
    directory.mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=64m", "tmpfs", directory], check=True)
    start_group(cluster)
    server = cluster.replicas[0] if IS_CONTROL else cluster.standby
    cluster.publish_tree("first", {"file": os.urandom(40_000_000)})
    cluster.publish_tree("other", {"file": "one"})
    run_setup_change("rm", cluster.origin.url, "first", *cluster.publisher_key)
    revision = cluster.origin.get_revision()
    assert wait_until(lambda: server.get_status().get("revision") == revision)
    cluster.publish_tree("second", {"file": os.urandom(40_000_000)})
    assert wait_until(lambda: "No space left" in str(server.get_status()), 30), server.get_status()

    run_setup_change(
        "gc", cluster.origin.url, "--keep", "0", "--grace", "0", *cluster.publisher_key
    )
    revision = cluster.origin.get_revision()
    for _ in range(3):
        print(
            "zenith gc:",
            describe_result(run_zenith("gc", server.url, "--grace", "0", *cluster.publisher_key)),
        )
        if wait_until(lambda: server.get_status().get("revision") == revision, 10):
            return "servers that stay full", 0
    status = server.get_status()
    print(f"{server.name} is at revision {status['revision']} of {revision}: {status['problem']}")
    return "servers that stay full", 1


run_scenario(check_full_standby)
