"""Start packs through the command line: publish, repack, gc, check and deduplication."""

import ctypes
import json
import mmap
import random
import sys
import tarfile

import pytest

from harness import describe_tree, run_zenith, wait_until, write_tree
from harness.repositories import check_directory, list_objects
from harness.traces import encode_report, list_reads, list_releases, post_report, wait_for_release

PAGE_BYTES = 4096
LIBRARY_BYTES = 12 << 20
LIBRARY = random.Random(1).randbytes(LIBRARY_BYTES)
TRACED_OFFSETS = range(0, LIBRARY_BYTES, 16 * PAGE_BYTES)
TRACED_BYTES = len(TRACED_OFFSETS) * PAGE_BYTES


def format_profile(offsets):
    return "zenith-profile 1\n" + "".join(
        f"{offset} {PAGE_BYTES} {LIBRARY_BYTES} lib/library.so\n" for offset in offsets)


def write_release(directory):
    return write_tree(directory, {"lib/library.so": LIBRARY,
                                  ".zenith-profiles/job": format_profile(TRACED_OFFSETS)})


def repack(cluster, path, *options):
    return json.loads(cluster.run_publisher_command("repack", path, "--json", *options).stdout)


def collect_garbage(cluster):
    """Returns the size of the origin's remaining objects."""
    cluster.run_publisher_command("gc", "--keep=0s", "--grace=0s")
    return sum(file.stat().st_size for file in list_objects(cluster.origin.directory))


def count_resident_pages(mapping):
    flags = (ctypes.c_ubyte * (len(mapping) // PAGE_BYTES))()
    address = ctypes.c_void_p(ctypes.addressof(ctypes.c_char.from_buffer(mapping)))
    assert ctypes.CDLL(None).mincore(address, ctypes.c_size_t(len(mapping)), flags) == 0
    return sum(flag & 1 for flag in flags)


@pytest.mark.parametrize("source_kind", ["directory", "tar"])
def test_publish_lays_out_profile_of_source(running_cluster, tmp_path, source_kind):
    source = directory = write_release(tmp_path / "release")
    if source_kind == "tar":
        source = tmp_path / "release.tar"
        with tarfile.open(source, "w") as archive:
            archive.add(directory, ".")
    result = running_cluster.publish(source, "v1")
    assert result["start_block_bytes"] == TRACED_BYTES
    assert (running_cluster.start_mount().path / "v1/lib/library.so").read_bytes() == LIBRARY
    check_directory(running_cluster, running_cluster.replicas[0])
    assert running_cluster.publish(source, "v2", "--no-start-packs")["traced_bytes"] == 0


@pytest.mark.parametrize("path, directory", [("sw/v1", "."), ("sw/v2", "."), ("sw", "v2")])
def test_publish_lays_out_inherited_traces(cluster, path, directory):
    def make_release(version):
        return {f"lib/python3.{version}/{letter}.py": random.randbytes(version * 4000)
                for letter in "abcdefghijklmnopqrst"}

    cluster.start_origin()
    old, new = make_release(11), make_release(12)
    cluster.publish(old, "sw/v1")
    assert post_report(cluster.origin, list_reads("sw/v1", old, list(old)[::4]))[0] == 202
    wait_for_release(cluster, "/sw/v1")
    source = {f"{directory}/{name}": content for name, content in new.items()}
    assert cluster.publish(source, path, "--force")["start_block_bytes"] == 5 * 12 * 4000


def test_transaction_lays_out_changed_file(cluster):
    cluster.start_origin()
    contents = {"lib/traced": LIBRARY[:1 << 20], "bin/program": "text", "lib/other": LIBRARY}
    cluster.publish(contents, "v1")
    assert post_report(cluster.origin, list_reads("v1", contents, list(contents)[:2]))[0] == 202
    wait_for_release(cluster, "/v1")
    mount = cluster.start_mount()
    file = mount.path / "v1/lib/traced"
    result = json.loads(run_zenith(
        "transaction", cluster.origin.url, mount.path / "v1", "--key", cluster.publisher_key,
        "--json", "--", "sh", "-c", 'printf more >> "$0"', file).stdout)
    assert result["traced_bytes"] == (1 << 20) + 4
    mount.wait_for_revision(result["revision"])
    assert file.read_bytes() == contents["lib/traced"] + b"more"


def test_origin_deduplicates_split_chunks_and_start_blocks(cluster, tmp_path):
    cluster.start_origin()
    source = write_release(tmp_path / "release")
    cluster.publish(source, "v1")
    assert not cluster.publish(source, "v1")["changed"]
    assert cluster.publish(source, "v2")["start_block_bytes"] == 0
    assert cluster.publish({"renamed": LIBRARY}, "other")["uploaded_pack_bytes"] == 0


@pytest.mark.sanitizers
def test_repack_keeps_content_inodes_and_page_cache(cluster, tmp_path):
    cluster.start_origin()
    source = write_release(tmp_path / "release")
    old_revision = cluster.publish(source, "v1", "--no-start-packs")["revision"]
    mount = cluster.start_mount()
    library = mount.path / "v1/lib/library.so"
    with open(library, "rb") as file, mmap.mmap(file.fileno(), 0, mmap.MAP_PRIVATE) as mapping:
        assert mapping[:] == LIBRARY
        inode_number = library.stat().st_ino
        assert repack(cluster, "v1", "--dry-run")["start_block_bytes"] == TRACED_BYTES
        assert cluster.origin.get_revision() == old_revision
        result = repack(cluster, "v1")
        assert (result["changed"], result["uploaded_pack_bytes"]) == (True, TRACED_BYTES)
        mount.wait_for_revision(result["revision"])
        assert library.stat().st_ino == inode_number
        assert count_resident_pages(mapping) == LIBRARY_BYTES // PAGE_BYTES
        assert mapping[:] == library.read_bytes() == LIBRARY
    assert run_zenith("diff", cluster.origin.url, str(old_revision), str(result["revision"]),
                      "--trust", cluster.trust_key).stdout == ""
    assert describe_tree(cluster.start_mount().path / "v1") == describe_tree(source)
    assert not repack(cluster, "v1")["changed"]


def test_gc_removes_start_packs_that_repack_has_replaced(cluster):
    cluster.start_origin()
    cluster.publish({"lib/library.so": LIBRARY}, "v1")
    assert "no trace or profile" in cluster.run_publisher_command("repack", "v1").stdout
    for shift in range(0, 4 * PAGE_BYTES, PAGE_BYTES):
        cluster.publish({"job": format_profile(offset + shift for offset in TRACED_OFFSETS)},
                        "v1/.zenith-profiles")
        assert repack(cluster, "v1")["uploaded_pack_bytes"] == TRACED_BYTES
    assert 0 < collect_garbage(cluster) - LIBRARY_BYTES - TRACED_BYTES < TRACED_BYTES / 4
    check_directory(cluster, cluster.origin)


@pytest.mark.parametrize("path, message", [("absent", "does not exist"),
                                           ("v1/file", "is a file, not a directory")])
def test_repack_refuses_path_that_is_no_directory(cluster, path, message):
    cluster.start_origin()
    cluster.publish({"file": "content"}, "v1")
    assert message in cluster.run_publisher_command("repack", path, expected_exit_code=1).stderr


@pytest.mark.parametrize("exit_code", [0, 3])
def test_repack_lays_out_and_reports_what_its_test_reads(running_cluster, exit_code):
    mount = running_cluster.start_mount("--switch=manual")
    running_cluster.publish({"lib/library.so": LIBRARY}, "v1")
    program = (f"import mmap, os, sys; file = open('{mount.path}/v1/lib/library.so'); "
               "os.read(file.fileno(), 1); "
               "mapping = mmap.mmap(file.fileno(), 0, prot=mmap.PROT_READ); "
               f"[mapping[offset] for offset in {TRACED_OFFSETS}]; print('passed'); "
               f"sys.exit({exit_code})")
    result = run_zenith(
        "repack", running_cluster.origin.url, "v1", "--key", running_cluster.publisher_key,
        "--json", "--mount", mount.path, "--", sys.executable, "-c", program,
        expected_exit_code=exit_code)
    assert "passed" in result.stderr
    if exit_code != 0:
        assert "the test ended with code 3; nothing was changed" in result.stderr
        assert repack(running_cluster, "v1")["traced_bytes"] == 0
        return
    assert json.loads(result.stdout)["start_block_bytes"] == TRACED_BYTES
    wait_until(lambda: list_releases(running_cluster), "the reported trace", 20)
    assert not repack(running_cluster, "v1")["changed"]


def test_repack_names_its_option_that_selects_a_mount(running_cluster):
    for _ in range(2):
        running_cluster.start_mount()
    result = run_zenith("repack", running_cluster.origin.url, "v1", "--key",
                        running_cluster.publisher_key, "--", "true", expected_exit_code=1)
    assert "select one with --mount" in result.stderr


def test_inexact_report_adds_no_nearby_packs(cluster):
    generator = random.Random(1)
    files = {f"{index:03}.so": generator.randbytes(64 << 10) for index in range(128)}
    cluster.start_origin()
    cluster.publish(files, "v1")
    steps = list_reads("v1", files, list(files)[:16])
    post_report(cluster.origin, encode_report(steps, is_exact=False))
    assert wait_for_release(cluster, "/v1")["object_bytes"] < 3 << 20
