"""A confirmed revocation voids a forged revision, whichever epoch the replicas hold."""

import pytest

from harness import Server, wait_until
from harness.replication import start_group
from harness.repositories import destroy_disk, wait_for_voters, wait_until_ready

from .test_forged_recovery import read_release
from .test_trust import publish_two_releases, rotate_signing_key, sign_as_revision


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
