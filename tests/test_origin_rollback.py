"""An origin without replicas issues no revision number twice while its machine keeps running."""

from harness.replication import create_origin, publish
from harness.repositories import roll_back_disk, save_disk, take_snapshot
from test_replication import start_with_next_revision


def test_backup_from_before_the_first_start_reuses_no_number(cluster):
    origin = cluster.origin = create_origin(cluster, [])
    restore_disk = save_disk(origin)
    origin.start()
    used_revision = publish(cluster, "first")
    restore_disk()
    origin.start()
    assert publish(cluster, "second") == used_revision + 1


def test_rolled_back_directory_reuses_no_number(cluster):
    origin = cluster.start_origin()
    publish(cluster, "first")
    take_snapshot(origin)
    start_with_next_revision(origin, 100)
    used_revision = publish(cluster, "second")
    roll_back_disk(origin)
    assert "rolled back from revision" in origin.start().read_log()
    assert publish(cluster, "third") > used_revision
