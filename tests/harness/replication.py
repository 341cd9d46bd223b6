"""Starts an origin with replicas that confirm its publishes, and publishes to it."""

import contextlib
import json
import signal

from harness import Server, find_free_port, wait_until, write_tree
from harness.cluster import repeat_option
from harness.fault_relay import FaultRelay
from harness.repositories import (
    check_directory, destroy_disk, generate_release, list_root, wait_for_voters,
)

EXIT_UNCONFIRMED = 3


def create_origin(cluster, replica_urls, name="origin"):
    options = ["--key", cluster.keys / "signing.key", *repeat_option("--replica", replica_urls)]
    return Server("origin", cluster.directory / name, options)


def start_group(cluster, replica_count=3):
    """Starts replicas that know only the origin's URL, and then the origin."""
    ports = [find_free_port() for _ in range(replica_count)]
    cluster.origin = create_origin(cluster, [f"http://127.0.0.1:{port}" for port in ports])
    replicas = [cluster.start_replica(port=port) for port in ports]
    cluster.origin.start()
    wait_for_voters(replicas)
    return replicas


@contextlib.contextmanager
def start_relayed_group(cluster):
    """Starts an origin, and one replica that it reaches through the yielded FaultRelay."""
    port = find_free_port()
    with FaultRelay(port) as relay:
        cluster.origin = create_origin(cluster, [relay.url]).start()
        wait_for_voters([cluster.start_replica(port=port)])
        yield relay


def publish(cluster, name, *options, expected_exit_code=0):
    """Publishes a directory called `name`, and returns the revision without waiting for it."""
    source = write_tree(cluster.directory / f"source-{name}", generate_release(name))
    options = ["--path", name, "--publish-id", name, "--json", *options]
    result = cluster.run_publisher_command(
        "publish", source, *options, expected_exit_code=expected_exit_code
    )
    return json.loads(result.stdout)["revision"] if result.stdout else None


def publish_unconfirmed(cluster, name):
    return publish(cluster, name, "--confirm-timeout", "500ms", expected_exit_code=EXIT_UNCONFIRMED)


def assert_publish_is_refused(cluster):
    publish(cluster, "refused", "--retry-timeout", "500ms", expected_exit_code=1)


@contextlib.contextmanager
def pause(*servers):
    for server in servers:
        server.send_signal(signal.SIGSTOP)
    yield
    for server in servers:
        server.send_signal(signal.SIGCONT)


@contextlib.contextmanager
def replace_origin_unnoticed(cluster, lost_disk_count, damage_disk=destroy_disk,
                             prepare_disk=lambda replica: None):
    """Publishes "first", and then "second" through a successor that the first replica never sees.

    Within the context, the replaced origin runs with that replica and `lost_disk_count` others,
    to which `prepare_disk` was applied before the successor's start and `damage_disk` after it.
    Afterwards the successor runs instead.
    """
    outdated, *voters = start_group(cluster)
    outdated.wait_for_revision(publish(cluster, "first"))
    old_origin, new_origin = cluster.origin, create_origin(cluster, cluster.replicas, "new-origin")
    for replica in voters[:lost_disk_count]:
        prepare_disk(replica)
    for replica in cluster.replicas:
        replica.arguments += ["--upstream", new_origin.url]
        wait_for_voters([replica.restart()])
    outdated.kill()
    try:
        with pause(old_origin):
            cluster.origin = new_origin.start()
            publish(cluster, "second")
            for server in (new_origin, *voters):
                server.kill()
            for replica in voters[:lost_disk_count]:
                damage_disk(replica)
                replica.start()
            outdated.start()
        cluster.origin = old_origin
        yield
    finally:
        old_origin.kill()
    cluster.origin = new_origin.start()


def assert_converges(cluster, expected_names):
    for server in [cluster.origin, *cluster.replicas]:
        wait_until(lambda: server.get_revision() == cluster.origin.get_revision(), server.url)
        assert list_root(cluster, server) == sorted(expected_names)
        assert check_directory(cluster, server)["damaged"] == 0


def assert_releases_are_readable(cluster, expected_names):
    """Checks, through a new mount, that the tree consists of the releases that `publish` made."""
    mount = cluster.start_mount(sources=[cluster.origin, *cluster.replicas])
    mount.wait_for_revision(cluster.origin.get_revision())
    names = sorted(path.name for path in mount.path.iterdir() if path.name != ".zenith")
    assert names == sorted(expected_names)
    for name in names:
        assert (mount.path / name / "data").read_bytes() == generate_release(name)["data"]
