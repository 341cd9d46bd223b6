"""`zenith rm`, `cp`, `tag` and `rollback`."""

import json
import os
import subprocess
from pathlib import Path

import pytest

from harness.browsing import run_reader_command
from harness.keys import generate_key
from harness.processes import ZENITH_BINARY
from harness.repositories import list_objects


@pytest.fixture
def repository(cluster):
    """Revision 1 has /app/file with "one", and revision 2 has it with "two"."""
    cluster.start_origin()
    cluster.publish({"file": "one", "link": Path("file")}, "/app")
    cluster.publish({"file": "two", "link": Path("file")}, "/app")
    return cluster


def run_reader(cluster, command, *arguments):
    return run_reader_command(cluster, command, *arguments).stdout


def commit(cluster, *arguments):
    return json.loads(cluster.run_publisher_command(*arguments, "--json").stdout)["revision"]


def get_refusal(cluster, *arguments):
    """Returns the error message of a command that must fail and change nothing."""
    revision = cluster.origin.get_revision()
    result = cluster.run_publisher_command(*arguments, expected_exit_code=1)
    assert cluster.origin.get_revision() == revision
    return result.stderr


def list_tags(cluster):
    tags = json.loads(run_reader(cluster, "tag", "--json"))
    return {tag["name"]: tag["revision"] for tag in tags}


@pytest.mark.sanitizers
def test_rm_removes_all_paths_or_none(repository):
    assert "absent" in get_refusal(repository, "rm", "/app/file", "/app/absent")
    assert commit(repository, "rm", "app//file", "/app/link/", "./app/file") == 3
    assert run_reader(repository, "ls", "/app") == ""


def test_rm_of_many_paths_stores_no_intermediate_catalogs(repository):
    repository.publish({str(index): str(index) for index in range(3000)}, "/large")
    object_count = len(list_objects(repository.origin.directory))
    commit(repository, "rm", *(f"/large/{index}" for index in range(0, 3000, 10)))
    assert len(list_objects(repository.origin.directory)) - object_count < 30
    names = run_reader(repository, "ls", "/large").split()
    assert names == sorted(str(index) for index in range(3000) if index % 10 != 0)


@pytest.mark.parametrize("path", ["/", "", "."])
def test_rm_of_the_whole_tree_needs_force(repository, path):
    assert "--allow remove-root" in get_refusal(repository, "rm", path)
    commit(repository, "rm", path, "--force")
    assert run_reader(repository, "ls", "/") == ""


def test_dry_run_changes_nothing(repository):
    for arguments in (["rm", "/app"], ["cp", "/app", "/b"], ["tag", "v1"], ["rollback", "1"]):
        assert commit(repository, *arguments, "--dry-run") == 2
    assert repository.origin.get_revision() == 2


def test_cp_copies_from_the_current_or_an_earlier_revision(repository):
    commit(repository, "cp", "/app", "/new/parent/copy")
    commit(repository, "cp", "/app/file", "/old", "--revision", "1")
    commit(repository, "cp", "/", "/app/snapshot")
    assert run_reader(repository, "cat", "/new/parent/copy/link") == "two"
    assert run_reader(repository, "cat", "/app/snapshot/old") == "one"


def test_cp_refuses_what_would_lose_data(repository):
    assert "--allow overwrite" in get_refusal(repository, "cp", "/app/file", "/app")
    assert "does not exist" in get_refusal(repository, "cp", "/absent", "/b")
    assert "link" in get_refusal(repository, "cp", "/app", "/app/link/below")
    assert ".." in get_refusal(repository, "cp", "/app", "/app/../b")
    commit(repository, "cp", "/app/file", "/app", "--force")
    assert run_reader(repository, "cat", "/app") == "two"


def test_cp_stores_the_same_few_bytes_whatever_the_subtree_size(repository):
    repository.publish({f"file{i}": str(i) for i in range(2000)}, "/level0")
    for level in range(1, 21):
        for name in ("a", "b"):
            commit(repository, "cp", f"/level{level - 1}", f"/level{level}/{name}")
    assert run_reader(repository, "cat", "/level20/" + "a/b/" * 10 + "file1999") == "1999"
    objects = (repository.origin.directory / "objects").glob("*/*")
    assert sum(path.stat().st_size for path in objects) < 1 << 20


def test_tags_are_created_moved_and_removed(repository):
    commit(repository, "tag", "current")
    commit(repository, "tag", "stable", "1")
    commit(repository, "tag", "alias", "stable")
    assert list_tags(repository) == {"current": 2, "stable": 1, "alias": 1}
    assert "--move-tag" in get_refusal(repository, "tag", "stable", "2")
    assert "99" in get_refusal(repository, "tag", "future", "99")
    assert "42" in get_refusal(repository, "tag", "42")
    assert "absent" in get_refusal(repository, "tag", "--delete", "absent")
    commit(repository, "tag", "stable", "2", "--force")
    commit(repository, "tag", "--delete", "alias")
    assert list_tags(repository) == {"current": 2, "stable": 2}


def test_rollback_is_a_higher_revision_with_old_content(repository):
    repository.publish({"file": "other"}, "/other", "--tag", "both")
    assert commit(repository, "rollback", "1", "--path", "/app") == 4
    assert run_reader(repository, "cat", "/app/file") == "one"
    assert run_reader(repository, "cat", "/other/file") == "other"
    assert commit(repository, "rollback", "0", "--force") == 5
    assert run_reader(repository, "ls", "/") == ""
    assert commit(repository, "rollback", "both") == 6
    assert run_reader(repository, "cat", "/app/file") == "two"
    assert "nonsense" in get_refusal(repository, "rollback", "nonsense")


def test_recursive_option_is_accepted(repository):
    repository.run_publisher_command("cp", "-r", "/app", "/copy")
    repository.run_publisher_command("rm", "-rf", "/app")
    assert run_reader(repository, "ls") == "copy\n"


@pytest.mark.parametrize("name", ["[old]", "[old,new]", "[]", "++"])
def test_rm_removes_exactly_the_named_entry(cluster, name):
    cluster.start_origin()
    cluster.publish({"old": "", "new": "", "other": "", name: ""}, "/")
    cluster.run_publisher_command("rm", "other", name)
    assert run_reader(cluster, "ls").split() == ["new", "old"]


def test_empty_option_value_does_not_take_the_next_argument(repository):
    repository.run_publisher_command("rm", "--message=", "/app/link", "/app/file")
    assert run_reader(repository, "ls", "/app") == ""


def open_unwritable_output(kind):
    if kind == "full disk":
        return open("/dev/full", "wb")
    read_descriptor, write_descriptor = os.pipe()
    os.close(read_descriptor)
    return open(write_descriptor, "wb")


@pytest.mark.sanitizers
@pytest.mark.parametrize("kind", ["full disk", "closed pipe"])
def test_unwritable_output_does_not_hide_a_change(repository, kind):
    url, key = repository.origin.url, ["--key", repository.publisher_key]
    root_key = ["--key", repository.keys / "root.key"]

    def get_exit_code(*arguments, has_writable_stderr=False):
        with open_unwritable_output(kind) as output:
            stderr = subprocess.PIPE if has_writable_stderr else output
            result = subprocess.run([ZENITH_BINARY, *arguments], stdout=output, stderr=stderr)
        assert not has_writable_stderr or b"cannot write to standard output" in result.stderr
        return result.returncode

    # This result is larger than the buffer of standard output.
    tags = [f"--tag=v{index:0200}" for index in range(100)]
    commands = [
        ["publish", url, "--symlink", "latest=app", "--json", *tags, *key],
        ["cp", url, "/app", "/copy", *key],
        ["rm", url, "/copy", *key],
        ["tag", url, "stable", *key],
        ["rollback", url, "1", "--path", "/app", *key],
        ["key", "add", url, generate_key(repository, "new")[1], "--signing", *root_key],
        ["gc", url, "--keep", "0", *key],
        ["purge", url, "/app/file", *key],
    ]
    for index, command in enumerate(commands):
        assert get_exit_code(*command, has_writable_stderr=index % 2 == 1) == 0, command
        assert repository.origin.get_revision() == index + 3
    # The output is the only result of these.
    assert get_exit_code("rm", url, "/latest", "--dry-run", *key) != 0
    assert get_exit_code("tag", url, "--trust", repository.trust_key) != 0
