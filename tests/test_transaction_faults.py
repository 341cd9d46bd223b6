"""A transaction publishes what a plain directory would hold, or nothing."""

import os
import pty
import select
import shutil
import subprocess
import sys
from pathlib import Path

import pytest

from harness import random_operations, run_zenith
from harness.browsing import describe_published_tree, run_reader_command
from harness.processes import wait_until
from harness.transactions import (  # noqa: F401 (fixtures)
    EXIT_CONFLICT, RELEASE, assert_published_like, create_work_parent, get_resume_option, keep_work,
    make_command, make_transaction, mount_release, mount_small_work_parent, read_published,
    run_command, run_transaction, start_transaction)
from harness.trees import write_tree

needs_root = pytest.mark.skipif(os.geteuid() != 0, reason="needs root to change owners")
# What commit 514d599 logged in RELEASE for `mv etc moved; echo new >moved/new`.
FORMAT_1_LOG = (
    "1401020000ed8301000000a0ce86b40d000000000016010302027377ed8301000000a0ce86b40d00000000001a01"
    "0403027631ed83010000cbddbcc502a0ce86b40d00000001001b01050403657463ed83010000fdbe808402a0ce86"
    "b40d00000000000f020405056d6f7665640400036574631801060000a483020000cbddbcc502a0ce86b40d000101"
    "010107020506036e65771a010403027631ed83010000cbddbcc502a0ce86b40d00000001001b01050403657463ed"
    "83010000cbddbcc502a0ce86b40d00000001001801060000a483020000cbefb0c702a0ce86b40d0001010101"
)
REINSTALL = "rm -r lib; mkdir lib; echo 1 >lib/large"
# Detaches and listens, and then executes its argument.
SERVER = (f"setsid {sys.executable} -c 'import os, socket, sys, time; "
          "s = socket.socket(socket.AF_UNIX); s.bind(\"\"); s.listen(); exec(sys.argv[1])'")
KEY_AGENT = SERVER.replace(
    "exec(", 'print(end="gpg-agent", file=open("/proc/self/comm", "w")); exec(')


def assert_refused(cluster, directory, script, message, *options):
    revision = cluster.origin.get_revision()
    errors = run_transaction(cluster, directory, script, *options, expected_exit_code=1).stderr
    assert message in errors and cluster.origin.get_revision() == revision
    return errors


def test_mapped_writes_are_published(cluster, release):
    """Linux 6.1 ends a process while the WRITE requests of its mappings are queued."""
    module_directory = Path(random_operations.__file__).parent
    size, count = 4 << 20, 8
    program = (f"from random_operations import *; [fill_mapping(str(index), {size}, "
               f"ord('x')) for index in range({count})]; os._exit(0)")
    run_transaction(cluster, release,
                    f'PYTHONPATH={module_directory} exec {sys.executable} -B -c "{program}"')
    content = read_published(cluster, *map(str, range(count)))
    assert (len(content), content.count("x")) == (size * count, size * count)


def test_ignored_error_on_a_full_disk_publishes_nothing(cluster, release, small_work_parent):
    script = "head -c 40M /dev/zero >new || true; rm new"
    assert_refused(cluster, release, script, "No space left on device")


@pytest.mark.parametrize("last_command", ["true", "false"])
def test_failed_writeback_publishes_nothing_even_after_a_resume(cluster, release, last_command):
    injector = ["strace", "-o", "/dev/null", "-e", "trace=syncfs", "-e", "inject=syncfs:error=EIO"]
    command = make_command(release, f"echo 1 >new; {last_command}")
    errors = run_command([*injector, *make_transaction(cluster, release, "--", *command)], 1).stderr
    assert "Input/output error" in errors
    option = get_resume_option(errors)
    assert_refused(cluster, release, "true", '"/sw/v1/new" may be incomplete', *option)
    run_transaction(cluster, release, "echo 2 >new", *option)


@pytest.mark.parametrize(
    "writer",
    [
        "exec 3>new; setsid sleep 600",
        "setsid sh -c 'while touch etc; do sleep 0.05; done'",
        "timeout 600 sh -c 'sleep 500; echo 1 >late'",
        "cd /; setsid timeout 600 sh -c 'sleep 500; echo 1 >$0/late' $0",
        f"{SERVER} 'time.sleep(500); open(\"late\", \"w\")'",
        f"{KEY_AGENT} 'while True: time.sleep(0.05); os.utime(\"etc\")'",
        f"{KEY_AGENT.removeprefix('setsid ')} 'time.sleep(500)'",
        f"{KEY_AGENT} 'os.system(\"sleep 30; echo 1 >late\")'",
    ],
)
def test_background_writer_that_outlasts_the_timeout_is_refused(cluster, release, tmp_path, writer):
    script = f"{writer} >/dev/null 2>&1 & echo $! >{tmp_path}/pid"
    errors = assert_refused(cluster, release, script, "still running", "--background-timeout=2s")
    subprocess.run(["kill", (tmp_path / "pid").read_text().strip()])
    if "new" in writer:
        assert_refused(cluster, release, "true", "may be incomplete", *get_resume_option(errors))


def test_idle_key_agent_does_not_prevent_the_commit(cluster, release, tmp_path):
    script = f"""echo 1 >new
        {KEY_AGENT} 'print(flush=True); time.sleep(600)' >{tmp_path}/ready 2>&1 &
        echo $! >{tmp_path}/pid; until test -s {tmp_path}/ready; do sleep 0.05; done"""
    result = run_transaction(cluster, release, script, "--background-timeout=1s")
    run_command(["kill", (tmp_path / "pid").read_text().strip()])
    assert "lose the view" in result.stderr and read_published(cluster, "new") == "1\n"


def test_shell_that_loses_its_connection_publishes_nothing(cluster, release, work_parent):
    pipes = dict.fromkeys(("stdin", "stderr"), subprocess.PIPE)
    environment = {**os.environ, "SHELL": "/bin/sh"}
    with subprocess.Popen(make_transaction(cluster, release), env=environment, **pipes) as process:
        assert b"is writable" in process.stderr.readline()
        process.stderr.close()
        process.stdin.write(f"echo 1 >{release}/new\n".encode())
    assert process.returncode != 0 and cluster.origin.get_revision() == 1
    run_transaction(cluster, release, "test -e new", "--resume", *work_parent.iterdir())


@pytest.mark.parametrize(
    "command",
    [
        [],
        ["--", "env", "bash", "--norc"],
        # This shell only reads from the terminal.
        ["--", "setsid", "--wait", "bash", "--norc", "--noediting"],
        # Like tmux, this runs a shell on another terminal.
        ["--", sys.executable, "-c", "import pty; pty.spawn(['bash', '--norc'])"],
    ],
)
@pytest.mark.parametrize("answer", ["\x04", "\n", "exit 0\n", "commit\n"])
def test_interactive_shell_commits_only_on_the_word(cluster, release, tmp_path, command, answer):
    terminal, user_terminal = pty.openpty()
    arguments = ["setsid", "--ctty", *make_transaction(cluster, release, *command)]
    streams = dict.fromkeys(("stdin", "stdout", "stderr"), user_terminal)
    environment = {**os.environ, "SHELL": "/bin/bash", "HOME": str(tmp_path), "PS1": "prompt>"}
    (tmp_path / ".bashrc").write_text("PS1='prompt>'")

    def type_and_wait(text, expected_output):
        os.write(terminal, text.encode())
        output = b""
        while expected_output not in output:
            assert select.select([terminal], [], [], 120)[0], output
            output += os.read(terminal, 4096)

    with subprocess.Popen(arguments, env=environment, **streams) as process:
        type_and_wait("", b"prompt>")
        type_and_wait(f"echo 1 >{release}/new; sleep 1; echo $((6 * 7))done\n", b"42done")
        type_and_wait("exit 0\n", b"Type `commit`")
        type_and_wait(answer, b"confirmed" if answer == "commit\n" else b"--resume")
    assert (process.returncode, cluster.origin.get_revision()) == (
        (0, 2) if answer == "commit\n" else (1, 1))
    os.close(terminal)
    os.close(user_terminal)


@pytest.mark.parametrize(
    "change", ["echo TOOL >$f; touch -d @5 $f", "chmod 755 $f", "ln $f alias", "mv $f g; f=g"])
def test_change_advances_ctime_and_a_resume_keeps_it(cluster, release, tmp_path, change):
    option = keep_work(cluster, release, f"""f=bin/tool; touch -d @5 $f; old=$(stat -c %z $f)
        sleep 0.1; {change}; test "$(stat -c %z $f)" != "$old"; test $(stat -c %Y $f) = 5
        echo $f >{tmp_path}/path; stat -c %z $f >{tmp_path}/ctime""")
    script = f"stat -c %z $(cat {tmp_path}/path) | cmp - {tmp_path}/ctime"
    run_transaction(cluster, release, script, *option)


@pytest.mark.parametrize(
    "ours, theirs",
    [
        pytest.param("touch bin/tool", "chgrp 100 bin/tool", marks=needs_root),
        pytest.param("mv etc moved", "chown 100 etc/config", marks=needs_root),
        pytest.param("chgrp 200 etc", "chgrp 100 etc", marks=needs_root),
        ("chmod +x bin/tool", "touch -d @5 bin/tool"),
        ("mkdir -m 755 new", "mkdir -m 775 new"),
        (REINSTALL, "echo 2 >lib/plugin"),
        ("mv lib old; mkdir lib; cp -a old/* lib", "echo 2 >lib/plugin"),
        ('cd /; rm -r "$0"; mkdir -p "$0/bin" "$0/lib"; echo 1 >"$0/new"', "echo 2 >plugin"),
        ("echo 1 >lib/plugin", "rm -r lib; mkdir lib; echo 2 >lib/other"),
        ("echo 1 >lib/plugin", REINSTALL),
        ("echo 1 >share/doc/new", "mv share old; cp -a old share; echo 2 >share/doc/index"),
    ],
)
def test_concurrent_change_is_a_conflict(cluster, release, ours, theirs):
    with start_transaction(cluster, release, ours) as process:
        run_transaction(cluster, release, theirs)
        errors = process.communicate("")[1]
    assert process.returncode == EXIT_CONFLICT, errors


@needs_root
def test_overlay_does_not_undo_a_concurrent_owner_change(cluster, release):
    run_transaction(cluster, release, "chown 100 bin/tool")
    with pytest.raises(AssertionError, match='conflict: "/sw/v1/bin/tool"'):
        cluster.publish({"bin/tool": "tool\n"}, "sw/v1", "--overlay", "--base-revision=1")


def test_writeback_keeps_an_mtime_that_was_set_after_the_store(cluster, release):
    program = ("import mmap, os; pages = mmap.mmap(os.open('bin/tool', os.O_RDWR), 0); "
               "pages[:4] = b'TOOL'; os.utime('bin/tool', (5, 5)); pages.flush()")
    run_transaction(cluster, release, f'{sys.executable} -c "{program}"')
    assert read_published(cluster, "bin/tool") == "TOOL\n"
    assert describe_published_tree(cluster, "sw/v1")[b"./bin/tool"][3] == 5 * 10**9


def test_replacement_conflicts_only_with_earlier_work_inside_it(cluster, release):
    with (start_transaction(cluster, release / "lib/plugins", "echo 1 >new") as inside,
          start_transaction(cluster, release, "echo 1 >bin/new; echo 1 >new") as outside):
        run_transaction(cluster, release, REINSTALL)
        assert 'conflict: "/sw/v1/lib"' in inside.communicate("")[1]
        errors = outside.communicate("")[1]
    assert outside.returncode == 0, errors
    assert "transaction /sw/v1; replace /sw/v1/lib" in run_reader_command(cluster, "log").stdout
    option = keep_work(cluster, release, "echo 1 >lib/plugin")
    run_transaction(cluster, release, "echo 2 >lib/large")
    run_transaction(cluster, release, "true", *option)


def test_merge_does_not_lower_the_mtime_of_a_directory(cluster, release):
    option = keep_work(cluster, release, "echo 1 >lib/first")
    run_transaction(cluster, release, "echo 2 >lib/second")
    old_mtime = describe_published_tree(cluster, "sw/v1")[b"./lib"][3]
    run_transaction(cluster, release, "true", *option)
    assert describe_published_tree(cluster, "sw/v1")[b"./lib"][3] > old_mtime


def test_more_replaced_directories_than_operations_commit(cluster, release):
    run_transaction(cluster, release, "mkdir many; cd many; seq 4200 | xargs mkdir")
    script = "cd many; seq 4200 | xargs rmdir; seq 4200 | xargs mkdir"
    option = keep_work(cluster, release, script)
    run_transaction(cluster, release, "echo 2 >bin/unrelated")
    run_transaction(cluster, release, "true", *option)


@pytest.mark.parametrize(
    "ours, theirs, equivalent",
    [
        ("mkdir -p a/b; echo 1 >a/b/1", "mkdir -p a/b a/c; echo 2 >a/b/2", None),
        ("echo 1 >temporary; rm temporary", "echo 2 >temporary", "true"),
        ("mkdir a; touch a/b; rm a/b", "mkdir a; echo 2 >a/b", "true"),
        ("chmod 755 lib/large", "mv lib/large lib/1; ln -s 1 lib/large", "true"),
        ("rm share/doc/index", "rm -r share; ln -s bin share", "true"),
        ("mv lib lib64; mkdir lib64/a", "mkdir lib/a; echo 2 >lib/a/2", "mv lib lib64"),
        pytest.param("chgrp 100 bin/tool", "chown 200 bin/tool", None, marks=needs_root),
    ],
)
def test_rebase_keeps_the_other_changes(cluster, release, tmp_path, ours, theirs, equivalent):
    option = keep_work(cluster, release, ours)
    run_transaction(cluster, release, theirs)
    run_transaction(cluster, release, "exit 1", *option, "--rebase", expected_exit_code=1)
    run_transaction(cluster, release, "true", *option, "--rebase")
    local = write_tree(tmp_path / "local", RELEASE)
    run_command(make_command(local, f"{theirs}; {equivalent or ours}"))
    assert_published_like(cluster, "sw/v1", local)


@pytest.mark.parametrize(
    "ours, theirs, path",
    [
        ("echo 1 >lib/new", "mv lib lib64; ln -s lib64 lib", "lib"),
        ("echo 1 >new", "mkdir new; echo 2 >new/file", "new/file"),
        ("mv etc new", "mkdir new; echo 2 >new/config", "new"),
        ("rm bin/tool", "rm bin/tool; mkdir bin/tool; echo 2 >bin/tool/file", "bin/tool/file"),
        (REINSTALL, "echo 2 >lib/plugin", "lib/plugin"),
    ],
)
def test_rebase_refuses_to_remove_unseen_entries(cluster, release, ours, theirs, path):
    option = keep_work(cluster, release, ours)
    run_transaction(cluster, release, theirs)
    assert_refused(cluster, release, "true", f'replace "/sw/v1/{path}"', *option, "--rebase")
    run_transaction(cluster, release, "true", *option, expected_exit_code=EXIT_CONFLICT)


@pytest.mark.parametrize("is_killed", [False, True])
def test_committed_work_is_not_applied_again(cluster, work_parent, is_killed):
    cluster.start_origin(replica_count=1)
    cluster.publish(RELEASE, "sw/v1")
    release = cluster.start_mount().path / "sw/v1"
    script = "mv etc previous; mkdir etc; echo new >etc/config"
    timeout_option = f"--confirm-timeout={600 if is_killed else 1}s"
    with start_transaction(cluster, release, script, timeout_option) as process:
        cluster.replicas[0].stop()
        process.stdin.close()
        if is_killed:
            wait_until(lambda: cluster.origin.get_revision() == 2, "the commit")
            process.kill()
        assert process.wait(600) == (-9 if is_killed else 3)
    option = ["--resume", *work_parent.iterdir()]
    cluster.replicas[0].start()
    assert_refused(cluster, release, script, "committed already, as revision 2", *option)
    run_command(make_transaction(cluster, release, *option, "--rebase", "--", "true"))
    assert cluster.origin.get_revision() == 2
    assert read_published(cluster, "previous/config", "etc/config") == "config\nnew\n"


@pytest.mark.parametrize(
    "change",
    [
        pytest.param("chown -R 4100 .", marks=needs_root),
        "chmod 777 .",
        "ln -sf ../../../private content/*",
        "mv content ../moved; ln -s ../moved content",
    ],
)
def test_resume_refuses_a_work_directory_that_others_can_change(cluster, release, tmp_path, change):
    (tmp_path / "private").write_text("private")
    option = keep_work(cluster, release, "echo 1 >new")
    run_command(make_command(option[1], change))
    assert_refused(cluster, release, "true", option[1], *option)


def test_work_directory_of_format_1_needs_an_option(cluster, release, work_parent):
    option = keep_work(cluster, release, "true")
    state = (Path(option[1]) / "base").read_bytes()
    shutil.rmtree(option[1])
    base_size = len(b"zenith-transaction 2\n\x02\x02sw\x02v1\x01\x40") + 64
    contents = {"base": state[:base_size].replace(b" 2\n", b" 1\n", 1),
                "log": bytes.fromhex(FORMAT_1_LOG), "content/6": "new\n"}
    write_tree(Path(option[1]), contents).chmod(0o700)
    assert_refused(cluster, release, "true", "earlier version", *option)
    assert (Path(option[1]) / "base").read_bytes() == contents["base"]
    option.append("--accept-unverified-work")
    assert_refused(cluster, release, "true", "cannot be rebased", *option, "--rebase")
    run_transaction(cluster, release, "true", *option)
    assert read_published(cluster, "moved/config", "moved/new") == "config\nnew\n"


def test_work_from_before_a_reboot_needs_an_option(cluster, release):
    option = keep_work(cluster, release, "echo 1 >new")
    state_path = Path(option[1]) / "base"
    boot_id = Path("/proc/sys/kernel/random/boot_id").read_bytes()
    state_path.write_bytes(state_path.read_bytes().replace(boot_id, b"0" * len(boot_id)))
    assert_refused(cluster, release, "true", "before a reboot", *option)
    run_transaction(cluster, release, "true", *option, "--accept-unverified-work")
    assert read_published(cluster, "new") == "1\n"


@needs_root
def test_new_ancestors_inherit_the_group(cluster, release, tmp_path):
    local, script = write_tree(tmp_path / "local", RELEASE), "chgrp 100 share; chmod 2755 share"
    run_command(make_command(local, f"{script}; mkdir -p share/a/b/c; touch share/a/b/c/new"))
    run_transaction(cluster, release, script)
    run_transaction(cluster, release / "share/a/b/c", "touch new")
    assert_published_like(cluster, "sw/v1", local)


def test_team_writes_its_prefixes_in_one_revision(cluster, release, tmp_path):
    run_zenith("key", "generate", cluster.keys / "team.key")
    prefixes = [f"--prefix=/{path}" for path in ("sw/v1/bin", "modules/team", "unused/team")]
    run_zenith("key", "add", cluster.origin.url, cluster.keys / "team.pub", "--publisher=team",
               *prefixes, "--key", cluster.publisher_key.with_name("root.key"))
    root = cluster.mounts[0].path
    script = """echo 1 >sw/v1/bin/new; ln sw/v1/bin/new modules/team/new
        for path in top modules/other sw/v1/etc/config; do touch $path && exit 1; done; true"""
    run_zenith("transaction", cluster.origin.url, root, "--key", cluster.keys / "team.key", "--",
               *make_command(root, script))
    assert cluster.origin.get_revision() == 3
    assert read_published(cluster, "bin/new", "../../modules/team/new") == "1\n1\n"
    assert run_reader_command(cluster, "ls").stdout.split() == ["modules", "sw"]


def test_every_form_of_variant_symlink_is_followed(cluster, tmp_path):
    write_tree(tmp_path / "host/arm", {"file": "host\n"})
    links = {"default": f"$(HOST:-{tmp_path}/host/arm)", "outside": f"{tmp_path}/host/$(ARCH)",
             "relative": "$(HOST:-../../sw/v1/outside)"}
    cluster.start_origin()
    cluster.publish({name: Path(target) for name, target in links.items()}, "sw/v1")
    release = cluster.start_mount("--variant=ARCH=arm").path / "sw/v1"
    run_transaction(cluster, release, "cat default/file outside/file relative/file >all; "
                    "cp -a default copy; cat copy/file >>all")
    assert read_published(cluster, "all") == "host\n" * 4
    assert describe_published_tree(cluster, "sw/v1")[b"./copy"][-1] == links["default"].encode()
