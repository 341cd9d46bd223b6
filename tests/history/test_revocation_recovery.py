"""A confirmed revocation voids a forged revision, whichever epoch the replicas hold."""

import hashlib
import json
import shutil

import pytest

from harness import Server, wait_until
from harness.keys import change_keys, generate_key
from harness.replication import EXIT_UNCONFIRMED, start_group
from harness.repositories import destroy_disk, get_status, wait_for_voters, wait_until_ready

from .signed_format import parse_manifest
from .test_forged_recovery import read_release
from .test_trust import (
    publish_two_releases, rotate_signing_key, sign_as_revision, substitute_manifest,
)


@pytest.mark.parametrize("stop_origin", [None, Server.stop, Server.kill, destroy_disk])
@pytest.mark.parametrize("forged_revision", [50, 1_000_000])
def test_revocation_removes_a_forged_revision_from_a_confirming_replica(
    cluster, stop_origin, forged_revision
):
    replica, *others = start_group(cluster)
    manifest = publish_two_releases(cluster)
    forged = sign_as_revision(manifest, forged_revision, cluster.keys / "signing.key")
    replica.stop()
    (replica.directory / "manifest").write_bytes(forged)
    rotate_signing_key(cluster)
    if stop_origin:
        stop_origin(cluster.origin)
        # The origin's recovery then depends on the replica with the forged revision.
        others[0].restart()
    replica.start()
    if stop_origin:
        wait_until_ready(cluster.origin.start())
    wait_for_voters([replica])
    wait_until(lambda: replica.get_revision() != forged_revision, "the voiding")
    for server in (cluster.origin, *cluster.replicas):
        assert read_release(cluster, server) == "current"


def test_lost_revocation_stays_in_effect_under_another_signing_key(cluster, start_relay):
    (replica,) = start_group(cluster, 1)
    stolen_key = shutil.copy(cluster.keys / "signing.key", cluster.keys / "stolen.key")
    next_key, next_public_key = generate_key(cluster, "next")
    change_keys(cluster, "add", next_public_key, "--signing")
    next_key.replace(cluster.keys / "signing.key")
    relay = start_relay(cluster.origin)
    replica.stop()
    mirror = cluster.start_replica("--sync-interval", "1s", upstreams=[relay])
    mount = cluster.start_mount(sources=[relay])
    change_keys(cluster, "revoke", cluster.keys / "signing.pub", "--confirm-timeout", "200ms",
                expected_exit_code=EXIT_UNCONFIRMED)
    for node in (mirror, mount):
        node.wait_for_revision(2)
    destroy_disk(cluster.origin)
    replica.start()
    cluster.origin.arguments += ["--trust", str(cluster.trust_key)]
    cluster.origin.start()
    withdrawn_manifest = publish_two_releases(cluster)
    revision = cluster.origin.get_revision()
    mount.wait_for_revision(revision)

    forged = sign_as_revision(withdrawn_manifest, revision + 1, stolen_key)
    substitute_manifest(relay, forged)
    mirror.restart()
    wait_until(lambda: "revoked key" in mirror.read_log() or mirror.get_revision() == revision + 1)
    assert get_status(mirror)["revision"] == revision
    assert mount.restart().get_revision() == revision


@pytest.mark.parametrize("replica_count", [0, 3])
def test_revocation_reaches_a_mirror_with_an_epoch_of_the_stolen_key(cluster, replica_count):
    origin = cluster.start_origin(replica_count=replica_count)
    manifest = publish_two_releases(cluster)
    mirror = cluster.start_replica("--sync-interval", "1s")
    mirror.wait_for_revision(2)
    mirror.stop()
    key_path = cluster.keys / "signing.key"
    (mirror.directory / "manifest").write_bytes(sign_as_revision(manifest, 100_000, key_path))
    # The record that the mirror stores for an offer of the stolen key.
    record = json.dumps({
        "epoch": {"id": 1, "first_revision": 100_000, "limit": 101_000,
                  "replaceable_limit": 101_000, "last_revision": None},
        "key_list": parse_manifest(manifest).get_values("key-list")[0],
        "replica_urls": [mirror.url]})
    header = f"zenith-epoch-record 1 {hashlib.sha256(record.encode()).hexdigest()}"
    (mirror.directory / "state/epoch").write_text(f"{header}\n{record}")
    assert get_status(mirror.start())["epoch"]["id"] == 1
    rotate_signing_key(cluster)
    wait_until(lambda: get_status(mirror)["revision"] == origin.get_revision(), "the voiding")
