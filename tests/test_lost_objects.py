"""An origin whose objects are damaged or lost, with and without a copy on a replica."""

import concurrent.futures

import pytest

from harness import run_zenith, wait_until
from harness.replication import (
    EXIT_UNCONFIRMED,
    assert_converges,
    publish,
    publish_unconfirmed,
    start_group,
)
from harness.repositories import (
    check_directory,
    find_largest_object,
    generate_release,
    get_status,
    list_objects,
    list_root,
    save_disk,
)


def test_origin_repairs_its_objects_from_replica(cluster):
    start_group(cluster, 1)
    publish(cluster, "first")
    for file in list_objects(cluster.origin.directory):
        file.write_bytes(b"damaged")
    run_zenith("check", cluster.origin.url, "--trust", cluster.trust_key)
    publish(cluster, "second")
    assert list_root(cluster, cluster.origin) == ["first", "second"]
    assert get_status(cluster.origin)["damaged_objects"] == 0


@pytest.mark.sanitizers
@pytest.mark.parametrize("loss", ["absent pack", "damaged pack", "everything", "torn backup"])
def test_origin_abandons_unconfirmed_revision_whose_only_copy_is_lost(cluster, loss):
    (replica,) = start_group(cluster, 1)
    publish(cluster, "first")
    replica.stop()
    replicated_files = set(list_objects(cluster.origin.directory))
    lost_revision = publish_unconfirmed(cluster, "second")
    new_files = set(list_objects(cluster.origin.directory)) - replicated_files
    pack = max(new_files, key=lambda file: file.stat().st_size)
    if loss == "damaged pack":
        pack.write_bytes(bytes(pack.stat().st_size))
    else:
        for file in new_files if loss == "everything" else [pack]:
            file.unlink()
    if loss == "torn backup":
        cluster.origin.kill()
        save_disk(cluster.origin)()
        cluster.origin.start()
    replica.start()
    wait_until(lambda: "abandoned" in cluster.origin.read_log())
    assert publish(cluster, "second") > lost_revision
    assert_converges(cluster, ["first", "second"])
    cluster.run_publisher_command("gc")


def test_abandoned_revision_is_not_confirmed_to_waiting_publisher(cluster):
    (replica,) = start_group(cluster, 1)
    replica.stop()
    with concurrent.futures.ThreadPoolExecutor() as executor:
        arguments = [cluster, "first", "--confirm-timeout", "10s"]
        publishing = executor.submit(publish, *arguments, expected_exit_code=EXIT_UNCONFIRMED)
        cluster.origin.wait_for_revision(1)
        find_largest_object(cluster.origin).unlink()
        replica.start()
        publishing.result()
    replica.wait_for_revision(2)
    assert list_root(cluster, replica) == []


def test_publish_replaces_object_that_is_known_to_be_damaged(cluster):
    cluster.start_origin()
    publish(cluster, "first")
    pack = find_largest_object(cluster.origin)
    pack.write_bytes(bytes(pack.stat().st_size))
    with pytest.raises(OSError):
        cluster.origin.fetch(pack.relative_to(cluster.origin.directory))
    cluster.publish(generate_release("first"), "copy")
    assert check_directory(cluster, cluster.origin)["damaged"] == 0


def test_path_whose_object_is_lost_everywhere_is_removed(cluster):
    cluster.start_origin()
    publish(cluster, "first")
    cluster.origin.stop()
    find_largest_object(cluster.origin).unlink()
    save_disk(cluster.origin)()
    cluster.origin.arguments.append("--force-recovery")
    run_zenith(*cluster.origin.arguments, "--next-revision", 2)
    cluster.origin.start()
    cluster.run_publisher_command("rm", "first")
    cluster.run_publisher_command("gc", "--keep", "0", "--grace", "0")
    assert check_directory(cluster, cluster.origin)["damaged"] == 0
