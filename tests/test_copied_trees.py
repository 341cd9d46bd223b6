"""Copies multiply the paths of a tree without limit, and must not block other publishers."""

import pytest

from harness.browsing import run_reader_command

DOUBLING_COUNT = 40


@pytest.fixture(autouse=True)
def start_origin(cluster):
    cluster.start_origin()


def publish_doubled_tree(cluster, contents, path):
    cluster.publish(contents, path, "--force")
    for index in range(DOUBLING_COUNT):
        cluster.run_publisher_command("cp", path, f"{path}/copy{index}")
    return cluster.origin.get_revision()


def test_comparison_of_copies_is_refused_instead_of_holding_the_commit_lock(cluster):
    for name in ("old", "new"):
        publish_doubled_tree(cluster, {f"file{index}": name for index in range(100)}, name)
    result = cluster.run_publisher_command("cp", "new", "old", "--force", expected_exit_code=1)
    assert "remove the destination first" in result.stderr
    cluster.run_publisher_command("rm", "old")
    cluster.run_publisher_command("cp", "new", "old")
    assert run_reader_command(cluster, "cat", "old/copy1/file0").stdout == "new"


def test_link_to_copies_of_an_empty_directory_does_not_block_a_removal(cluster):
    cluster.publish({"v1/tool": "1", "v2/tool": "2"}, "app")
    publish_doubled_tree(cluster, {}, "team")
    cluster.run_publisher_command("publish", "--symlink=latest=team", "--force")
    cluster.run_publisher_command("rm", "app/v1")
    assert run_reader_command(cluster, "ls", "app").stdout.split() == ["v2"]


def test_copies_of_a_symlink_do_not_block_another_removal(cluster):
    cluster.publish({"v1/tool": "1", "v2/tool": "2"}, "app")
    cluster.publish({"lib/file": "1"}, "team/build")
    cluster.run_publisher_command("publish", "--symlink=team/build/bin/tool=../lib/file")
    for index in range(DOUBLING_COUNT):
        cluster.run_publisher_command("cp", "team/build", f"team/build/copy{index}")
    cluster.run_publisher_command("rm", "app/v1")
    assert run_reader_command(cluster, "ls", "app").stdout.split() == ["v2"]


def test_origin_stops_after_a_rollback_between_copied_trees(cluster):
    revision = publish_doubled_tree(cluster, {"file": "1"}, "team/build")
    cluster.run_publisher_command("rm", "team/build")
    publish_doubled_tree(cluster, {"file": "2"}, "team/build")
    cluster.origin.stop()  # The trace learner catches up before the origin exits.
    cluster.origin.start()
    cluster.run_publisher_command("rollback", str(revision), "--path=team/build", "--force")
    cluster.origin.process.terminate()
    assert cluster.origin.process.wait(120) == 0
