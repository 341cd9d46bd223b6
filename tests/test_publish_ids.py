"""With a reused --publish-id, exit code 0 still means that this very change is applied."""

import contextlib
import json
import os
import shutil

import pytest

from harness import Cluster, run_zenith, write_tree
from harness.browsing import run_reader_command
from harness.fault_relay import COMMIT_REQUEST_TYPE, FaultRelay
from harness.keys import change_keys, generate_key, list_keys

REUSED_ID = ["--publish-id", "ticket-4711"]


@pytest.fixture
def cluster(cluster):
    cluster.start_origin()
    return cluster


def add_publisher(cluster, public_key, name, *options, **run_options):
    arguments = [public_key, "--publisher", name, "--prefix", "/app", *options]
    return change_keys(cluster, "add", *arguments, **run_options)


def read_file(cluster, path):
    return run_reader_command(cluster, "cat", path).stdout


def list_tags(cluster):
    tags = json.loads(run_reader_command(cluster, "tag", "--json").stdout)
    return {tag["name"]: tag["revision"] for tag in tags}


def test_id_of_another_key_change_is_refused(cluster):
    add_publisher(cluster, generate_key(cluster, "alice")[1], "alice")
    bob_key = generate_key(cluster, "bob")[1]
    add_publisher(cluster, bob_key, "bob", *REUSED_ID)
    new_key, new_public_key = generate_key(cluster, "new")
    keys = list_keys(cluster)
    for arguments in (
        ["revoke", "alice"],
        ["revoke", "absent"],
        ["add", bob_key, "--publisher", "bob", "--prefix", "/other"],
        ["add", new_public_key, "--signing"],
        ["rotate", "alice", new_public_key],
        ["rotate", cluster.keys / "signing.pub", new_public_key],
        ["rotate", cluster.trust_key, new_key],
    ):
        result = change_keys(cluster, *arguments, *REUSED_ID, expected_exit_code=1)
        assert "nothing was changed" in result.stderr, arguments
    replica_change = ["replicas", "change", cluster.origin.url, "--add", "http://127.0.0.1:1"]
    root_option = ["--key", cluster.keys / "root.key"]
    run_zenith(*replica_change, *root_option, *REUSED_ID, expected_exit_code=1)
    assert list_keys(cluster) == keys


def test_key_changes_can_be_repeated_while_they_are_in_effect(cluster):
    alice_key, bob_key = (generate_key(cluster, name)[1] for name in ("alice", "bob"))
    signing_key, signing_public_key = generate_key(cluster, "next")
    shutil.copy(signing_key, cluster.keys / "signing.key")
    add_publisher(cluster, alice_key, "alice")
    url = cluster.origin.url
    commands = [
        ["key", "add", url, bob_key, "--publisher", "bob", "--prefix", "/app"],
        ["key", "add", url, generate_key(cluster, "spare")[1], "--signing"],
        ["key", "revoke", url, "alice"],
        ["key", "rotate", url, cluster.keys / "signing.pub", signing_public_key],
        ["replicas", "change", url, "--add", url, "--add", "http://127.0.0.1:1"],
    ]

    def run_command(index, **options):
        arguments = ["--key", cluster.keys / "root.key", "--publish-id", f"id{index}", "--json"]
        return run_zenith(*commands[index], *arguments, **options)

    for is_repeated in (False, True):
        for index in range(len(commands)):
            result = json.loads(run_command(index).stdout)
            assert (result["revision"], result["already_applied"]) == (index + 2, is_repeated)
    add_publisher(cluster, alice_key, "alice")
    change_keys(cluster, "revoke", cluster.keys / "spare.pub")
    for index in (1, 2):
        assert "does not have this change" in run_command(index, expected_exit_code=1).stderr


def publish_with_failed_commit(cluster, source, handle_commit, **options):
    """Publishes through a relay that calls handle_commit(forward) instead of its first commit."""
    def lose_reply(forward):
        handle_commit(forward)
        raise ConnectionResetError()

    with FaultRelay(cluster.origin.port) as relay:
        was_intercepted = relay.intercept_once(COMMIT_REQUEST_TYPE, lose_reply)
        arguments = [source, "--path", "app", "--key", cluster.publisher_key, *REUSED_ID]
        result = run_zenith("publish", relay.url, *arguments, **options)
    assert was_intercepted()
    return result


def test_retry_does_not_confirm_the_content_of_a_concurrent_command(cluster, tmp_path):
    result = publish_with_failed_commit(
        cluster,
        write_tree(tmp_path / "second", {"tool": "second build"}),
        lambda _: cluster.publish({"tool": "first build"}, "app", *REUSED_ID),
        expected_exit_code=1,
    )
    assert 'other content at "/app/tool"' in result.stderr
    assert read_file(cluster, "app/tool") == "first build"


def test_retry_confirms_its_own_commit(cluster, tmp_path):
    def commit_and_overwrite(forward):
        forward().read()
        cluster.publish({"tool": "hotfix"}, "app")

    source = write_tree(tmp_path / "source", {"tool": "build"})
    result = publish_with_failed_commit(cluster, source, commit_and_overwrite)
    assert "revision 1 confirmed\n" in result.stdout
    assert read_file(cluster, "app/tool") == "hotfix"


def test_retry_after_a_purge_of_its_commit_reports_an_unknown_outcome(cluster, tmp_path):
    def commit_and_purge(forward):
        forward().read()
        cluster.run_publisher_command("purge", "app/secret")

    source = write_tree(tmp_path / "source", {"tool": "build", "secret": "password" * 20})
    result = publish_with_failed_commit(cluster, source, commit_and_purge, expected_exit_code=1)
    assert "may or may not be committed" in result.stderr


def test_id_is_refused_for_a_change_that_differs_beyond_the_logged_description(cluster):
    links = [f"--symlink=packages/x86_64-el9/package{index:02}=/usr" for index in range(40)]

    def publish_links(tag, **options):
        cluster.run_publisher_command("publish", *links, "--tag", tag, *REUSED_ID, **options)

    publish_links("v1")
    publish_links("v2", expected_exit_code=1)
    publish_links("v1")
    assert list_tags(cluster) == {"v1": 1}


@pytest.mark.parametrize("rotates_key", [False, True])
def test_id_is_applied_once_across_a_new_publisher_name(cluster, tmp_path, rotates_key):
    key, public_key = generate_key(cluster, "alice")
    add_publisher(cluster, public_key, "alice")
    source = write_tree(tmp_path / "source", {"tool": "build"})
    publish = ["publish", cluster.origin.url, source, "--path", "app", "--json", *REUSED_ID]
    run_zenith(*publish, "--key", key)
    # Another publisher has its own ids.
    cluster.publish({"tool": "hotfix"}, "app", *REUSED_ID)
    add_publisher(cluster, public_key, "alice.smith")
    if rotates_key:
        key, public_key = generate_key(cluster, "next")
        change_keys(cluster, "rotate", "alice.smith", public_key)
    assert json.loads(run_zenith(*publish, "--key", key).stdout)["already_applied"]
    assert read_file(cluster, "app/tool") == "hotfix"


@pytest.mark.parametrize("publishes_before_rename", [False, True])
def test_keys_that_have_had_the_same_name_share_no_ids(cluster, tmp_path, publishes_before_rename):
    def is_already_applied(key):
        source = write_tree(tmp_path / key.stem, {"tool": key.stem})
        result = run_zenith("publish", cluster.origin.url, source, "--path", f"app/{key.stem}",
                            "--json", "--key", key, *REUSED_ID)
        return json.loads(result.stdout)["already_applied"]

    renamed_key, renamed_public_key = generate_key(cluster, "renamed")
    next_key, next_public_key = generate_key(cluster, "next")
    add_publisher(cluster, renamed_public_key, "ci")
    if publishes_before_rename:
        assert not is_already_applied(renamed_key)
    add_publisher(cluster, renamed_public_key, "nightly")
    add_publisher(cluster, next_public_key, "ci")
    assert not is_already_applied(next_key)
    assert is_already_applied(renamed_key) == publishes_before_rename
    cluster.origin.restart()
    assert is_already_applied(renamed_key) and is_already_applied(next_key)


@pytest.mark.parametrize("mode,expected_exit_code", [(0o640, 1), (0o644, 0)])
def test_group_is_compared_if_it_decides_access(cluster, tmp_path, mode, expected_exit_code):
    source = write_tree(tmp_path / "source", {"licence": "text"})
    (source / "licence").chmod(mode)
    for group, exit_code in ((1001, 0), (1002, expected_exit_code)):
        os.chown(source / "licence", -1, group)
        cluster.run_publisher_command("publish", source, "--path=app", "--keep-modes", *REUSED_ID,
                                      expected_exit_code=exit_code)


def test_tag_of_the_current_revision_can_be_repeated(cluster):
    cluster.publish({"tool": "build"}, "app")
    for _ in range(2):
        cluster.run_publisher_command("tag", "stable", *REUSED_ID)
    cluster.run_publisher_command("tag", "other", *REUSED_ID, expected_exit_code=1)
    assert list_tags(cluster) == {"stable": 1}


def test_tag_can_be_repeated_after_skipped_revision_numbers(cluster):
    cluster.publish({"tool": "build"}, "app")
    cluster.origin.stop()
    run_zenith(*cluster.origin.arguments, "--next-revision", 100000)
    cluster.origin.start()
    for _ in range(2):
        cluster.run_publisher_command("tag", "stable", *REUSED_ID)


def test_expired_revision_is_not_taken_for_a_skipped_number(cluster):
    for build in ("first", "second"):
        cluster.publish({"tool": build}, "app")
    cluster.run_publisher_command("tag", "stable", "1", *REUSED_ID)
    cluster.run_publisher_command("gc", "--keep", "0")
    cluster.run_publisher_command("tag", "stable", "--force", *REUSED_ID, expected_exit_code=1)


def test_id_of_a_tag_on_an_older_revision_does_not_tag_the_current_one(cluster):
    for build in ("first", "second"):
        cluster.publish({"tool": build}, "app")
    cluster.run_publisher_command("tag", "stable", "1", *REUSED_ID)
    cluster.run_publisher_command("tag", "stable", "--force", *REUSED_ID, expected_exit_code=1)


@pytest.mark.parametrize("command, further_arguments", [
    (["rm", "app/v1"], ["app/v2"]),
    (["rm", "app/v1", "--allow=missing-path"], ["app/v2"]),
    (["rm", "app/v1"], ["--message=other"]),
    (["tag", "campaign", "1"], ["--tag-lifetime=1d"]),
    (["publish", "--symlink=link=app", "--tag=campaign"], ["--tag-lifetime=1d"]),
    (["expire", "app", "--keep-last=2", "--sort-by=name"], ["--match=v[234]"]),
])
def test_id_is_refused_with_further_arguments(cluster, command, further_arguments):
    cluster.publish({f"v{index}/tool": "tool" for index in range(1, 5)}, "app")
    for _ in range(2):
        cluster.run_publisher_command(*command, *REUSED_ID)
    result = cluster.run_publisher_command(*command, *further_arguments, *REUSED_ID,
                                           expected_exit_code=1)
    assert "already names another change" in result.stderr


def test_publish_can_be_repeated_after_a_format_upgrade(tmp_path):
    source = write_tree(tmp_path / "source", {"bin/gcc": "compiler"})
    os.link(source / "bin/gcc", source / "bin/cc")
    with contextlib.closing(Cluster(tmp_path / "old", "--format-version=1")) as cluster:
        cluster.start_origin()
        cluster.publish(source, "gcc", *REUSED_ID)
        cluster.run_publisher_command("upgrade-format", "--yes")
        assert cluster.publish(source, "gcc", *REUSED_ID)["already_applied"]
        cluster.publish(write_tree(tmp_path / "plain", {"a": "1", "b": "1"}), "later",
                        "--publish-id=later")
        linked = write_tree(tmp_path / "linked", {"a": "1"})
        os.link(linked / "a", linked / "b")
        cluster.run_publisher_command("publish", linked, "--path=later", "--publish-id=later",
                                      expected_exit_code=1)


@pytest.mark.parametrize("command", [
    ["tag", "production"], ["cp", "app", "copy", "--revision"], ["rollback", "--force"],
])
def test_command_can_be_repeated_after_its_tag_has_moved(cluster, command):
    cluster.publish({"tool": "1"}, "app", "--tag=canary")
    cluster.run_publisher_command(*command, "canary", *REUSED_ID)
    cluster.publish({"tool": "2"}, "app", "--tag=canary", "--tag=other", "--move-tag")
    assert "applied earlier" in cluster.run_publisher_command(*command, "canary", *REUSED_ID).stdout
    cluster.run_publisher_command(*command, "other", *REUSED_ID, expected_exit_code=1)
