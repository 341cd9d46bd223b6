"""Each procedure of docs/recovery.md ends with a confirmed publish that running workers read."""

import json
import shutil

import pytest

from harness import run_zenith, wait_until, write_tree
from harness.keys import change_keys, generate_key
from harness.replication import EXIT_UNCONFIRMED, create_origin, pause, publish, start_group
from harness.repositories import (
    destroy_disk, find_largest_object, generate_release, mount_small_disk, save_disk,
    wait_for_voters, wait_until_ready,
)

LOST_KEY_OPTIONS = ["--allow-unlisted-key", "--force-recovery"]


def start_site(cluster, replica_count=1):
    """Publishes revision 1, and starts a live and a --tag mount behind a proxy."""
    if replica_count:
        start_group(cluster, replica_count)
    else:
        cluster.start_origin()
        cluster.start_replica()
    cluster.start_proxy("--trust", cluster.trust_key)
    cluster.publish(generate_release("v1"), "app/v1", "--symlink=app/latest=v1", "--tag=production")
    for options in ([], ["--tag", "production"]):
        cluster.start_mount("--no-prefetch", *options)
    return cluster.origin


def move_tag(cluster, path):
    """Tags the current revision, and waits until every mount has its new `path`."""
    cluster.run_publisher_command("tag", "production", "--force")
    wait_until(lambda: all((mount.path / path).exists() for mount in cluster.mounts), path)


def publish_second_release(cluster):
    """Commits revisions 2 and 3."""
    cluster.publish(generate_release("v2", 500_000), "app/v2", "--symlink=app/latest=v2")
    move_tag(cluster, "app/v2")


def assert_workers_read_a_new_publish(cluster):
    publish(cluster, "new")
    revision = cluster.origin.get_revision()
    cluster.run_publisher_command("tag", "production", "--force")
    for mount in cluster.mounts:
        mount.wait_for_revision(revision)
        for path, seed in (("new", "new"), ("app/v1", "v1")):
            assert (mount.path / path / "data").read_bytes() == generate_release(seed)["data"]
        job = run_zenith("run", mount.path, "--", "cat", mount.path / "new/name")
        assert job.stdout == "release new"


def restart_with_options(server, *options):
    """The next start has the usual options again."""
    arguments = server.arguments
    server.arguments = [*arguments, *map(str, options)]
    server.restart()
    server.arguments = arguments


def overwrite_signing_key(cluster):
    shutil.copy(generate_key(cluster, "next")[0], cluster.keys / "signing.key")


def rotate_to_next_key(cluster, **options):
    keys = cluster.keys
    return change_keys(cluster, "rotate", keys / "signing.pub", keys / "next.pub", **options)


def test_bad_release_is_rolled_back_or_removed(cluster):
    origin = start_site(cluster)
    publish_second_release(cluster)
    cluster.publish({**generate_release("bad"), "bug": "1"}, "app/v2")
    move_tag(cluster, "app/v2/bug")
    assert "publish /app/v2" in run_zenith("log", cluster.mounts[0].path, "-n", 10).stdout
    cluster.run_publisher_command("rollback", 3, "--path", "app/v2")
    cluster.run_publisher_command("tag", "production", "--force")
    run_zenith("status", "--wait", origin.url, cluster.replicas[0].url, cluster.proxies[0].url)
    for mount in cluster.mounts:
        mount.wait_for_revision(6)
        assert (mount.path / "app/latest/name").read_text() == "release v2"
    cluster.run_publisher_command("publish", "--symlink", "app/latest=v1", "--remove", "app/v2")
    assert_workers_read_a_new_publish(cluster)
    assert (cluster.mounts[1].path / "app/latest/name").read_text() == "release v1"


def test_secret_is_purged_and_the_servers_crash(cluster):
    origin = start_site(cluster)
    publish_second_release(cluster)
    for arguments in (["app/v2/data", "--dry-run"], ["app/v2/data"], ["--revision", 4]):
        cluster.run_publisher_command("purge", *arguments, "--server", cluster.proxies[0].url,
                                      "--timeout=2m")
    for server in (origin, *cluster.replicas):
        server.kill()
        server.start()
    assert_workers_read_a_new_publish(cluster)
    assert not any((mount.path / "app/v2/data").exists() for mount in cluster.mounts)


def test_full_origin_is_collected(cluster, tmp_path):
    with mount_small_disk(cluster.directory / "origin", "9m"):
        origin = start_site(cluster)
        for seed in (1, 2):
            cluster.publish(generate_release(seed, 3_000_000), "nightly")
        command = ["publish", write_tree(tmp_path / "build", generate_release(3, 4_000_000)),
                   "--path=nightly"]
        assert "no space" in cluster.run_publisher_command(*command, expected_exit_code=1).stderr
        cluster.run_publisher_command("gc", "--keep", "0", "--grace", "0")
        cluster.run_publisher_command(*command)
        assert_workers_read_a_new_publish(cluster)
        origin.stop()


def test_disks_are_replaced_and_the_origin_moves(cluster):
    origin = start_site(cluster)
    (replica,) = cluster.replicas
    restore_disk = save_disk(origin)
    publish_second_release(cluster)
    destroy_disk(replica)
    replica.start().wait_for_revision(3)
    restore_disk()
    wait_until_ready(origin.start())
    try:
        cluster.origin = create_origin(cluster, [replica.url], "new-origin")
        wait_until_ready(cluster.origin.start())
        wait_for_voters([replica])
    finally:
        origin.stop()
    replica.arguments[-1] = cluster.origin.url
    replica.restart()
    assert_workers_read_a_new_publish(cluster)


def test_origin_without_replicas_is_restored_from_before_a_rotation(cluster):
    origin = start_site(cluster, replica_count=0)
    restore_disk = save_disk(origin)
    publish_second_release(cluster)
    overwrite_signing_key(cluster)
    rotate_to_next_key(cluster)
    cluster.mounts[0].wait_for_revision(4)
    restore_disk()
    run_zenith(*origin.arguments, "--next-revision", 100000)
    restart_with_options(origin, "--allow-unlisted-key")
    rotate_to_next_key(cluster)
    origin.restart()
    assert_workers_read_a_new_publish(cluster)


def test_origin_recovers_without_most_replicas_and_replaces_them(cluster):
    origin = start_site(cluster, replica_count=3)
    remaining_replica, *lost_replicas = cluster.replicas
    for server in (origin, *lost_replicas):
        destroy_disk(server)
    restart_with_options(origin, "--force-recovery")
    wait_until_ready(origin)
    new_replica = cluster.start_replica()
    new_replica.wait_for_revision(origin.get_revision())
    origin.arguments[origin.arguments.index("--replica"):] = ["--replica", new_replica.url]
    restart_with_options(origin, "--allow-replica-removal", "--force-recovery")
    wait_until_ready(origin)
    origin.restart()
    run_zenith("replicas", "change", origin.url, "--add", new_replica.url,
               "--key", cluster.keys / "root.key")
    revision = origin.get_revision()
    for mount in cluster.mounts:
        wait_until(lambda: mount.get_status()["adopted_revision"] >= revision)
    remaining_replica.stop()
    assert_workers_read_a_new_publish(cluster)


def test_signing_key_is_lost_with_the_disk(cluster):
    origin = start_site(cluster)
    destroy_disk(origin)
    overwrite_signing_key(cluster)
    restart_with_options(origin, "--trust", cluster.trust_key, *LOST_KEY_OPTIONS)
    rotate_to_next_key(cluster)
    origin.restart()
    assert_workers_read_a_new_publish(cluster)


def recover_forged_revisions(cluster, expires_history):
    """Makes the origin adopt revisions 2 to 4 from a second origin with a copy of its key."""
    origin, (replica,) = cluster.origin, cluster.replicas
    origin.kill()
    replica.stop()
    cluster.origin = second_origin = create_origin(cluster, [], "second-origin")
    ignore_state = shutil.ignore_patterns("state")
    shutil.copytree(origin.directory, second_origin.directory, ignore=ignore_state)
    run_zenith(*second_origin.arguments, "--next-revision", 2)
    second_origin.arguments.append("--lifetime=365d")
    second_origin.start()
    cluster.publish(generate_release("forged"), "app/v1")
    cluster.run_publisher_command("tag", "production", "--force")
    cluster.run_publisher_command(*["gc", "--keep=0"] if expires_history else ["cp", "app", "copy"])
    second_origin.stop()
    shutil.copytree(second_origin.directory, replica.directory, ignore=ignore_state,
                    dirs_exist_ok=True)
    cluster.origin = origin
    replica.start()
    wait_until_ready(origin.start())


@pytest.mark.parametrize("expires_history", [False, True])
def test_stolen_signing_key_is_replaced_after_a_review(cluster, expires_history):
    origin = start_site(cluster)
    (replica,) = cluster.replicas
    recover_forged_revisions(cluster, expires_history)
    cluster.mounts[0].wait_for_revision(4)
    old_key = shutil.copy(cluster.keys / "signing.key", cluster.keys / "old.key")
    overwrite_signing_key(cluster)
    assert "--accept-recovered 4" in rotate_to_next_key(cluster, expected_exit_code=1).stderr
    (own_manifest,) = (path for path in origin.directory.glob("state/retired/*")
                       if "\nrevision 1\n" in path.read_text())
    log = json.loads(run_zenith("log", origin.url, "--trust", cluster.trust_key, "--json").stdout)
    assert expires_history != any(
        record["revision"] == 1 and record["root"] in own_manifest.read_text() for record in log)
    if expires_history:
        for server in (origin, replica):
            server.stop()
        shutil.copy(own_manifest, origin.directory / "manifest")
        (replica.directory / "manifest").unlink()
        replica.start()
        restart_with_options(origin, "--key", old_key)
        wait_until_ready(origin)
    else:
        cluster.run_publisher_command("rollback", 1, "--force")
    restart_with_options(origin, "--key", old_key, "--accept-recovered", 4)
    rotate_to_next_key(cluster)
    assert "\nlifetime 31536000\n" not in (origin.directory / "manifest").read_text()
    origin.restart()
    assert_workers_read_a_new_publish(cluster)


def test_tagged_release_whose_pack_is_lost_everywhere_is_published_again(cluster):
    origin = start_site(cluster)
    (replica,) = cluster.replicas
    publish_second_release(cluster)
    with pause(origin):
        destroy_disk(replica)
        find_largest_object(origin).unlink()
    replica.start()
    wait_until_ready(origin.restart())  # Its only replica has lost its disk.
    for command in (["rm", "app/v2", "--force"], ["tag", "production", "--force"]):
        cluster.run_publisher_command(*command, "--confirm-timeout=100ms",
                                      expected_exit_code=EXIT_UNCONFIRMED)
    cluster.run_publisher_command("gc", "--keep", "0", "--grace", "0")
    release = generate_release("v2", 500_000)
    cluster.publish(release, "app/v2")
    assert_workers_read_a_new_publish(cluster)
    assert (cluster.mounts[1].path / "app/latest/data").read_bytes() == release["data"]
