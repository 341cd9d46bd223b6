"""The directories of every tier, as versions 0.1.0 (19ae344), 0.2.0 (514d599), 0.3.0 (ea2043d),
0.4.0 (7793689) and 0.5.0 (92560db4) left them, must open whole.

Running this file as a program, with a key of ARCHIVES as its argument and that version as
ZENITH_BINARY, writes the archive.
"""

import contextlib
import json
import os
import random
import re
import shutil
import subprocess
import sys
import tempfile
from pathlib import Path

import pytest

from harness import Cluster, run_zenith, wait_until
from harness.processes import PROJECT_ROOT
from harness.static_server import serve_directory
from harness.stored_copies import list_copies
from harness.traces import (
    list_reads, list_trace_paths, post_report, wait_for_push, wait_for_release,
)
from harness.worker_node import enter_network_namespace

ARCHIVES = {"0.1.0": PROJECT_ROOT / "tests/golden/deployment-v1.tar.xz",
            "0.2.0": PROJECT_ROOT / "tests/golden/deployment-v2.tar.xz",
            "0.3.0": PROJECT_ROOT / "tests/golden/deployment-v3.tar.xz",
            "0.4.0": PROJECT_ROOT / "tests/golden/deployment-v4.tar.xz",
            "0.5.0": PROJECT_ROOT / "tests/golden/deployment-v5.tar.xz"}
LAST_REVISIONS = {"0.1.0": 3, "0.2.0": 3, "0.3.0": 5, "0.4.0": 5, "0.5.0": 5}
VERSIONS_WITH_TRACES = ["0.2.0", "0.3.0", "0.4.0", "0.5.0"]
VERSIONS_WITH_PURGE = ["0.3.0", "0.4.0", "0.5.0"]
# Only the archives of VERSIONS_WITH_PURGE have these.
PURGED_CONTENT = b"a password that shared a pack with another file\n"
PUBLISHED_REPLICA_URL = "http://127.0.0.1:1"
DIRECTORIES = ["keys", "origin", "replica0", "proxy0", "mount0.cache"]
FILES = {
    "empty": b"",
    "large": b"0123456789" * 2_000_000,
    "random": random.Random(1).randbytes(5000),
    **{f"many/{index}": b"%d\n" % index * 100 for index in range(300)},
}
PROFILED_NAMES = ["random", "many/7", "many/100", "many/200", "large"]
TRACED_NAMES = [f"many/{index}" for index in range(290, 270, -1)]


def assert_release_matches(mount):
    root = mount.path / "app"
    names = {str(path.relative_to(root)) for path in root.rglob("*") if path.is_file()}
    assert names == {*FILES, ".zenith-profiles/cat"}
    assert [name for name, content in FILES.items() if (root / name).read_bytes() != content] == []


def write_archive(directory, version):
    cluster = Cluster(directory)
    try:
        cluster.start_origin(replica_count=1)
        cluster.start_proxy()
        secret = {"secret": PURGED_CONTENT} if version in VERSIONS_WITH_PURGE else {}
        cluster.publish({"file": "first\n", **secret}, "/app", "--tag", "first")
        if secret:
            cluster.run_publisher_command("purge", "/app/secret")
            run_zenith("replicas", "change", cluster.origin.url, "--add", PUBLISHED_REPLICA_URL,
                       "--key", cluster.keys / "root.key")
        cluster.publish(FILES, "/app")
        mount = cluster.start_mount()
        paths = [mount.path / "app" / name for name in PROFILED_NAMES]
        job = ["sh", "-c", 'cat "$@" >/dev/null', "sh", *paths]
        options = ["--name", "cat", "--release", mount.path / "app"]
        run_zenith("profile", "record", *options, "--", *job, cwd=directory)
        cluster.publish(directory / ".zenith-profiles", "/app/.zenith-profiles", "--overlay")
        mount.restart().wait_for_revision(LAST_REVISIONS[version])
        assert_release_matches(mount)
        if version in VERSIONS_WITH_TRACES:
            post_report(cluster.replicas[0], list_reads("app", FILES, TRACED_NAMES),
                        cluster.proxies[0])
            wait_for_push(cluster, cluster.proxies[0], "/app")
    finally:
        cluster.close()
    subprocess.check_call(
        ["tar", "-cJf", ARCHIVES[version], "-C", directory, "--sparse", *DIRECTORIES])


@pytest.fixture(params=ARCHIVES)
def stored(cluster, request):
    """A cluster whose first node of each kind starts from the stored directory."""
    for name in ("keys", "origin"):
        shutil.rmtree(cluster.directory / name)
    subprocess.check_call(["tar", "-xf", ARCHIVES[request.param], "-C", cluster.directory])
    cluster.last_revision = LAST_REVISIONS[request.param]
    return cluster


@contextlib.contextmanager
def start_origin_and_replica(stored):
    if os.geteuid() != 0:
        pytest.skip("needs root for a network namespace")
    # The origin has recorded the replica's port, which is free only in a new namespace.
    epoch = (stored.directory / "origin/state/epoch").read_text()
    replica_url, port = re.search(r"(http://127.0.0.1:(\d+))", epoch).groups()
    with enter_network_namespace():
        origin = stored.start_origin("--replica", replica_url)
        stored.start_replica(port=int(port))
        yield origin


def test_origin_keeps_its_history_and_publishes_to_its_replica(stored):
    trust_option = ["--trust", stored.trust_key]
    for name in ("origin", "replica0"):
        run_zenith("check", stored.directory / name, *trust_option)
    shutil.rmtree(stored.directory / "mount0.cache")
    with start_origin_and_replica(stored) as origin:
        assert stored.publish({"file": "new"}, "/other")["revision"] == stored.last_revision + 1
        assert_release_matches(stored.start_mount(sources=[origin]))
        tagged = run_zenith("cat", origin.url, "app/file", "--tag", "first", *trust_option)
        assert tagged.stdout == "first\n"


@pytest.mark.parametrize("stored", VERSIONS_WITH_PURGE, indirect=True)
def test_origin_keeps_its_purge_its_published_replicas_and_its_index(stored):
    with start_origin_and_replica(stored) as origin:
        assert stored.publish(FILES, "/app-2")["new_bytes"] == 0
        # The published replica does not answer, so the report is incomplete.
        report = stored.run_publisher_command("purge", "--json", "--timeout=0",
                                              expected_exit_code=3)
        assert json.loads(report.stdout)["purge_revision"] == 2
        replicas = run_zenith("replicas", "list", origin.url, "--trust", stored.trust_key)
        assert replicas.stdout.split() == [PUBLISHED_REPLICA_URL]
    assert list_copies(stored.directory, PURGED_CONTENT) == []


@pytest.fixture
def empty_server(tmp_path):
    (tmp_path / "served").mkdir()
    with serve_directory(tmp_path / "served") as url:
        yield url


def start_stored_mirror(stored, empty_server):
    """Starts the replica with an upstream that has no objects.

    As a confirming replica, a restored copy would wait for the origin.
    """
    directory = stored.directory / "replica0"
    (directory / "state/epoch").unlink()
    shutil.copy(directory / "manifest", stored.directory.parent / "served")
    return stored.start_replica(upstreams=[empty_server])


def test_replica_serves_without_its_upstream_and_the_profile_is_replayed(stored, empty_server):
    wait_until(start_stored_mirror(stored, empty_server).get_revision)
    shutil.rmtree(stored.directory / "mount0.cache")
    mount = stored.start_mount()

    def is_replayed():
        (mount.path / "app" / next(names, "empty")).read_bytes()
        return "replaying profile" in mount.read_log()

    names = iter(PROFILED_NAMES)
    wait_until(is_replayed)
    assert_release_matches(mount)
    assert "profile" not in str(mount.get_status()["recent_errors"])


@pytest.mark.parametrize("stored", VERSIONS_WITH_TRACES, indirect=True)
def test_origin_keeps_its_traces_and_a_new_release_inherits_them(stored):
    with start_origin_and_replica(stored) as origin:
        listing = ["profile", "list", origin.url, "--trust", stored.trust_key]
        wait_until(lambda: run_zenith(*listing, expected_exit_code=None).returncode == 0,
                   "the origin to recover its traces")
        wait_for_release(stored, "/app")
        paths = list_trace_paths(stored, "/app")
        assert set(paths) >= set(TRACED_NAMES)
        stored.publish({**FILES, "new": b"1"}, "/app-2")
        wait_for_release(stored, "/app-2", server=stored.replicas[0])
        assert set(list_trace_paths(stored, "/app-2")) >= set(paths) & FILES.keys()


@pytest.mark.parametrize("stored", VERSIONS_WITH_TRACES, indirect=True)
def test_replica_serves_its_traces_without_its_upstream(stored, empty_server):
    wait_for_release(stored, "/app", server=start_stored_mirror(stored, empty_server))


def test_proxy_cache_has_every_object(stored, empty_server, tmp_path):
    shutil.copytree(stored.directory / "replica0", tmp_path / "served", dirs_exist_ok=True,
                    ignore=shutil.ignore_patterns("objects"))
    stored.start_proxy(allowed=[empty_server])
    shutil.rmtree(stored.directory / "mount0.cache")
    assert_release_matches(stored.start_mount(sources=[empty_server]))


def test_worker_cache_serves_offline(stored, empty_server):
    mount = stored.start_mount(sources=[empty_server])
    assert mount.get_revision() == stored.last_revision
    assert_release_matches(mount)


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as temporary_directory:
        write_archive(Path(temporary_directory), sys.argv[1])
