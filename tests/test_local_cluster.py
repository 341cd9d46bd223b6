"""`zenith cluster up` and `down`."""

import json
import os
import signal
from pathlib import Path

import pytest

from harness import run_zenith, wait_until, write_tree


def list_processes_that_name(directory):
    processes = []
    for path in Path("/proc").glob("[0-9]*/cmdline"):
        try:
            if os.fsencode(directory) in path.read_bytes():
                processes.append(path.parent.name)
        except OSError:
            continue
    return processes


def assert_nothing_is_left(directory):
    wait_until(lambda: not list_processes_that_name(directory), "the exit of every process")
    assert str(directory) not in Path("/proc/self/mountinfo").read_text()
    assert not directory.exists()


@pytest.fixture
def directory(tmp_path):
    yield tmp_path / "local"
    run_zenith("cluster", "down", tmp_path / "local", expected_exit_code=None)


def start_cluster(directory, *options):
    return json.loads(run_zenith("cluster", "up", directory, "--json", *options).stdout)


@pytest.mark.sanitizers
@pytest.mark.parametrize("replicas,sites,proxies,mounts", [(3, 2, 2, 2), (0, 1, 0, 1)])
def test_publish_reaches_every_mount(directory, tmp_path, replicas, sites, proxies, mounts):
    shape = ["--replicas", replicas, "--sites", sites, "--proxies", proxies, "--mounts", mounts]
    state = start_cluster(directory, *shape)
    roles = [node["role"] for node in state["nodes"]]
    counts = [roles.count(role) for role in ("origin", "replica", "proxy", "mount")]
    assert counts == [1, replicas, sites * proxies, sites * mounts]

    source = write_tree(tmp_path / "source", {"greeting": "hello"})
    origin_url = state["nodes"][0]["address"]
    run_zenith("publish", origin_url, source, "--path", "/app", "--key", state["publisher_key"])
    for node in state["nodes"]:
        if node["role"] == "mount":
            path = Path(node["address"]) / "app/greeting"
            wait_until(path.exists, f"{path} to appear")
            assert path.read_text() == "hello"

    run_zenith("cluster", "down", directory)
    assert_nothing_is_left(directory)


def test_down_removes_killed_and_paused_nodes(directory):
    for node in start_cluster(directory)["nodes"]:
        is_mount = node["role"] == "mount"
        os.killpg(node["process"]["pid"], signal.SIGKILL if is_mount else signal.SIGSTOP)
    run_zenith("cluster", "down", directory)
    assert_nothing_is_left(directory)


def test_files_of_the_user_are_kept(directory):
    start_cluster(directory, "--sites", 0)
    (directory / "notes").write_text("keep")
    run_zenith("cluster", "down", directory)
    assert "is not empty" in run_zenith("cluster", "up", directory, expected_exit_code=1).stderr
    assert "no cluster" in run_zenith("cluster", "down", directory, expected_exit_code=1).stderr
    assert os.listdir(directory) == ["notes"]
