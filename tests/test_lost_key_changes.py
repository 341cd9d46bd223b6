"""A rotation of the signing key that only one replica received before the origin lost its disk."""

import pytest

from harness import Server, run_zenith, wait_until
from harness.exports import run_export, run_failing_export
from harness.fault_relay import FaultRelay
from harness.keys import change_keys, generate_key
from harness.replication import (
    EXIT_UNCONFIRMED,
    assert_converges,
    pause,
    publish,
    start_group,
)
from harness.repositories import (
    copy_live_directory,
    destroy_disk,
    get_status,
    list_objects,
    list_root,
    wait_for_problem,
    wait_for_voters,
    wait_until_ready,
)


def rotate_signing_key(cluster, *options, **run_options):
    keys = cluster.keys
    arguments = [keys / "signing.pub", keys / "next.pub", "--key", keys / "root.key", *options]
    return run_zenith("key", "rotate", cluster.origin.url, *arguments, **run_options)


def lose_rotation(cluster):
    """Returns the only replica with the rotation, the others, and a later confirmed revision."""
    isolated, *others = start_group(cluster)
    run_zenith("key", "generate", cluster.keys / "next.key")
    cluster.origin.arguments += ["--key", str(cluster.keys / "next.key")]
    cluster.origin.restart()
    publish(cluster, "before")
    assert_converges(cluster, ["before"])
    with pause(*others):
        options = ["--confirm-timeout", "200ms"]
        rotate_signing_key(cluster, *options, expected_exit_code=EXIT_UNCONFIRMED)
        isolated.wait_for_revision(2)
        destroy_disk(cluster.origin)
    with pause(isolated):
        cluster.origin.start()
        revision = publish(cluster, "after")
    return isolated, others, revision


def list_object_names(server):
    return [path.relative_to(server.directory) for path in list_objects(server.directory)]


def repeat_rotation(cluster):
    rotate_signing_key(cluster)
    wait_for_voters(cluster.replicas)
    assert_converges(cluster, ["after", "before"])


@pytest.mark.sanitizers
def test_replica_keeps_confirmed_revision_when_its_upstream_offers_the_lost_rotation(cluster):
    isolated, others, revision = lose_rotation(cluster)
    with FaultRelay(isolated.port) as relay:
        for replica in others:
            replica.arguments += ["--upstream", relay.url]
            replica.restart()
            wait_until(lambda: any(
                upstream["url"] == relay.url and upstream["revision"] == 2
                for upstream in get_status(replica)["upstreams"]
            ), "a poll of the isolated replica")
            wait_for_voters([replica])
            assert replica.get_revision() == revision
            wait_until(lambda: "repeat that key change" in replica.read_log(), "the warning")
        wait_until(lambda: "lost that key change, repeat it" in cluster.origin.read_log())
        # Each check of whether the rotation is confirmed asks the upstreams for their status.
        relay.paths.clear()
        wait_until(lambda: sum(path.startswith("/status") for path in relay.paths) >= 5)
        assert [replica.get_revision() for replica in others] == [revision, revision]
        repeat_rotation(cluster)


@pytest.mark.parametrize("stop_origin", [Server.stop, Server.kill, destroy_disk])
def test_origin_keeps_confirmed_revision_when_its_recovery_finds_the_lost_rotation(
    cluster, stop_origin
):
    lose_rotation(cluster)
    for _ in range(2):
        stop_origin(cluster.origin)
        wait_until_ready(cluster.origin.start())
        assert list_root(cluster, cluster.origin) == ["after", "before"]
    repeat_rotation(cluster)


def test_empty_origin_does_not_adopt_the_lost_rotation_after_a_failed_copy(cluster):
    _, others, _ = lose_rotation(cluster)
    destroy_disk(cluster.origin)
    pack_name = max(
        set(list_object_names(others[0])) - set(list_object_names(cluster.replicas[0])),
        key=lambda name: (others[0].directory / name).stat().st_size,
    )
    content = (others[0].directory / pack_name).read_bytes()
    for replica in others:
        (replica.directory / pack_name).unlink()
    wait_for_problem(cluster.origin.start(), "cannot sync")
    assert get_status(cluster.origin)["revision"] is None
    for replica in others:
        (replica.directory / pack_name).write_bytes(content)
    wait_until_ready(cluster.origin)
    repeat_rotation(cluster)


def test_store_with_the_lost_rotation_is_extended_once_that_is_repeated(cluster):
    isolated, _, _ = lose_rotation(cluster)
    arguments = ["store", cluster.directory / "store", "/"]
    assert run_export(cluster, *arguments, url=isolated.url)["revision"] == 2
    assert "lost that key change, repeat it" in run_failing_export(cluster, *arguments)
    repeat_rotation(cluster)
    assert run_export(cluster, *arguments)["revision"] == cluster.origin.get_revision()


def test_rotation_is_repeated_although_most_replicas_hold_the_lost_one(cluster):
    isolated, others, _ = lose_rotation(cluster)
    cluster.origin.stop()
    destroy_disk(others[0])
    copy_live_directory(isolated.directory, others[0].directory)
    others[0].start()
    wait_for_problem(cluster.origin.start(), "lost that key change, repeat it")
    cluster.origin.arguments.append("--force-recovery")
    cluster.origin.restart()
    repeat_rotation(cluster)


def test_replica_with_the_lost_rotation_accepts_a_later_root_key_as_trust(cluster):
    isolated, _, _ = lose_rotation(cluster)
    isolated.kill()
    rotate_signing_key(cluster)
    private_key, public_key = generate_key(cluster, "root2")
    change_keys(cluster, "rotate", cluster.trust_key, private_key)
    isolated.arguments[isolated.arguments.index("--trust") + 1] = str(public_key)
    isolated.start().wait_for_revision(publish(cluster, "rotated"))
