"""A deployment as docs/installation.md sets it up: an origin, and replicas that follow the origin
and each other."""
import signal
import subprocess
import sys

import cluster_harness
from cluster_harness import (  # noqa: F401
    ZENITH,
    Mount,
    Relay,
    Server,
    fetch_text,
    read_text,
    run_scenario,
    run_zenith,
    wait_until,
)

IS_CONTROL = "control" in sys.argv[1:]


def repeat_option(name, values):
    return [word for value in values for word in (name, value)]


def start_server(server, program=ZENITH, is_required=True):
    """Start `server` with the binary `program`."""
    cluster_harness.ZENITH = program
    try:
        return server.start(is_required=is_required)
    finally:
        cluster_harness.ZENITH = ZENITH


def restart_server(server, options=None, program=ZENITH, is_required=True):
    """Stop `server` with SIGTERM, and start it with `options` (default: its previous options)."""
    server.stop(signal.SIGTERM)
    if options is not None:
        server.options = list(options)
    return start_server(server, program, is_required)


def make_origin_options(cluster, replica_urls, *flags):
    return [
        "--key",
        cluster.keys / "signing.key",
        *repeat_option("--replica", replica_urls),
        *flags,
    ]


def start_deployment(cluster, replica_count=3, program=ZENITH, lifetime="60s"):
    """Set cluster.origin and cluster.replicas, and wait until every replica is a voter."""
    cluster.origin = Server(cluster, "origin", "origin")
    cluster.replicas = [
        Server(cluster, "replica", f"replica{index}") for index in range(replica_count)
    ]
    cluster.root_key, cluster.trust = ["--key", cluster.keys / "root.key"], [
        "--trust",
        cluster.keys / "root.pub",
    ]
    subprocess.run(
        [
            program,
            "init",
            cluster.origin.directory,
            "--name",
            "test",
            "--keys",
            cluster.keys,
            "--lifetime",
            lifetime,
        ],
        check=True,
        stdout=subprocess.DEVNULL,
    )
    for replica in cluster.replicas:
        upstream_urls = [
            node.url for node in (cluster.origin, *cluster.replicas) if node is not replica
        ]
        replica.options = [*cluster.trust, *repeat_option("--upstream", upstream_urls)]
        start_server(replica, program)
    cluster.origin.options = make_origin_options(
        cluster, [replica.url for replica in cluster.replicas]
    )
    start_server(cluster.origin, program)
    assert wait_until(cluster.is_ready), "the servers did not become ready"


def run_checked(*arguments):
    result = run_zenith(*arguments)
    assert (
        result.returncode == 0
    ), f"zenith {arguments[0]} exited with {result.returncode}: {result.stderr}"
    return result


def generate_key(cluster, name):
    """Create NAME.key and NAME.pub, and return both paths."""
    run_checked("key", "generate", cluster.keys / f"{name}.key")
    return cluster.keys / f"{name}.key", cluster.keys / f"{name}.pub"


def get_metric(url, name):
    """Return the value of the unlabeled sample `name` at url/metrics, or None if it is absent."""
    for line in (fetch_text(url + "/metrics") or "").splitlines():
        if line.startswith(name + " "):
            return float(line.split()[1])
    return None


def copy_directory(source, destination):
    """Replace `destination` with a copy of `source`, as a backup or a restore does."""
    subprocess.run(["rm", "-rf", destination], check=True)
    subprocess.run(["cp", "-a", source, destination], check=True)


def store_next_revision(origin, revision):
    """Run the command of "The origin had no --replica" in docs/recovery.md on the stopped
    `origin`."""
    run_checked(
        "origin",
        origin.directory,
        "--listen",
        f"127.0.0.1:{origin.port}",
        *origin.options,
        "--next-revision",
        revision,
    )
