"""What a full disk cache keeps."""

import mmap
import os
import random
import resource
import subprocess

import pytest

from harness import ZENITH_BINARY, run_zenith, wait_until

MIB = 1 << 20
WATCHES = "zenith_mount_renewal_watches_total"


@pytest.mark.parametrize("input_flag, is_repacked",
                         [("fullblock", False), ("direct", False), ("fullblock", True)])
def test_files_that_the_page_cache_serves_outlast_files_that_are_read_once(
        cluster, input_flag, is_repacked):
    cluster.start_origin()
    size = 30_000 if is_repacked else MIB // 2  # A repack moves only what shares its blocks.
    libraries = {f"lib/library{index}.so": random.randbytes(size) for index in range(4)}
    unused = {f"{name}.{index}": random.randbytes(size)
              for name in libraries if is_repacked for index in range(9)}
    cluster.publish(libraries | unused, "app")
    for index in range(10):
        cluster.publish({"file": random.randbytes(5 * MIB)}, f"data{index}")
    mount = cluster.start_mount("--cache-size=32M", "--no-prefetch", "--timeout=5s")

    def check_libraries():
        assert {name: (mount.path / "app" / name).read_bytes() for name in libraries} == libraries

    if is_repacked:
        check_libraries()
        lines = [f"0 {size} {size} {name}\n" for name in libraries]
        cluster.publish({"job": "zenith-profile 1\n" + "".join(lines)}, "app/.zenith-profiles",
                        "--no-start-packs")
        cluster.run_publisher_command("repack", "app")
        mount.wait_for_revision(cluster.origin.get_revision())
    for index in range(10):
        check_libraries()
        watch_count = mount.get_metric(WATCHES)
        subprocess.run(["dd", f"if={mount.path}/data{index}/file", "of=/dev/null", "bs=1M",
                        f"iflag={input_flag}", "status=none"], check=True)
        if index > 0:  # A round needs a cache that is a quarter full.
            wait_until(lambda count=watch_count: mount.get_metric(WATCHES) > count, "a round")
    assert 0 < mount.get_metric("zenith_mount_renewed_bytes_total") < 10 * MIB
    mount.stop()
    cluster.origin.stop()
    mount.start()
    check_libraries()
    with pytest.raises(OSError):
        (mount.path / "data0/file").read_bytes()


def test_prefetch_stores_every_block_that_was_evicted_before(cluster):
    cluster.start_origin()
    contents = {"first": random.randbytes(20 * MIB), "second": random.randbytes(40 * MIB)}
    for name, content in contents.items():
        cluster.publish({"file": content}, name)
    mount = cluster.start_mount("--cache-size=32M", "--timeout=5s")
    for name, content in contents.items():
        assert (mount.path / name / "file").read_bytes() == content
        wait_until(lambda: mount.get_status()["cache"]["queued_bytes"] == 0)
    run_zenith("prefetch", mount.path / "first")
    mount.stop()
    cluster.origin.stop()
    mount.start()
    assert (mount.path / "first/file").read_bytes() == contents["first"]


def test_the_reads_of_a_prefetch_cause_no_copies_that_would_evict_its_data(cluster):
    cluster.start_origin()
    step_bytes = 13 * MIB // 2  # More than a round and a pack.
    content = random.randbytes(4 * step_bytes)
    cluster.publish({"file": content}, "app")
    mount = cluster.start_mount("--cache-size=32M", "--no-prefetch")
    prefetch_flags = os.O_RDONLY | os.O_DIRECT | os.O_APPEND  # kCacheWarmingOpenFlags
    with (open(os.open(mount.path / "app/file", prefetch_flags), "rb", 0) as file,
          mmap.mmap(-1, step_bytes) as buffer):
        for offset in range(0, len(content), step_bytes):
            watch_count = mount.get_metric(WATCHES)
            assert file.readinto(buffer) == step_bytes
            assert buffer[:] == content[offset:offset + step_bytes]
            if offset > 0:  # A round needs a cache that is a quarter full.
                wait_until(lambda count=watch_count: mount.get_metric(WATCHES) > count, "a round")
    assert mount.get_metric("zenith_mount_renewed_bytes_total") == 0
    assert mount.get_status()["cache"]["evicted_bytes"] == 0


def test_proxy_restarts_with_more_segments_than_its_soft_descriptor_limit(cluster):
    cluster.start_origin()
    proxy = cluster.start_proxy()
    proxy.stop()
    for number in range(1, 101):
        for suffix in ("data", "index"):
            (proxy.directory / f"{number:010}.cache-{suffix}").touch()
    limits = resource.getrlimit(resource.RLIMIT_NOFILE)
    command = ["prlimit", f"--nofile=64:{limits[1]}", ZENITH_BINARY, *proxy.arguments]
    with subprocess.Popen(list(map(str, command))) as process:
        try:
            wait_until(lambda: process.poll() is not None or is_serving(proxy))
            assert process.poll() is None
            assert len(list(proxy.directory.glob("*.cache-data"))) == 100
        finally:
            process.terminate()


def is_serving(server):
    try:
        return bool(server.fetch("status"))
    except OSError:
        return False
