"""The misses, requests and LAN bytes of jobs that replay traces. No test measures a time.

A job that overtakes its replay has more misses. So each job here pauses, and the replay must
continue without it.
"""

import concurrent.futures
import contextlib
import ctypes
import mmap
import os
import random
import time
from pathlib import Path

import pytest

from harness import run_zenith, wait_until
from harness.traces import list_reads, post_report, wait_for_release

KIB, MIB = 1 << 10, 1 << 20
BLOCK_BYTES = 128 * KIB
PACKAGE_COUNT, DIRECTORY_COUNT, FILE_COUNT, FILE_BYTES = 40, 4, 16, 24 * KIB
COMPRESSION_RATIO = 3
INITIAL_WASTE_BYTES = 64_000_000
CONTENT_BYTES_PER_LAN_BYTE = 9  # These cost the waste budget the same.
UNUSED_BLOCK_COUNT = 1200
LAN_BYTES = "zenith_fetch_bytes_total"
LAN_REQUESTS = "zenith_fetch_requests_total"
MISSES = "zenith_client_read_misses_total"
PRELOADED_BYTES = "zenith_mount_preloaded_bytes_total"
PREFETCH_OPERATIONS = "zenith_client_prefetch_operations"
THROTTLES = "zenith_client_prefetch_throttles_total"
KERNEL_READS = 'zenith_mount_requests_total{operation="read"}'
KERNEL_LOOKUPS = 'zenith_mount_requests_total{operation="lookup"}'

pytestmark = pytest.mark.skipif(os.geteuid() != 0 or len(os.sched_getaffinity(0)) == 1,
                                reason="preloading needs root and two cores")


def wait_for_idle_replay(mount):
    """Waits until the replay can do nothing more before the job's next request."""
    def is_watcher_runnable():
        # A job's read wakes that thread, which only then counts as an operation.
        for path in tasks.glob("*/stat"):
            with contextlib.suppress(FileNotFoundError, ProcessLookupError):
                if "(access-watcher) R" in path.read_text():
                    return True
        return False

    def is_idle():
        # The mount ends the replay of a job that makes no request for 15 s.
        nonlocal last_request_time
        if time.monotonic() - last_request_time > 5:
            last_request_time = time.monotonic()
            os.path.exists(mount.path / f"app/absent-{last_request_time}")
        return not is_watcher_runnable() and mount.get_metric(PREFETCH_OPERATIONS) == 0

    last_request_time = time.monotonic()
    tasks = Path(f"/proc/{mount.get_status()['worker_pid']}/task")
    wait_until(is_idle, "an idle replay")


def wait_for_final_value(mount, name):
    wait_for_idle_replay(mount)
    return mount.get_metric(name)


def is_throttled(mount):
    """On a slow machine the link may count as slow, which shortens the lookahead and requests."""
    return mount.get_metric(THROTTLES) > 0


def wait_for_replayed_bytes(mount, name, min_bytes):
    replayed_bytes = wait_for_final_value(mount, name)
    assert replayed_bytes > (0 if is_throttled(mount) else min_bytes)


def generate_content(seed, size, compression_ratio=1):
    return random.Random(seed).randbytes(size // compression_ratio).ljust(size, b"x")


def generate_release(version):
    """Returns 60 MiB of files. No two versions share any content."""
    names = [f"lib/package{package}/part{directory}/module{file}"
             for package in range(PACKAGE_COUNT) for directory in range(DIRECTORY_COUNT)
             for file in range(FILE_COUNT)]
    return {name: generate_content(f"{version}{name}", FILE_BYTES, COMPRESSION_RATIO)
            for name in ["bin/job", *names]}


def list_variant(seed):
    """Returns 95% of the files, in an order of packages, directories and files that `seed` sets."""
    generator = random.Random(seed)

    def shuffle_range(count):
        return generator.sample(range(count), count)

    return ["bin/job"] + [
        f"lib/package{package}/part{directory}/module{file}"
        for package in shuffle_range(PACKAGE_COUNT) for directory in shuffle_range(DIRECTORY_COUNT)
        for file in shuffle_range(FILE_COUNT) if generator.random() > 0.05]


def check_files(mount, contents, names, tree=""):
    for name in names:
        assert (mount.path / tree / "app/v2" / name).read_bytes() == contents[name]


def list_page_residency(path):
    """Returns, for each page of `path`, whether the page cache holds it."""
    with open(path, "rb") as file, mmap.mmap(file.fileno(), 0, access=mmap.ACCESS_COPY) as mapping:
        flags = (ctypes.c_ubyte * -(-len(mapping) // mmap.PAGESIZE))()
        address = ctypes.c_void_p(ctypes.addressof(ctypes.c_char.from_buffer(mapping)))
        assert ctypes.CDLL(None).mincore(address, ctypes.c_size_t(len(mapping)), flags) == 0
    return [bool(flag & 1) for flag in flags]


def check_files_between_replays(mount, contents, names):
    """Like check_files, but lets the replay finish after each file that the mount had to serve."""
    for name in names:
        is_preloaded = all(list_page_residency(mount.path / "app/v2" / name))
        check_files(mount, contents, [name])
        if not is_preloaded:
            wait_for_idle_replay(mount)


def start_warm_proxy(cluster):
    run_zenith("prefetch", cluster.origin.url, "--path", "app/v2", "--trust", cluster.trust_key,
               "--proxy", cluster.start_proxy().url)


@pytest.fixture
def release(cluster):
    """The contents of /app/v2, which has inherited the traces of the variants 1 and 2."""
    def has_both_traces(item):
        return len(item["traces"]) == 2

    old_contents, contents = generate_release(1), generate_release(2)
    cluster.start_origin()
    cluster.publish(old_contents, "/app/v1")
    for seed in (1, 2):
        post_report(cluster.origin, list_reads("app/v1", old_contents, list_variant(seed)))
    wait_for_release(cluster, "/app/v1", has_both_traces)
    cluster.publish(contents, "/app/v2")
    wait_for_release(cluster, "/app/v2", has_both_traces)
    start_warm_proxy(cluster)
    return contents


SEEN_NAMES, UNSEEN_NAMES = list_variant(2), list_variant(3)


@pytest.mark.sanitizers
@pytest.mark.parametrize("names, first_names", [
    pytest.param(SEEN_NAMES, SEEN_NAMES[:10], id="seen"),
    pytest.param(UNSEEN_NAMES, UNSEEN_NAMES[::30], id="unseen"),
])
@pytest.mark.real_time
def test_a_variant_is_preloaded_while_its_job_pauses(cluster, release, names, first_names):
    mount = cluster.start_mount("--no-trace-reports")
    content_bytes = len(names) * FILE_BYTES
    check_files_between_replays(mount, release, first_names)
    wait_for_replayed_bytes(mount, PRELOADED_BYTES, 0.9 * content_bytes)
    first_miss_count = mount.get_metric(MISSES)
    check_files_between_replays(mount, release, names)
    assert mount.get_metric(LAN_BYTES) < 1.15 * content_bytes / COMPRESSION_RATIO
    if is_throttled(mount):
        return
    # The release has about 500 blocks, and the job about 2,400 files.
    assert mount.get_metric(MISSES) - first_miss_count < 60
    assert mount.get_metric(LAN_REQUESTS) < 250
    assert mount.get_metric(KERNEL_READS) < len(names) / 5
    assert mount.get_metric(KERNEL_LOOKUPS) < len(names) / 4


def test_a_warm_job_has_its_names_preloaded_after_an_unrelated_publish(cluster, release):
    mount = cluster.start_mount("--no-trace-reports")
    check_files(mount, release, SEEN_NAMES, f".zenith/revisions/{mount.get_revision()}")
    revision = cluster.publish({"file": "content"}, "/other")["revision"]
    mount.wait_for_revision(revision)
    tree = f".zenith/revisions/{revision}"
    old_counts = {name: wait_for_final_value(mount, name)
                  for name in (LAN_BYTES, MISSES, KERNEL_LOOKUPS)}

    def get_increase(name):
        return mount.get_metric(name) - old_counts[name]

    # A listing hides most lookups of a directory, so replay starts only after several directories.
    check_files(mount, release, SEEN_NAMES[:150], tree)
    wait_for_idle_replay(mount)
    check_files(mount, release, SEEN_NAMES, tree)
    assert get_increase(KERNEL_LOOKUPS) < len(SEEN_NAMES) / 4
    assert get_increase(MISSES) == 0
    assert get_increase(LAN_BYTES) < BLOCK_BYTES


def test_chance_hits_of_a_scattered_job_start_no_replay(cluster):
    replay_count = "zenith_client_profile_replays_total"
    contents = {f"lib/{index:02}": generate_content(index, 200_000) for index in range(40)}
    traced_names, untraced_names = list(contents)[:20], list(contents)[20:]
    cluster.start_origin()
    cluster.publish(contents, "/app/v2")
    post_report(cluster.origin, list_reads("app/v2", contents, traced_names))
    wait_for_release(cluster, "/app/v2")
    mount = cluster.start_mount("--no-trace-reports")
    check_files(mount, contents, untraced_names[:2])
    wait_until(lambda: 'learned traces of "/app/v2"' in mount.read_log(), "the loaded traces")
    check_files(mount, contents, untraced_names[2::3] + traced_names[:2])
    assert wait_for_final_value(mount, replay_count) == 0
    check_files(mount, contents, traced_names[2:])
    wait_until(lambda: mount.get_metric(replay_count) > 0, "a replay")


def generate_blocks(directory):
    """Returns incompressible files. Each block holds one tiny file, whose name ends in ".a"."""
    sizes = {"a": 600, **dict.fromkeys("bcdef", (BLOCK_BYTES - 600) // 5)}
    return {(name := f"{directory}/{index:04}.{suffix}"): generate_content(name, size)
            for index in range(UNUSED_BLOCK_COUNT) for suffix, size in sizes.items()}


def format_reads(contents, names):
    return [f"0 {len(contents[name])} {len(contents[name])} {name}" for name in names]


def publish_with_profile(cluster, contents, profile_lines):
    """Publishes `contents` with the file "bin/job", and returns the result.

    A profile is replayed like a learned trace, but no server drops it as implausible. It is
    published after the content, so that it causes no start packs.
    """
    contents = {"bin/job": b"job", **contents}
    lines = ["zenith-profile 1", *format_reads(contents, ["bin/job"]), *profile_lines]
    cluster.start_origin()
    cluster.publish(contents, "/app/v2")
    cluster.publish({"job": "\n".join(lines) + "\n"}, "/app/v2/.zenith-profiles", "--overlay")
    start_warm_proxy(cluster)
    return contents


def test_direct_reads_of_the_pages_around_checkpoints_are_correct(cluster):
    sizes = [BLOCK_BYTES, 1, 2 * BLOCK_BYTES + 100, mmap.PAGESIZE + 1] * 40
    contents = {f"lib/{index:04}": generate_content(index, size)
                for index, size in enumerate(sizes)}
    files = publish_with_profile(cluster, contents, format_reads(contents, contents))
    mount = cluster.start_mount("--no-trace-reports")
    check_files(mount, files, ["bin/job", "lib/0000"])
    wait_for_replayed_bytes(mount, PRELOADED_BYTES, 0.9 * sum(sizes))
    page = mmap.mmap(-1, mmap.PAGESIZE)
    for name, content in contents.items():
        descriptor = os.open(mount.path / "app/v2" / name, os.O_RDONLY | os.O_DIRECT)
        with open(descriptor, "rb", buffering=0):
            # In reverse, because a checkpoint is its extent's first page and is returned once.
            for offset in reversed(range(0, len(content), len(page))):
                byte_count = os.preadv(descriptor, [page], offset)
                assert page[:byte_count] == content[offset:offset + len(page)]


def generate_irregular_files():
    """Returns 50 MB of files with holes, repeated blocks, and extents that end inside pages."""
    generator = random.Random(0)
    sizes = [1, 100, mmap.PAGESIZE - 1, mmap.PAGESIZE, 70_000, BLOCK_BYTES, 300_001, 900_000]
    parts = [generate_content(index, generator.choice(sizes), generator.choice([1, 1, 3]))
             for index in range(500)] + [bytes(size) for size in sizes * 5]
    return {f"lib/{index // 20}/{index}": b"".join(generator.sample(parts, 1 + index % 3))
            for index in range(160)}


@pytest.mark.sanitizers
@pytest.mark.parametrize("length", [None, 5000], ids=["whole files", "ranges"])
def test_readers_that_race_with_a_replay_get_the_published_bytes(cluster, length):
    contents = generate_irregular_files()
    lines = format_reads(contents, contents) if length is None else [
        f"{offset} {min(length, len(content) - offset)} {len(content)} {name}"
        for name, content in contents.items() for offset in range(0, len(content), 100_000)]
    files = publish_with_profile(cluster, contents, lines)
    mount = cluster.start_mount("--no-trace-reports")
    check_files(mount, files, ["bin/job", "lib/0/0"])

    def check_pages(seed):
        generator = random.Random(seed)
        for name, content in contents.items():
            with open(mount.path / "app/v2" / name, "rb", buffering=0) as file:
                os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_RANDOM)
                offsets = range(0, len(content), mmap.PAGESIZE)
                for offset in generator.sample(offsets, len(offsets)):
                    page = os.pread(file.fileno(), mmap.PAGESIZE, offset)
                    assert page == content[offset:offset + mmap.PAGESIZE], (name, offset)

    with concurrent.futures.ThreadPoolExecutor(3) as pool:
        list(pool.map(check_pages, range(3)))
    check_files(mount, files, contents)


def check_waste(cluster, contents, profile_lines, names, is_cache_warm=False):
    """Runs a job that reads `names`, and checks its LAN bytes against the bound on waste."""
    contents = publish_with_profile(cluster, contents, profile_lines)
    mount = cluster.start_mount("--no-prefetch")
    check_files(mount, contents, ["bin/job", *names])
    needed_bytes = mount.get_metric(LAN_BYTES)
    mount.stop()

    if is_cache_warm:
        needed_bytes = 0
        mount.arguments[mount.arguments.index("--no-prefetch")] = "--no-trace-reports"
        mount.start()
    else:
        mount = cluster.start_mount("--no-trace-reports")
    check_files(mount, contents, ["bin/job", names[0]])
    # Stored content spends the budget too, so compressible content can exhaust it with few fetches.
    if wait_for_final_value(mount, LAN_BYTES) <= INITIAL_WASTE_BYTES / 2:
        wait_for_replayed_bytes(mount, PRELOADED_BYTES,
                                CONTENT_BYTES_PER_LAN_BYTE * INITIAL_WASTE_BYTES / 2)
    group_size = max(len(names) // 12, 1)
    for index in range(0, len(names), group_size):
        wait_for_final_value(mount, PRELOADED_BYTES)
        check_files(mount, contents, names[index:index + group_size])
    assert wait_for_final_value(mount, LAN_BYTES) <= 2 * needed_bytes + INITIAL_WASTE_BYTES


@pytest.mark.parametrize("length", [BLOCK_BYTES, 4 * KIB], ids=["whole file", "single pages"])
@pytest.mark.real_time
def test_an_early_exit_wastes_a_bounded_amount(cluster, length):
    size = UNUSED_BLOCK_COUNT * BLOCK_BYTES
    contents = {"lib/used": b"used", "lib/unused": generate_content(0, size)}
    ranges = [f"{offset} {length} {size} lib/unused" for offset in range(0, size, BLOCK_BYTES)]
    check_waste(cluster, contents, format_reads(contents, ["lib/used"]) + ranges, ["lib/used"])


@pytest.mark.parametrize("stride", [1, 8])
def test_a_wrong_trace_wastes_a_bounded_amount_of_whole_packs(cluster, stride):
    """A mount without a Zenith proxy, as behind Squid or nginx, fetches whole packs."""
    size = UNUSED_BLOCK_COUNT * BLOCK_BYTES
    contents = {"lib/used": b"used", "lib/unused": generate_content(0, size)}
    ranges = [f"{offset} 4096 {size} lib/unused" for offset in range(0, size, stride * BLOCK_BYTES)]
    files = publish_with_profile(cluster, contents, format_reads(contents, ["lib/used"]) + ranges)
    mounts = [cluster.start_mount(option, proxies=[])
              for option in ("--no-prefetch", "--no-trace-reports")]
    for mount in mounts:
        check_files(mount, files, ["bin/job", "lib/used"])
    wait_for_replayed_bytes(mounts[1], LAN_BYTES, INITIAL_WASTE_BYTES / 2)
    needed_bytes, fetched_bytes = (wait_for_final_value(mount, LAN_BYTES) for mount in mounts)
    assert fetched_bytes <= 2 * needed_bytes + INITIAL_WASTE_BYTES


@pytest.mark.real_time
def test_tiny_false_steps_between_true_ones_waste_a_bounded_amount(cluster):
    used = {f"lib/{index:04}": generate_content(index, BLOCK_BYTES)
            for index in range(0, UNUSED_BLOCK_COUNT, 30)}
    contents = {**used, **generate_blocks("lib")}
    traced_names = sorted(name for name in contents if name in used or name.endswith(".a"))
    check_waste(cluster, contents, format_reads(contents, traced_names), list(used))


def read_page(mount, name, offset):
    """Returns the page at `offset`, and makes the kernel request no other."""
    with open(mount.path / "app/v2" / name, "rb", buffering=0) as file:
        os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_RANDOM)
        return os.pread(file.fileno(), mmap.PAGESIZE, offset)


def measure_needed_bytes(cluster, pages):
    """Returns the LAN bytes with which a mount without prefetching reads `pages`."""
    mount = cluster.start_mount("--no-prefetch")
    for name, offset in pages:
        read_page(mount, name, offset)
    return mount.get_metric(LAN_BYTES)


@pytest.mark.real_time
def test_a_job_that_reads_only_checkpoints_wastes_a_bounded_amount(cluster):
    """This job is the worst case of any placement: it confirms everything, and reads the least."""
    contents = {f"lib/{index:04}": generate_content(index, 8 * BLOCK_BYTES)
                for index in range(UNUSED_BLOCK_COUNT // 8)}
    files = publish_with_profile(cluster, contents, format_reads(contents, contents))
    mount = cluster.start_mount("--no-trace-reports")
    used_pages = [("bin/job", 0), ("lib/0000", 0)]
    for name, offset in used_pages:
        read_page(mount, name, offset)
    for name in contents:
        wait_for_idle_replay(mount)
        residency = list_page_residency(mount.path / "app/v2" / name)
        for offset in (index * mmap.PAGESIZE for index, is_cached in enumerate(residency)
                       if not is_cached and any(residency)):
            assert read_page(mount, name, offset) == files[name][offset:offset + mmap.PAGESIZE]
            used_pages.append((name, offset))
    wait_for_replayed_bytes(mount, LAN_BYTES, INITIAL_WASTE_BYTES)
    lan_bytes = mount.get_metric(LAN_BYTES)
    assert lan_bytes <= 2 * measure_needed_bytes(cluster, used_pages) + INITIAL_WASTE_BYTES


@pytest.mark.real_time
def test_reads_of_cached_blocks_earn_no_waste(cluster):
    contents = {f"lib/{index:04}": generate_content(index, BLOCK_BYTES)
                for index in range(2 * UNUSED_BLOCK_COUNT)}
    used_names = [name for index, name in enumerate(contents) if index % 3 != 0]
    check_waste(cluster, contents, format_reads(contents, contents), used_names, is_cache_warm=True)


@pytest.mark.parametrize("is_traced", [False, True])
@pytest.mark.real_time
def test_compressible_content_earns_no_larger_waste(cluster, is_traced):
    # A profile would match names that differ only in their digits.
    used = {f"data/{name}": generate_content(name, 24 * MIB, 1000) for name in "abcdefghijkl"}
    contents = {**used, "lib/unused": generate_content("unused", UNUSED_BLOCK_COUNT * BLOCK_BYTES)}
    traced_names = [*(used if is_traced else ["data/a"]), "lib/unused"]
    check_waste(cluster, contents, format_reads(contents, traced_names), list(used))
