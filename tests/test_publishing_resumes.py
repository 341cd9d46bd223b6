"""After a fault or at a limit, publishing continues without a repair by the operator."""

import contextlib
import os
import subprocess

import pytest

from harness import find_free_port, run_zenith, wait_until, write_tree
from harness.fault_relay import FaultRelay
from harness.replication import create_origin, publish, start_group
from harness.repositories import (
    check_directory, destroy_disk, generate_release, get_status, mount_small_disk,
    wait_for_problem, wait_for_voters, wait_until_ready,
)
from test_standby import (  # noqa: F401
    publish_to_origins, shorten_timeout, start_standby, wait_for_standby,
)

IMMEDIATELY = ["--keep=0", "--grace=0"]


def take_over(cluster, standby):
    cluster.origin.kill()
    shorten_timeout(standby)
    wait_until_ready(standby)
    cluster.origin = standby


def test_standby_takes_over_from_an_origin_with_a_full_disk(cluster, start_standby):  # noqa: F811
    with mount_small_disk(cluster.directory / "origin", "16m") as directory:
        start_group(cluster)
        origin, standby = cluster.origin, start_standby()
        publish(cluster, "first")
        shorten_timeout(standby)

        def fill_disk_and_check_takeover():
            # A replaced timestamp can free a page after the filler's write.
            with contextlib.suppress(OSError), open(directory / "filler", "ab", 0) as filler:
                filler.write(bytes(16 << 20))
            return get_status(standby)["role"] == "origin"

        wait_until(fill_disk_and_check_takeover, "the takeover")
        origin.kill()
        publish_to_origins(cluster, [standby], "second", {"file": "second"})


def test_origin_with_standby_option_serves_during_the_recovery_after_a_crash(cluster):
    replicas = start_group(cluster)
    origin = cluster.origin
    origin.arguments.append("--standby")
    origin.restart()
    revision = publish(cluster, "first")
    for server in (*replicas[1:], origin):
        server.kill()
    origin.start()
    wait_for_problem(origin, "recovery needs all 3 replicas")
    origin.wait_for_revision(revision)


def test_replicas_follow_a_successor_that_is_forced_on_an_empty_disk(
        cluster, start_standby):  # noqa: F811
    start_group(cluster, 1)
    standby = start_standby()
    take_over(cluster, standby)
    publish(cluster, "first")
    destroy_disk(standby)
    standby.arguments[standby.arguments.index("--standby")] = "--force-recovery"
    wait_until_ready(standby.start())
    assert get_status(cluster.replicas[0])["origin_url"] == standby.url
    publish(cluster, "second")


def test_replica_catches_up_after_a_takeover_and_a_root_rotation(
        cluster, start_standby):  # noqa: F811
    replica = start_group(cluster)[0]
    standby, keys = start_standby(), cluster.keys
    replica.wait_for_revision(publish(cluster, "first"))
    replica.kill()
    take_over(cluster, standby)
    run_zenith("key", "generate", keys / "root2.key")
    run_zenith("key", "rotate", standby.url, keys / "root.pub", keys / "root2.key",
               "--key", keys / "root.key")
    replica.arguments[replica.arguments.index("--trust") + 1] = str(keys / "root2.pub")
    wait_for_voters([replica.start()])


def test_gc_lets_a_full_standby_follow_again(cluster, start_standby):  # noqa: F811
    start_group(cluster, 1)
    with mount_small_disk(cluster.directory / "standby", "16m"):
        standby = start_standby()
        for seed in (1, 2):
            revision = cluster.publish(generate_release(seed, 6_000_000), "nightly")["revision"]
        wait_for_standby(standby, revision)
        cluster.publish(generate_release(3, 6_000_000), "nightly")
        wait_for_problem(standby, "No space")
        cluster.run_publisher_command("gc", *IMMEDIATELY)
        run_zenith("gc", standby.url, "--grace=0", "--key", cluster.publisher_key)
        wait_for_standby(standby, cluster.origin.get_revision())
        assert check_directory(cluster, standby)["damaged"] == 0
        take_over(cluster, standby)
        publish(cluster, "last")
        standby.stop()


@contextlib.contextmanager
def start_origin_with_free_inodes(cluster, free_count):
    with mount_small_disk(cluster.directory / "origin", "64m") as directory:
        cluster.start_origin()
        publish(cluster, "first")

        def limit_inodes():  # It fails if the origin has just created a file.
            usage = os.statvfs(directory)
            option = f"remount,nr_inodes={usage.f_files - usage.f_ffree + free_count}"
            return subprocess.run(["mount", "-o", option, directory]).returncode == 0

        wait_until(limit_inodes, "the limit of inodes")
        yield
        cluster.origin.stop()


def test_first_gc_starts_without_a_free_inode(cluster):
    with start_origin_with_free_inodes(cluster, 0):
        cluster.run_publisher_command("gc", "--grace=0")


@pytest.mark.parametrize("needs_upload", [True, False])
def test_publishes_leave_inodes_for_rm_and_gc(cluster, needs_upload):
    def try_publish(index):
        source = write_tree(cluster.directory / f"source{index}", {"file": str(index)})
        arguments = ["publish", source, "--path"] if needs_upload else ["cp", "first"]
        return cluster.run_publisher_command(*arguments, f"new/{index}", expected_exit_code=None)

    with start_origin_with_free_inodes(cluster, 400):
        results = map(try_publish, range(400))
        assert "inodes" in next(result for result in results if result.returncode).stderr
        cluster.run_publisher_command("rm", "new", "--force")
        cluster.run_publisher_command("gc", *IMMEDIATELY)
        cluster.run_publisher_command("cp", "first", "last")


def test_former_replica_follows_a_date_as_the_next_revision(cluster):
    (replica,) = start_group(cluster, 1)
    publish(cluster, "first")
    origin = cluster.origin
    origin.stop()
    replica.stop()
    options = ["--allow-replica-removal", "--force-recovery"]
    command = ["origin", origin.directory, "--key", cluster.keys / "signing.key",
               "--listen=127.0.0.1:0", *options]
    result = run_zenith(*command, "--next-revision=202701101200", expected_exit_code=1)
    assert "at most" in result.stderr
    run_zenith(*command, "--next-revision=20270110")
    cluster.origin = create_origin(cluster, [])
    cluster.origin.arguments += options
    cluster.origin.start()
    assert publish(cluster, "second") >= 20270110
    cluster.origin.stop()
    cluster.origin = origin.start()
    replica.start()
    publish(cluster, "third")


def test_new_replica_confirms_after_a_restart_before_its_first_admission(cluster):
    def drop_offers_of_ready_origin(request_body, forward):
        if request_body and get_status(origin)["problem"] == "":
            raise OSError("the admission is dropped")
        return forward()

    port = find_free_port()
    with FaultRelay(port) as relay:
        relay.intercept = drop_offers_of_ready_origin
        origin = cluster.origin = create_origin(cluster, [relay.url]).start()
        replica = cluster.start_replica(port=port)
        wait_until(lambda: get_status(origin)["problem"] == "", "the origin's recovery", timeout=30)
        assert not get_status(replica)["voter"]
        replica.restart().restart()
        relay.intercept = lambda _, forward: forward()
        publish(cluster, "first")


def test_standby_takes_over_if_restarted_replicas_cannot_fetch_from_the_origin(
        cluster, start_standby):  # noqa: F811
    port = find_free_port()
    cluster.origin = create_origin(cluster, [f"http://127.0.0.1:{port}"]).start()
    with FaultRelay(cluster.origin.port) as upstream:
        replica = cluster.start_replica(upstreams=[upstream], port=port)
        standby = start_standby()
        publish(cluster, "first")
        upstream.is_cut = True
        wait_for_voters([replica.restart()])
        shorten_timeout(standby)
        wait_until_ready(standby)
        publish_to_origins(cluster, [standby], "second", {"file": "second"})
