"""The open bugs of the origin, the replicas and purges. Each test states the correct behaviour."""

import json
import random
import subprocess

from harness import run_zenith
from harness.replication import EXIT_UNCONFIRMED, publish, start_group
from harness.repositories import destroy_disk
from test_replication import lose_unconfirmed_rotation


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


def test_gc_reports_the_dead_space_of_partly_used_blocks(cluster):
    generator, file_size = random.Random(1), 2000
    files = {f"{index:03}": generator.randbytes(file_size) for index in range(200)}
    removed_paths = [f"app/{name}" for name in list(files)[::2]]
    cluster.start_origin()
    cluster.publish(files, "app")
    cluster.run_publisher_command("rm", *removed_paths)
    result = cluster.run_publisher_command("gc", "--keep=0", "--grace=0", "--json")
    dead_bytes = json.loads(result.stdout)["dead_bytes_in_live_packs"]
    assert dead_bytes > len(removed_paths) * file_size / 2
