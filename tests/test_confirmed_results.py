"""A changing command exits with 0 only once the revision on which its result rests is confirmed."""

import contextlib
import json
import re

import pytest

from harness import Cluster, run_zenith, write_tree
from harness.cvmfs_repository import CvmfsRepository
from harness.keys import generate_key
from harness.replication import EXIT_UNCONFIRMED, pause
from harness.transactions import create_work_parent  # noqa: F401 (a fixture)
from test_publish_registry import serve_registry

SHORT_TIMEOUT_OPTION = "--confirm-timeout=100ms"
# By command, the arguments after the origin's URL. A second run repeats each without a publish id.
CHANGES = [
    ("cp", ["app", "copy", "--allow=overwrite"]),
    ("expire", ["app", "--keep-last=1", "--sort-by=name"]),
    ("gc", ["--keep=0"]),
    ("gc", []),
    ("import-cvmfs", ["{cvmfs_url}", "--cvmfs-key={cvmfs_key}", "--path=old", "--tags"]),
    ("key add", ["{new_key}", "--publisher=bob", "--prefix=/"]),
    ("key revoke", ["alice"]),
    ("key rotate", ["alice", "{new_key}"]),
    ("publish", ["--symlink=latest=app/v2"]),
    ("publish", ["{image}", "--path=image", "--if-changed"]),
    ("purge", ["--content={secret}"]),
    ("repack", ["app"]),
    ("replicas change", ["--add=http://replica.example:8000"]),
    ("rm", ["app/v1", "--allow=missing-path"]),
    ("rollback", ["1", "--force"]),
    ("tag", ["stable", "1"]),
    ("transaction", ["{mount}/app/v2", "--", "true"]),
    ("upgrade-format", ["--yes"]),
]
COMMANDS_WITHOUT_REVISION = {"profile delete"}


def list_changing_commands(words=()):
    """Yields the commands that sign requests to an origin."""
    text = run_zenith(*words, "--help").stdout
    if "--allow-unverified-origin" in text:
        yield " ".join(words)
    for name in re.findall(r"^  (\S+)", text.partition("\nSubcommands:\n")[2], flags=re.M):
        yield from list_changing_commands([*words, name])


def test_every_changing_command_is_covered():
    covered_commands = {command for command, _ in CHANGES} | COMMANDS_WITHOUT_REVISION
    assert set(list_changing_commands()) == covered_commands


@pytest.fixture
def cluster(tmp_path):
    """Has format 1, the releases app/v1 and app/v2, and the publisher alice."""
    with contextlib.closing(Cluster(tmp_path / "cluster", "--format-version=1")) as created:
        created.start_origin(replica_count=1)
        created.publish({"v1/secret": "secret", "v2/tool": "tool"}, "app")
        run_command(created, "key add", generate_key(created, "alice")[1], "--publisher=alice",
                    "--prefix=/")
        yield created


def run_command(cluster, command, *arguments, **options):
    key = cluster.keys / "root.key" if " " in command else cluster.publisher_key
    return run_zenith(*command.split(), cluster.origin.url, "--key", key, *arguments, **options)


@pytest.mark.parametrize("command, arguments", CHANGES, ids=[name for name, _ in CHANGES])
def test_command_without_replicas_never_exits_with_0(cluster, tmp_path, monkeypatch, command,
                                                     arguments):
    with contextlib.ExitStack() as stack:
        old = stack.enter_context(contextlib.closing(CvmfsRepository(tmp_path / "master.pub")))
        source = write_tree(tmp_path / "source", {"secret": "secret"})
        old.publish(source, "v1")
        values = {"cvmfs_url": old.url, "cvmfs_key": old.key_path, "secret": source / "secret",
                  "image": stack.enter_context(serve_registry(tmp_path, monkeypatch)).image,
                  "new_key": generate_key(cluster, "new")[1],
                  "mount": command == "transaction" and cluster.start_mount().path}
        arguments = [argument.format(**values) for argument in arguments]
        timeout_option = "--timeout=100ms" if command == "purge" else SHORT_TIMEOUT_OPTION
        cluster.replicas[0].stop()
        run_command(cluster, command, timeout_option, *arguments,
                    expected_exit_code=EXIT_UNCONFIRMED)
        repetition = run_command(cluster, command, timeout_option, *arguments,
                                 expected_exit_code=None)
    # A key change that is in the list already is refused.
    assert repetition.returncode in ((1, 3) if " " in command else (3,)), repetition.stderr


def remove_absent_path(cluster, *options, **run_options):
    result = run_command(cluster, "rm", "absent", "--allow=missing-path", "--json", *options,
                         **run_options)
    return json.loads(result.stdout)["confirmed"]


def test_unchanged_result_needs_replicas_that_answer_now(cluster):
    """Otherwise a successor may have confirmed a revision in which the path exists."""
    with pause(cluster.replicas[0]):
        assert not remove_absent_path(cluster, SHORT_TIMEOUT_OPTION,
                                      expected_exit_code=EXIT_UNCONFIRMED)
        assert not remove_absent_path(cluster, "--dry-run")
    assert remove_absent_path(cluster, "--confirm-timeout=10m")
    assert cluster.origin.get_revision() == 2


@pytest.mark.parametrize("old_binary", ["0.5.0"], indirect=True)
def test_unchanged_result_is_confirmed_by_a_released_origin(cluster, old_binary):
    cluster.origin.binary = old_binary
    cluster.origin.restart()
    assert remove_absent_path(cluster, "--confirm-timeout=10m")
    cluster.replicas[0].stop()
    run_command(cluster, "tag", "new", SHORT_TIMEOUT_OPTION, expected_exit_code=EXIT_UNCONFIRMED)
    assert not remove_absent_path(cluster, SHORT_TIMEOUT_OPTION,
                                  expected_exit_code=EXIT_UNCONFIRMED)
