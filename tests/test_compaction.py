"""After `zenith repack` and gc, the servers store little more than the files that remain."""

import json
import random
import zlib

import pytest

from harness.repositories import check_directory, list_objects
from test_purge import SECRET, assert_no_copies, collect_garbage, list_servers, purge, read_files


def make_libraries(prefix):
    generator = random.Random(1)
    return {f"lib/{index}.so": prefix + generator.randbytes(40_000) for index in range(30)}


def add_debug_files(libraries):
    generator = random.Random(2)
    return {**libraries, **{f"{name}.debug": generator.randbytes(200_000) for name in libraries}}


def repack(cluster):
    result = json.loads(cluster.run_publisher_command("repack", "app", "--json").stdout)
    cluster.wait_for_servers(result["revision"])
    return result


def test_removed_files_leave_the_packs_of_deltas(running_cluster):
    running_cluster.publish(add_debug_files(make_libraries(b"/v1")), "app/v1")
    libraries = make_libraries(b"/v2.0")
    result = running_cluster.publish(add_debug_files(libraries), "app/v1")
    assert result["matched_bytes"] > 0
    running_cluster.publish(libraries, "app/v1")
    pinned_mount = running_cluster.start_mount("--switch=manual", "--no-prefetch")
    assert repack(running_cluster)["compacted_pack_bytes"] > 0
    assert read_files(pinned_mount.path / "app/v1") == libraries
    assert not repack(running_cluster)["changed"]
    collect_garbage(running_cluster, "--keep=0")
    live_bytes = sum(map(len, libraries.values()))
    for server in (running_cluster.origin, *running_cluster.replicas):
        stored_bytes = sum(path.stat().st_size for path in list_objects(server.directory))
        assert stored_bytes < 1.5 * live_bytes
        check_directory(running_cluster, server)
    assert read_files(running_cluster.start_mount().path / "app/v1") == libraries


def test_quick_purge_reaches_the_old_and_the_new_packs(running_cluster):
    libraries = make_libraries(b"/v1")
    running_cluster.publish({**add_debug_files(libraries), "lib/0.key": SECRET}, "app/v1")
    running_cluster.publish({**libraries, "lib/0.key": SECRET}, "app/v1")
    assert repack(running_cluster)["compacted_pack_bytes"] > 0
    purge(running_cluster, "app/v1/lib/0.key", "--quick")
    assert_no_copies(list_servers(running_cluster), SECRET)
    assert read_files(running_cluster.start_mount().path / "app/v1") == libraries


@pytest.mark.parametrize("removed_size", [2500, 6000])
def test_removed_files_that_were_compressed_already_leave_the_packs(running_cluster, removed_size):
    generator = random.Random(3)
    words = [f"identifier_{index}".encode() for index in range(16)]
    headers = {f"{index:03}.h": b" ".join(generator.choices(words, k=1500)) for index in range(300)}
    archives = {f"{name}.gz": generator.randbytes(removed_size) for name in headers}
    running_cluster.publish({**headers, **archives}, "app/v1")
    running_cluster.run_publisher_command("rm", *(f"app/v1/{name}" for name in archives))
    repack(running_cluster)
    assert not repack(running_cluster)["changed"]
    collect_garbage(running_cluster, "--keep=0")
    stored_bytes = sum(
        path.stat().st_size for path in list_objects(running_cluster.origin.directory))
    assert stored_bytes < 1.5 * len(zlib.compress(b"".join(headers.values()), 1))
    assert read_files(running_cluster.start_mount().path / "app/v1") == headers
