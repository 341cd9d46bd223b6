"""The open bugs of the origin, the replicas and purges. Each test states the correct behaviour."""

import subprocess
import tarfile
import time

import pytest

from harness import ZENITH_BINARY, run_zenith
from harness.replication import EXIT_UNCONFIRMED, publish, start_group
from harness.repositories import destroy_disk
from test_replication import lose_unconfirmed_rotation

pytestmark = pytest.mark.xfail(reason="listed in docs/known-issues.md", strict=False)


def is_publish_confirmed(cluster, url):
    return 0 == run_zenith("publish", url, "--symlink=link=/usr", "--confirm-timeout=5s",
                           "--retry-timeout=5s", "--key", cluster.publisher_key,
                           expected_exit_code=None).returncode


def test_origin_recovers_on_its_original_directory_with_a_lost_rotation(cluster):
    """N4403"""
    lose_unconfirmed_rotation(cluster).rename(cluster.origin.directory)
    assert is_publish_confirmed(cluster, cluster.origin.start().url)


def test_tag_mount_reads_on_after_the_origin_has_lost_a_purge(cluster):
    """Z93"""
    (replica,) = start_group(cluster, 1)
    cluster.publish({"secret": "ExampleSecret" * 100, "tool": "kept" * 1000}, "app", "--tag=stable")
    replica.stop()
    cluster.run_publisher_command("purge", "app/secret", "--timeout=1s",
                                  expected_exit_code=EXIT_UNCONFIRMED)
    mount = cluster.start_mount("--tag=stable", sources=[cluster.origin, replica])
    destroy_disk(cluster.origin)
    replica.start()
    cluster.origin.start()
    publish(cluster, "later")
    assert subprocess.check_output(["cat", mount.path / "app/tool"], timeout=60) == b"kept" * 1000


def test_publish_does_not_wait_for_a_purge(cluster, tmp_path):
    """Z93"""
    cluster.start_origin()
    with tarfile.open(tmp_path / "tree.tar", "w") as archive:
        for index in range(300_000):
            archive.addfile(tarfile.TarInfo(f"{index // 1000}/{index}"))
    cluster.publish(tmp_path / "tree.tar", "tree")
    (tmp_path / "tree.tar").unlink()
    publish(cluster, "app")
    start_time, latencies = time.monotonic(), []
    command = ["purge", cluster.origin.url, "app/data", "--key", cluster.publisher_key]
    with subprocess.Popen(["timeout", "120", ZENITH_BINARY, *command]) as purge:
        while purge.poll() is None:
            publish_time = time.monotonic()
            cluster.run_publisher_command("tag", "stable", "0", "--force")
            latencies.append(time.monotonic() - publish_time)
    assert max(latencies) < (time.monotonic() - start_time) / 5
