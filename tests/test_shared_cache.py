"""Mounts of several repositories share one cache directory and one size limit."""

import contextlib
import os
import signal
import subprocess

import pytest

from harness import ZENITH_BINARY, Cluster, run_zenith, wait_until
from harness.cluster import Mount
from harness.exports import MIB, generate_content
from harness.shell import Shell
from harness.system_mount import start_reader


@pytest.fixture
def clusters(cluster, tmp_path):
    """Three repositories of the same name, with different keys."""
    with contextlib.ExitStack() as stack:
        others = [stack.enter_context(contextlib.closing(Cluster(tmp_path / f"other{index}")))
                  for index in range(2)]
        for member in (cluster, *others):
            member.start_origin()
        yield [cluster, *others]


@pytest.fixture
def cache_directory(tmp_path):
    return tmp_path / "shared.cache"


def start_mount(cluster, cache_directory, *options):
    mount = Mount(cluster.directory / f"mount{len(cluster.mounts)}", [cluster.origin.url],
                  ["--trust", cluster.trust_key, *options], cache_directory)
    cluster.mounts.append(mount)
    return mount.start()


def count_cached_bytes(cache_directory):
    total = 0
    for path in cache_directory.glob("data-*/*.cache-*"):
        with contextlib.suppress(FileNotFoundError):
            total += path.stat().st_size
    return total


def wait_for_cache_check(mount):
    """Waits until `mount` knows every entry that the cache directory has now."""
    number = mount.get_status()["cache"]["requested_check"]
    wait_until(lambda: mount.get_status()["cache"]["completed_check"] >= number)


@pytest.mark.sanitizers
def test_identical_content_is_fetched_and_stored_once(clusters, cache_directory):
    content = generate_content("common", 4 * MIB)
    for cluster in clusters:
        cluster.publish({"common": content}, "app")
    mounts = [start_mount(cluster, cache_directory, "--no-prefetch") for cluster in clusters]
    for mount in mounts:
        assert os.listdir(mount.path / "app") == ["common"]
    run_zenith("prefetch", mounts[0].path / "app")
    for cluster, mount in zip(clusters, mounts):
        wait_for_cache_check(mount)
        cluster.origin.stop()
        assert (mount.path / "app/common").read_bytes() == content
    assert count_cached_bytes(cache_directory) < 1.5 * len(content)


@pytest.mark.sanitizers
def test_mounts_stay_within_one_limit_while_one_is_stopped_and_one_crashes(
        clusters, cache_directory):
    def read_files(index):
        for name in range(6):
            assert (mounts[index].path / f"app/{name}").read_bytes() == contents[index][str(name)]

    contents = [{str(name): generate_content(f"{index} {name}") for name in range(6)}
                for index in range(3)]
    for cluster, files in zip(clusters, contents):
        cluster.publish(files, "app")
    mounts = [start_mount(cluster, cache_directory, "--cache-size=8M") for cluster in clusters]
    pids = [mount.get_status()["worker_pid"] for mount in mounts]
    read_files(0)
    os.kill(pids[0], signal.SIGSTOP)
    try:
        read_files(1)
        os.kill(pids[1], signal.SIGKILL)
        read_files(2)
        mounts[2].wait_for_revision(clusters[2].publish({"file": ""}, "new")["revision"])
    finally:
        os.kill(pids[0], signal.SIGCONT)
    for index in range(3):
        read_files(index)
    wait_until(lambda: count_cached_bytes(cache_directory) <= 8 * MIB)


def test_reload_beside_a_mount_without_a_daemon_evicts_nothing(clusters, cache_directory):
    clusters[0].publish({"file": generate_content("large", 16 * MIB)}, "app")
    large = start_mount(clusters[0], cache_directory, "--cache-size=1G")
    small = start_mount(clusters[1], cache_directory, "--cache-size=2M")
    run_zenith("prefetch", large.path / "app")
    daemon_pid = large.get_status()["worker_pid"]
    os.kill(large.process.pid, signal.SIGSTOP)  # The supervisor then starts no other daemon.
    try:
        os.kill(daemon_pid, signal.SIGKILL)
        run_zenith("reload", small.path)
        wait_for_cache_check(small)
    finally:
        os.kill(large.process.pid, signal.SIGCONT)
    assert count_cached_bytes(cache_directory) > 16 * MIB


def test_each_repository_keeps_its_own_revision_and_tag_for_an_outage(clusters, cache_directory):
    mounts = []
    for index, cluster in enumerate(clusters):
        for number in range(3 - index):
            cluster.publish({"file": f"{index} {number}"}, "app", "--tag=stable", "--move-tag")
        cluster.publish({"file": "untagged"}, "app")
        mounts.append(start_mount(cluster, cache_directory, "--tag=stable"))
        run_zenith("prefetch", mounts[-1].path / "app")
    for cluster, mount in zip(clusters, mounts):
        cluster.origin.stop()
        mount.stop()
    for index, mount in reversed(list(enumerate(mounts))):
        assert (mount.start().path / "app/file").read_text() == f"{index} {2 - index}"
        run_zenith("reload", mount.path)


@pytest.mark.parametrize("second_index", [0, 1], ids=["same_repository", "other_repository"])
def test_mounts_keep_separate_records_after_the_cache_is_emptied(
        clusters, cache_directory, second_index):
    for cluster in clusters[:2]:
        cluster.publish({"file": "1"}, "app", "--tag=stable")
        cluster.publish({"file": "2"}, "app")
    first = start_mount(clusters[0], cache_directory, "--tag=stable")
    second = start_mount(clusters[second_index], cache_directory, "--tag=stable")
    second.stop()
    cache_directory.rename(cache_directory.with_suffix(".old"))
    second.start().stop()
    clusters[0].run_publisher_command("tag", "stable", 2, "--move-tag")
    first.wait_for_revision(2)
    clusters[0].run_publisher_command("tag", "stable", 1, "--move-back")
    assert second.start().get_revision() == 1


def test_purge_in_one_repository_leaves_the_same_content_in_another(clusters, cache_directory):
    files = {"common": generate_content("common"), "kept": "kept"}
    for cluster in clusters[:2]:
        cluster.publish(files, "app")
    first, second = (start_mount(cluster, cache_directory) for cluster in clusters[:2])
    for mount in (first, second):
        run_zenith("prefetch", mount.path / "app")
    clusters[0].run_publisher_command("purge", "app/common")
    wait_until(lambda: not (first.path / "app/common").exists())
    clusters[1].origin.stop()
    assert (second.restart().path / "app/common").read_bytes() == files["common"]


@pytest.mark.skipif(os.geteuid() != 0, reason="needs root for namespaces")
def test_twenty_pilots_use_one_cache(cluster, cache_directory):
    cluster.start_origin()
    cluster.publish({"data": generate_content("data")}, "app")
    command = [ZENITH_BINARY, "exec", cluster.origin.url, "--trust", cluster.trust_key,
               "--cache", cache_directory, "--at=/mnt", "--no-prefetch", "--"]
    expected = subprocess.check_output("sha256sum", input=generate_content("data")).split()[0]
    with contextlib.ExitStack() as stack:
        for _ in range(20):
            pilot = stack.enter_context(Shell(*command))
            assert pilot.run("sha256sum /mnt/app/data").split()[0] == expected.decode()
    assert [path.name for path in cache_directory.glob("data-*")] == ["data-0"]


@pytest.mark.skipif(os.geteuid() != 0, reason="needs root for namespaces")
def test_cache_returns_to_its_limit_once_the_previous_mount_has_ended(cluster):
    cache_bytes = 32 << 20
    cluster.start_origin()
    cluster.publish({name: os.urandom(24 << 20) for name in ("first", "second")}, "app")
    mount = cluster.start_mount("--cache-size", cache_bytes)
    run_zenith("prefetch", mount.path / "app/first")
    with contextlib.ExitStack() as stack:
        stack.callback(mount.process.wait, 60)
        stack.callback(mount.process.terminate)
        stack.enter_context(start_reader([ZENITH_BINARY, "run", mount.path, "--"], "/dev/null"))
        subprocess.run(["umount", "--lazy", mount.path], check=True)
        run_zenith("prefetch", mount.start().path / "app/second")
    wait_until(lambda: count_cached_bytes(mount.cache_directory) <= cache_bytes)
