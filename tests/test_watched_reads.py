"""Jobs whose reads of preloaded files inotify reports. No test measures a time."""

import contextlib
import mmap
import os
import random
import signal
from pathlib import Path

import pytest

from harness import wait_until
from harness.traces import list_trace_paths, wait_for_release
from test_replay_counts import (  # noqa: F401
    BLOCK_BYTES,
    INITIAL_WASTE_BYTES,
    KERNEL_READS,
    KIB,
    LAN_BYTES,
    MIB,
    MISSES,
    PRELOADED_BYTES,
    check_files,
    format_reads,
    generate_content,
    is_throttled,
    list_page_residency,
    measure_needed_bytes,
    publish_with_profile,
    pytestmark,
    read_page,
    start_warm_proxy,
    wait_for_final_value,
    wait_for_idle_replay,
    wait_for_replayed_bytes,
)

PACKAGE_FILE_COUNT = 64


def generate_packages(package_count, file_bytes):
    """Returns the incompressible files of each package."""
    return [{(name := f"lib/package{package:03}/part{index % 4}/module{index}"):
             generate_content(name, file_bytes) for index in range(PACKAGE_FILE_COUNT)}
            for package in range(package_count)]


def merge_packages(packages):
    return {name: content for package in packages for name, content in package.items()}


def publish_without_history(cluster, packages):
    contents = {"bin/job": b"job", **merge_packages(packages)}
    cluster.start_origin()
    cluster.publish(contents, "/app/v2")
    start_warm_proxy(cluster)
    return contents


def read_package(mount, contents, names):
    """Reads the first of `names`, and the others once the mount has reacted to that."""
    wait_for_idle_replay(mount)
    check_files(mount, contents, names[:1])
    wait_for_idle_replay(mount)
    check_files(mount, contents, names[1:])


@contextlib.contextmanager
def pause_preloading(mount):
    """Makes a job overtake every load."""
    daemon_id = mount.get_status()["worker_pid"]

    def find_preload_process():
        for child_id in Path(f"/proc/{daemon_id}/task/{daemon_id}/children").read_text().split():
            with contextlib.suppress(FileNotFoundError, ProcessLookupError):
                if Path(f"/proc/{child_id}/comm").read_text() == "zenith-preload\n":
                    return int(child_id)
        return None

    process_id = wait_until(find_preload_process, "the preload process to set its name")
    os.kill(process_id, signal.SIGSTOP)
    try:
        yield
    finally:
        os.kill(process_id, signal.SIGCONT)


@pytest.mark.real_time
def test_small_files_prove_their_use_without_requests(cluster):
    packages = generate_packages(110, 16 * KIB)
    contents = merge_packages(packages)
    files = publish_with_profile(cluster, contents, format_reads(contents, contents))
    mount = cluster.start_mount("--no-trace-reports")
    check_files(mount, files, ["bin/job", next(iter(contents))])
    unread_names = set(list(contents)[1:])
    # The job reads only what is preloaded, in whichever order that came, and so sends no request.
    while True:
        wait_for_idle_replay(mount)
        preloaded_names = set()
        # A search without reads could outlast the 15 s after which the mount ends an idle job.
        for name in sorted(unread_names):
            if all(list_page_residency(mount.path / "app/v2" / name)):
                check_files(mount, files, [name])
                preloaded_names.add(name)
        if not preloaded_names:
            break
        unread_names -= preloaded_names
    # Checkpoints alone would be in over 300 files, and the replay would stop after half of them.
    assert len(unread_names) < 30


@pytest.mark.parametrize("file_bytes, reads_page", [(BLOCK_BYTES // 4, False), (MIB, True)],
                         ids=["opens of small files", "first pages of large files"])
def test_an_access_proves_no_block_that_it_may_not_need(cluster, file_bytes, reads_page):
    contents = {f"lib/{index // 50:03}/{index:04}": generate_content(index, file_bytes)
                for index in range(120 * MIB // file_bytes)}
    publish_with_profile(cluster, contents, format_reads(contents, contents))
    mount = cluster.start_mount("--no-trace-reports")
    used_pages = [("bin/job", 0), ("lib/000/0000", 0)]
    for name, offset in used_pages:
        read_page(mount, name, offset)
    wait_for_replayed_bytes(mount, LAN_BYTES, INITIAL_WASTE_BYTES / 2)
    for index, name in enumerate(contents):
        if index % (len(contents) // 12) == 0:
            wait_for_idle_replay(mount)
        os.close(os.open(mount.path / "app/v2" / name, os.O_RDONLY))
        if reads_page and list_page_residency(mount.path / "app/v2" / name)[0]:
            read_page(mount, name, 0)
            used_pages.append((name, 0))
    assert wait_for_final_value(mount, LAN_BYTES) <= (
        2 * measure_needed_bytes(cluster, used_pages) + INITIAL_WASTE_BYTES)


@pytest.mark.sanitizers
def test_a_dense_job_gets_whole_packages_and_reports_only_what_it_uses(cluster):
    packages = generate_packages(200, 2 * KIB)  # The job reads under an eighth.
    contents = publish_without_history(cluster, packages)
    mount = cluster.start_mount()
    check_files(mount, contents, ["bin/job"])
    generator = random.Random(1)
    used_names = {"bin/job"}
    early_read_count = 0
    for index, package in enumerate(generator.sample(packages, 24)):
        if index == 2:
            wait_for_idle_replay(mount)
            early_read_count = mount.get_metric(KERNEL_READS)
        mapped_name, *names = generator.sample(sorted(package), 56)
        if index < 2:
            with pause_preloading(mount):
                check_files(mount, contents, names)
        else:
            read_package(mount, contents, names)
        with open(mount.path / "app/v2" / mapped_name, "rb") as file, \
                mmap.mmap(file.fileno(), 0, access=mmap.ACCESS_READ) as mapping:
            assert mapping[:] == contents[mapped_name]
        listed_name = os.path.dirname(mapped_name)
        assert len(os.listdir(mount.path / "app/v2" / listed_name)) == PACKAGE_FILE_COUNT / 4
        used_names.update([*names, mapped_name, listed_name])
    # The last 22 packages have over 1,200 used files.
    assert mount.get_metric(KERNEL_READS) - early_read_count <= 3 * 22

    def has_exact_trace(_):
        paths = {path.rstrip("/") for path in list_trace_paths(cluster, "/app/v2")}
        assert not paths & (contents.keys() - used_names)
        # A job sends no further report for its last few steps.
        return len(used_names - paths) <= len(used_names) / 16

    wait_for_release(cluster, "/app/v2", has_exact_trace)


def test_a_dense_job_gets_packages_before_it_enters_them(cluster):
    packages = generate_packages(40, 2 * KIB)
    contents = publish_without_history(cluster, packages)
    mount = cluster.start_mount("--no-trace-reports")
    for package in packages[:6]:
        read_package(mount, contents, list(package))
    read_count = wait_for_final_value(mount, KERNEL_READS)
    check_files(mount, contents, merge_packages(packages[6:]))
    assert mount.get_metric(KERNEL_READS) - read_count < 10 or is_throttled(mount)


def test_libraries_that_a_subtree_load_has_skipped_are_read_ahead(cluster):
    """The load omits large libraries, and the first three then show that the job reads them."""
    packages = generate_packages(3, 2 * KIB)
    library_bytes = 4 * MIB
    libraries = {(name := f"lib/package002/part0/lib{index}.so"):
                 generate_content(name, library_bytes) for index in range(6)}
    contents = publish_without_history(cluster, [*packages, libraries])
    mount = cluster.start_mount("--no-trace-reports")
    for package in packages:
        read_package(mount, contents, list(package))
    *first_names, last_name = libraries
    check_files(mount, contents, first_names)
    for offset in range(0, library_bytes // 4, BLOCK_BYTES // 2):
        read_page(mount, last_name, offset)
        wait_for_idle_replay(mount)
    miss_count = mount.get_metric(MISSES)
    for offset in range(library_bytes // 4, library_bytes // 2, BLOCK_BYTES // 2):
        read_page(mount, last_name, offset)
    assert mount.get_metric(MISSES) == miss_count or is_throttled(mount)


def test_a_job_that_stops_reading_densely_wastes_a_bounded_amount(cluster):
    packages = generate_packages(40, 64 * KIB)
    contents = publish_without_history(cluster, packages)
    mount = cluster.start_mount("--no-trace-reports")
    pages = [("bin/job", 0)]
    check_files(mount, contents, ["bin/job"])
    for index, package in enumerate(packages):
        names = list(package) if index < 6 else list(package)[:1]
        read_package(mount, contents, names)
        pages += [(name, offset) for name in names for offset in (0, 60 * KIB)]
    wait_for_replayed_bytes(mount, PRELOADED_BYTES, 16 * MIB)
    assert wait_for_final_value(mount, LAN_BYTES) <= (
        2 * measure_needed_bytes(cluster, pages) + INITIAL_WASTE_BYTES)


def test_a_dense_job_without_a_proxy_fetches_no_hinted_pack_of_one_block(cluster):
    packages = generate_packages(40, 64 * KIB)
    contents = merge_packages(packages)
    cluster.start_origin()
    cluster.publish(contents, "/app/v2", "--block-size", "64KiB", "--pack-size", "64KiB")
    mount = cluster.start_mount("--no-trace-reports")
    for package in packages[-4:]:
        read_package(mount, contents, list(package))
    used_bytes = 4 * PACKAGE_FILE_COUNT * 64 * KIB
    assert wait_for_final_value(mount, LAN_BYTES) <= 2 * used_bytes + INITIAL_WASTE_BYTES


def test_a_sparse_job_gets_no_whole_packages(cluster):
    packages = generate_packages(20, 2 * KIB)
    contents = publish_without_history(cluster, packages)
    mount = cluster.start_mount("--no-trace-reports")
    for package in packages:
        read_package(mount, contents, list(package)[:PACKAGE_FILE_COUNT // 3])
    assert wait_for_final_value(mount, PRELOADED_BYTES) == 0
