"""The open bugs of confirmations. Each test states the correct behaviour."""

import pytest

from harness.replication import (
    assert_publish_is_refused, publish, start_group, start_relayed_group,
)
from harness.repositories import destroy_disk

pytestmark = pytest.mark.xfail(reason="listed in docs/known-issues.md", strict=False)


def test_mirror_with_the_replica_key_confirms_nothing_at_the_url_of_a_replica(cluster):
    """Z15"""
    with start_relayed_group(cluster) as relay:
        mirror = cluster.start_replica()
        mirror.wait_for_revision(publish(cluster, "first"))
        relay.target_port = mirror.port
        cluster.replicas[0].kill()
        cluster.origin.restart()
        result = cluster.run_publisher_command(
            "publish", "--symlink=link=/usr", "--confirm-timeout=5s", "--retry-timeout=5s",
            expected_exit_code=None)
        assert result.returncode != 0


def test_origin_that_lost_its_disk_and_the_replica_key_requires_signatures(cluster):
    """Z15"""
    start_group(cluster, 1)
    publish(cluster, "first")
    destroy_disk(cluster.origin)
    (cluster.keys / "replica.pub").unlink()
    cluster.origin.start()
    assert_publish_is_refused(cluster)
