"""A replica that has stopped gracefully votes without reading its catalogs, unless one changed."""

import os
import urllib.error
import urllib.request

import pytest

from harness import wait_until
from harness.replication import publish, start_group
from harness.repositories import check_directory, find_largest_object, wait_for_voters

UNCHANGED_LINE = "no object has changed since the last stop"


def get_voter_health(replica):
    try:
        return urllib.request.urlopen(f"{replica.url}/health/voter").status
    except urllib.error.HTTPError as error:
        return error.code


def test_graceful_restart_needs_no_check_and_a_crash_does(cluster):
    (replica,) = start_group(cluster, 1)
    for count in (1, 2):
        publish(cluster, f"release{count}")
        wait_for_voters([replica.restart()])
        assert replica.read_log().count(UNCHANGED_LINE) == count
    replica.kill()
    wait_for_voters([replica.start()])
    assert replica.read_log().count(UNCHANGED_LINE) == 2


@pytest.mark.parametrize("moment", ["running", "stopped"])
@pytest.mark.parametrize("damage", ["removed", "overwritten"])
def test_changed_object_is_repaired_before_the_replica_votes(cluster, moment, damage):
    (replica,) = start_group(cluster, 1)
    publish(cluster, "first")
    pack = find_largest_object(replica)
    content, attributes = pack.read_bytes(), pack.stat()
    if moment == "stopped":
        replica.stop()
    if damage == "removed":
        pack.unlink()
    else:
        with pack.open("r+b") as file:
            file.write(bytes(100))
        os.utime(pack, ns=(attributes.st_atime_ns, attributes.st_mtime_ns))
    wait_for_voters([replica.restart()])
    assert pack.read_bytes() == content
    assert check_directory(cluster, replica)["damaged"] == 0


def test_voter_health_passes_only_after_the_admission(cluster):
    (replica,) = start_group(cluster, 1)
    revision = publish(cluster, "first")
    assert get_voter_health(replica) == 200
    cluster.origin.stop()
    replica.restart().wait_for_revision(revision)
    assert get_voter_health(replica) == 503
    cluster.origin.start()
    wait_until(lambda: get_voter_health(replica) == 200, "the admission")
