"""Preloading never changes what a reader sees, and never keeps a mount from being unmounted."""

import concurrent.futures
import contextlib
import errno
import functools
import itertools
import mmap
import os
import random
import signal
import subprocess
import threading
from pathlib import Path

import pytest

from harness import run_zenith, wait_until, write_tree
from harness.cluster import sum_metric
from harness.processes import TIMEOUT_SECONDS, is_mounted

from .scenario import MIB, assert_files_match, invert_bytes, read_or_fail_with_eio

FILE_COUNT = 400
FIRST_FILE = "bin/job"  # Reading this executable starts the replay of the profile.
LARGE_FILE = "data"  # The profile omits it, so only scattered reads preload it.
LARGE_FILE_SIZE = 6 * MIB
VERSION_COUNT = 8

pytestmark = pytest.mark.skipif(os.geteuid() != 0 or len(os.sched_getaffinity(0)) == 1,
                                reason="preloading needs root and two cores")


@functools.lru_cache(maxsize=VERSION_COUNT)
def generate_release(version):
    """Each version removes a tenth of the names, and changes three quarters of the files."""
    files = {FIRST_FILE: random.Random(f"job {version}").randbytes(9000)}
    for index in range(FILE_COUNT):
        if (index + version) % 10:
            generator = random.Random(f"{index} {version if index % 4 else 0}")
            files[f"lib/{index % 3}/{index}"] = generator.randbytes(1 + 100 * index)
    files[LARGE_FILE] = random.Random(version).randbytes(LARGE_FILE_SIZE)
    return files


def publish_release(cluster, version):
    """Publishes `version` as the revision of that number. Changed files keep size and mtime."""
    files = generate_release(version)
    profile = "zenith-profile 1\n" + "".join(
        f"0 {len(content)} {len(content)} {name}\n"
        for name, content in files.items() if name != LARGE_FILE)
    source = write_tree(cluster.directory / f"release{version}",
                        {**files, ".zenith-profiles/job": profile})
    (source / FIRST_FILE).chmod(0o755)
    for path in (source, *source.rglob("*")):
        os.utime(path, (1, 1))
    assert cluster.publish(source, "app")["revision"] == version


@pytest.fixture
def proxy_link(running_cluster, start_relay):
    """Publishes version 1. Returns the relay in front of the proxy."""
    publish_release(running_cluster, 1)
    return start_relay(running_cluster.proxies[0])


def get_preloaded_bytes(mount):
    metrics = run_zenith("status", mount.path, "--metrics").stdout
    return sum_metric(metrics, "zenith_mount_preloaded_bytes_total")


def list_preload_pids(mount):
    pid = mount.get_status()["worker_pid"]
    return list(map(int, Path(f"/proc/{pid}/task/{pid}/children").read_text().split()))


def start_preloading(mount, tree):
    """Starts the profile of the revision at `tree`, and returns once content is preloaded."""
    initial_bytes = get_preloaded_bytes(mount)
    (tree / "app" / FIRST_FILE).read_bytes()
    wait_until(lambda: get_preloaded_bytes(mount) > initial_bytes, "preloaded content")


@contextlib.contextmanager
def pause_preloading(mount):
    [pid] = wait_until(lambda: list_preload_pids(mount), "the preload process")
    os.kill(pid, signal.SIGSTOP)
    try:
        yield
    finally:
        with contextlib.suppress(ProcessLookupError):
            os.kill(pid, signal.SIGCONT)


def assert_release_matches(tree, version):
    files = generate_release(version)
    for index in range(FILE_COUNT):
        name = f"lib/{index % 3}/{index}"
        assert (tree / "app" / name).exists() == (name in files), name
    assert_files_match(tree / "app", files)
    listed_names = {str(path.relative_to(tree / "app")) for path in tree.glob("app/lib/*/*")}
    assert listed_names == files.keys() - {FIRST_FILE, LARGE_FILE}


def get_pinned_tree(mount, revision):
    return mount.path / f".zenith/revisions/{revision}"


def unmount(mount):
    subprocess.run(["umount", mount.path], check=True, timeout=TIMEOUT_SECONDS)
    assert not is_mounted(mount.path)


@pytest.mark.parametrize("is_pinned", [False, True])
def test_switch_replaces_preloaded_names_and_pages(cluster, proxy_link, is_pinned):
    mount = cluster.start_mount()
    start_preloading(mount, get_pinned_tree(mount, 1) if is_pinned else mount.path)
    publish_release(cluster, 2)
    mount.wait_for_revision(2)
    assert_release_matches(mount.path, 2)
    assert_release_matches(get_pinned_tree(mount, 1), 1)


@pytest.mark.parametrize("is_pinned", [False, True])
def test_preloading_that_resumes_after_a_switch_loads_nothing_stale(cluster, proxy_link, is_pinned):
    mount = cluster.start_mount()
    with pause_preloading(mount):
        tree = get_pinned_tree(mount, 1) if is_pinned else mount.path
        assert_files_match(tree / "app", dict(list(generate_release(1).items())[:30]))
        publish_release(cluster, 2)
        mount.wait_for_revision(2)
    start_preloading(mount, mount.path)
    assert_release_matches(mount.path, 2)
    assert_release_matches(get_pinned_tree(mount, 1), 1)


def test_directories_listed_ahead_of_a_walk_follow_a_switch(running_cluster):
    """A loaded machine lists nothing ahead, so this cannot require that preloading takes place."""
    def generate_tree(version):
        return {f"{index % 10}/{index}/{version}/file": "" for index in range(version, 300)}

    mount = running_cluster.start_mount("--switch", "manual")
    for version in range(1, 5):
        running_cluster.publish(generate_tree(version), "app")
        wait_until(lambda: mount.get_status()["adopted_revision"] == version)
        with pause_preloading(mount):
            list(itertools.islice(os.walk(mount.path), 100))
            run_zenith("switch", mount.path)
        if version % 2 == 0:  # Odd versions stay uncached for the next partial walk.
            tree = mount.path / "app"
            names = [str(path.relative_to(tree)) for path in tree.rglob("file")]
            assert sorted(names) == sorted(generate_tree(version))


def read_range(path, offset, size):
    """Returns the bytes at `offset` through a mapping, or None if `path` is absent."""
    try:
        with path.open("rb") as file, mmap.mmap(file.fileno(), 0, prot=mmap.PROT_READ) as mapping:
            return mapping[offset:offset + size]
    except FileNotFoundError:
        return None


def check_live_reads(mount, stop, seed):
    """Reads the first file and random others. Each must match a revision current meanwhile."""
    generator = random.Random(seed)
    names = sorted(generate_release(1).keys() | generate_release(2).keys())
    while not stop.wait(0.002):
        name = generator.choice((FIRST_FILE, LARGE_FILE, generator.choice(names)))
        offset = generator.randrange(LARGE_FILE_SIZE) if name == LARGE_FILE else 0
        first_revision = mount.get_revision()
        result = read_range(mount.path / "app" / name, offset, 50_000)
        contents = [generate_release(revision).get(name)
                    for revision in range(first_revision, mount.get_revision() + 1)]
        is_expected = result in [content and content[offset:offset + 50_000]
                                 for content in contents]
        assert is_expected, f"{name} at offset {offset}, from revision {first_revision}"


@pytest.mark.parametrize("fault", ["none", "worker_pid", "supervisor_pid", "reload"])
def test_reads_are_correct_while_preloading_overlaps_switches_and_restarts(
        cluster, proxy_link, fault):
    mount = cluster.start_mount("--switch", "manual")
    stop = threading.Event()
    with concurrent.futures.ThreadPoolExecutor() as executor:
        readers = [executor.submit(check_live_reads, mount, stop, seed) for seed in range(2)]
        try:
            for version in range(2, VERSION_COUNT + 1):
                publish_release(cluster, version)
                wait_until(lambda: mount.get_status()["adopted_revision"] == version)
                start_preloading(mount, get_pinned_tree(mount, version))
                if fault == "reload":
                    run_zenith("reload", mount.path)
                elif fault != "none":
                    os.kill(mount.get_status()[fault], signal.SIGKILL)
                run_zenith("switch", mount.path)
                assert_release_matches(mount.path, version)
                assert_release_matches(get_pinned_tree(mount, version - 1), version - 1)
        finally:
            stop.set()
        for reader in readers:
            reader.result()


def test_corrupt_replies_leave_no_preloaded_page_or_error(cluster, proxy_link):
    mount = cluster.start_mount("--timeout", "3s", proxies=[proxy_link])
    files = generate_release(1)
    last_name = list(files)[-2]
    corrupted_exchanges = []

    def corrupt_last_file(exchange):
        if files[last_name][-64:] in exchange.reply_body:  # Random bytes are stored uncompressed.
            exchange.reply_body = invert_bytes(exchange.reply_body)
            corrupted_exchanges.append(exchange)

    proxy_link.reply_filters.append(corrupt_last_file)
    start_preloading(mount, mount.path)
    wait_until(lambda: corrupted_exchanges, "a corrupt reply")
    assert read_or_fail_with_eio(mount.path / "app" / last_name) is None
    proxy_link.reply_filters.clear()
    assert_release_matches(mount.path, 1)


def test_unmount_succeeds_while_the_preload_process_is_paused(cluster, proxy_link):
    mount = cluster.start_mount()
    start_preloading(mount, mount.path)
    with pause_preloading(mount):
        unmount(mount)
    assert mount.process.wait(TIMEOUT_SECONDS) == 0


def test_unmount_succeeds_while_the_content_to_preload_stalls(cluster, proxy_link):
    mount = cluster.start_mount("--timeout", f"{2 * TIMEOUT_SECONDS}s", proxies=[proxy_link])
    last_content = list(generate_release(1).values())[-2]
    is_stalled, is_released = threading.Event(), threading.Event()

    def stall_last_file(exchange):
        if last_content[-64:] in exchange.reply_body:
            is_stalled.set()
            is_released.wait()

    proxy_link.reply_filters.append(stall_last_file)
    try:
        start_preloading(mount, mount.path)
        assert is_stalled.wait(TIMEOUT_SECONDS)
        unmount(mount)
        assert mount.process.wait(TIMEOUT_SECONDS) == 0
    finally:
        is_released.set()


def test_mount_starts_offline_right_after_an_unmount_during_preloading(cluster, proxy_link):
    mount = cluster.start_mount()
    assert_release_matches(mount.path, 1)
    mount.restart()
    cluster.proxies[0].stop()
    for _ in range(3):
        previous_process = mount.process
        start_preloading(mount, mount.path)
        unmount(mount)
        mount.start()
        assert previous_process.wait(TIMEOUT_SECONDS) == 0
    assert_release_matches(mount.path, 1)


def test_cache_stays_readable_offline_across_overlapping_mount_processes(cluster, proxy_link):
    """A paused preload process keeps the previous mount's processes alive after `umount`."""
    mount = cluster.start_mount()
    assert_release_matches(mount.path, 1)
    previous_process = mount.restart().process
    replay_count = mount.read_log().count("replaying profile")
    cluster.proxies[0].stop()
    with pause_preloading(mount):
        (mount.path / "app" / FIRST_FILE).read_bytes()
        wait_until(lambda: mount.read_log().count("replaying profile") > replay_count, "a replay")
        unmount(mount)
        assert_release_matches(mount.start().path, 1)
        cluster.proxies[0].start()
        publish_release(cluster, 2)
        mount.wait_for_revision(2)
        assert_release_matches(mount.path, 2)
    assert previous_process.wait(TIMEOUT_SECONDS) == 0
    cluster.proxies[0].stop()
    assert_release_matches(mount.restart().path, 2)


def test_preload_process_does_not_keep_a_killed_mount_connected(cluster, proxy_link):
    mount = cluster.start_mount()
    status = mount.get_status()
    (mount.path / "app" / FIRST_FILE).read_bytes()
    for signal_number in (signal.SIGSTOP, signal.SIGKILL):
        for field in ("supervisor_pid", "worker_pid"):
            os.kill(status[field], signal_number)
    with pytest.raises(OSError) as error:
        (mount.path / "app" / LARGE_FILE).read_bytes()
    assert error.value.errno in (errno.ENOTCONN, errno.ECONNABORTED)
    assert_release_matches(mount.start().path, 1)


def test_reload_replaces_a_killed_preload_process(cluster, proxy_link):
    mount = cluster.start_mount()
    os.kill(*wait_until(lambda: list_preload_pids(mount), "the preload process"), signal.SIGKILL)
    run_zenith("reload", mount.path)
    start_preloading(mount, mount.path)
    assert_release_matches(mount.path, 1)


def test_no_prefetch_disables_preloading(cluster, proxy_link):
    mount = cluster.start_mount("--no-prefetch")
    assert_release_matches(mount.path, 1)
    assert get_preloaded_bytes(mount) == 0
    assert list_preload_pids(mount) == []
