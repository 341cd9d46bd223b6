"""A prefetch or a push is complete only once its data is on the cache disks."""

import json
import os
import random
import subprocess
import threading

import pytest

from harness import run_zenith, wait_until
from harness.fault_relay import FaultRelay
from harness.processes import TIMEOUT_SECONDS, ZENITH_BINARY
from harness.repositories import mount_small_disk
from harness.traces import list_reads, post_report, wait_for_push

MIB = 1 << 20


def generate_files(prefix, count):
    return {f"{prefix}{index}": random.randbytes(MIB) for index in range(count)}


def read_files(directory, names):
    return {name: (directory / name).read_bytes() for name in names}


def prefetch_to_proxy(cluster, proxy, path, **options):
    return run_zenith("prefetch", cluster.origin.url, "--path", path, "--trust", cluster.trust_key,
                      "--proxy", proxy.url, **options)


@pytest.mark.parametrize("cache", ["mount", "proxy"])
def test_prefetch_stores_again_what_its_own_writes_have_evicted(cluster, cache):
    """The cache is full, and its older half holds a part of the release."""
    cluster.start_origin()
    paths = {"oldest": 20, "release/a": 16, "other": 28, "release/b": 24}
    files = {path: generate_files("file", count) for path, count in paths.items()}
    for path, content in files.items():
        cluster.publish(content, path)
    proxies = [cluster.start_proxy("--cache-size=64M")] if cache == "proxy" else []
    options = ["--no-prefetch", "--no-trace-reports", "--timeout=5s"]
    mount = cluster.start_mount(*options, *["--cache-size=64M"] * (cache == "mount"))

    def prefetch(path):
        if proxies:
            prefetch_to_proxy(cluster, proxies[0], path)
        else:
            run_zenith("prefetch", mount.path / path)

    for path in ("oldest", "release/a", "other", "release"):
        prefetch(path)
    if not proxies:
        mount.stop()
    cluster.origin.stop()
    if not proxies:
        mount.start()
    for path in ("release/a", "release/b"):
        assert read_files(mount.path / path, files[path]) == files[path]


def test_prefetch_caches_one_revision_although_the_mount_switches(cluster):
    cluster.start_origin()
    files = generate_files("file", 48)
    revision = cluster.publish(files, "app")["revision"]
    has_switched, is_waiting = threading.Event(), threading.Event()

    def delay_packs(path, status, body):
        if len(body) >= MIB:
            is_waiting.set()
            has_switched.wait(TIMEOUT_SECONDS)
        return status, body

    with FaultRelay(cluster.origin.port) as relay:
        mount = cluster.start_mount("--no-prefetch", sources=[relay.url])
        relay.rewrite = delay_packs
        with subprocess.Popen([ZENITH_BINARY, "prefetch", mount.path / "app"]) as prefetch:
            assert is_waiting.wait(TIMEOUT_SECONDS)
            cluster.publish(dict.fromkeys(files, "new"), "app")
            wait_until(lambda: mount.get_status()["adopted_revision"] > revision, "the adoption")
            has_switched.set()
        assert prefetch.returncode == 0
        is_waiting.clear()
        assert read_files(mount.path / f".zenith/revisions/{revision}/app", files) == files
        assert not is_waiting.is_set()


def test_prefetch_names_a_site_without_a_working_proxy(cluster):
    cluster.start_origin()
    cluster.publish(generate_files("file", 1), "app")
    proxy = cluster.start_proxy()
    mount = cluster.start_mount("--allow-direct", "--timeout=2s")
    proxy.stop()
    run_zenith("prefetch", mount.path / "app", "--proxies-only", expected_exit_code=1)
    result = wait_until(lambda: (result := run_zenith(
        "prefetch", mount.path / "app", "--json", expected_exit_code=None)).stdout and result)
    assert "no proxy of the site works" in result.stderr
    assert json.loads(result.stdout)["packs"] == 0


def test_push_to_a_full_disk_fails_and_is_repeated(cluster):
    cluster.start_origin()
    files = generate_files("lib/file", 4)
    cluster.publish(files, "app/v1")
    with mount_small_disk(cluster.directory / "proxy0", "32m") as disk:
        proxy = cluster.start_proxy()
        subprocess.run(["dd", "if=/dev/zero", f"of={disk}/filler", "bs=1M"], capture_output=True)
        report = list_reads("app/v1", files)
        post_report(cluster.origin, report, proxy)
        wait_for_push(cluster, proxy, "/app/v1", "failed")
        prefetch_to_proxy(cluster, proxy, "app/v1", expected_exit_code=1)
        (disk / "filler").unlink()

        def is_complete():
            post_report(cluster.origin, report, proxy)  # Makes the proxy look at its pushes.
            pushes = json.loads(proxy.fetch("status"))["prefetch"]
            return [push["state"] for push in pushes] == ["complete"]

        wait_until(is_complete, "the repeated push")
        assert json.loads(proxy.fetch("status"))["cache_used_bytes"] >= 4 * MIB
        proxy.stop()


def mount_repacked_release(cluster):
    """Returns the mount and the files. Revision 3 has moved them, and it has cached revision 2."""
    files = {f"lib/file{index}": random.randbytes(30_000) for index in range(200)}
    cluster.start_origin()
    cluster.publish(files, "app")
    mount = cluster.start_mount("--no-prefetch")
    run_zenith("prefetch", mount.path / "app")
    lines = [f"0 30000 30000 {name}\n" for name in list(files)[::10]]
    cluster.publish({"job": "zenith-profile 1\n" + "".join(lines)}, "app/.zenith-profiles",
                    "--no-start-packs")
    cluster.run_publisher_command("repack", "app")
    mount.wait_for_revision(3)
    return mount, files


def test_prefetch_does_not_select_the_revision_of_another_process(cluster):
    mount, files = mount_repacked_release(cluster)
    run_zenith("prefetch", mount.path / "app/lib/file1")
    fetched_bytes = mount.get_status()["fetch"]["bytes"]
    for name, content in files.items():
        # `zenith prefetch` opens files with these flags.
        descriptor = os.open(mount.path / ".zenith/revisions/2/app" / name,
                             os.O_RDONLY | os.O_DIRECT | os.O_APPEND)
        with open(descriptor, "rb", buffering=0) as file:
            assert file.read(len(content)) == content
    assert mount.get_status()["fetch"]["bytes"] - fetched_bytes < 30_000


def test_prefetch_stores_the_blocks_of_its_revision_after_a_repack(cluster):
    mount, files = mount_repacked_release(cluster)
    for revision in (3, 2):  # The shared inodes then have the old revision.
        assert read_files(mount.path / f".zenith/revisions/{revision}/app", files) == files
    run_zenith("prefetch", mount.path / "app")
