"""A restarted replica takes no stale node's manifest as proof that it has caught up."""

import contextlib
import threading

import pytest

from harness import Server, find_free_port, run_zenith, wait_until
from harness.fault_relay import FaultRelay
from harness.replication import (
    assert_converges,
    create_origin,
    pause,
    publish,
    publish_unconfirmed,
    replace_origin_unnoticed,
    start_group,
)
from harness.repositories import (
    destroy_disk,
    find_largest_object,
    get_status,
    list_objects,
    roll_back_disk,
    save_disk,
    take_snapshot,
    wait_for_problem,
    wait_for_voters,
)
from harness.static_server import serve_directory


@pytest.mark.parametrize("role", ["confirming", "empty", "mirror"])
def test_fenced_origin_is_no_proof(cluster, role):
    voters = start_group(cluster)
    stale = cluster.start_replica() if role == "mirror" else voters.pop()
    stale.wait_for_revision(publish(cluster, "first"))
    destroy_disk(stale) if role == "empty" else stale.kill()
    old_origin = cluster.origin
    new_origin = create_origin(cluster, cluster.replicas[:3], "new-origin")
    for replica in voters:
        replica.arguments += ["--upstream", new_origin.url]
        wait_for_voters([replica.restart()])
    try:
        cluster.origin = new_origin.start()
        revision = publish(cluster, "second")
        assert wait_until(stale.start().get_revision) == revision
        wait_until(lambda: old_origin.get_revision() is None, "the fenced origin to stop serving")
    finally:
        old_origin.stop()


@pytest.mark.parametrize("state", ["ready", "recovering"])
def test_origin_that_does_not_know_of_its_successor_is_no_proof(cluster, state):
    stale, *voters = start_group(cluster)
    stale.wait_for_revision(publish(cluster, "first"))
    stale.kill()
    old_origin = cluster.origin
    new_origin = create_origin(cluster, cluster.replicas, "new-origin")
    for replica in voters:
        replica.arguments += ["--upstream", new_origin.url]
        wait_for_voters([replica.restart()])
    try:
        with pause(old_origin):
            cluster.origin = new_origin.start()
            revision = publish(cluster, "second")
            for server in (new_origin, *voters):
                server.kill()
        if state == "recovering":
            old_origin.restart()
        old_origin.wait_for_revision(1)
        wait_for_problem(stale.start(), "waiting for the origin")
        assert stale.get_revision() is None
    finally:
        old_origin.kill()
    for replica in voters:
        replica.start()
    assert wait_until(stale.get_revision) == revision


def test_stale_mirror_is_no_proof_for_an_empty_confirming_replica(cluster):
    first, *others = start_group(cluster)
    revision = publish(cluster, "first")
    with FaultRelay(cluster.origin.port) as relay:
        mirror = cluster.start_replica(upstreams=[relay.url])
        mirror.wait_for_revision(revision)
        relay.is_cut = True
        publish(cluster, "second")
        for server in (cluster.origin, *others):
            server.kill()
        destroy_disk(first)
        first.arguments += ["--upstream", mirror.url]
        wait_for_problem(first.start(), "waiting for the origin")
        assert first.get_revision() is None


def test_origin_vouches_for_replica_that_gets_no_status_from_it(cluster):
    ports = [find_free_port() for _ in range(3)]
    cluster.origin = create_origin(cluster, [f"http://127.0.0.1:{port}" for port in ports]).start()
    with FaultRelay(cluster.origin.port) as relay:
        relay.rewrite = lambda path, status, body: (403 if "status" in path else status, body)
        replicas = [cluster.start_replica(upstreams=[relay.url], port=port) for port in ports]
        wait_for_voters(replicas)
        replicas[2].kill()
        replicas[0].restart()
        assert publish(cluster, "first") == replicas[0].get_revision()
        assert get_status(replicas[0])["voter"]


@pytest.mark.parametrize("replica_count, disk", [(1, "old"), (2, "old"), (3, "old"), (3, "empty")])
def test_stale_quorum_waits_for_the_origin(cluster, replica_count, disk):
    replicas = start_group(cluster, replica_count)
    cluster.publish({"file": "old"}, "app")
    quorum = replicas[:(replica_count + 1) // 2]
    restore_functions = [save_disk(replica) for replica in quorum]
    for replica in replicas[len(quorum):]:
        replica.stop()
    revision = publish(cluster, "confirmed")
    cluster.origin.kill()
    for replica, restore_disk in zip(quorum, restore_functions):
        restore_disk() if disk == "old" else destroy_disk(replica)
        replica.arguments += ["--upstream", replicas[-1].url]
    for _ in range(2):  # The second start finds what the first has copied from a sibling.
        for replica in replicas:
            replica.restart()
        for replica in replicas:
            wait_for_problem(replica, "empty or restored directory")
            wait_until(lambda: get_status(replica)["revision"])
    cluster.origin.start()
    assert [wait_until(replica.get_revision) for replica in replicas] == [revision] * replica_count
    cluster.origin.kill()
    for replica in replicas:
        replica.kill()
    for replica in replicas:
        replica.start()
    assert all(wait_until(replica.get_revision) for replica in replicas)


def test_replica_with_a_corrupt_epoch_record_is_no_mirror(cluster):
    stale, *_ = start_group(cluster)
    stale.wait_for_revision(publish(cluster, "first"))
    stale.stop()
    revision = publish(cluster, "second")
    cluster.origin.kill()
    (stale.directory / "state/epoch").write_text("damaged")
    wait_for_problem(stale.start(), "the epoch record is corrupt")
    cluster.origin.start()
    assert wait_until(stale.get_revision) == revision


def test_unfinished_first_sync_is_no_intact_mirror(cluster):
    emptied, other, lagging = start_group(cluster)
    cluster.publish({"file": "old"}, "app")
    lagging.stop()
    publish(cluster, "confirmed")
    for server in (cluster.origin, other):
        server.kill()
    destroy_disk(emptied)
    emptied.arguments += ["--upstream", lagging.url]
    lagging.start()
    emptied.start()
    wait_until(lambda: get_status(emptied)["revision"], "the copy of the old manifest")
    lagging.kill()
    emptied.restart()
    wait_until(lambda: emptied.get_revision() or "waiting" in get_status(emptied)["problem"])
    assert emptied.get_revision() is None


def test_emptied_replica_finds_its_siblings_through_a_restarted_mirror(cluster):
    emptied, *others = start_group(cluster)
    publish(cluster, "first")
    mirror = cluster.start_replica()
    mirror.wait_for_revision(1)
    mirror.stop()
    revision = publish(cluster, "confirmed")
    for replica in others:
        replica.wait_for_revision(revision)
    cluster.origin.kill()
    wait_until(mirror.start().get_revision)
    destroy_disk(emptied)
    emptied.arguments += ["--upstream", mirror.url]
    assert wait_until(emptied.start().get_revision) == revision


@pytest.mark.parametrize("damage", ["emptied", "refilled", "corrupt_epoch"])
def test_replaced_origin_confirms_nothing_through_an_emptied_replica(cluster, damage):
    def damage_disk(replica):
        if damage == "corrupt_epoch":
            (replica.directory / "state/epoch").write_text("corrupt")
        else:
            destroy_disk(replica)
        if damage == "refilled":
            with serve_directory(cluster.replicas[0].directory) as url:
                options = ["--trust", cluster.trust_key, "--upstream", url]
                mirror = Server("replica", replica.directory, options).start()
                try:
                    mirror.wait_for_revision(1)
                finally:
                    mirror.kill()

    with replace_origin_unnoticed(cluster, lost_disk_count=1, damage_disk=damage_disk):
        result = cluster.run_publisher_command(
            "publish", "--symlink=lost=/usr", "--confirm-timeout=5s", expected_exit_code=None
        )
        assert result.returncode != 0
        assert not get_status(cluster.replicas[1])["voter"]
        assert cluster.replicas[1].get_revision() is None
    cluster.replicas[2].start()
    publish(cluster, "third")
    assert_converges(cluster, ["first", "second", "third"])


def test_replaced_origin_confirms_nothing_through_a_snapshot(cluster):
    def prepare_disk(replica):
        take_snapshot(replica)
        wait_for_voters([replica])

    with replace_origin_unnoticed(cluster, 1, roll_back_disk, prepare_disk):
        outdated, rolled_back, absent = cluster.replicas
        assert "unverified_epoch" not in get_status(rolled_back)
        wait_until(lambda: "old disk" in get_status(cluster.origin)["replicas"][1]["problem"])
        revision = publish_unconfirmed(cluster, "lost")
        for replica in (outdated, rolled_back):
            replica.wait_for_revision(revision)
        publish_unconfirmed(cluster, "lost")
        assert not get_status(rolled_back)["voter"]
    absent.start()
    publish(cluster, "third")
    assert_converges(cluster, ["first", "second", "third"])


@pytest.mark.parametrize("is_forced", [False, True])
def test_emptied_replica_confirms_once_no_successor_can_exist(cluster, is_forced):
    _, emptied, absent = start_group(cluster)
    publish(cluster, "first")
    destroy_disk(emptied)
    absent.kill()
    emptied.start()
    wait_until(lambda: "--force-recovery" in str(get_status(cluster.origin)["replicas"]))
    if is_forced:
        cluster.origin.arguments.append("--force-recovery")
        cluster.origin.restart()
    else:
        absent.start()
    publish(cluster, "second")
    wait_for_voters([emptied])


def wait_for_restart_request(origin):
    wait_until(lambda: "restart it" in get_status(origin).get("warning", ""), "the warning")


def test_replaced_origin_confirms_nothing_after_most_replicas_have_lost_their_disks(cluster):
    with replace_origin_unnoticed(cluster, lost_disk_count=2):
        wait_for_restart_request(cluster.origin)
        publish_unconfirmed(cluster, "lost")
        assert not any(get_status(replica)["voter"] for replica in cluster.replicas[1:])
    publish(cluster, "third")
    assert_converges(cluster, ["first", "second", "third"])


@pytest.mark.parametrize("replica_count", [1, 3])
def test_emptied_majority_serves_but_confirms_only_after_a_restart_of_the_origin(
        cluster, replica_count):
    majority = start_group(cluster, replica_count)[:replica_count // 2 + 1]
    publish(cluster, "first")
    for replica in majority:
        destroy_disk(replica)
    for replica in majority:
        replica.start()
    wait_for_restart_request(cluster.origin)
    assert "restart it" in run_zenith("status", cluster.origin.url).stdout.splitlines()[0]
    assert "restart it" in cluster.origin.read_log()
    for _ in range(2):  # The repetition finds the revision on every replica.
        publish_unconfirmed(cluster, "second")
        assert_converges(cluster, ["first", "second"])
    cluster.origin.restart()
    publish(cluster, "third")
    assert "warning" not in get_status(cluster.origin)


def test_recovery_from_a_lost_object_does_not_replace_the_restart_of_the_origin(cluster):
    (replica,) = start_group(cluster, 1)
    origin = cluster.origin
    publish(cluster, "first")
    replica.stop()
    save_disk(replica)()
    replicated_files = set(list_objects(origin.directory))
    publish_unconfirmed(cluster, "lost")
    for file in set(list_objects(origin.directory)) - replicated_files:
        file.unlink()
    replica.start()
    wait_until(lambda: origin.read_log().count("recovered at revision") == 2, "the second recovery")
    for _ in range(2):  # The repetition finds the revision on the replica.
        publish_unconfirmed(cluster, "second")
        assert_converges(cluster, ["first", "second"])
    wait_for_restart_request(origin)
    origin.restart()
    publish(cluster, "third")


@pytest.mark.parametrize("remedy", ["replica", "option"])
def test_mirror_that_restarts_in_isolation_serves_no_old_manifest(cluster, remedy):
    (replica,) = start_group(cluster, 1)
    old_revision = publish(cluster, "first")
    mirror = cluster.start_replica()
    mirror.wait_for_revision(old_revision)
    mirror.stop()
    revision = publish(cluster, "second")
    for server in (cluster.origin, replica):
        server.stop()
    wait_for_problem(mirror.start(), "--allow-old-manifest")
    wait_until(lambda: "--allow-old-manifest" in mirror.read_log())
    assert mirror.get_revision() is None
    if remedy == "replica":
        replica.start()
    else:
        mirror.arguments.append("--allow-old-manifest")
        mirror.restart()
    assert wait_until(mirror.get_revision) == (revision if remedy == "replica" else old_revision)


def test_restarted_mirror_asks_the_recorded_replicas(cluster):
    start_group(cluster)
    mirror = cluster.start_replica()
    mirror.wait_for_revision(publish(cluster, "first"))
    wait_until(lambda: get_status(mirror)["replica_urls"], "the list of replicas")
    mirror.stop()
    revision = publish(cluster, "second")
    cluster.origin.kill()
    assert wait_until(mirror.start().get_revision) == revision


def test_running_mirror_learns_of_the_first_replicas(cluster):
    origin = cluster.start_origin()
    mirror, replica = cluster.start_replica(), cluster.start_replica()
    cluster.publish({"file": "content"}, "app")
    origin.arguments += ["--replica", replica.url]
    origin.restart()
    wait_until(lambda: get_status(mirror)["replica_urls"] == [replica.url], "the list of replicas")


def test_mirror_repairs_from_the_recorded_replicas_while_its_upstream_is_down(cluster):
    start_group(cluster, 1)
    mirror = cluster.start_replica()
    revision = publish(cluster, "first")
    mirror.wait_for_revision(revision)
    wait_until(lambda: get_status(mirror)["replica_urls"], "the list of replicas")
    mirror.stop()
    cluster.origin.kill()
    pack = find_largest_object(mirror)
    pack.unlink()
    mirror.start()
    wait_until(pack.exists, "the repair")
    mirror.wait_for_revision(revision)


def test_mirror_demotes_a_recorded_replica_after_a_repair_timeout(cluster):
    ports = [find_free_port(), find_free_port()]
    test_finished = threading.Event()

    def stall_object_response(path, status, body):
        if "/objects/" in path:
            test_finished.wait()
        return status, body

    with FaultRelay(ports[0]) as first_relay, FaultRelay(ports[1]) as second_relay:
        relays_by_url = {relay.url: relay for relay in (first_relay, second_relay)}
        cluster.origin = create_origin(cluster, list(relays_by_url)).start()
        wait_for_voters([cluster.start_replica(port=port) for port in ports])
        # The mirror records the replicas only from an origin that has finished its recovery.
        publish(cluster, "first")
        mirror = cluster.start_replica()
        assert_converges(cluster, ["first"])
        recorded_urls = wait_until(lambda: get_status(mirror)["replica_urls"], "replica_urls")
        stalled_relay = relays_by_url[recorded_urls[0]]
        cluster.origin.kill()
        stalled_relay.rewrite = stall_object_response
        pack = find_largest_object(mirror)

        def request_repair():
            with contextlib.suppress(OSError):
                mirror.fetch(pack.relative_to(mirror.directory))
            return pack.exists()

        def count_stalled_requests():
            return sum(path.endswith(pack.name) for path in stalled_relay.paths)

        def count_stalled_requests_of_repair():
            stalled_relay.paths.clear()
            pack.unlink()
            wait_until(request_repair, "the repair")
            return count_stalled_requests()

        try:
            count_stalled_requests_of_repair()
            wait_until(count_stalled_requests, "the first request to stalled_relay")
            # Under load, the other replica can time out too. Its demotion ends after 60 s.
            wait_until(lambda: count_stalled_requests_of_repair() == 0, "the demotion", timeout=90)
        finally:
            test_finished.set()
