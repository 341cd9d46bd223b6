"""Tags that `zenith gc` removes once their lifetime has ended."""

import json

import pytest

from harness import run_zenith, wait_until
from test_tag_moves import assert_conflict, list_tags


@pytest.fixture
def tagged_cluster(cluster):
    cluster.start_origin()
    cluster.publish({"file": "1"}, "app", "--tag=stable")
    cluster.publish({"file": "2"}, "app")
    return cluster


def run_gc(cluster, *options):
    return json.loads(cluster.run_publisher_command("gc", "--json", *options).stdout)


def wait_for_expiry(cluster, tags):
    wait_until(lambda: run_gc(cluster, "--dry-run")["expired_tags"] == tags, "the tags' expiry")


def list_expiring_tags(cluster):
    output = run_zenith("tag", cluster.origin.url, "--trust", cluster.trust_key, "--json").stdout
    return [tag["name"] for tag in json.loads(output) if "expires" in tag]


def test_gc_removes_only_expired_tags_and_keeps_their_revisions_for_jobs(tagged_cluster):
    cluster = tagged_cluster
    cluster.publish({"file": "3"}, "app", "--tag=short", "--tag-lifetime=1ms")
    cluster.run_publisher_command("tag", "long", 2, "--tag-lifetime=30d")
    assert list_expiring_tags(cluster) == ["long", "short"]
    wait_for_expiry(cluster, ["short"])
    assert "short" in list_tags(cluster)
    result = run_gc(cluster)
    assert (result["expired_tags"], result["expired_revisions"]) == (["short"], [])
    assert list_tags(cluster) == {"stable": 1, "long": 2}
    assert 3 in run_gc(cluster, "--keep=0")["expired_revisions"]


def test_only_move_tag_changes_a_lifetime(tagged_cluster):
    cluster = tagged_cluster
    for options, expiring_tags in [(["--tag-lifetime=1ms"], ["stable"]), ([], [])]:
        command = ["tag", "stable", 1, *options]
        refusal = cluster.run_publisher_command(*command, expected_exit_code=1)
        assert "--move-tag changes its expiry" in refusal.stderr
        cluster.run_publisher_command(*command, "--move-tag")
        cluster.run_publisher_command(*command)
        assert list_expiring_tags(cluster) == expiring_tags
    assert run_gc(cluster, "--keep=0")["expired_tags"] == []


def test_a_moved_tag_loses_its_lifetime(tagged_cluster):
    tagged_cluster.run_publisher_command("tag", "short", 1, "--tag-lifetime=1ms")
    tagged_cluster.run_publisher_command("tag", "short", 2, "--move-tag")
    assert run_gc(tagged_cluster)["expired_tags"] == []


def test_gc_does_not_remove_a_tag_that_is_extended_meanwhile(cluster):
    cluster.start_origin()
    cluster.publish({"file": "1"}, "app")
    cluster.run_publisher_command("tag", "short", 1, "--tag-lifetime=1ms")
    wait_for_expiry(cluster, ["short"])
    assert_conflict(cluster, ["gc"], lambda: cluster.run_publisher_command(
        "tag", "short", 1, "--move-tag", "--tag-lifetime=30d"))
    assert list_tags(cluster) == {"short": 1}


@pytest.mark.parametrize("command, message", [
    (["tag", "new", "--tag-lifetime=30"], "needs a unit"),
    (["tag", "new", "--tag-lifetime=0"], "above 0"),
    (["tag", "stable", "--delete", "--tag-lifetime=1d"], "excludes --delete"),
    (["publish", "--symlink=link=/usr", "--tag-lifetime=1d"], "needs --tag"),
])
def test_bad_lifetime_changes_nothing(tagged_cluster, command, message):
    result = tagged_cluster.run_publisher_command(*command, expected_exit_code=None)
    assert result.returncode != 0 and message in result.stderr
    assert list_tags(tagged_cluster) == {"stable": 1}


def test_lifetime_is_extended_but_not_shortened_without_move_tag(tagged_cluster):
    tagged_cluster.run_publisher_command("tag", "campaign", 1, "--tag-lifetime=1ms")
    wait_for_expiry(tagged_cluster, ["campaign"])
    tagged_cluster.run_publisher_command("tag", "campaign", 1, "--tag-lifetime=30d")
    tagged_cluster.run_publisher_command("tag", "campaign", 1, "--tag-lifetime=1ms",
                                         expected_exit_code=1)
    assert run_gc(tagged_cluster)["expired_tags"] == []
