"""Resumed, rebased or repeated work is published once and as it was written, or is refused."""

import os

import pytest

from harness import run_zenith
from harness.browsing import describe_published_tree
from harness.fault_relay import COMMIT_REQUEST_TYPE, FaultRelay
from harness.processes import wait_until
from harness.transactions import (  # noqa: F401 (fixtures)
    EXIT_CONFLICT, RELEASE, create_work_parent, get_resume_option, keep_work, make_transaction,
    mount_release, read_published, run_command, run_transaction)
from harness.trees import write_tree


def test_rebase_ignores_attributes_that_were_set_to_their_old_values(cluster, release):
    ours = "chmod -R u+r .; touch -r etc/config etc/config; chmod 755 bin/tool"
    theirs = "echo secret >etc/config; chmod 640 etc/config bin/tool; chmod 750 etc"
    if os.geteuid() == 0:
        ours += "; chown -R 0:0 ."
        theirs += "; chown -R 100:200 etc"
    option = keep_work(cluster, release, ours)
    run_transaction(cluster, release, theirs, "--keep-modes")
    cluster.mounts[0].wait_for_revision(2)
    expected_tree = describe_published_tree(cluster, "sw/v1")
    run_transaction(cluster, release, "true", *option, "--rebase")
    tree = describe_published_tree(cluster, "sw/v1")
    assert tree.pop(b"./bin/tool")[0] & 0o777 == 0o755
    del expected_tree[b"./bin/tool"]
    assert tree == expected_tree


def force_rebase_after_expiry(cluster, release, option):
    """Returns the refusal of the attempt without --force."""
    cluster.run_publisher_command("gc", "--keep=0")
    cluster.mounts[0].wait_for_revision(cluster.origin.get_revision())
    errors = run_transaction(cluster, release, "true", *option, expected_exit_code=1).stderr
    run_transaction(cluster, release, "true", *option, "--force")
    return errors


def test_rebase_from_an_expired_revision_needs_force_to_overwrite_a_mode(cluster, release):
    option = [*keep_work(cluster, release, "chmod -R u+r .; echo 1 >new"), "--rebase"]
    run_transaction(cluster, release, "chmod 755 bin/tool")
    assert 'replace "/sw/v1/bin/tool", which' in force_rebase_after_expiry(cluster, release, option)
    assert read_published(cluster, "new") == "1\n"


@pytest.mark.parametrize("has_base_revision", [False, True])
def test_rebase_on_a_lagging_mount_does_not_move_backwards(cluster, release, has_base_revision):
    replica = cluster.start_replica()
    replica.wait_for_revision(1)
    mount = cluster.start_mount("--switch=manual")
    if not has_base_revision:
        replica.stop()
    cluster.publish({"obsolete": "1"}, "sw/v1", "--overlay")
    cluster.mounts[0].wait_for_revision(2)
    option = [*keep_work(cluster, release, "rm obsolete"), "--rebase"]
    if has_base_revision:
        wait_until(lambda: mount.get_status()["adopted_revision"] == 2)
        replica.stop()
    cluster.publish({"file": "1"}, "unrelated")
    result = run_transaction(cluster, mount.path / "sw/v1", "true", *option,
                             expected_exit_code=0 if has_base_revision else 1)
    if not has_base_revision:
        assert "lags at revision 1" in result.stderr
        run_transaction(cluster, release, "true", *option)
    assert b"./obsolete" not in describe_published_tree(cluster, "sw/v1")


@pytest.mark.parametrize("event", ["expiry", "other key"])
def test_committed_work_does_not_undo_its_rollback(cluster, tmp_path, event):
    cluster.start_origin(replica_count=1)
    cluster.publish(RELEASE, "sw/v1", "--tag=base")
    release = cluster.start_mount(sources=[cluster.origin]).path / "sw/v1"
    cluster.replicas[0].stop()
    errors = run_transaction(cluster, release, "echo withdrawn >etc/config", "--confirm-timeout=1s",
                             expected_exit_code=3).stderr
    cluster.replicas[0].start()
    cluster.run_publisher_command("rollback", "1", "--path=sw/v1")
    if event == "expiry":
        cluster.run_publisher_command("gc", "--keep=0")
        cluster.origin.restart()
    else:
        run_zenith("key", "generate", cluster.keys / "other.key")
        run_zenith("key", "add", cluster.origin.url, cluster.keys / "other.pub",
                   "--publisher=other", "--prefix=/", "--key", cluster.keys / "root.key")
        cluster.publisher_key = cluster.keys / "other.key"
    resume = make_transaction(cluster, release, *get_resume_option(errors))
    for options in ([], ["--rebase"], ["--force"], ["--publish-id=new"]):
        errors = run_command([*resume, *options, "--", "true"], expected_exit_code=1).stderr
        assert "may be committed already" in errors
    assert read_published(cluster, "etc/config") == "config\n"
    run_command([*resume, "--force", "--publish-id=new", "--", "true"])
    assert read_published(cluster, "etc/config") == "withdrawn\n"


@pytest.mark.parametrize("script", ["rm -r later", "echo tool >bin/tool", "chmod 755 ."])
def test_used_publish_id_is_refused_for_undoing_a_later_change(cluster, release, script):
    first_script = "rm -rf share; echo 1 >etc/config"
    run_transaction(cluster, release, first_script, "--publish-id=cleanup")
    run_transaction(cluster, release, "mkdir later; echo 2 | tee bin/tool etc/config; chmod 775 .")
    cluster.mounts[0].wait_for_revision(3)
    run_transaction(cluster, release, first_script, "--publish-id=cleanup")
    errors = run_transaction(cluster, release, script, "--publish-id=cleanup",
                             expected_exit_code=1).stderr
    assert "use a new --publish-id" in errors and cluster.origin.get_revision() == 3
    run_transaction(cluster, release, "true", *get_resume_option(errors))
    assert cluster.origin.get_revision() == 4


def test_rebase_does_not_change_the_content_of_a_hard_link(cluster, release):
    option = keep_work(cluster, release, "cp -al bin saved; ln etc/config alias")
    cluster.mounts[0].wait_for_revision(
        cluster.publish({"bin/tool": "next\n"}, "sw/v1", "--overlay")["revision"])
    errors = run_transaction(cluster, release, "true", *option, "--rebase", "--force",
                             expected_exit_code=1).stderr
    assert 'hard links to "/sw/v1/bin/tool", which' in errors
    run_transaction(cluster, release, "rm -r saved; cp -a bin saved; exit 9", *option,
                    expected_exit_code=1)
    run_transaction(cluster, release, "true", *option, "--rebase")
    assert read_published(cluster, "saved/tool", "bin/tool", "alias") == "tool\nnext\nconfig\n"


@pytest.mark.parametrize("edit", ["sed -i s/tool/ours/", "rm"])
def test_hard_link_whose_source_is_gone_is_not_taken_for_a_rename(cluster, release, edit):
    option = [*keep_work(cluster, release, f"cp -al bin saved; {edit} bin/tool"), "--rebase"]
    run_transaction(cluster, release, "exit 9", *option, expected_exit_code=1)
    cluster.mounts[0].wait_for_revision(
        cluster.publish({"bin/tool": "next\n"}, "sw/v1", "--overlay")["revision"])
    result = run_transaction(cluster, release, "true", *option, expected_exit_code=1)
    assert 'hard links to "/sw/v1/bin/tool"' in result.stderr


def test_rebase_of_a_hard_link_from_an_expired_revision_needs_force(cluster, release):
    option = [*keep_work(cluster, release, "ln bin/tool alias"), "--rebase"]
    cluster.publish({"bin/tool": "next\n"}, "sw/v1", "--overlay")
    assert "hard links to" in force_rebase_after_expiry(cluster, release, option)
    assert read_published(cluster, "alias") == "next\n"


@pytest.mark.parametrize("is_in_base", [False, True])
def test_further_source_from_before_a_purge_needs_force(cluster, release, tmp_path, is_in_base):
    secret = {"token": "ExampleSecret\n", "tool": "1"}
    if is_in_base:
        cluster.mounts[0].wait_for_revision(cluster.publish(secret, "arm")["revision"])
    source = write_tree(tmp_path / "source", secret)
    option = [*keep_work(cluster, release, "echo 1 >new"), f"--add=copy={source}"]
    if not is_in_base:
        cluster.publish(secret, "arm")
    cluster.run_publisher_command("purge", "arm/token")
    cluster.mounts[0].wait_for_revision(cluster.origin.get_revision())
    run_transaction(cluster, release, "true", *option, expected_exit_code=EXIT_CONFLICT)
    result = run_transaction(cluster, release, "true", *option, "--rebase", expected_exit_code=1)
    assert "a source of --add may hold files that were purged" in result.stderr
    (source / "token").unlink()
    run_transaction(cluster, release, "true", *option, "--rebase", "--force")
    assert read_published(cluster, "new", "../../copy/tool") == "1\n1"


def test_committed_work_with_a_further_source_is_confirmed_after_a_purge(
    cluster, release, tmp_path
):
    option = keep_work(cluster, release, "echo 1 >new")
    option.append(f"--add=module={write_tree(tmp_path / 'source', {'file': 'module'})}")

    def lose_reply(forward):
        forward().read()
        raise OSError("the reply is lost")

    with FaultRelay(cluster.origin.port) as relay:
        relay.intercept_once(COMMIT_REQUEST_TYPE, lose_reply)
        command = make_transaction(cluster, release, *option, "--retry-timeout=0", "--", "true")
        command[2] = relay.url
        assert "may or may not" in run_command(command, expected_exit_code=1).stderr
    wait_until(lambda: cluster.origin.get_revision() == 2)
    cluster.publish({"token": "ExampleSecret\n", "tool": "7"}, "other")
    cluster.run_publisher_command("purge", "other/token")
    assert "revision 2 confirmed" in run_command(
        make_transaction(cluster, release, *option, "--", "true")).stdout
