"""A restart of a replica's process must not stop confirmations while another of three replicas is
down. The same host runs a confirming replica of a second repository, on the same port of another
address. With `control`, that replica has another port."""
import signal
import subprocess

from _standby import IS_CONTROL, GroupServer, start_group
from cluster_harness import ZENITH, allocate_port, fetch_text, run_scenario, run_zenith, wait_until


def check_replica_restart(cluster):
    start_group(cluster, has_standby=False)
    replica = cluster.replicas[0]
    keys, address = (
        cluster.root / "other-keys",
        f"127.0.0.2:{allocate_port() if IS_CONTROL else replica.port}",
    )
    other_origin = GroupServer(
        cluster,
        "origin",
        "other-origin",
        ["--key", keys / "signing.key", "--replica", f"http://{address}"],
    )
    run_zenith("init", other_origin.directory, "--name", "other", "--keys", keys, check=True)
    other_replica = GroupServer(cluster, "replica", "other-replica")
    other_replica.process = subprocess.Popen(
        [
            ZENITH,
            "replica",
            other_replica.directory,
            "--listen",
            address,
            "--trust",
            keys / "root.pub",
            "--upstream",
            other_origin.url,
        ],
        stdout=subprocess.DEVNULL,
        stderr=subprocess.DEVNULL,
    )
    other_origin.start()
    assert wait_until(
        lambda: fetch_text(f"http://{address}/health/voter")
    ), "the other replica is no voter"

    cluster.replicas[1].stop()
    cluster.publish_tree("first", {"file": "one"})
    replica.stop(signal.SIGTERM)
    replica.start()
    return "unconfirmed publishes", int(
        not cluster.try_publish("second", {"file": "two"}, "--confirm-timeout", "20s")
    )


run_scenario(check_replica_restart)
