"""Only `zenith tag --move-back` moves a tag back or stops the jobs of mounts that follow it."""

import json

import pytest

from harness import run_zenith, wait_until
from harness.fault_relay import COMMIT_REQUEST_TYPE, FaultRelay
from harness.replication import EXIT_UNCONFIRMED, start_group
from harness.repositories import destroy_disk
from harness.transactions import (  # noqa: F401 (fixtures)
    EXIT_CONFLICT, create_work_parent, get_resume_option, mount_release, run_transaction,
    start_transaction)

PUBLISH_WITH_TAG = ["publish", "--symlink=link=/usr", "--tag=stable", "--move-tag"]
TAG_COMMANDS = [["tag", "stable", "--force"], PUBLISH_WITH_TAG, ["tag", "stable", "--delete"]]


@pytest.fixture
def tagged_cluster(cluster):
    """Revision 1 has the tag "stable", and revision 2 is the current one."""
    cluster.start_origin()
    cluster.publish({"file": "1"}, "app", "--tag=stable")
    cluster.publish({"file": "2"}, "other")
    return cluster


def list_tags(cluster):
    output = run_zenith("tag", cluster.origin.url, "--trust", cluster.trust_key, "--json").stdout
    return {tag["name"]: tag["revision"] for tag in json.loads(output)}


def assert_conflict(cluster, command, run_concurrently, **run_options):
    """Calls run_concurrently() just before the origin receives the commit of `command`."""
    def delay_commit(forward):
        run_concurrently()
        return forward()

    with FaultRelay(cluster.origin.port) as relay:
        relay.intercept_once(COMMIT_REQUEST_TYPE, delay_commit)
        result = run_zenith(command[0], relay.url, *command[1:], "--key", cluster.publisher_key,
                            expected_exit_code=EXIT_CONFLICT, **run_options)
    assert "after this command began" in result.stderr
    assert cluster.origin.get_revision() == 3


def publish_tagged(cluster):
    cluster.publish({"file": "3"}, "app", "--tag=stable", "--move-tag")


@pytest.mark.parametrize("restarts_origin", [False, True])
@pytest.mark.parametrize("command", [*TAG_COMMANDS, ["tag", "stable", 0, "--move-back"]])
def test_tag_that_moved_during_the_command_is_a_conflict(tagged_cluster, command, restarts_origin):
    def move_tag():
        publish_tagged(tagged_cluster)
        if restarts_origin:
            tagged_cluster.origin.restart()

    assert_conflict(tagged_cluster, command, move_tag)
    assert list_tags(tagged_cluster) == {"stable": 3}


def test_tag_that_was_removed_during_the_command_is_a_conflict(tagged_cluster):
    assert_conflict(tagged_cluster, PUBLISH_WITH_TAG,
                    lambda: tagged_cluster.run_publisher_command("tag", "stable", "--delete"))
    assert list_tags(tagged_cluster) == {}


@pytest.mark.parametrize("old_binary", ["0.4.0"], indirect=True)
@pytest.mark.parametrize("command", TAG_COMMANDS)
def test_origin_also_guards_tags_against_a_released_publisher(tagged_cluster, old_binary, command):
    assert_conflict(tagged_cluster, command, lambda: publish_tagged(tagged_cluster),
                    executable=old_binary)
    result = tagged_cluster.run_publisher_command("tag", "stable", 1, "--force",
                                                  executable=old_binary, expected_exit_code=1)
    assert "--move-back" in result.stderr
    tagged_cluster.run_publisher_command(*command, executable=old_binary)


def test_tag_that_moved_between_the_base_and_the_command_is_no_conflict(tagged_cluster):
    tagged_cluster.run_publisher_command("tag", "stable", "--force")
    tagged_cluster.run_publisher_command(*PUBLISH_WITH_TAG, "--base-revision=stable")
    assert list_tags(tagged_cluster) == {"stable": 4}


def test_transaction_keeps_its_work_after_a_conflict_of_its_tag(cluster, release):
    options = ["--tag=stable", "--move-tag"]
    with start_transaction(cluster, release, "echo new >file", *options) as process:
        cluster.run_publisher_command("tag", "stable")
        errors = process.communicate("")[1]
    assert process.returncode == EXIT_CONFLICT and "after this command began" in errors
    run_transaction(cluster, release, "true", *options, *get_resume_option(errors))
    assert list_tags(cluster) == {"stable": cluster.origin.get_revision()}


@pytest.mark.parametrize("is_removed", [False, True])
def test_backward_move_needs_its_own_option(tagged_cluster, is_removed):
    if is_removed:
        tagged_cluster.run_publisher_command("tag", "stable", "--delete")
    result = tagged_cluster.run_publisher_command("tag", "stable", 0, "--force",
                                                  expected_exit_code=1)
    assert "would move back from revision 1 to 0" in result.stderr
    tagged_cluster.run_publisher_command("tag", "stable", 0, "--move-back")
    assert list_tags(tagged_cluster) == {"stable": 0}


def test_removed_tag_is_forgotten_with_the_revision_that_removed_it(tagged_cluster):
    for command in (["tag", "old", 0], ["tag", "stable", "--delete"], ["cp", "app", "copy"],
                    ["gc", "--keep=0"], ["tag", "stable", "old"]):
        tagged_cluster.run_publisher_command(*command)
    assert list_tags(tagged_cluster) == {"old": 0, "stable": 0}


@pytest.mark.parametrize("command", TAG_COMMANDS[:2])
def test_jobs_start_after_the_origin_has_lost_an_unconfirmed_move(cluster, command):
    (replica,) = start_group(cluster, 1)
    cluster.publish({"file": "1"}, "app", "--tag=stable")
    revision = cluster.publish({"file": "2"}, "app")["revision"]
    replica.stop()
    cluster.run_publisher_command(*command, "--confirm-timeout=1ms",
                                  expected_exit_code=EXIT_UNCONFIRMED)
    mount = cluster.start_mount("--tag=stable", sources=[cluster.origin, replica])
    assert mount.get_revision() >= revision
    destroy_disk(cluster.origin)
    replica.start()
    cluster.origin.start()
    cluster.publish({"file": "later"}, "other")
    for _ in range(2):
        wait_until(lambda: "never goes back" in mount.get_status()["problem"])
        job = run_zenith("run", mount.path, "--", "cat", mount.path / "app/file")
        assert job.stdout == "2" and "move the tag" in job.stderr
        assert "move the tag" in run_zenith("probe", mount.path).stdout
        mount.restart()


def test_jobs_start_after_the_origin_has_lost_a_move_that_follows_a_withdrawal(cluster):
    (replica,) = start_group(cluster, 1)
    for content in "123":
        cluster.publish({"file": content}, "app", "--tag=stable", "--move-tag")
    cluster.run_publisher_command("tag", "stable", 1, "--move-back")
    replica.stop()
    cluster.run_publisher_command("tag", "stable", 2, "--move-tag", "--confirm-timeout=1ms",
                                  expected_exit_code=EXIT_UNCONFIRMED)
    mount = cluster.start_mount("--tag=stable", sources=[cluster.origin, replica])
    destroy_disk(cluster.origin)
    replica.start()
    cluster.origin.start()
    cluster.publish({"file": "later"}, "other")
    command = ["run", mount.path, "--", "cat", mount.path / "app/file"]
    for _ in range(2):
        wait_until(lambda: "never goes back" in mount.get_status()["problem"])
        assert run_zenith(*command).stdout == "2"
        mount.restart()

    cluster.run_publisher_command("tag", "stable", 2, "--move-tag")
    cluster.run_publisher_command("tag", "stable", 1, "--move-back")
    wait_until(lambda: run_zenith(*command, expected_exit_code=None).returncode, "the withdrawal")
