"""Publishes must be confirmed after a takeover and the end of a partition, which costs only time.
The origin is cut off from the other servers, and commits a rotation of the signing key, which is
not confirmed. The standby has the new key, and takes over. The partition then ends. With `control`,
the origin commits a new publisher key instead."""
import shutil
import time

from _standby import IS_CONTROL, describe_result, start_group
from cluster_harness import run_scenario, run_zenith, wait_until


def check_publishing_resumes(cluster):
    start_group(cluster)
    origin, standby, keys = cluster.origin, cluster.standby, cluster.keys
    cluster.publish_tree("first", {"file": "one"})
    run_zenith("key", "generate", cluster.root / "next.key", check=True)
    if IS_CONTROL:
        command = [
            "add",
            origin.url,
            cluster.root / "next.pub",
            "--publisher",
            "alice",
            "--prefix",
            "/alice",
        ]
    else:
        shutil.move(cluster.root / "next.key", keys / "signing.key")
        command = ["rotate", origin.url, keys / "signing.pub", cluster.root / "next.pub"]
    time.sleep(1)  # Both servers read the file, and each replica has begun its next long poll.

    # The response to a pending long poll is the last packet that arrives.
    cluster.firewall.separate_servers([origin], [*cluster.replicas, standby])
    result = run_zenith("key", *command, "--key", keys / "root.key", "--confirm-timeout", "1s")
    assert result.returncode == 3, describe_result(result)
    assert wait_until(standby.is_ready_origin, 30), "the standby did not take over"
    time.sleep(1)
    cluster.firewall.heal_network()

    is_confirmed = cluster.try_publish(
        "second", {"file": "two"}, "--confirm-timeout", "60s", url=cluster.origin_urls
    )
    for server in (standby, origin, *cluster.replicas):
        status = server.get_status()
        print(
            f"{server.name}: revision {status.get('revision')}, problem {status.get('problem')!r}"
        )
    print(
        "\n".join(
            line for line in cluster.replicas[0].read_log().splitlines() if "revoked" in line
        )[-300:]
    )
    return "unconfirmed publishes", int(not is_confirmed)


run_scenario(check_publishing_resumes)
