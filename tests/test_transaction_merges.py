"""A transaction's revision holds exactly its own change, and never mixes two builds."""

import contextlib
import os
import sys
import time

import pytest

from harness import Cluster, run_zenith
from harness.browsing import describe_published_tree, run_reader_command
from harness.processes import wait_until
from harness.transactions import (  # noqa: F401 (fixtures)
    EXIT_CONFLICT, RELEASE, create_work_parent, get_resume_option, keep_work, make_command,
    make_transaction, mount_release, read_published, run_command, run_transaction,
    start_transaction)
from harness.trees import write_tree

needs_root = pytest.mark.skipif(os.geteuid() != 0, reason="needs root to change owners")
NEXT_BUILD = {**RELEASE, "lib/large": "next\n"}
REINSTALL = "rm -r lib; mkdir lib; echo next >lib/large"
# The description of a revision with these options has no room for later operations.
MANY_LINKS = [f"--symlink=links/{index:040}=/dev/null" for index in range(20)]
MANY_DIRECTORIES = "mkdir -p $(seq -f a%g 100)"


def list_published(cluster, path):
    return run_reader_command(cluster, "ls", path).stdout.split()


def run_team_transaction(cluster, tmp_path, script, *options):
    """Runs `script` in the root, with a key for /sw/v1/share and /modules/team."""
    run_zenith("key", "generate", cluster.keys / "team.key")
    run_zenith("key", "add", cluster.origin.url, cluster.keys / "team.pub", "--publisher=team",
               "--prefix=/sw/v1/share", "--prefix=/modules/team", "--key",
               cluster.publisher_key.with_name("root.key"))
    root = cluster.mounts[0].path
    run_zenith("transaction", cluster.origin.url, root, "--key", cluster.keys / "team.key",
               *options, "--", *make_command(root, script))


def replace_release(cluster, release, next_build, method):
    run_edit = cluster.run_publisher_command
    if method == "publish":
        cluster.publish(NEXT_BUILD, "sw/v1")
    elif method == "publish parent":
        cluster.publish({f"v1/{name}": content for name, content in NEXT_BUILD.items()}, "sw")
    elif method == "rm, overlay":
        run_edit("rm", "sw/v1")
        cluster.publish(NEXT_BUILD, "sw/v1", "--overlay")
    elif method == "cp":
        cluster.publish(NEXT_BUILD, "staging")
        run_edit("cp", "staging", "sw/v1", "--force")
    elif method == "rollback":
        run_edit("rollback", "2", "--path=sw/v1")
    elif method == "transaction with --remove":
        cluster.publish({"file": "1"}, "obsolete")
        run_transaction(cluster, release, REINSTALL, "--remove=obsolete")
    elif method == "two transactions":
        run_transaction(cluster, release, "rm -r lib")
        run_transaction(cluster, release, "mkdir lib; echo next >lib/large")
    elif method == "long transaction":
        run_transaction(cluster, release, MANY_DIRECTORIES)
        run_transaction(cluster, release, f"rmdir a*; {MANY_DIRECTORIES}; {REINSTALL}")
    elif method == "long publish":
        run_edit("publish", *MANY_LINKS, f"--add=sw/v1={next_build}")
    else:
        assert method == "expired publish"
        cluster.publish(NEXT_BUILD, "sw/v1")
        for name in ("first", "second"):
            cluster.publish({"file": "1"}, name)
        run_edit("gc", "--keep=0")
        assert "publish /sw/v1\n" not in run_reader_command(cluster, "log").stdout


@pytest.mark.parametrize(
    "method",
    ["publish", "publish parent", "rm, overlay", "cp", "rollback", "transaction with --remove",
     "two transactions", "long transaction", "long publish", "expired publish"],
)
def test_work_in_a_replaced_release_is_a_conflict(cluster, release, tmp_path, method):
    cluster.publish(NEXT_BUILD, "sw/v1")
    cluster.publish(RELEASE, "sw/v1", "--tag=base")
    option = keep_work(cluster, release, "cp lib/large lib/plugin")
    replace_release(cluster, release, write_tree(tmp_path / "next", NEXT_BUILD), method)
    cluster.mounts[0].wait_for_revision(cluster.origin.get_revision())
    run_transaction(cluster, release, "true", *option, expected_exit_code=EXIT_CONFLICT)
    assert "plugin" not in list_published(cluster, "sw/v1/lib")


@pytest.mark.parametrize("subdirectory", [".", "plugins"])
@pytest.mark.parametrize(
    "theirs",
    ["rm -r ./*; mkdir lib64; echo 2 >lib64/large",
     'cp -a . "$TMPDIR/copy"; rm -r ./*; cp -a "$TMPDIR"/copy/* .; echo 2 >lib/large',
     "find . -type f -delete; echo 2 >lib/large"],
)
def test_work_in_a_reinstalled_release_is_a_conflict(cluster, release, subdirectory, theirs):
    option = keep_work(cluster, release / subdirectory, "echo 1 >plugin")
    run_transaction(cluster, release, theirs, "--force")
    run_transaction(cluster, release / subdirectory, "true", *option,
                    expected_exit_code=EXIT_CONFLICT)


@pytest.mark.parametrize("name", ["LICENSE", ".version", ".metadata/version"])
def test_unchanged_top_entry_does_not_hide_a_reinstallation(cluster, release, name):
    run_transaction(cluster, release, f"mkdir .metadata; echo 1 >{name}")
    option = keep_work(cluster, release, "mkdir plugins; echo 1 >plugins/plugin")
    run_transaction(cluster, release, "echo 2 >lib/large; echo 2 >bin/tool")
    run_transaction(cluster, release, "true", *option, "--dry-run")
    run_transaction(cluster, release,
                    'cp -a . "$TMPDIR/copy"; rm -r ./*; cp -a "$TMPDIR"/copy/* .')
    run_transaction(cluster, release, "true", *option, expected_exit_code=EXIT_CONFLICT)


def publish_for_transaction(cluster, release, files):
    """Publishes `files` beside `release`, and returns their mounted directory."""
    cluster.mounts[0].wait_for_revision(cluster.publish(files, "sw/app")["revision"])
    return release.parent / "app"


@pytest.mark.parametrize("is_plugin_first", [False, True])
@pytest.mark.parametrize(
    "names, removal",
    [(["lib/core", "share/data"], "find . -type f -delete"), (["lib/core", "share/data"], "true"),
     (["core", "data", ".hidden"], "rm ./*"), (["Core/core", "Data/data"], "rm -r ./*"),
     (["Core/core.so", "data"], "true")],
)
def test_identical_file_does_not_hide_a_reinstallation(
    cluster, release, names, removal, is_plugin_first
):
    directory = publish_for_transaction(cluster, release, dict.fromkeys(names, "1"))
    scripts = [f'cp -a . "$TMPDIR/copy"; {removal}; cp -a "$TMPDIR"/copy/* .; echo 2 >{names[0]}',
               f"cp {names[0]} plugin"]
    options = [keep_work(cluster, directory, script) for script in scripts]
    first, second = reversed(options) if is_plugin_first else options
    run_transaction(cluster, directory, "true", *first)
    run_transaction(cluster, directory, "true", *second, expected_exit_code=EXIT_CONFLICT)
    run_transaction(cluster, directory, "true", *second, "--rebase")


def test_overlay_of_a_whole_build_without_standard_names_is_a_conflict(cluster, release):
    directory = publish_for_transaction(cluster, release, {"Core/core.so": "1", "data": "1"})
    option = keep_work(cluster, directory, "cp Core/core.so plugin")
    cluster.publish({"Core/core.so": "2"}, "sw/app", "--overlay")
    run_transaction(cluster, directory, "true", *option, "--dry-run")
    cluster.publish({"data": "2"}, "sw/app", "--overlay")
    run_transaction(cluster, directory, "true", *option, expected_exit_code=EXIT_CONFLICT)


@pytest.mark.parametrize(
    "names, theirs",
    [(["1.lua", "2.lua"], "sed -i s/1/2/ ./*"),
     (["1.lua", "2.lua"], "for name in *; do rm $name; echo 2 >$name; done"),
     (["monday/core.so", "tuesday/core.so"], "rm -r ./*; mkdir friday; echo 2 >friday/core.so"),
     (["monday/x86/lib/core", "hook.so"], "rm -r monday; echo 2 >hook.so"),
     ([f"{index}/lib/{name}" for index in range(300) for name in "ab"], "echo 2 | tee */lib/*"),
     (["v1/core.so", "v1/data"], "rm v1/*; echo 2 | tee v1/core.so v1/data"),
     (["v1/lib/core.so", "v2/lib/core.so"], "echo 2 | tee */lib/core.so")],
)
def test_shared_directory_is_not_taken_for_a_reinstalled_release(cluster, release, names, theirs):
    directory = publish_for_transaction(cluster, release, dict.fromkeys(names, "1"))
    option = keep_work(cluster, directory, "echo 1 >added")
    run_transaction(cluster, directory, theirs, "--force")
    run_transaction(cluster, directory, "true", *option)
    assert "added" in list_published(cluster, "sw/app")


@pytest.mark.parametrize("removal", ["rm -rf bin lib", "true"])
def test_installation_can_be_repeated_with_its_publish_id(cluster, release, removal):
    arguments = cluster, release.parent / "v2"
    script = f"{removal}; mkdir -p bin lib; echo 1 >bin/tool; echo 1 >lib/core"
    for _ in range(2):
        run_transaction(*arguments, script, "--publish-id=build")
    errors = run_transaction(*arguments, script.replace("1", "2"), "--publish-id=build",
                             expected_exit_code=1).stderr
    assert "has other content" in errors and cluster.origin.get_revision() == 2


def test_many_reinstallations_can_be_repeated_with_their_publish_id(cluster, release):
    files = {f"{index:0100}/lib/{name}": "1" for index in range(10) for name in "ab"}
    arguments = (cluster, publish_for_transaction(cluster, release, files),
                 "mkdir -p new/lib; echo 2 | tee 0*/lib/* new/lib/a new/lib/b",
                 "--publish-id=build")
    for _ in range(2):
        run_transaction(*arguments, "--tag=first")
    errors = run_transaction(*arguments, "--tag=other", expected_exit_code=1).stderr
    assert "names another change" in errors


def test_new_release_is_not_merged_into_a_published_one(cluster, release):
    option = keep_work(cluster, release.parent / "v2", "echo 1 >ours")
    cluster.publish({"theirs": "2"}, "sw/v2")
    run_transaction(cluster, release.parent / "v2", "true", *option,
                    expected_exit_code=EXIT_CONFLICT)


@pytest.mark.parametrize(
    "theirs, expected_names",
    [
        ("rm lib/*; echo 2 >lib/other", ["other", "plugin"]),
        (f"rmdir a*; {MANY_DIRECTORIES}; echo 2 >lib/other", ["large", "link", "other", "plugin"]),
    ],
)
def test_changes_of_other_names_are_merged(cluster, release, theirs, expected_names):
    run_transaction(cluster, release, MANY_DIRECTORIES)
    option = keep_work(cluster, release, "echo 1 >lib/plugin")
    run_transaction(cluster, release, theirs)
    cluster.publish(NEXT_BUILD, "sw/v10", *MANY_LINKS)
    run_transaction(cluster, release, "true", *option)
    assert list_published(cluster, "sw/v1/lib") == expected_names


@pytest.mark.parametrize(
    "change", [["rm", "sw/root"], ["publish", "--symlink=sw/root=v1", "--force"]])
def test_merge_without_changes_does_not_restore_its_directory(cluster, release, change):
    """The top entry of every uploaded tree is named `root` too."""
    cluster.publish(RELEASE, "sw/root")
    with start_transaction(cluster, release.parent / "root", "true") as process:
        cluster.run_publisher_command(*change)
        errors = process.communicate("")[1]
    assert process.returncode == EXIT_CONFLICT, errors


@pytest.mark.parametrize(
    "script, removed_path",
    [("echo 1 >lib/cache", "sw/v1/lib"), ("echo 1 >new", "sw/v1"), ("echo 1 >new", "sw"),
     ("chmod +x etc/config", "sw/v1/etc/config")],
)
def test_removal_of_what_the_command_modifies_is_refused(cluster, release, script, removed_path):
    errors = run_transaction(cluster, release, script, f"--remove={removed_path}", "--force",
                             expected_exit_code=1).stderr
    assert "the same revision removes" in errors and cluster.origin.get_revision() == 1
    run_transaction(cluster, release, "true", *get_resume_option(errors))


def test_option_does_not_discard_or_miss_the_work_of_the_command(cluster, release, tmp_path):
    source = write_tree(tmp_path / "source", {"added": "2"})
    errors = run_transaction(cluster, release, "mv lib lib64", "--remove=sw/v1/lib/link",
                             expected_exit_code=1).stderr
    assert "has moved its directory" in errors
    replacement = f"--add=sw/v1/lib={source}"
    errors = run_transaction(cluster, release, "echo 1 >lib/new", replacement,
                             expected_exit_code=1).stderr
    assert "would discard" in errors
    run_transaction(cluster, release, "true", *get_resume_option(errors), replacement, "--force")
    run_transaction(cluster, release, "echo 1 >etc/new", f"--add=sw/v1/etc/new={source}/added")
    assert read_published(cluster, "lib/added", "etc/new") == "22"


def test_add_replaces_a_directory_without_written_entries(cluster, release, tmp_path):
    replacement = f"--add=sw/v1/share={write_tree(tmp_path / 'source', {'doc/index': '2'})}"
    errors = run_transaction(cluster, release, "echo 1 >>share/doc/index", replacement,
                             expected_exit_code=1).stderr
    assert "would discard" in errors
    script = "cp -al share previous; touch share/doc/lock; rm share/doc/lock"
    run_transaction(cluster, release, script, replacement)
    assert read_published(cluster, "share/doc/index") == "2"
    assert read_published(cluster, "previous/doc/index") == RELEASE["share/doc/index"]


def test_removal_beside_the_changes_is_applied(cluster, release):
    run_transaction(cluster, release, "echo 1 >lib/new; rm -r etc", "--remove=sw/v1/lib/link",
                    "--remove=sw/v1/etc")
    assert list_published(cluster, "sw/v1/lib") == ["large", "new"]


def test_dry_run_does_not_store_its_rebase(cluster, release):
    option = keep_work(cluster, release, "echo 1 >bin/tool")
    cluster.publish({"bin/tool": "hotfix\n"}, "sw/v1", "--overlay")
    preview = make_transaction(cluster, release, *option, "--rebase", "--dry-run", "--")
    assert "0 added, 1 modified" in run_command([*preview, "true"]).stdout
    assert "-- true" in run_command([*preview, "make"], expected_exit_code=2).stderr
    run_transaction(cluster, release, "true", *option, expected_exit_code=EXIT_CONFLICT)
    assert read_published(cluster, "bin/tool") == "hotfix\n"
    run_transaction(cluster, release, "true", *option, "--rebase")
    assert read_published(cluster, "bin/tool") == "1\n"


@pytest.mark.parametrize(
    "script, expected_mode, expected_names",
    [("mv -T sw/v1/share/doc modules/team", 0o755, ["index"]),
     ("touch sw/v1/share/new; chmod 775 modules/team", 0o775, [])],
)
def test_change_of_a_new_prefix_is_published(
    cluster, release, tmp_path, script, expected_mode, expected_names
):
    run_transaction(cluster, release, "echo 1 >share/kept")
    run_team_transaction(cluster, tmp_path, script)
    assert list_published(cluster, "modules/team") == expected_names
    assert describe_published_tree(cluster, "modules")[b"./team"][0] & 0o7777 == expected_mode


def test_exclude_omits_no_moved_entry(cluster, release):
    script = "mkdir new; mv lib/large new/moved.o; ln bin/tool new/link.o; echo 1 >new/built.o"
    run_transaction(cluster, release, script, "--exclude=*.o")
    assert list_published(cluster, "sw/v1/new") == ["moved.o"]
    errors = run_transaction(cluster, release, "mkdir -p build/a; mv etc/config build/a",
                             "--exclude=build", expected_exit_code=1).stderr
    assert '"/sw/v1/build", which is new, but holds published content' in errors


@pytest.mark.parametrize("edit", ["echo secret >>", "sed -i s/^/secret/ "])
def test_exclude_publishes_no_edit_in_a_moved_directory(cluster, release, edit):
    errors = run_transaction(cluster, release, f"mv share cache; {edit}cache/doc/index",
                             "--exclude=cache", expected_exit_code=1).stderr
    assert '--exclude matches "/sw/v1/cache/doc/index"' in errors
    run_transaction(cluster, release, "true", *get_resume_option(errors), "--exclude=*.o")
    assert "secret" in read_published(cluster, "cache/doc/index")


def test_exclude_publishes_no_new_content_of_a_published_entry(cluster, release):
    errors = run_transaction(cluster, release, "mv etc/config .env; echo secret >>.env",
                             "--exclude=.env", expected_exit_code=1).stderr
    assert '"/sw/v1/.env", which is new, but holds published content' in errors
    run_transaction(cluster, release, "mv share cache; touch cache/doc/token etc/token",
                    "--exclude=cache/", "--exclude=/etc")
    assert list_published(cluster, "sw/v1/cache/doc") == ["index"]
    assert list_published(cluster, "sw/v1/etc") == ["config"]


@pytest.mark.parametrize(
    "script, expected_mode",
    [("chmod 700 .", 0o700), ("chmod g+s .", 0o2750),
     ('cd /; rm -r "$0"; mkdir -m 750 "$0"; echo 2 >"$0/solver"', 0o750)],
)
def test_private_directory_stays_private(cluster, release, script, expected_mode):
    private = release.parent / "private"
    run_transaction(cluster, release.parent, "mkdir -m 750 private; echo 1 >private/solver",
                    "--keep-modes")
    errors = run_transaction(cluster, private, script, expected_exit_code=1).stderr
    assert 'other users cannot read "/sw/private"' in errors
    run_transaction(cluster, private, "true", *get_resume_option(errors), "--keep-modes")
    assert describe_published_tree(cluster, "sw")[b"./private"][0] & 0o7777 == expected_mode


def test_exclude_pattern_starts_at_the_directory_of_the_transaction(cluster, release, tmp_path):
    run_transaction(cluster, release, "chmod g+s share")
    run_transaction(cluster, release / "share/new/v2", "mkdir conf; touch conf/token conf/kept",
                    "--exclude=conf/token", "--exclude=v2")
    assert list_published(cluster, "sw/v1/share/new/v2/conf") == ["kept"]
    run_team_transaction(cluster, tmp_path, "cd modules/team; touch token kept",
                         "--exclude=modules/team/token")
    assert list_published(cluster, "modules/team") == ["kept"]


def test_exclude_pattern_with_a_local_path_is_refused(cluster, release, tmp_path):
    link = tmp_path / "link"
    link.symlink_to(release)
    for pattern in (release / "token", release.parent / "*/token", link / "token"):
        result = run_transaction(cluster, link, "echo secret >token", f"--exclude={pattern}",
                                 expected_exit_code=1)
        assert "write it as ./PATH" in result.stderr
    run_transaction(cluster, link, "touch etc/a etc/b", "--exclude=./etc/a", "--exclude=/etc/b")
    assert list_published(cluster, "sw/v1/etc") == ["config"]


def test_new_link_conflicts_with_the_removal_of_its_target(cluster, release):
    option = keep_work(cluster, release, "ln -s share/doc manual")
    cluster.run_publisher_command("rm", "sw/v1/share/doc")
    errors = run_transaction(cluster, release, "true", *option,
                             expected_exit_code=EXIT_CONFLICT).stderr
    assert 'symlink "/sw/v1/manual"' in errors


@needs_root
def test_rebase_does_not_drop_the_group_of_a_new_directory(cluster, release):
    option = keep_work(cluster, release, "install -d -m 750 -g 3000 new; echo 1 >new/solver")
    run_transaction(cluster, release, "install -d -m 750 -g 4000 new", "--keep-modes")
    option += ["--rebase", "--keep-modes"]
    errors = run_transaction(cluster, release, "true", *option, expected_exit_code=1).stderr
    assert 'replace "/sw/v1/new"' in errors
    run_transaction(cluster, release, "true", *option, "--force")
    assert describe_published_tree(cluster, "sw/v1")[b"./new"][2] == 3000


@pytest.mark.parametrize("change", ["--remove=sw/v1/share", "--add=sw/v1/share={source}"])
def test_rebase_checks_what_its_options_delete(cluster, release, tmp_path, change):
    source = write_tree(tmp_path / "source", {"doc/index": "new"})
    option = [*keep_work(cluster, release, "echo 1 >new"), "--rebase", change.format(source=source)]
    cluster.publish({"share/doc/added": "2"}, "sw/v1", "--overlay")
    errors = run_transaction(cluster, release, "true", *option, expected_exit_code=1).stderr
    assert 'replace "/sw/v1/share/doc/added"' in errors
    run_transaction(cluster, release, "true", *option, "--force")


def test_forced_rebase_drops_a_renamed_file_that_was_purged(cluster, release):
    option = [*keep_work(cluster, release, "mv etc/config etc/old; echo 1 >new"), "--rebase"]
    cluster.run_publisher_command("purge", "sw/v1/etc/config")
    errors = run_transaction(cluster, release, "true", *option, expected_exit_code=1).stderr
    assert 'would lose "/sw/v1/etc/config"' in errors and "add --allow rebase-links" in errors
    run_transaction(cluster, release, "true", *option, "--force")
    assert read_published(cluster, "new") == "1\n" and list_published(cluster, "sw/v1/etc") == []


def test_rebase_removes_copies_of_a_purged_file(cluster, release):
    script = "cp -a lib new; ln new/large link; cat lib/large >bin/tool; echo CONFIG >etc/other"
    option = keep_work(cluster, release, script)
    for path in ("lib/large", "etc/config"):
        cluster.run_publisher_command("purge", f"sw/v1/{path}")
    errors = run_transaction(cluster, release, "test ! -e link", *option, "--rebase").stderr
    assert '"/sw/v1/bin/tool", "/sw/v1/link", "/sw/v1/new/large", whose content was' in errors
    names = [list_published(cluster, f"sw/v1/{name}") for name in ("bin", "new", "etc")]
    assert names == [[], ["link"], ["other"]]


@pytest.mark.parametrize("script", ["cp etc/config copy; cp copy etc/config",
                                    "cp etc/config copy; mv copy etc/config",
                                    "mv etc/config old; cp old etc/config; echo 1 >old"])
def test_rebase_keeps_the_replacement_of_a_purged_file(cluster, release, script):
    option = keep_work(cluster, release, f"{script}; echo 1 >new")
    cluster.run_publisher_command("purge", "sw/v1/etc/config")
    cluster.publish({"etc/config": "clean\n"}, "sw/v1", "--overlay")
    run_transaction(cluster, release, "grep -q clean etc/config", *option, "--rebase")
    assert read_published(cluster, "etc/config", "new") == "clean\n1\n"


def test_copy_of_a_file_purged_from_a_later_revision_is_a_conflict(cluster, release):
    option = keep_work(cluster, release, "echo ExampleSecret >etc/token; echo 1 >etc/new")
    unrelated_option = keep_work(cluster, release, "echo 1 >etc/other")
    cluster.publish({"token": "ExampleSecret\n", "key": "AnotherSecret\n", "tool": "2"}, "arm")
    for name in ("token", "key"):
        cluster.run_publisher_command("purge", f"arm/{name}")
    errors = run_transaction(cluster, release, "true", *option,
                             expected_exit_code=EXIT_CONFLICT).stderr
    assert '"/sw/v1/etc/token" was purged' in errors
    run_transaction(cluster, release, "true", *unrelated_option)
    run_transaction(cluster, release, "true", *option, "--rebase")
    assert list_published(cluster, "sw/v1/etc") == ["config", "new", "other"]


@pytest.mark.parametrize("expires_before_purge", [False, True])
def test_copy_of_a_purged_file_of_expired_revisions_is_a_conflict(
    cluster, release, tmp_path, expires_before_purge
):
    cluster.publish({"tool": "1"}, "x86", "--tag=base")
    option = keep_work(cluster, release, "echo ExampleSecret >etc/token; echo 1 >etc/new")
    source = write_tree(tmp_path / "arm", {"token": "ExampleSecret\n"})
    cluster.publish(source, "arm")
    cluster.run_publisher_command("rm", "arm")
    commands = [("purge", "--content", source / "token"), ("gc", "--keep=0")]
    for command in reversed(commands) if expires_before_purge else commands:
        cluster.run_publisher_command(*command)
    result = run_transaction(cluster, release, "true", *option, expected_exit_code=EXIT_CONFLICT)
    assert '"/sw/v1/etc/token" was purged' in result.stderr
    run_transaction(cluster, release, "true", *option, "--rebase")
    assert list_published(cluster, "sw/v1/etc") == ["config", "new"]


def test_replaced_file_can_be_opened_after_its_lookup(cluster, release):
    program = ("import os; found = os.open('file', os.O_PATH); os.rename('next', 'file'); "
               "print(open(f'/proc/self/fd/{found}').read(), end='')")
    run_transaction(cluster, release,
                    f'echo 1 >file; echo 2 >next; {sys.executable} -c "{program}" >output')
    assert read_published(cluster, "output", "file") == "1\n2\n"


def test_further_source_in_the_changed_directory_is_refused(cluster, release, tmp_path):
    link = tmp_path / "link"
    for source, script in [(release / "etc/config", "true"), (release.parent, "true"),
                           (link, f"echo 2 >etc/config; ln -s $PWD/etc/config {link}")]:
        result = run_transaction(cluster, release, script, f"--add=copy={source}",
                                 expected_exit_code=1)
        assert "without the command's changes" in result.stderr
    assert cluster.origin.get_revision() == 1


def test_mount_that_shows_an_earlier_revision_is_accepted(cluster, release):
    cluster.run_publisher_command("tag", "old")
    tagged_release = cluster.start_mount("--tag=old").path / "sw/v1"
    time.sleep(1)  # Publish times have whole seconds.
    revision = cluster.publish(NEXT_BUILD, "sw/v1")["revision"]
    wait_until(lambda: cluster.mounts[1].get_status()["adopted_revision"] == revision)
    run_transaction(cluster, tagged_release, "cp lib/large copy")
    assert read_published(cluster, "copy") == "next\n"


def test_mount_of_a_copy_of_the_repository_is_refused(cluster, release, tmp_path):
    time.sleep(1)  # Publish times have whole seconds.
    with contextlib.closing(Cluster(tmp_path / "other")) as other:
        other.start_origin()
        other.publish(NEXT_BUILD, "sw/v1")
        run_zenith("key", "rotate", other.origin.url, other.trust_key, cluster.keys / "root.key",
                   "--key", other.keys / "root.key")
        result = run_command(make_transaction(other, release, "--", "true"), expected_exit_code=1)
    assert "not a mount of the origin's repository" in result.stderr
