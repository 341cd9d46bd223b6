"""An origin that restarts while replicas hold a revision signed with a copy of its key."""

import pytest

from harness import run_zenith, wait_until
from harness.replication import start_group
from harness.repositories import destroy_disk, wait_until_ready

from .test_trust import publish_two_releases, rotate_signing_key, sign_as_revision


def restart_with_forged_revision(cluster, stop_origin, revision, holder_count):
    """Gives `holder_count` of three replicas a `revision` that restores a withdrawn tree."""
    replicas = start_group(cluster)
    forged = sign_as_revision(publish_two_releases(cluster), revision, cluster.keys / "signing.key")
    stop_origin(cluster.origin)
    for replica in replicas[:holder_count]:
        replica.stop()
    for replica in replicas[:holder_count]:
        (replica.directory / "manifest").write_bytes(forged)
        replica.start()
    wait_until_ready(cluster.origin.start())


def read_release(cluster, server):
    return run_zenith("cat", server.url, "release/file", "--trust", cluster.trust_key).stdout


def stop_server(server):
    server.stop()


def kill_server(server):
    server.kill()


@pytest.mark.parametrize("stop_origin, revision, holder_count", [
    (stop_server, 5, 1), (stop_server, 5, 3), (kill_server, 5, 1), (kill_server, 50_000, 3),
    (destroy_disk, 5, 1), (destroy_disk, 50_000, 1)])
def test_origin_supersedes_forged_revision(cluster, stop_origin, revision, holder_count):
    restart_with_forged_revision(cluster, stop_origin, revision, holder_count)
    rotate_signing_key(cluster)
    for server in (cluster.origin, *cluster.replicas):
        server.wait_for_revision(revision + 1)
        assert read_release(cluster, server) == "current"


def test_revision_that_may_be_confirmed_needs_a_review_before_a_key_change(cluster):
    restart_with_forged_revision(cluster, kill_server, revision=5, holder_count=3)
    keys, origin = cluster.keys, cluster.origin
    run_zenith("key", "generate", keys / "next.key")
    origin.arguments += ["--key", str(keys / "next.key"), "--accept-recovered", "4"]
    origin.restart()
    rotation = ["key", "rotate", origin.url, keys / "signing.pub", keys / "next.pub",
                "--key", keys / "root.key"]
    assert "--accept-recovered 5" in run_zenith(*rotation, expected_exit_code=1).stderr
    cluster.publish({"file": "reviewed"}, "release")
    origin.arguments[-1] = "5"
    origin.restart()
    run_zenith(*rotation)
    assert read_release(cluster, origin) == "reviewed"


def test_idle_origin_supersedes_the_numbers_that_a_crash_skipped(cluster):
    (replica,) = start_group(cluster, 1)
    revision = cluster.publish({"file": "current"}, "release")["revision"]
    destroy_disk(cluster.origin)
    cluster.origin.start()
    wait_until(lambda: replica.get_revision() > revision, "an empty revision")
    assert read_release(cluster, replica) == "current"
