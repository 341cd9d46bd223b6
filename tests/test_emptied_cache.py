"""A cache whose files are removed while it is in use releases their space, and works again."""

import contextlib
import os
import random
import shutil
from pathlib import Path

import pytest

from harness import run_zenith, wait_until

FILES = {f"lib/{index}": random.Random(index).randbytes(300_000) for index in range(8)}
# Their catalog is needed by no read.
EMPTY_FILES = {f"empty/{index:0200}": b"" for index in range(2000)}


def empty_directory(directory):
    def remove_files():
        shutil.rmtree(directory, ignore_errors=True)
        return not directory.exists()

    wait_until(remove_files)


def truncate_segments(directory):
    for path in directory.rglob("*.cache-data"):
        os.truncate(path, 0)


def move_segments(directory):
    (directory / "data-0").rename(f"{directory}.moved")


def rename_directory(directory):
    directory.rename(f"{directory}.old")


def replace_directory_with_link(directory):
    rename_directory(directory)
    os.mkdir(f"{directory}.new")
    directory.symlink_to(f"{directory}.new")


def replace_segments_with_older_copies(directory):
    move_segments(directory)
    shutil.copytree(f"{directory}.moved", directory / "data-0")
    truncate_segments(directory)


def has_removed_segment_open(pid):
    for path in Path(f"/proc/{pid}/fd").iterdir():
        with contextlib.suppress(FileNotFoundError):
            if os.readlink(path).endswith(".cache-data (deleted)"):
                return True
    return False


def assert_files_are_readable(mount):
    assert {name: (mount.path / "app" / name).read_bytes() for name in FILES} == FILES


@pytest.mark.parametrize("remove_content, options", [
    (empty_directory, []),
    (empty_directory, ["--tag", "production"]),
    (truncate_segments, []),
    (truncate_segments, ["--tag", "production"]),
    (move_segments, []),
    (replace_segments_with_older_copies, []),
    (rename_directory, []),
    (rename_directory, ["--tag", "production"]),
    (replace_directory_with_link, []),
])
def test_prefetch_into_an_emptied_cache_serves_an_offline_mount(cluster, remove_content, options):
    cluster.start_origin()
    cluster.publish(FILES | EMPTY_FILES, "/app", "--tag", "production")
    mount = cluster.start_mount(*options)
    run_zenith("prefetch", mount.path / "app")
    remove_content(mount.cache_directory)
    run_zenith("prefetch", mount.path / "app")
    cluster.origin.stop()
    assert_files_are_readable(mount.restart())
    assert len(os.listdir(mount.path / "app/empty")) == len(EMPTY_FILES)


def test_prefetch_into_an_emptied_proxy_stores_the_packs_again(cluster):
    cluster.start_origin()
    proxy = cluster.start_proxy()
    cluster.publish(FILES, "/app")
    mount = cluster.start_mount()
    run_zenith("prefetch", mount.path / "app", "--proxies-only")
    empty_directory(proxy.directory)
    run_zenith("prefetch", mount.path / "app", "--proxies-only")
    stored = b"".join(path.read_bytes() for path in proxy.directory.rglob("*.cache-data"))
    assert all(content[:16] in stored for content in FILES.values())


@pytest.mark.skipif(os.geteuid() != 0, reason="needs root to list the daemon's descriptors")
def test_idle_mount_and_proxy_close_removed_files(cluster):
    cluster.start_origin()
    proxy = cluster.start_proxy()
    cluster.publish(FILES, "/app")
    mount = cluster.start_mount()
    pids = [proxy.process.pid, mount.get_status()["worker_pid"]]
    run_zenith("prefetch", mount.path / "app")
    empty_directory(mount.cache_directory)
    empty_directory(proxy.directory)
    wait_until(lambda: not any(map(has_removed_segment_open, pids)))
    assert_files_are_readable(mount)
