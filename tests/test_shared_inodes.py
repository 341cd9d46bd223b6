"""Revisions share the inode of an unchanged file. Using one must not harm the jobs of another."""

import contextlib
import functools
import os
import random
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness import run_zenith, wait_until
from harness.cluster import sum_metric

FILE_BYTES = 30_000
CONTENTS = {f"lib/file{index}": random.Random(index).randbytes(FILE_BYTES) for index in range(200)}
TRACED_NAMES = list(CONTENTS)[::10]


def read_without_page_cache(path):
    with open(path, "rb") as file:
        os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
        return file.read()


def check_traced_files(tree):
    for name in TRACED_NAMES:
        assert read_without_page_cache(tree / "app" / name) == CONTENTS[name], name


def count_read_misses(mount):
    metrics = run_zenith("status", mount.path, "--metrics").stdout
    return sum_metric(metrics, "zenith_client_read_misses_total")


def publish_repacked_release(cluster, path="app"):
    """Moves the traced files to other blocks, in the second of two new revisions."""
    lines = [f"0 {FILE_BYTES} {FILE_BYTES} {name}\n" for name in TRACED_NAMES]
    profile = "zenith-profile 1\n" + "".join(lines)
    cluster.publish({"job": profile}, f"{path}/.zenith-profiles", "--no-start-packs")
    cluster.run_publisher_command("repack", path)


def repack_release(cluster, mount):
    """Also points the inodes of the traced files at the new revision."""
    publish_repacked_release(cluster)
    mount.wait_for_revision(3)
    for name in TRACED_NAMES:
        (mount.path / "app" / name).stat()


@pytest.mark.sanitizers
@pytest.mark.parametrize("scenario", ["pinned", "pinned-reload", "live"])
def test_cached_blocks_serve_an_outage_after_a_repack(cluster, scenario):
    cluster.start_origin()
    cluster.publish(CONTENTS, "app")
    mount = cluster.start_mount("--no-prefetch")
    tree = mount.path / ("" if scenario == "live" else ".zenith/revisions/1")
    check_traced_files(tree)
    repack_release(cluster, mount)
    cluster.origin.stop()
    if scenario == "pinned-reload":
        run_zenith("reload", mount.path)
    miss_count = count_read_misses(mount)
    check_traced_files(tree)
    assert count_read_misses(mount) == miss_count


@pytest.mark.sanitizers
@pytest.mark.parametrize("scenario", ["live", "pinned", "key-rotation", "late-outage"])
def test_new_mount_reads_offline_what_the_page_cache_served_after_a_repack(cluster, scenario):
    cluster.start_origin()
    cluster.publish(CONTENTS, "app")
    if scenario != "pinned":
        mount = cluster.start_mount("--no-prefetch")
        check_traced_files(mount.path)
    publish_repacked_release(cluster)
    if scenario == "pinned":
        mount = cluster.start_mount("--no-prefetch")
        check_traced_files(mount.path / ".zenith/revisions/1")
    if scenario == "key-rotation":
        run_zenith("key", "generate", cluster.keys / "next.key")
        signing_key = (cluster.keys / "next.key").replace(cluster.keys / "signing.key")
        run_zenith("key", "rotate", cluster.origin.url, cluster.keys / "signing.pub", signing_key,
                   "--key", cluster.keys / "root.key")
    mount.wait_for_revision(cluster.origin.get_revision())
    for name in TRACED_NAMES:
        assert (mount.path / "app" / name).read_bytes() == CONTENTS[name], name
    mount.stop()
    if scenario == "late-outage":
        mount.start()
    cluster.origin.stop()
    if scenario != "late-outage":
        mount.start()
    check_traced_files(mount.path)


@pytest.mark.parametrize("follows_tag", [False, True], ids=["newest", "tag"])
def test_lookups_of_old_revisions_do_not_hide_cached_blocks_from_a_new_mount(cluster, follows_tag):
    cluster.start_origin()
    cluster.publish({"file": "content"}, "/other")
    for index in range(255):
        cluster.run_publisher_command("cp", "other", f"copy{index}")
    cluster.publish(CONTENTS, "app")
    if follows_tag:
        publish_repacked_release(cluster)
        cluster.run_publisher_command("tag", "production", 257)
    tag_options = ["--tag", "production"] if follows_tag else []
    mount = cluster.start_mount("--no-prefetch", *tag_options)
    check_traced_files(mount.path)
    if follows_tag:
        cluster.run_publisher_command("tag", "production", 259, "--force")
    else:
        publish_repacked_release(cluster)
    mount.wait_for_revision(259)
    # Modulo the size of the revision log, these equal the revisions that name the cached blocks.
    for number in (1, 2):
        assert (mount.path / f".zenith/revisions/{number}/other").is_dir()
    mount.stop()
    cluster.origin.stop()
    check_traced_files(mount.start().path)


def test_cached_file_is_readable_offline_256_revisions_after_a_repack(cluster):
    cluster.start_origin()
    cluster.publish(CONTENTS, "app")
    mount = cluster.start_mount("--no-prefetch")
    check_traced_files(mount.path)
    publish_repacked_release(cluster)
    mount.wait_for_revision(3)
    add_tag = functools.partial(cluster.run_publisher_command, "tag")
    with ThreadPoolExecutor(4) as executor:
        list(executor.map(lambda number: add_tag(f"tag{number}", 1), range(4, 257)))
    for number in (257, 258):  # These take the slots of revisions 1 and 2 in the revision log.
        add_tag(f"tag{number}", 1)
        mount.wait_for_revision(number)
    cluster.origin.stop()
    check_traced_files(mount.restart().path)


def test_cached_file_is_readable_offline_after_hundreds_of_moves_of_other_files(cluster):
    cluster.start_origin()
    cluster.publish(CONTENTS, "app")
    mount = cluster.start_mount("--no-prefetch", "--timeout=2s")
    check_traced_files(mount.path)
    publish_repacked_release(cluster)
    mount.wait_for_revision(3)
    contents = {name: content[::-1] for name, content in CONTENTS.items()}
    cluster.publish(contents, "other", "--no-deltas", "--no-start-packs")
    publish_repacked_release(cluster, "other")
    path = f"other/{TRACED_NAMES[0]}"
    for index in range(260):  # Each iteration moves `path` to the other of two cached blocks.
        for arguments in ([path, f"copy{index}"],  # No root repeats.
                          ["other", "other", "--force", "--revision", (4, 6)[index % 2]]):
            cluster.run_publisher_command("cp", *arguments)
            run_zenith("switch", mount.path)
        assert (mount.path / f"copy{index}").read_bytes() == contents[TRACED_NAMES[0]]
    cluster.origin.stop()
    check_traced_files(mount.restart().path)


def test_proxy_serves_the_blocks_of_the_pinned_revision_after_a_repack(cluster):
    cluster.start_origin()
    cluster.publish(CONTENTS, "app")
    cluster.start_proxy("--push-budget", "0")
    options = ["--no-prefetch"]
    check_traced_files(cluster.start_mount(*options).path)
    mount = cluster.start_mount(*options)
    path = mount.path / ".zenith/revisions/1/app" / TRACED_NAMES[0]
    path.stat()
    repack_release(cluster, mount)
    cluster.origin.stop()
    assert path.read_bytes() == CONTENTS[TRACED_NAMES[0]]


def test_tagged_file_is_readable_after_the_revision_of_its_last_lookup_expires(cluster, request):
    stack = contextlib.ExitStack()
    request.addfinalizer(stack.close)
    cluster.start_origin()
    content = random.Random(0).randbytes(100_000)
    cluster.publish({"data": content}, "app/v1", "--tag", "paper")
    cluster.publish({"file": ""}, "app/v1/added")
    mount = cluster.start_mount("--no-prefetch")
    file = stack.enter_context(open(mount.path / ".zenith/revisions/1/app/v1/data", "rb"))
    (mount.path / ".zenith/revisions/2/app/v1/data").stat()
    cluster.run_publisher_command("rm", "app/v1", "--force")
    for index in range(70):
        revision = cluster.publish({"data": str(index)}, "nightly")["revision"]
        stack.enter_context(open(mount.path / f".zenith/revisions/{revision}/nightly/data"))
    for _ in range(2):
        cluster.run_publisher_command("gc", "--keep", "0", "--grace", "0")
    mount.wait_for_revision(cluster.origin.get_revision())
    for cached_path in mount.cache_directory.glob("data-*/**/*"):
        if cached_path.is_file():
            os.truncate(cached_path, 0)
    run_zenith("reload", mount.path)
    assert file.read() == content


@pytest.mark.skipif(os.geteuid() != 0, reason="only root's mount drops unused trees")
@pytest.mark.parametrize("tree", ["", ".zenith/revisions/1"], ids=["live", "pinned"])
def test_drop_of_unused_trees_keeps_the_page_cache(cluster, tree):
    cluster.start_origin()
    cluster.publish(CONTENTS | {f"empty/{index}": None for index in range(1000)}, "app")
    mount = cluster.start_mount("--no-prefetch")
    release = mount.path / tree / "app"

    def count_read_bytes():
        previous_bytes = mount.get_status()["read_bytes"]
        for name, content in CONTENTS.items():
            assert (release / name).read_bytes() == content
        return mount.get_status()["read_bytes"] - previous_bytes

    assert count_read_bytes() > 0
    for directory in (release / "empty").iterdir():
        directory.stat()
    assert mount.get_status()["inode_count"] > 1000
    for index in range(34):
        revision = cluster.publish({"number": str(index)}, "counter")["revision"]
        mount.wait_for_revision(revision)
        (mount.path / f".zenith/revisions/{revision}").stat()
    wait_until(lambda: mount.get_status()["inode_count"] < 500)
    # A kernel with proactive reclaim evicts a few pages by itself.
    assert count_read_bytes() < len(CONTENTS) * FILE_BYTES // 10
