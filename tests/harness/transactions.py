"""Runs `zenith transaction`. A test module imports the fixtures that it needs."""

import contextlib
import os
import random
import re
import subprocess
from pathlib import Path

import pytest

from harness import ZENITH_BINARY
from harness.browsing import describe_published_tree, run_reader_command
from harness.processes import wait_until
from harness.trees import describe_tree, write_tree

EXIT_CONFLICT = 4
RELEASE = {
    "bin/tool": "tool\n",
    "lib/large": random.Random(1).randbytes(3 << 20),
    "lib/link": Path("large"),
    "share/doc/index": "index\n",
    "etc/config": "config\n",
}


@pytest.fixture(autouse=True, name="work_parent")
def create_work_parent(tmp_path, monkeypatch):
    """The directory in which transactions keep their work."""
    directory = write_tree(tmp_path / "work", {})
    monkeypatch.setenv("TMPDIR", str(directory))
    return directory


@pytest.fixture(name="release")
def mount_release(cluster):
    """The mounted path of RELEASE, which is published as revision 1."""
    cluster.start_origin()
    cluster.publish(RELEASE, "sw/v1")
    return cluster.start_mount().path / "sw/v1"


def make_command(directory, script):
    return ["sh", "-ec", f'cd "$0"; {script}', str(directory)]


def make_transaction(cluster, directory, *options):
    key_option = ["--key", cluster.publisher_key]
    return [ZENITH_BINARY, "transaction", cluster.origin.url, directory, *key_option, *options]


def run_command(command, expected_exit_code=0, **options):
    result = subprocess.run(command, capture_output=True, text=True, timeout=600, **options)
    assert result.returncode == expected_exit_code, result.stderr
    return result


def run_transaction(cluster, directory, script, *options, expected_exit_code=0):
    command = make_transaction(cluster, directory, *options, "--", *make_command(directory, script))
    return run_command(command, expected_exit_code)


@contextlib.contextmanager
def start_transaction(cluster, directory, script, *options):
    """Yields a transaction that has run `script`, and then runs its standard input."""
    command = make_command(directory, f"{script}; echo ready; exec sh -e")
    pipes = dict.fromkeys(("stdin", "stdout", "stderr"), subprocess.PIPE)
    arguments = make_transaction(cluster, directory, *options, "--", *command)
    with subprocess.Popen(arguments, text=True, **pipes) as process:
        assert process.stdout.readline() == "ready\n", process.stderr.read()
        yield process


def get_resume_option(message):
    return re.search(r"--resume \S+", message)[0].split()


def remove_mtimes(tree):
    return {path: attributes[:3] + attributes[4:] for path, attributes in tree.items()}


def assert_published_like(cluster, path, local_directory):
    published = describe_published_tree(cluster, path)
    assert remove_mtimes(published) == remove_mtimes(describe_tree(local_directory))


def read_published(cluster, *names):
    return run_reader_command(cluster, "cat", *(f"sw/v1/{name}" for name in names)).stdout


def keep_work(cluster, directory, script):
    """Runs `script` without publishing, and returns the option that resumes the work."""
    result = run_transaction(cluster, directory, f"{script}; exit 9", expected_exit_code=1)
    assert "exit code 9" in result.stderr
    return get_resume_option(result.stderr)


def wait_for_unlock(work_directory):
    command = ["flock", "--nonblock", Path(work_directory) / "lock", "true"]
    wait_until(lambda: subprocess.run(command).returncode == 0, "the view process to exit")


@pytest.fixture(name="small_work_parent")
def mount_small_work_parent(work_parent):
    """Limits the work directories to 32 MiB."""
    if os.geteuid() != 0:
        pytest.skip("needs root to mount a tmpfs")
    run_command(["mount", "-t", "tmpfs", "-o", "size=32M", "tmpfs", work_parent])
    yield work_parent
    run_command(["umount", "--lazy", work_parent])
