"""--allow lifts one rule and leaves the others on, so that no ordinary workflow needs --force."""

import json
import re
import subprocess

import pytest

from harness.browsing import run_reader_command
from harness.processes import PROJECT_ROOT
from harness.transactions import run_transaction
from harness.trees import write_tree
from test_publish_guards import RELEASE, get_refusal, list_names


@pytest.fixture(autouse=True)
def start_origin(cluster):
    cluster.start_origin()


def get_violated_rules(cluster, *arguments):
    return re.search(r"add --allow (\S+)", get_refusal(cluster, *arguments))[1].split(",")


def make_nightly(*platforms, library="libcore.so.1"):
    return {f"{platform}/lib/{library}": "code" for platform in platforms}


def test_pipe_may_replace_a_nightly_but_not_lose_its_platforms(cluster, tmp_path):
    def publish_pipe(contents, *options):
        source = write_tree(tmp_path / f"source{len(list(tmp_path.iterdir()))}", contents)
        archive = subprocess.check_output(["tar", "-C", source, "-c", "."])
        return cluster.run_publisher_command("publish", "-", "--path=nightly/Mon", *options,
                                             input=archive, text=False, expected_exit_code=None)

    cluster.publish(make_nightly("a", "b", "c"), "nightly/Mon")
    renamed = make_nightly("a", "b", "c", library="libcore.so.2")
    assert b"(rule pipe-removal)" in publish_pipe(renamed).stderr
    assert publish_pipe(renamed, "--allow=pipe-removal").returncode == 0
    assert publish_pipe(make_nightly("a"), "--allow=pipe-removal").stderr.endswith(
        b"add --allow remove-subdirectories\n")
    assert publish_pipe({}, "--allow=pipe-removal,remove-subdirectories").stderr.endswith(
        b"add --allow empty-directory\n")
    assert list_names(cluster, "nightly/Mon/b/lib") == ["libcore.so.2"]


def test_allowed_rule_does_not_let_an_unset_variable_replace_the_parent(cluster, tmp_path):
    for day in ("Mon", "Tue"):
        cluster.publish(make_nightly("x86-gcc13", "arm-gcc13"), f"nightly/{day}")
    source = write_tree(tmp_path / "source", make_nightly("x86-gcc14", "arm-gcc14"))
    arguments = ["publish", source, "--allow=remove-subdirectories", "--allow=change-type"]
    cluster.run_publisher_command(*arguments, "--path=nightly/Mon")
    assert list_names(cluster, "nightly/Mon") == ["arm-gcc14", "x86-gcc14"]
    assert get_violated_rules(cluster, *arguments, "--path=nightly/") == ["trailing-slash"]
    assert get_violated_rules(cluster, *arguments, "--path=/") == ["remove-root"]
    assert get_violated_rules(cluster, "cp", "nightly/Mon", "/",
                              "--allow=overwrite,remove-subdirectories") == ["remove-root"]
    assert get_violated_rules(cluster, "publish", "--symlink=nightly/=/usr",
                              "--allow=change-type,broken-symlink") == ["trailing-slash"]
    cluster.run_publisher_command("publish", "--symlink=nightly/Tue=Mon", "--allow=change-type")
    cluster.run_publisher_command("rm", "nightly/Tue", "nightly/Mon/", "--allow=trailing-slash")
    assert list_names(cluster, "nightly") == []


def test_refusal_names_every_rule_that_the_change_needs(cluster, tmp_path):
    cluster.publish(make_nightly("a", "b"), "nightly/1", "--symlink=nightly/latest=1/a")
    cluster.publish(RELEASE, "app")
    arguments = ["publish", write_tree(tmp_path / "source", make_nightly("c")), "--path=nightly/1",
                 "--symlink=app=/usr"]
    rules = ["remove-subdirectories", "change-type", "broken-symlink"]
    assert get_violated_rules(cluster, *arguments) == rules
    for rule in rules:
        options = [f"--allow={other}" for other in rules if other != rule]
        assert get_violated_rules(cluster, *arguments, *options) == [rule]
    cluster.run_publisher_command(*arguments, "--allow", ",".join(rules))
    assert list_names(cluster, "nightly/1") == ["c"]


def test_overwriting_copy_keeps_the_other_rules(cluster):
    cluster.publish({"new/bin/a": "2", "old/bin/a": "1", "empty": None}, "app")
    assert "--allow overwrite" in get_refusal(cluster, "cp", "app/new", "app/old")
    assert get_violated_rules(cluster, "cp", "app/empty", "app/old", "--allow=overwrite") == [
        "empty-directory"]
    cluster.run_publisher_command("cp", "app/new", "app/old", "--allow=overwrite")
    assert run_reader_command(cluster, "cat", "app/old/bin/a").stdout == "2"


def test_transaction_may_remove_most_nightlies(cluster, tmp_path, monkeypatch):
    monkeypatch.setenv("TMPDIR", str(tmp_path))
    cluster.publish(make_nightly(*"12345"), "nightly")
    directory = cluster.start_mount().path / "nightly"
    run_transaction(cluster, directory, "rm -r 1 2 3", "--allow=remove-subdirectories")
    assert list_names(cluster, "nightly") == ["4", "5"]


def test_tag_is_promoted_only_forward(cluster):
    cluster.publish(RELEASE, "v1", "--tag=production", "--tag=old")
    cluster.publish(RELEASE, "v2", "--tag=canary")
    assert "--move-tag" in get_refusal(cluster, "tag", "production", "canary")
    cluster.run_publisher_command("tag", "production", "canary", "--move-tag")
    assert "move back" in get_refusal(cluster, "tag", "production", "old", "--move-tag")


def test_rm_skips_missing_paths_if_allowed_and_can_be_repeated(cluster):
    cluster.publish({"a/file": "1", "b/file": "1"}, "app", "--symlink=link=app")
    assert get_violated_rules(cluster, "rm", "app/a", "app/gone") == ["missing-path"]
    assert "link/a" in get_refusal(cluster, "rm", "link/a", "--allow=missing-path")
    arguments = ["rm", "app/a", "app/gone", "--allow=missing-path", "--json"]
    results = [json.loads(cluster.run_publisher_command(*arguments, *options).stdout)
               for options in (["--publish-id=x"], ["--publish-id=x"], [])]
    assert [(result["revision"], result.get("already_applied")) for result in results] == [
        (2, False), (2, True), (2, None)]
    assert "another change" in get_refusal(cluster, "rm", "app/b", "--publish-id=x")
    assert list_names(cluster, "app") == ["b"]


def test_unknown_rule_is_a_usage_error_that_lists_the_documented_rules(cluster):
    errors = cluster.run_publisher_command("rm", "a", "--allow=all", expected_exit_code=2).stderr
    manual = (PROJECT_ROOT / "docs/guards.md").read_text()
    assert sorted(re.search("the rules are ([a-z, -]+)", errors)[1].split(", ")) == sorted(
        re.findall(r"^\| `([a-z-]+)` \|", manual, flags=re.M))


def test_log_has_the_operations_of_a_revision_whose_description_is_truncated(cluster):
    names = [f"{index:03}; remove " + "x" * 200 for index in range(400)]
    cluster.publish(dict.fromkeys(names, ""), "app")
    cluster.run_publisher_command("cp", "app", "copy", "--revision=1")
    cluster.run_publisher_command("publish", *(f"--remove=app/{name}" for name in names), "--tag=t")
    log = json.loads(run_reader_command(cluster, "log", "--json").stdout)
    assert [record["operations"] for record in log[:2]] == [
        [*({"type": "remove", "path": f"/app/{name}"} for name in names),
         {"type": "set-tag", "tag": "t"}],
        [{"type": "copy", "path": "/copy", "source": "/app", "revision": 1}]]
