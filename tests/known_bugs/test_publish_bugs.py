"""Open bugs of the publisher's commands. Each docstring starts with the id in journal/bugs/."""

import os
import random
from pathlib import Path

from harness.trees import write_tree
from test_link_guard import publish_distant_view
from test_publish_conflicts import check_restarted_publish
from test_purge_attributes import source as attribute_source  # noqa: F401 (fixture)
from test_purge_republish import check_mount_after_second_publish


def test_link_count_follows_the_removal_of_a_name(cluster, tmp_path):
    """link-count-outlasts-a-removed-name"""
    cluster.start_origin()
    source = write_tree(tmp_path / "source", {"first": "content"})
    os.link(source / "first", source / "second")
    cluster.publish(source, "app")
    cluster.run_publisher_command("rm", "app/second")
    assert (cluster.start_mount().path / "app/first").stat().st_nlink == 1


def test_cost_of_a_rollback_does_not_grow_with_the_subtree(cluster):
    """Z108"""
    origin = cluster.start_origin()
    generator = random.Random(1)

    def count_requests(directory_count):
        for build in "12":
            links = {f"{index // 1000}/{index}": Path(generator.randbytes(100).hex())
                     for index in range(directory_count * 1000)}
            revision = cluster.publish(links, "app", "--force")["revision"]
        initial_count = origin.get_metric("zenith_http_responses_total")
        cluster.run_publisher_command("rollback", str(revision - 1), "--path=app")
        return origin.get_metric("zenith_http_responses_total") - initial_count

    assert count_requests(2) + 5 >= count_requests(20)


def test_publish_starts_over_after_its_base_revision_has_expired(cluster, tmp_path):
    """N4733"""
    cluster.start_origin()
    cluster.publish({"bin/tool": "1"}, "app")
    check_restarted_publish(cluster, tmp_path, "other", 0, "--keep=0")


def test_link_through_another_distant_link_is_protected(cluster):
    """Z64"""
    cluster.start_origin()
    cluster.publish({"bin/tool": "1", "bin/other": "2"}, "app/v1")
    publish_distant_view(cluster, {"release": "TOP/app/v1", "tool": "release/bin/tool"})
    cluster.run_publisher_command("rm", "app/v1/bin/tool", expected_exit_code=1)


def test_mount_on_a_tag_outlasts_a_second_publish_of_a_purged_catalog(
        running_cluster, attribute_source):  # noqa: F811
    """republish-breaks-tagged-mount"""
    check_mount_after_second_publish(running_cluster, attribute_source, "catalog", False)
