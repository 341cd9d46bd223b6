"""What a worker has cached stays readable in an outage, whatever was published meanwhile."""

import contextlib
import functools
import os
import random
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from harness import run_zenith, wait_until
from harness.cluster import Mount
from harness.fault_relay import FaultRelay
from harness.processes import TIMEOUT_SECONDS
from harness.trees import write_tree

# Enough packages for nested catalogs.
PACKAGES = {f"package{index}/1.0/file": str(index) for index in range(3000)}


@pytest.mark.parametrize("options", [[], ["--switch", "manual"], ["--tag", "production"]])
def test_publish_of_a_sibling_does_not_hide_a_cached_release(cluster, options):
    def publish(files, path):
        return cluster.publish(files, path, "--tag", "production", "--move-tag")["revision"]

    cluster.start_origin()
    publish(PACKAGES, "packages")
    mount = cluster.start_mount("--no-prefetch", *options)
    command = ["run", mount.path, "--", "cat", mount.path / "packages/package7/1.0/file"]
    assert run_zenith(*command).stdout == "7"
    fetched_bytes = mount.get_status()["fetch"]["bytes"]
    revision = publish({"file": "new"}, "packages/package7/2.0")
    key = "adopted_revision" if "manual" in options else "revision"
    wait_until(lambda: mount.get_status()[key] == revision)
    assert mount.get_status()["fetch"]["bytes"] < 3 * fetched_bytes
    mount.stop()
    cluster.origin.stop()
    mount.arguments.append("--timeout=2s")
    assert mount.start().get_revision() == revision
    assert run_zenith(*command).stdout == "7"


def read_files(mount, paths):
    command = ["run", mount.path, "--", "cat", *(mount.path / path for path in paths)]
    return run_zenith(*command).stdout


def assert_files_become_readable_offline(cluster, mount, paths, expected):
    """A second mount of the cache, whose source never answers, shows what the cache holds."""
    reader = Mount(cluster.directory / "reader", [], [])
    with FaultRelay(cluster.origin.port) as relay:
        relay.is_cut = True
        reader.arguments = ["mount", relay.url, reader.path, "--cache", mount.cache_directory,
                            "--trust", cluster.trust_key, "--timeout=1s", "--foreground"]

        def is_readable():
            try:
                reader.start()
                assert reader.get_revision() == cluster.origin.get_revision()
                return "".join((reader.path / path).read_text() for path in paths) == expected
            except OSError:
                return False
            finally:
                reader.stop()

        wait_until(is_readable, "the files to be readable offline")


def publish_and_wait_for_adoption(cluster, mount, source, path, *options):
    revision = cluster.publish(source, path, *options)["revision"]
    wait_until(lambda: mount.get_status()["adopted_revision"] == revision)


def test_file_that_is_read_from_an_older_revision_stays_readable(cluster):
    cluster.start_origin()
    cluster.publish(PACKAGES, "packages")
    mount = cluster.start_mount("--no-prefetch", "--switch", "manual")
    publish_and_wait_for_adoption(cluster, mount, {"file": "new"}, "packages/package7/2.0")
    paths = ["packages/package7/1.0/file"]
    assert read_files(mount, paths) == "7"
    assert_files_become_readable_offline(cluster, mount, paths, "7")


def test_cached_file_stays_readable_if_publishes_overtake_a_slow_renewal(cluster):
    with FaultRelay(cluster.start_origin().port) as relay:
        cluster.publish(PACKAGES, "packages")
        mount = cluster.start_mount("--no-prefetch", "--switch", "manual", sources=[relay])
        paths = ["packages/package7/1.0/file"]
        assert read_files(mount, paths) == "7"
        is_released = threading.Event()

        def hold_nested_catalogs(path, status, body):
            if len(body) > 2000:
                is_released.wait(TIMEOUT_SECONDS)
            return status, body

        relay.rewrite = hold_nested_catalogs
        for path in ("packages/package7/2.0", "packages/package7/3.0"):
            publish_and_wait_for_adoption(cluster, mount, {"file": ""}, path)
        is_released.set()
        assert_files_become_readable_offline(cluster, mount, paths, "7")


def test_cached_files_stay_readable_if_their_catalogs_exceed_4_mib(cluster, tmp_path):
    generator = random.Random(1)
    paths = [f"app/{index}/file" for index in range(60)]
    contents = {path: path for path in paths} | {
        f"app/{index % 60}/link{index}": Path(generator.randbytes(1500).hex("/", 100))
        for index in range(6000)}
    source = write_tree(tmp_path / "source", contents)
    cluster.start_origin()
    cluster.publish(source / "app", "app", "--force")
    mount = cluster.start_mount("--no-prefetch")
    run_zenith("run", mount.path, "--", "find", mount.path)
    assert read_files(mount, paths) == "".join(paths)
    for path in contents:
        os.utime(source / path, (1, 1), follow_symlinks=False)
    publish_and_wait_for_adoption(cluster, mount, source / "app", "app", "--force")
    assert_files_become_readable_offline(cluster, mount, paths, "".join(paths))


def test_prefetch_caches_catalogs_without_file_content(cluster):
    cluster.start_origin()
    links = {f"view/{index % 60}/{index}": Path("../../file") for index in range(6000)}
    cluster.publish({"file": "content", **links}, "app")
    mount = cluster.start_mount("--no-prefetch")
    run_zenith("prefetch", mount.path / "app")
    mount.stop()
    cluster.origin.stop()
    mount.arguments.append("--timeout=2s")
    mount.start()
    for name in list(links)[::97]:
        assert (mount.path / "app" / name).read_text() == "content"


def test_read_of_an_old_tree_is_renewed_beside_hundreds_of_other_trees(cluster):
    cluster.start_origin()
    cluster.publish({"file": ""}, "other")
    mount = cluster.start_mount("--no-prefetch")
    paths = [f"app{index}/package7/1.0/file" for index in range(12)]
    with contextlib.ExitStack() as stack:
        def hold_tree(number):
            descriptor = os.open(mount.path / f".zenith/revisions/{number}/other", os.O_PATH)
            stack.callback(os.close, descriptor)

        copy_directory = functools.partial(cluster.run_publisher_command, "cp", "other")
        with ThreadPoolExecutor(4) as executor:
            list(executor.map(copy_directory, (f"copy{index}" for index in range(400))))
        for number in range(1, 401):
            hold_tree(number)
        old_paths = []
        for index, path in enumerate(paths):
            # The targets differ, so that no release has the catalogs of another.
            links = {f"package7/1.0/link{number}": Path(f"{index}") for number in range(3000)}
            files = {"package7/1.0/file": "7", **links}
            revision = cluster.publish(files, f"app{index}")["revision"]
            old_paths.append(mount.path / f".zenith/revisions/{revision}" / path)
            publish_and_wait_for_adoption(cluster, mount, {"file.patch": ""},
                                          os.path.dirname(path), "--overlay")
        assert [path.read_text() for path in old_paths] == ["7"] * len(paths)
        assert_files_become_readable_offline(cluster, mount, paths, "7" * len(paths))


def test_job_on_a_revision_that_a_purge_has_rewritten_is_readable_offline(cluster):
    cluster.start_origin()
    cluster.publish({**PACKAGES, "package7/1.0/secret": "password" * 10}, "packages")
    mount = cluster.start_mount("--no-prefetch")
    tree = os.open(mount.path / ".zenith/revisions/1/packages", os.O_PATH)
    try:
        cluster.run_publisher_command("purge", "packages/package7/1.0/secret")
        publish_and_wait_for_adoption(cluster, mount, {"file": ""}, "packages/package7/2.0")
        publish_and_wait_for_adoption(cluster, mount, {"file": ""}, "packages/package2000/2.0")
        paths = ["packages/package7/1.0/file", "packages/package2000/1.0/file"]
        job = run_zenith("run", mount.path, "--revision", 1, "--", "cat",
                         *(mount.path / path for path in paths))
    finally:
        os.close(tree)
    assert job.stdout == "72000"
    assert_files_become_readable_offline(
        cluster, mount, [f".zenith/revisions/1/{path}" for path in paths], "72000")


def test_file_that_is_read_from_a_copy_of_a_block_in_memory_is_cached(cluster):
    generator = random.Random(1)
    scripts = {f"script{index}": generator.randbytes(10_000) for index in range(30)}
    tests = {f"tests/data{index}": generator.randbytes(10_000) for index in range(120)}
    cluster.start_origin()
    cluster.publish(scripts | tests, "app/v1")
    mount = cluster.start_mount("--no-prefetch", "--timeout=2s")
    assert (mount.path / "app/v1/script1").read_bytes() == scripts["script1"]
    # The block then comes from the pack on the disk.
    assert (mount.restart().path / "app/v1/script1").read_bytes() == scripts["script1"]
    cluster.run_publisher_command("rm", "app/v1/tests")
    cluster.run_publisher_command("repack", "app")
    cluster.run_publisher_command("cp", "app/v1", "app/v2")
    mount.wait_for_revision(cluster.origin.get_revision())
    assert (mount.path / "app/v2/script1").read_bytes() == scripts["script1"]
    cluster.origin.stop()
    assert (mount.restart().path / "app/v2/script1").read_bytes() == scripts["script1"]


@pytest.mark.parametrize("options", [[], ["--no-prefetch"]], ids=["preload", "no-preload"])
def test_cached_page_does_not_wait_for_the_read_ahead_around_it(cluster, options):
    content = random.Random(1).randbytes(16 << 20)
    offsets = range(3 << 12, len(content), 1 << 20)
    cluster.start_origin()
    cluster.publish({"file": content}, "app", "--block-size=16KiB")
    proxy = cluster.start_proxy()
    mount = cluster.start_mount("--no-prefetch")
    with open(mount.path / "app/file", "rb", buffering=0) as file:
        os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_RANDOM)
        expected = [os.pread(file.fileno(), 1, offset)[0] for offset in offsets]
    for node in (mount, proxy, cluster.origin):
        node.stop()
    mount.arguments.remove("--no-prefetch")
    mount.arguments += options
    job = ("import mmap, sys; file = open(sys.argv[1]); "
           "mapping = mmap.mmap(file.fileno(), 0, prot=mmap.PROT_READ); "
           f"print([mapping[offset] for offset in {offsets}])")
    result = run_zenith("run", mount.start().path, "--", sys.executable, "-c", job,
                        mount.path / "app/file", timeout=TIMEOUT_SECONDS)
    assert result.stdout == f"{expected}\n"
    assert mount.get_metric("zenith_client_read_misses_total") == 0


def test_reload_loses_no_block_that_a_program_has_read(cluster):
    generator = random.Random(1)
    files = {str(index): generator.randbytes(8192) for index in range(2000)}
    cluster.start_origin()
    cluster.publish(files, "app", "--block-size=8KiB")
    proxy = cluster.start_proxy()
    mount = cluster.start_mount("--no-prefetch", "--timeout=5s")

    def check_files(pause_seconds=0):
        for name, content in files.items():
            assert (mount.path / "app" / name).read_bytes() == content
            time.sleep(pause_seconds)

    with ThreadPoolExecutor(1) as executor:
        reads = executor.submit(check_files, pause_seconds=0.001)
        while not reads.done():
            run_zenith("reload", mount.path)
        reads.result()
    for node in (mount, proxy, cluster.origin):
        node.stop()
    mount.start()
    check_files()
