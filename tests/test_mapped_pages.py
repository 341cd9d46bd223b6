"""Jobs that map preloaded files, and so send no request for them. No test measures a time."""

import contextlib
import mmap
import os

import pytest

from test_replay_counts import (  # noqa: F401
    INITIAL_WASTE_BYTES,
    LAN_BYTES,
    MIB,
    PRELOADED_BYTES,
    format_reads,
    generate_content,
    list_page_residency,
    measure_needed_bytes,
    publish_with_profile,
    pytestmark,
    read_page,
    wait_for_final_value,
    wait_for_idle_replay,
    wait_for_replayed_bytes,
)

FILE_COUNT, FILE_BYTES = 40, 3 * MIB
FIRST_PAGES = [("bin/job", 0), ("lib/0000", 0)]


def run_mapping_job(cluster, offsets):
    """Touches the cached pages at `offsets` of each file until no more are preloaded.

    Returns the mount and the pages that the job has used.
    """
    contents = {f"lib/{index:04}": generate_content(index, FILE_BYTES)
                for index in range(FILE_COUNT)}
    publish_with_profile(cluster, contents, format_reads(contents, contents))
    mount = cluster.start_mount("--no-trace-reports")
    used_pages = set(FIRST_PAGES)
    for name, offset in FIRST_PAGES:
        read_page(mount, name, offset)
    with contextlib.ExitStack() as stack:
        def map_file(name):
            with open(mount.path / "app/v2" / name, "rb") as file:
                mapping = stack.enter_context(mmap.mmap(file.fileno(), 0, access=mmap.ACCESS_READ))
            mapping.madvise(mmap.MADV_RANDOM)
            return mapping

        mappings = {name: map_file(name) for name in contents}
        direct_descriptor = os.open(mount.path / "app/v2/bin/job", os.O_RDONLY | os.O_DIRECT)
        stack.callback(os.close, direct_descriptor)
        used_page_count = 0
        while len(used_pages) > used_page_count:
            used_page_count = len(used_pages)
            wait_for_idle_replay(mount)
            for name, mapping in mappings.items():
                residency = list_page_residency(mount.path / "app/v2" / name)
                for offset in (offset for offset in offsets if residency[offset // mmap.PAGESIZE]):
                    assert mapping[offset] == contents[name][offset]
                    used_pages.add((name, offset))
                # This request starts a probe, and keeps the mount from considering the job ended.
                os.preadv(direct_descriptor, [stack.enter_context(mmap.mmap(-1, mmap.PAGESIZE))], 0)
    return mount, used_pages


@pytest.mark.real_time
def test_mapped_pages_prove_their_use_without_requests(cluster):
    mount, _ = run_mapping_job(cluster, range(0, FILE_BYTES, 4 * mmap.PAGESIZE))
    # With checkpoints alone, the replay would stop within the initial waste.
    wait_for_replayed_bytes(mount, PRELOADED_BYTES, 0.9 * FILE_COUNT * FILE_BYTES)


@pytest.mark.real_time
def test_a_job_that_maps_few_pages_wastes_a_bounded_amount(cluster):
    mount, used_pages = run_mapping_job(cluster, [FILE_BYTES // 2])
    wait_for_replayed_bytes(mount, LAN_BYTES, INITIAL_WASTE_BYTES / 2)
    assert wait_for_final_value(mount, LAN_BYTES) <= (
        2 * measure_needed_bytes(cluster, used_pages) + INITIAL_WASTE_BYTES)
