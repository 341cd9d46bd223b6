"""An origin whose --replica options differ from the list that has confirmed its publishes."""

import pytest

from harness import run_zenith
from harness.cluster import repeat_option
from harness.replication import (
    assert_converges,
    assert_publish_is_refused,
    pause,
    publish,
    start_group,
)
from harness.repositories import (
    destroy_disk,
    list_root,
    save_disk,
    wait_for_problem,
    wait_for_voters,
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
