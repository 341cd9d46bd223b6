"""An origin, a standby and three confirming replicas, for the scripts of this directory."""
import os
import subprocess
import sys

from cluster_harness import Server, wait_until

IS_CONTROL = sys.argv[1:] == ["control"]


def isolate_state(cluster):
    """Keep the witnesses and the records of commands and mounts out of the machine's
    directories."""
    subprocess.run(["mount", "-t", "tmpfs", "tmpfs", "/dev/shm"], check=True)
    os.environ["XDG_STATE_HOME"] = str(cluster.root / "state")


def start_standby_cluster(cluster, takeover_timeout="10s", lifetime="5s"):
    """Start the servers, and set cluster.standby, cluster.origin_urls and cluster.trust."""
    isolate_state(cluster)
    cluster.start_servers(3, lifetime)
    cluster.trust = ["--trust", cluster.keys / "root.pub"]
    cluster.standby = Server(
        cluster,
        "origin",
        "standby",
        [
            *cluster.origin.options,
            *cluster.trust,
            "--standby",
            "--takeover-timeout",
            takeover_timeout,
        ],
    ).start()
    cluster.origin_urls = f"{cluster.origin.url},{cluster.standby.url}"
    assert wait_until(
        lambda: "takes over once" in cluster.standby.get_status().get("problem", "")
    ), "the standby did not become ready"


def set_origin_partition(cluster, is_partitioned):
    """Drop, or deliver again, the replicas' requests to the first origin."""
    for replica in cluster.replicas:
        replica.upstream_relay.is_partitioned = is_partitioned
