"""An origin whose --replica options differ from the list that has confirmed its publishes."""

import urllib.request

import pytest

from harness import Cluster, find_free_port, run_zenith, wait_until
from harness.cluster import repeat_option
from harness.fault_relay import FaultRelay
from harness.replication import (
    assert_converges,
    assert_publish_is_refused,
    assert_releases_are_readable,
    create_origin,
    pause,
    publish,
    start_group,
    start_relayed_group,
)
from harness.repositories import (
    copy_live_directory,
    destroy_disk,
    get_status,
    list_root,
    save_disk,
    wait_for_problem,
    wait_for_voters,
    wait_until_ready,
)

REMOVAL_OPTION = "--allow-replica-removal"


def set_replicas(origin, replicas, *options):
    del origin.arguments[origin.arguments.index("--key") + 2:]
    origin.arguments += [*repeat_option("--replica", replicas), *options]


@pytest.mark.parametrize(
    "disk, kept_count", [("intact", 0), ("intact", 2), ("restored", 0), ("damaged", 0)]
)
def test_origin_refuses_to_start_without_its_stored_replicas(cluster, disk, kept_count):
    replicas = start_group(cluster)
    cluster.origin.stop()
    if disk == "restored":
        save_disk(cluster.origin)()
    elif disk == "damaged":
        (cluster.origin.directory / "state/epoch").write_text("damaged")
    set_replicas(cluster.origin, replicas[:kept_count])
    assert REMOVAL_OPTION in run_zenith(*cluster.origin.arguments, expected_exit_code=1).stderr
    set_replicas(cluster.origin, reversed(replicas))
    cluster.origin.start()
    assert publish(cluster, "first") == 1


@pytest.mark.sanitizers
def test_empty_origin_recovers_from_the_list_that_a_lagging_replica_names(cluster):
    first, second, lagging = start_group(cluster)
    lagging.stop()
    revision = publish(cluster, "first")
    destroy_disk(cluster.origin)
    with pause(first, second):
        lagging.start()
        set_replicas(cluster.origin, [lagging])
        wait_for_problem(cluster.origin.start(), REMOVAL_OPTION)
        set_replicas(cluster.origin, [lagging], REMOVAL_OPTION)
        cluster.origin.restart()
        assert_publish_is_refused(cluster)
    assert publish(cluster, "second") > revision
    assert_converges(cluster, ["first", "second"])


def test_empty_origin_learns_the_list_from_a_mirror(cluster):
    start_group(cluster, 1)
    mirror = cluster.start_replica()
    mirror.wait_for_revision(0)
    destroy_disk(cluster.origin)
    set_replicas(cluster.origin, [mirror])
    wait_for_problem(cluster.origin.start(), REMOVAL_OPTION)


def test_removing_all_replicas_from_an_old_disk_keeps_confirmed_publishes(cluster):
    replicas = start_group(cluster)
    with pause(cluster.origin):
        restore_disk = save_disk(cluster.origin)
    revision = publish(cluster, "first")
    restore_disk()
    set_replicas(cluster.origin, [], REMOVAL_OPTION)
    cluster.origin.start().wait_for_revision(revision)
    for replica in replicas:
        replica.stop()
    set_replicas(cluster.origin, [])
    cluster.origin.restart()
    assert publish(cluster, "second") > revision + 1  # The crashed epoch may have issued more.
    assert list_root(cluster, cluster.origin) == ["first", "second"]


def test_added_replicas_count_only_once_they_hold_the_confirmed_revision(cluster):
    (old,) = start_group(cluster, 1)
    added = [cluster.start_replica() for _ in range(2)]
    for replica in added:
        replica.stop()
    publish(cluster, "first")
    set_replicas(cluster.origin, [old, *added])
    wait_for_problem(cluster.origin.restart(), "of the new list to hold revision 1")
    wait_for_voters([replica.start() for replica in added])
    for server in (cluster.origin, old):
        destroy_disk(server)
    cluster.origin.start()
    publish(cluster, "second")
    assert list_root(cluster, cluster.origin) == ["first", "second"]


def test_backup_from_before_a_change_of_the_list_needs_no_option(cluster):
    (old,) = start_group(cluster, 1)
    publish(cluster, "first")
    new = cluster.start_replica()
    cluster.origin.stop()
    restore_disk = save_disk(cluster.origin)
    set_replicas(cluster.origin, [new], REMOVAL_OPTION)
    cluster.origin.start()
    assert publish(cluster, "second") == 2
    old.stop()
    restore_disk()
    set_replicas(cluster.origin, [new])
    cluster.origin.start()
    publish(cluster, "third")
    assert list_root(cluster, new) == ["first", "second", "third"]


def test_removing_replicas_that_are_gone_needs_forced_recovery(cluster):
    (replica,) = start_group(cluster, 1)
    destroy_disk(replica)
    set_replicas(cluster.origin, [], REMOVAL_OPTION)
    wait_for_problem(cluster.origin.restart(), "of the previous list")
    cluster.origin.arguments.append("--force-recovery")
    cluster.origin.restart()
    assert publish(cluster, "first") > 100_000


def test_first_replicas_count_only_once_they_hold_the_confirmed_revision(cluster):
    replicas = start_group(cluster)
    set_replicas(cluster.origin, [], REMOVAL_OPTION)
    wait_until_ready(cluster.origin.restart())
    with FaultRelay(cluster.origin.port) as relay:
        relay.is_cut = True
        for replica in replicas[1:]:
            replica.arguments[-1] = relay.url
            replica.restart()
        revision = publish(cluster, "first")
        set_replicas(cluster.origin, replicas)
        wait_for_problem(cluster.origin.restart(), f"of the new list to hold revision {revision}")
        relay.is_cut = False
        wait_until_ready(cluster.origin)
        destroy_disk(cluster.origin)
        cluster.origin.start()
        publish(cluster, "second")
        assert_releases_are_readable(cluster, ["first", "second"])


def get_quorum_header(replica):
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    with opener.open(f"{replica.url}/manifest") as response:
        return response.headers["Zenith-Quorum"]


def test_removed_replica_claims_no_quorum(cluster):
    kept, removed = start_group(cluster, 2)
    publish(cluster, "first")
    assert get_quorum_header(removed).startswith("2 ")
    set_replicas(cluster.origin, [kept], REMOVAL_OPTION)
    cluster.origin.restart()
    publish(cluster, "second")
    assert get_quorum_header(kept).startswith("1 ")
    assert get_quorum_header(removed) is None
    wait_until(lambda: not get_status(removed)["voter"])


def test_replica_that_missed_its_removal_forms_no_quorum_with_the_new_list(cluster):
    ports = [find_free_port() for _ in range(3)]
    with FaultRelay(ports[0]) as removed_relay:
        urls = [removed_relay.url, *(f"http://127.0.0.1:{port}" for port in ports[1:])]
        origin = cluster.origin = create_origin(cluster, urls).start()
        with FaultRelay(origin.port) as upstream:
            removed, lagging = (
                cluster.start_replica(upstreams=[upstream.url], port=port) for port in ports[:2]
            )
            current = cluster.start_replica(port=ports[2])
            wait_for_voters(cluster.replicas)
            removed_relay.is_cut = True
            set_replicas(origin, [lagging, current], REMOVAL_OPTION)
            wait_until_ready(origin.restart())
            wait_until(lambda: get_quorum_header(lagging), "the admission under the new list")
            cluster.publish({"file": "old"}, "app", "--tag=stable")
            upstream.is_cut = True
            cluster.run_publisher_command("tag", "stable", publish(cluster, "new"), "--force")
            current.stop()
            mount = cluster.start_mount(sources=[removed, lagging, current])
            job = run_zenith("run", mount.path, "--tag=stable", "--", "true")
            assert "may have moved" in job.stderr


def test_replica_that_was_removed_by_force_forms_no_quorum(cluster):
    with start_relayed_group(cluster) as relay, FaultRelay(cluster.origin.port) as upstream:
        removed, successor = cluster.replicas[0], cluster.start_replica()
        cluster.publish({"file": "old"}, "app", "--tag=stable")
        removed.arguments[removed.arguments.index("--upstream") + 1] = upstream.url
        wait_for_voters([removed.restart()])
        relay.is_cut = upstream.is_cut = True
        set_replicas(cluster.origin, [successor], REMOVAL_OPTION, "--force-recovery")
        wait_until_ready(cluster.origin.restart())
        cluster.run_publisher_command("tag", "stable", publish(cluster, "new"), "--force")
        successor.stop()
        mount = cluster.start_mount(sources=[removed, successor])
        job = run_zenith("run", mount.path, "--tag=stable", "--", "true")
        assert f"may have moved: no current manifest arrived from {successor.url}" in job.stderr


def test_new_replica_confirms_although_it_missed_the_first_query_of_the_recovery(cluster):
    start_group(cluster, 1)
    new = cluster.start_replica()
    new.wait_for_revision(publish(cluster, "first"))
    with FaultRelay(new.port) as relay:
        relay.rewrite = lambda _, status, body: (503 if len(relay.paths) == 1 else status, body)
        set_replicas(cluster.origin, [relay.url], REMOVAL_OPTION)
        cluster.origin.restart()
        publish(cluster, "second")


def test_interrupted_change_of_the_list_keeps_the_previous_voters(cluster):
    *previous, lost = start_group(cluster)
    lost.kill()
    new = cluster.start_replica()
    new.wait_for_revision(publish(cluster, "first"))
    with FaultRelay(new.port) as relay:
        relay.rewrite = lambda path, status, body: (503 if "epoch" in path else status, body)
        set_replicas(cluster.origin, [relay.url], REMOVAL_OPTION)
        wait_for_problem(cluster.origin.restart(), "has stored the new epoch")
        cluster.origin.kill()
        assert [get_quorum_header(replica) for replica in previous] == [None, None]
        relay.rewrite = lambda path, *reply: reply
        cluster.origin.start()
        publish(cluster, "second")
        assert list_root(cluster, new) == ["first", "second"]


def test_replicas_get_other_urls_and_the_previous_ones_again(cluster):
    replicas = start_group(cluster)
    for name, host in (("first", "localhost"), ("second", "127.0.0.1")):
        urls = [f"http://{host}:{replica.port}" for replica in replicas]
        set_replicas(cluster.origin, urls, REMOVAL_OPTION)
        cluster.origin.restart()
        publish(cluster, name)
    assert_releases_are_readable(cluster, ["first", "second"])


def test_replica_under_two_urls_of_both_lists_counts_once(cluster):
    first, second, third = start_group(cluster)
    publish(cluster, "first")
    third.kill()
    urls = [first.url, f"http://localhost:{first.port}", third.url]
    set_replicas(cluster.origin, urls, REMOVAL_OPTION)
    wait_for_problem(cluster.origin.restart(), "waiting for 2 replicas of the new list")


@pytest.mark.parametrize("other_name, has_manifest", [
    ("other", True), ("test", True), ("test", False)])
def test_replica_of_another_repository_counts_as_absent(
        cluster, tmp_path, other_name, has_manifest):
    *replicas, lost = start_group(cluster)
    publish(cluster, "first")
    lost.stop()
    cluster.replicas.remove(lost)
    other = Cluster(tmp_path / "other", name=other_name)
    try:
        other.origin = create_origin(other, [lost.url]).start()
        upstream = other.origin if has_manifest else f"http://127.0.0.1:{find_free_port()}"
        other.start_replica(upstreams=[upstream], port=lost.port)
        for _ in range(4):  # Each crash raises the limit of its epoch.
            wait_until_ready(other.origin)
            other.origin.kill()
            other.origin.start()
        wait_until(lambda: "another repository" in str(get_status(cluster.origin)["replicas"]))
        wait_for_voters([replicas[0].restart()])
        publish(cluster, "second")
        destroy_disk(cluster.origin)
        cluster.origin.start()
        revision = publish(cluster, "third")
        destroy_disk(replicas[0])
        replicas[0].start()
        wait_until(lambda: get_status(replicas[0])["revision"] == revision, "the sync")
        # The node of the other repository cannot rule out a successor of the origin.
        assert not get_status(replicas[0])["voter"]
        cluster.origin.arguments.append("--force-recovery")
        cluster.origin.restart()
        wait_for_voters(replicas)
        set_replicas(cluster.origin, replicas, REMOVAL_OPTION)
        cluster.origin.restart()
        publish(cluster, "fourth")
        assert_releases_are_readable(cluster, ["first", "second", "third", "fourth"])
    finally:
        other.close()


@pytest.mark.parametrize("history", ["copied", "removed"])
def test_mirror_with_an_epoch_record_follows_the_published_replicas(cluster, history):
    upstream, published, third = start_group(cluster)
    run_zenith("replicas", "change", cluster.origin.url, "--add", published.url,
               "--key", cluster.keys / "root.key")
    third.wait_for_revision(publish(cluster, "first"))
    if history == "copied":
        mirror = cluster.start_replica()
        destroy_disk(mirror)
        copy_live_directory(third.directory, mirror.directory)
    else:
        mirror = third
        set_replicas(cluster.origin, [upstream, published], REMOVAL_OPTION)
        wait_until_ready(cluster.origin.restart())
    mirror.arguments[-1] = upstream.url
    wait_until(mirror.restart().get_revision)
    record_path = mirror.directory / "state/epoch"
    wait_until(lambda: '"role":"mirror"' in record_path.read_text())
    upstream.stop()
    mirror.restart().wait_for_revision(publish(cluster, "second"))
    upstream.start()
    set_replicas(cluster.origin, [upstream, published, mirror], REMOVAL_OPTION)
    cluster.origin.restart()
    wait_for_voters([mirror])
    assert '"role":"replica"' in record_path.read_text()
