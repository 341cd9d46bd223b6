"""A transaction discloses nothing that its user has excluded or kept private."""

import os

import pytest

from harness.browsing import describe_published_tree
from harness.transactions import (  # noqa: F401 (fixtures)
    create_work_parent, get_resume_option, keep_work, mount_release, read_published,
    run_transaction)


@pytest.mark.parametrize("pattern", ["/sw/v1/token", "v1/token"])
def test_exclude_pattern_that_starts_above_the_directory_leaks_nothing(cluster, release, pattern):
    errors = run_transaction(cluster, release, "touch token kept", f"--exclude={pattern}",
                             expected_exit_code=1).stderr
    assert f'--exclude "{pattern}" matches nothing' in errors
    assert cluster.origin.get_revision() == 1
    run_transaction(cluster, release, "true", *get_resume_option(errors), "--exclude=/token")
    tree = describe_published_tree(cluster, "sw/v1")
    assert b"./kept" in tree and b"./token" not in tree


def rebase_rewritten_file(cluster, release, first_script, concurrent_script):
    """Returns the mode, owner and group of etc/config after a rewrite and a rebase."""
    run_transaction(cluster, release, first_script, "--keep-modes")
    cluster.mounts[0].wait_for_revision(2)
    option = keep_work(cluster, release, "echo secret >etc/config")
    run_transaction(cluster, release, concurrent_script, "--keep-modes")
    cluster.mounts[0].wait_for_revision(3)
    run_transaction(cluster, release, "true", *option, "--rebase", "--keep-modes")
    assert read_published(cluster, "etc/config") == "secret\n"
    return describe_published_tree(cluster, "sw/v1")[b"./etc/config"][:3]


@pytest.mark.parametrize("old_mode, new_mode", [("600", "644"), ("664", "600")])
def test_rebase_does_not_widen_the_mode_of_a_rewritten_file(cluster, release, old_mode, new_mode):
    scripts = [f"chmod {mode} etc/config" for mode in (old_mode, new_mode)]
    assert rebase_rewritten_file(cluster, release, *scripts)[0] == 0o100600


@pytest.mark.parametrize("old_mode, expected_mode", [("644", 0o100755), ("640", 0o100750)])
def test_rebase_keeps_a_new_execute_bit_for_readers(cluster, release, old_mode, expected_mode):
    scripts = [f"touch etc/new; chmod {old_mode} etc/config", "chmod 755 etc/config"]
    assert rebase_rewritten_file(cluster, release, *scripts)[0] == expected_mode


@pytest.mark.parametrize("mode, command", [(0o4755, "true"), (0o2755, "chmod 2755 etc/config")])
def test_rebase_drops_no_new_set_id_bit_silently(cluster, release, mode, command):
    options = [*keep_work(cluster, release, "echo new >etc/config"), "--rebase", "--keep-modes"]
    run_transaction(cluster, release, f"chmod {mode:o} etc/config", "--keep-modes")
    cluster.mounts[0].wait_for_revision(2)
    errors = run_transaction(cluster, release, "true", *options, expected_exit_code=1).stderr
    assert "would drop the set-ID or sticky bit" in errors and "etc/config" in errors
    assert cluster.origin.get_revision() == 2
    run_transaction(cluster, release, command, *options, "--allow=rebase-overwrite")
    assert read_published(cluster, "etc/config") == "new\n"
    expected_mode = 0o100000 | (0o755 if command == "true" else mode)
    assert describe_published_tree(cluster, "sw/v1")[b"./etc/config"][0] == expected_mode


@pytest.mark.skipif(os.geteuid() != 0, reason="needs root to change owners")
def test_rebase_keeps_the_owner_of_a_rewritten_private_file(cluster, release):
    scripts = ["chmod 640 etc/config; chown 2001:3001 etc/config", "chown 2002:3002 etc/config"]
    assert rebase_rewritten_file(cluster, release, *scripts) == (0o100640, 2001, 3001)


def test_rebase_from_an_expired_revision_does_not_widen_a_mode(cluster, release):
    run_transaction(cluster, release, "chmod 600 etc/config", "--keep-modes")
    cluster.mounts[0].wait_for_revision(2)
    option = keep_work(cluster, release, "echo secret >etc/config")
    run_transaction(cluster, release, "chmod 644 etc/config")
    cluster.run_publisher_command("gc", "--keep=0")
    cluster.mounts[0].wait_for_revision(cluster.origin.get_revision())
    run_transaction(cluster, release, "true", *option, "--rebase", "--keep-modes")
    assert describe_published_tree(cluster, "sw/v1")[b"./etc/config"][0] == 0o100600


@pytest.mark.skipif(os.geteuid() != 0, reason="needs root to change owners")
@pytest.mark.parametrize("new_owner", ["2002:3001", "2001:3002"])
def test_rebase_from_an_expired_revision_needs_force_for_another_owner(cluster, release, new_owner):
    restore_script = "chown 2001:3001 etc/config"
    run_transaction(cluster, release, f"chmod 640 etc/config; {restore_script}", "--keep-modes")
    cluster.mounts[0].wait_for_revision(2)
    options = [*keep_work(cluster, release, "echo secret >etc/config"), "--rebase", "--keep-modes"]
    run_transaction(cluster, release, f"chown {new_owner} etc/config", "--keep-modes")
    cluster.run_publisher_command("gc", "--keep=0")
    cluster.mounts[0].wait_for_revision(cluster.origin.get_revision())
    errors = run_transaction(cluster, release, "true", *options, expected_exit_code=1).stderr
    assert 'private content of "/sw/v1/etc/config"' in errors
    assert read_published(cluster, "etc/config") == "config\n"
    run_transaction(cluster, release, restore_script, *options, "--force")
    assert read_published(cluster, "etc/config") == "secret\n"
    assert describe_published_tree(cluster, "sw/v1")[b"./etc/config"][:3] == (0o100640, 2001, 3001)
