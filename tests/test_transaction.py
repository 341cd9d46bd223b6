"""`zenith transaction`, compared with the same commands on a local copy."""

import contextlib
import json
import os
import signal
import sys

import pytest

from harness import Cluster
from harness.browsing import describe_published_tree, run_reader_command
from harness.transactions import (  # noqa: F401 (fixtures)
    EXIT_CONFLICT, RELEASE, assert_published_like, create_work_parent, get_resume_option,
    make_command, make_transaction, mount_release, read_published, run_command, run_transaction,
    start_transaction, wait_for_unlock)
from harness.trees import write_tree


@pytest.mark.parametrize(
    "script",
    [
        "echo more >>bin/tool; echo new >etc/config; rm lib/link; : >empty",
        "rm -r share; mkdir -p share/doc; echo new >share/doc/other",
        "mv share moved; mv lib share; echo new >>moved/doc/index; mv moved/doc bin",
        "rm -r etc bin/tool lib/link; ln -s bin etc; mkdir bin/tool; echo file >lib/link",
        "chmod 4755 bin/tool; chmod 775 . share; truncate -s 100 lib/large",
        'cd /; rm -r "$0"; mkdir -p "$0/bin" "$0/lib"; echo new >"$0/bin/other"',
        "fallocate -l 5000 new; fallocate -p -o 4096 -l 8192 lib/large; fallocate -l 9 bin/tool",
        "chmod 2775 share; mkdir -p share/a/b; rsync -a lib/ share/a/; rsync -a --delete bin/ etc",
        "touch -a -d @5 bin/tool; touch -m bin/tool; stat -c %X bin/tool >atime",
        "(for i in 1 2 3; do sleep 0.2; echo $i >>late; done; mv late etc) >/dev/null 2>&1 & :",
        "ln bin/tool alias; echo more >>alias; cp -a lib copy; sed -i s/c/C/ etc/config",
    ],
)
def test_result_equals_that_on_a_local_copy(cluster, release, tmp_path, work_parent, script):
    local = write_tree(tmp_path / "local", RELEASE)
    run_command(make_command(local, f"{script}; wait"))
    run_transaction(cluster, release, script)
    assert_published_like(cluster, "sw/v1", local)
    assert cluster.origin.get_revision() == 2
    assert not list(work_parent.iterdir())


def test_only_the_difference_is_read_and_published(cluster, release):
    before = describe_published_tree(cluster, "sw/v1")
    script = "find . -type f | xargs cksum; mv lib lib64; chmod +x lib64/large; echo 2 >bin/tool"
    result = run_transaction(cluster, release, f"{script}; touch -d @5.25 bin/tool", "--json")
    assert json.loads(result.stdout)["content_bytes"] == 2
    after = describe_published_tree(cluster, "sw/v1")
    assert after[b"./bin/tool"][3] == 5_250_000_000
    assert after[b"./lib64/large"][1:] == before[b"./lib/large"][1:]
    assert {path for path in before if after.get(path, before[path]) != before[path]} == {
        b".", b"./bin/tool"}
    assert not json.loads(run_transaction(cluster, release, "ls -lR", "--json").stdout)["changed"]


def test_make_install_links_against_a_published_library(cluster, release, tmp_path):
    library, program = release.parent / "library", release.parent / "new/program/v2"
    makefile = f"""
library:
\tcc -shared -fPIC -o {library}/libanswer.so answer.c
install:
\tcc -o program main.c -L{library} -Wl,-rpath,{library} -lanswer
\tinstall -Ds program {program}/bin/program
\t{program}/bin/program
"""
    source = write_tree(tmp_path / "source", {
        "Makefile": makefile,
        "answer.c": 'const char* get_answer(void) { return "42"; }',
        "main.c": "#include <stdio.h>\nconst char* get_answer();\nint main() {puts(get_answer());}",
    })
    run_transaction(cluster, library, f"make -C {source} library")
    options = ["--tag", "v2", "--symlink", "sw/latest=new/program/v2", "-m", "Add v2"]
    run_transaction(cluster, program, f"make -C {source} install", *options)
    cluster.mounts[0].wait_for_revision(3)
    assert run_command([release.parent / "latest/bin/program"]).stdout == "42\n"
    record = json.loads(run_reader_command(cluster, "log", "--json").stdout)[0]
    assert (record["revision"], record["tags"], record["message"]) == (3, ["v2"], "Add v2")


def test_virtual_environment_works_at_its_final_path(cluster, release, tmp_path):
    environment, local = release.parent / "venv", write_tree(tmp_path / "venv", {})
    script = f'{sys.executable} -m venv --without-pip "$0"'
    run_command(make_command(local, f'{script}; sed -i "s|$0|{environment}|g" *.cfg bin/activate*'))
    run_transaction(cluster, environment, script)
    assert_published_like(cluster, "sw/venv", local)
    cluster.mounts[0].wait_for_revision(2)
    command = [environment / "bin/python", "-c", "import sys; print(sys.prefix)"]
    assert run_command(command).stdout == f"{environment}\n"


def test_shell_runs_in_the_working_directory_and_may_change_the_root(cluster, release):
    root = cluster.mounts[0].path
    script = f"echo new >bin/tool; cp {root}/.zenith/revision {root}/base"
    environment = {**os.environ, "SHELL": "/bin/sh"}
    run_command(make_transaction(cluster, root), input=script, cwd=release, env=environment)
    assert run_reader_command(cluster, "cat", "sw/v1/bin/tool", "base").stdout == "new\n1\n"


def test_view_is_private_pinned_and_elsewhere_read_only(cluster, release):
    with start_transaction(cluster, release.parent / "v2", "echo new >file") as process:
        assert not (release.parent / "v2").exists()
        cluster.publish({"bin/tool": "hotfix\n"}, "sw/v1", "--overlay")
        cluster.mounts[0].wait_for_revision(2)
        writes = ["touch ../other", "rm ../v1/bin/tool", "cp file ../v1/bin/tool",
                  "chmod 700 ../v1", "mv ../v1 old", "mkdir ../../top"]
        output, errors = process.communicate(" || ".join([*writes, "cat ../v1/bin/tool"]))
    assert process.returncode == 0 and output.startswith("tool\n")
    assert errors.count("Read-only file system") == len(writes)
    assert read_published(cluster, "bin/tool", "../v2/file") == "hotfix\nnew\n"


@pytest.mark.sanitizers
def test_disjoint_changes_are_merged(cluster, release, tmp_path):
    local = write_tree(tmp_path / "local", RELEASE)
    scripts = ["echo 1 >bin/tool; mkdir -p new; echo 1 >new/1", "mkdir -p new; echo 2 >new/2",
               "rm lib/link; echo 3 >bin/3", "chmod 775 bin; mv share moved"]
    with contextlib.ExitStack() as stack:
        processes = [stack.enter_context(start_transaction(cluster, release, script))
                     for script in scripts]
        for process, script in zip(processes, scripts):
            errors = process.communicate("")[1]
            assert process.returncode == 0, errors
            run_command(make_command(local, script))
    assert_published_like(cluster, "sw/v1", local)


@pytest.mark.parametrize(
    "ours, theirs, path",
    [
        ("echo 1 >bin/tool", "echo 2 >bin/tool", "bin/tool"),
        ("echo 1 >new", "echo 2 >new", "new"),
        ("chmod +x bin/tool", "rm bin/tool", "bin/tool"),
        ("rm -r share", "echo 2 >share/doc/new", "share/doc/new"),
        ("mv etc moved", "echo 2 >etc/config", "etc/config"),
        ("mkdir -p share/doc; echo 1 >share/doc/new", "rm -r share", "share"),
        ("chmod 775 etc", "chmod 777 etc", "etc"),
    ],
)
def test_conflict_keeps_the_work_for_a_rebase(cluster, release, tmp_path, ours, theirs, path):
    theirs += "; echo 2 >lib/unrelated"
    with start_transaction(cluster, release, ours) as process:
        run_transaction(cluster, release, theirs)
        errors = process.communicate("")[1]
    assert process.returncode == EXIT_CONFLICT and f'conflict: "/sw/v1/{path}"' in errors
    option = get_resume_option(errors)
    run_transaction(cluster, release, "true", *option, expected_exit_code=EXIT_CONFLICT)
    assert cluster.origin.get_revision() == 2
    if path == "share/doc/new":
        result = run_transaction(cluster, release, "true", *option, "--rebase",
                                 expected_exit_code=1)
        assert f'would remove or replace "/sw/v1/{path}"' in result.stderr
        option.append("--force")
    run_transaction(cluster, release, "true", *option, "--rebase")
    local = write_tree(tmp_path / "local", RELEASE)
    run_command(make_command(local, f"{theirs}; {ours} || true"))
    assert_published_like(cluster, "sw/v1", local)


def test_work_survives_a_failed_upload_and_a_dry_run(cluster, release, work_parent):
    with start_transaction(cluster, release, "echo new >bin/tool", "--retry-timeout=0") as process:
        cluster.origin.stop()
        option = get_resume_option(process.communicate("")[1])
    assert process.returncode == 1
    cluster.origin.start()
    assert "M /sw/v1/bin/" in run_transaction(cluster, release, "true", *option, "-n").stdout
    result = run_transaction(cluster, release.parent, "true", *option, expected_exit_code=1)
    assert 'a transaction on "/sw/v1"' in result.stderr
    assert cluster.origin.get_revision() == 1
    run_transaction(cluster, release, "true", *option)
    assert read_published(cluster, "bin/tool") == "new\n"
    assert not list(work_parent.iterdir())


@pytest.mark.parametrize("signal_number", [signal.SIGTERM, signal.SIGKILL])
@pytest.mark.parametrize("is_view_process", [False, True])
def test_signal_publishes_nothing_and_keeps_the_work(
    cluster, release, work_parent, signal_number, is_view_process
):
    with start_transaction(cluster, release, "echo new >>bin/tool; mv bin moved") as process:
        (work_directory,) = work_parent.iterdir()
        option = ["--resume", work_directory]
        result = run_transaction(cluster, release, "true", *option, expected_exit_code=1)
        assert "lock" in result.stderr
        print("echo $PPID", file=process.stdin, flush=True)
        view_pid = int(process.stdout.readline())
        os.kill(view_pid if is_view_process else process.pid, signal_number)
        assert process.wait(600) != 0
    assert cluster.origin.get_revision() == 1
    wait_for_unlock(work_directory)
    run_transaction(cluster, release, "true", *option)
    assert read_published(cluster, "moved/tool") == "tool\nnew\n"


def test_checks_of_publish_apply(cluster, release):
    for script, message in [("rm -r ./*", "without any file"),
                            ("rm -r etc lib share", "--allow remove-subdirectories"),
                            ('rm -r "$0"', "no longer a directory"),
                            ("mkfifo fifo; touch etc; umask 77; echo key >.netrc", "--keep-modes")]:
        errors = run_transaction(cluster, release, script, expected_exit_code=1).stderr
        assert message in errors
    options = [*get_resume_option(errors), "--exclude", ".netrc", "--exclude", "etc"]
    assert "skipped 1" in run_transaction(cluster, release, "true", *options).stdout
    names = run_reader_command(cluster, "ls", "sw/v1").stdout.split()
    assert names == ["bin", "etc", "lib", "share"]


@pytest.mark.parametrize("script", ["sed -i s/1/2/ setup.sh", "touch -d @5 .", "chmod 775 ."])
def test_change_of_a_shared_directory_hides_no_hotfix_from_a_rollback(cluster, release, script):
    cluster.publish({"setup.sh": "1"}, "sw", "--overlay")
    cluster.publish({"bin/tool": "hotfix"}, "sw/v1", "--overlay")
    cluster.mounts[0].wait_for_revision(3)
    run_transaction(cluster, release.parent, script)
    assert "--path" in cluster.run_publisher_command("rollback", "2", expected_exit_code=1).stderr
    run_transaction(cluster, release.parent, script)
    cluster.run_publisher_command("rollback", "3")


def test_new_release_does_not_hide_the_removal_of_the_others(cluster, release):
    cluster.mounts[0].wait_for_revision(cluster.publish(RELEASE, "sw/v2")["revision"])
    for script in ("mv v1 1.0; mv v2 2.0", "mkdir old; mv v1 v2 old", "cp -a v2 v3; rm -r v1"):
        run_transaction(cluster, release.parent, script, "--dry-run")
    errors = run_transaction(cluster, release.parent, "rm -r ./*; mkdir v3; cd v3; touch $(seq 30)",
                             expected_exit_code=1).stderr
    assert "would lose most of its subdirectories" in errors
    run_transaction(cluster, release.parent, "true", *get_resume_option(errors), "--force")


def test_upgrade_of_python_packages_needs_no_option(cluster, release):
    metadata = {f"{name}-1.dist-info/METADATA": "1" for name in "ab"}
    cluster.mounts[0].wait_for_revision(cluster.publish(metadata, "sw/python")["revision"])
    run_transaction(cluster, release.parent / "python",
                    "for name in a b; do cp -r $name-1* $name-2.dist-info; rm -r $name-1*; done")
    assert read_published(cluster, "../python/b-2.dist-info/METADATA") == "1"


def test_bad_input_is_refused_before_the_command_runs(cluster, release, tmp_path, work_parent):
    command = ["--", "touch", tmp_path / "marker"]
    with contextlib.closing(Cluster(tmp_path / "other")) as other:
        other.start_origin()
        cases = {
            "not in a Zenith mount": make_transaction(cluster, tmp_path / "new", *command),
            "not a directory": make_transaction(cluster, release / "bin/tool/new", *command),
            "reserved": make_transaction(cluster, cluster.mounts[0].path / ".zenith", *command),
            "invalid tag": make_transaction(cluster, release, "--tag", "1", *command),
            "not the work directory": make_transaction(cluster, release, "--resume", "", *command),
            "cannot start": make_transaction(cluster, release, "--", "/no/such/program"),
            "not a mount of the origin's": make_transaction(other, release, *command),
        }
        for message, arguments in cases.items():
            assert message in run_command(arguments, expected_exit_code=1).stderr
    assert not (tmp_path / "marker").exists() and not list(work_parent.iterdir())


def test_new_ancestor_of_the_directory_is_not_writable(cluster, release):
    result = run_transaction(cluster, release / "new/v2", "touch ../lost", expected_exit_code=1)
    assert "Read-only file system" in result.stderr


def test_options_accept_paths_in_the_mount(cluster, release):
    run_transaction(cluster, release, "true", "--symlink", f"{release.parent}/latest=v1")
    assert run_reader_command(cluster, "ls").stdout.split() == ["sw"]
    assert run_reader_command(cluster, "ls", "sw").stdout.split() == ["latest", "v1"]


def test_existing_tag_is_refused_before_the_command_runs(cluster, release):
    cluster.run_publisher_command("tag", "v1")
    result = run_transaction(cluster, release, "echo started", "--tag=v1", expected_exit_code=1)
    assert "--move-tag" in result.stderr and result.stdout == ""


def test_rebase_does_not_lose_a_renamed_entry_that_was_removed(cluster, release):
    result = run_transaction(cluster, release, "mv etc moved; exit 1", expected_exit_code=1)
    option = get_resume_option(result.stderr)
    cluster.run_publisher_command("rm", "sw/v1/etc")
    result = run_transaction(cluster, release, "true", *option, "--rebase", expected_exit_code=1)
    assert 'would lose "/sw/v1/etc"' in result.stderr
    script = "cp -a moved copy; rm -r moved; mv copy moved; exit 1"
    run_transaction(cluster, release, script, *option, expected_exit_code=1)
    run_transaction(cluster, release, "true", *option, "--rebase")
    assert run_reader_command(cluster, "cat", "sw/v1/moved/config").stdout == "config\n"
