"""The kernel never kills a mount for exceeding its cgroup's memory limit."""

import io
import mmap
import os
import random
import subprocess
import sys
import tarfile
import time
from pathlib import Path

import pytest

from harness import run_zenith, wait_until
from harness.cgroups import create_cgroup, write_cgroup_wrapper
from harness.cluster import sum_metric
from harness.processes import TIMEOUT_SECONDS, ZENITH_BINARY
from test_replay_counts import list_page_residency

LIMIT_BYTES = 128 << 20


def create_memory_cgroup():
    return create_cgroup("memory", LIMIT_BYTES)


def read_memory_statistic(cgroup, *names):
    """`names` are those of the statistic in each version of cgroups."""
    fields = map(str.split, (cgroup / "memory.stat").read_text().splitlines())
    return next(int(value) for name, value in fields if name in names)


@pytest.fixture
def limited_mount(cluster, tmp_path):
    if subprocess.check_output(["stat", "-f", "-c", "%T", tmp_path], text=True) == "tmpfs\n":
        pytest.skip("a cache in tmpfs counts against the limit")
    cluster.start_origin()
    with create_memory_cgroup() as cgroup:
        mount = cluster.start_mount()
        mount.stop()
        mount.binary = write_cgroup_wrapper(cgroup, tmp_path)
        mount.cgroup = cgroup
        try:
            yield mount.start()
            assert mount.get_status()["restart_count"] == 0
            events = [cgroup / name for name in ("memory.oom_control", "memory.events")]
            assert "oom_kill 0\n" in next(filter(Path.exists, events)).read_text()
        finally:
            mount.stop()


@pytest.mark.parametrize("name_length, copy_count", [(8, 64), (250, 16)])
def test_walk_and_removal_of_a_tree_whose_inodes_exceed_the_limit(
        cluster, limited_mount, name_length, copy_count):
    names = [f"{index // 100}/{index:0{name_length}}" for index in range(20_000)]
    cluster.publish(dict.fromkeys(names, ""), "/nightly/0")
    for index in range(1, copy_count):
        cluster.run_publisher_command("cp", "nightly/0", f"nightly/{index}")
    limited_mount.wait_for_revision(copy_count)
    walk = subprocess.run("ls | xargs -P 4 -n 1 du -a | wc -l", shell=True, text=True,
                          cwd=limited_mount.path / "nightly", capture_output=True,
                          timeout=10 * TIMEOUT_SECONDS)
    assert (walk.stdout, walk.stderr) == (f"{copy_count * (len(names) + 201)}\n", "")
    cluster.run_publisher_command("rm", "nightly", "--force")
    limited_mount.wait_for_revision(copy_count + 1)
    assert os.listdir(limited_mount.path) == []


def test_walk_of_more_files_than_a_table_under_ulimit_holds(cluster, tmp_path):
    """The smallest table has 16 MiB, which hold 46,000 of these names."""
    names = [f"{index // 100}/{index:0250}" for index in range(10_000)]
    cluster.start_origin()
    cluster.publish(dict.fromkeys(names, ""), "/nightly/0")
    for index in range(1, 8):
        cluster.run_publisher_command("cp", "nightly/0", f"nightly/{index}")
    mount = cluster.start_mount()
    mount.stop()
    mount.binary = tmp_path / "limited-zenith"
    mount.binary.write_text(f'#!/bin/sh\nexec prlimit --fsize={83 << 20} {ZENITH_BINARY} "$@"\n')
    mount.binary.chmod(0o755)
    walk = subprocess.run("du -a | wc -l", shell=True, text=True, capture_output=True,
                          cwd=mount.start().path / "nightly", timeout=10 * TIMEOUT_SECONDS)
    assert (walk.stdout, walk.stderr) == (f"{8 * (len(names) + 101) + 1}\n", "")


def test_replacement_of_a_release_whose_decoded_catalogs_exceed_the_limit(cluster, limited_mount):
    def publish_release(content):
        archive_path = cluster.directory / "release.tar"
        with tarfile.open(archive_path, "w", format=tarfile.USTAR_FORMAT) as archive:
            for index in range(120_000):
                member = tarfile.TarInfo(f"{index // 20_000}/{index // 200}/{index:060}")
                member.size = len(content) if index % 100 == 0 else 0
                archive.addfile(member, io.BytesIO(content))
        limited_mount.wait_for_revision(cluster.publish(archive_path, "/nightly")["revision"])

    for content in (b"first", b"second"):
        publish_release(content)
        run_zenith("run", limited_mount.path, "--", "du", "-s", limited_mount.path / "nightly")


def test_jobs_that_read_more_than_the_limit(cluster, limited_mount):
    contents = {f"{job}/{index}": random.Random(job * 1000 + index).randbytes(200_000)
                for job in range(4) for index in range(250)}
    limited_mount.wait_for_revision(cluster.publish(contents, "/app")["revision"])
    script = "seq 0 3 | xargs -P 4 -I @ diff -r $0/@ $1/@"
    for _ in range(2):
        run_zenith("run", limited_mount.path, "--", "sh", "-c", script,
                   limited_mount.path / "app", cluster.directory / "source1")


def test_buffered_cache_writes_leave_most_of_the_limit_reclaimable(cluster, limited_mount):
    """Version 1 of cgroups kills a process whose dirty pages fill the limit."""
    files = {str(index): random.Random(index).randbytes(1 << 20) for index in range(64)}
    limited_mount.wait_for_revision(cluster.publish(files, "/app")["revision"])
    limited_mount.arguments.append("--no-direct-cache-writes")
    run_zenith("prefetch", limited_mount.restart().path / "app")
    assert read_memory_statistic(limited_mount.cgroup, "dirty", "file_dirty") < LIMIT_BYTES / 3


@pytest.mark.skipif(Path("/sys/kernel/mm/lru_gen").exists(), reason="needs the two LRU lists")
def test_preloaded_pages_are_active_so_that_reclaim_takes_older_ones_first(cluster, limited_mount):
    if len(os.sched_getaffinity(0)) < 2:
        pytest.skip("a mount with one core does not preload")
    file_bytes = 64 << 10
    files = {f"{index:03}": f"{index:{file_bytes}}" for index in range(100)}
    profile = "".join(f"0 {file_bytes} {file_bytes} {name}\n" for name in files)
    files[".zenith-profiles/job"] = "zenith-profile 1\n" + profile
    limited_mount.wait_for_revision(cluster.publish(files, "/app")["revision"])
    run_zenith("run", limited_mount.path, "--", "sh", "-c", "cd $0; cat 000 001 002",
               limited_mount.path / "app")

    def get_preloaded_bytes():
        metrics = run_zenith("status", limited_mount.path, "--metrics").stdout
        return sum_metric(metrics, "zenith_mount_preloaded_bytes_total")

    wait_until(lambda: get_preloaded_bytes() > 3 << 20)
    wait_until(lambda: read_memory_statistic(limited_mount.cgroup, "active_file")
               > get_preloaded_bytes() / 2)


def test_a_directory_that_is_read_much_later_is_not_preloaded_with_its_sibling(
        cluster, limited_mount):
    """Reclaim would evict its pages before the job reads them."""
    if len(os.sched_getaffinity(0)) < 2:
        pytest.skip("a mount with one core does not preload")
    file_bytes = 64 << 10
    names = [f"{directory}/{index:03}" for directory, count in
             [("start", 3), ("package/early", 2), ("middle", 400), ("package/late", 16)]
             for index in range(count)]
    files = {name: f"{name:{file_bytes}}" for name in names}
    profile = "".join(f"0 {file_bytes} {file_bytes} {name}\n" for name in names)
    files[".zenith-profiles/job"] = "zenith-profile 1\n" + profile
    limited_mount.wait_for_revision(cluster.publish(files, "/app")["revision"])
    run_zenith("run", limited_mount.path, "--", "sh", "-c", "cd $0; cat start/00[012]",
               limited_mount.path / "app")

    def count_cached_bytes(directory):
        paths = (limited_mount.path / "app" / directory).iterdir()
        return sum(sum(list_page_residency(path)) for path in paths) * mmap.PAGESIZE

    wait_until(lambda: count_cached_bytes("middle") > 2 << 20)
    assert count_cached_bytes("package/early") > 0
    assert count_cached_bytes("package/late") == 0


def test_a_job_that_locks_more_traced_pages_than_the_limit(cluster, limited_mount):
    """Preloaded pages count against the mount's cgroup, which cannot reclaim locked ones."""
    file_bytes = 2 << 20
    files = {f"{index:03}": random.Random(index).randbytes(file_bytes - 8) + b"%8d" % index
             for index in range(100)}
    profile = "".join(f"0 {file_bytes} {file_bytes} {name}\n" for name in files)
    files[".zenith-profiles/job"] = "zenith-profile 1\n" + profile
    limited_mount.wait_for_revision(cluster.publish(files, "/app")["revision"])
    script = """
import ctypes, mmap, sys, time
assert ctypes.CDLL(None).mlockall(2) == 0  # MCL_FUTURE
mappings = []
for index in range(100):
    with open(f"{sys.argv[1]}/{index:03}") as file:
        mappings.append(mmap.mmap(file.fileno(), 0, prot=mmap.PROT_READ))
    assert int(mappings[-1][-8:]) == index
    time.sleep(0.01)
"""
    run_zenith("run", limited_mount.path, "--", sys.executable, "-c", script,
               limited_mount.path / "app")
    metrics = run_zenith("status", limited_mount.path, "--metrics").stdout
    assert sum_metric(metrics, "zenith_mount_preloaded_bytes_total") < LIMIT_BYTES


def test_lookups_of_absent_names_of_every_length(cluster, limited_mount):
    limited_mount.wait_for_revision(cluster.publish({"file": "content"}, "/app")["revision"])
    for length in range(255, 190, -8):
        for index in range(60_000):
            assert not os.access(f"{limited_mount.path}/app/{index:0{length}}", os.F_OK)
    assert (limited_mount.path / "app/file").read_text() == "content"


def test_lookups_make_the_mount_list_no_directory_ahead(cluster, limited_mount):
    """The inodes of such a listing would count against the mount's limit."""
    names = [str(index) for index in range(200)]
    limited_mount.wait_for_revision(cluster.publish(dict.fromkeys(names, ""), "/app")["revision"])
    for name in names[:50]:
        (limited_mount.path / "app" / name).stat()
    time.sleep(1)
    metrics = run_zenith("status", limited_mount.path, "--metrics").stdout
    assert sum_metric(metrics, 'zenith_mount_requests_total{operation="lookup"}') >= 50
    assert sum_metric(metrics, 'zenith_mount_requests_total{operation="readdirplus"}') == 0
