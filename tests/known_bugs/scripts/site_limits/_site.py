"""Proxies, private disks, shaped links and timed reads for the scenarios of a site."""
import contextlib
import fcntl
import os
import re
import subprocess
import sys
import time
from pathlib import Path

from cluster_harness import ZENITH, Mount, Server, fetch_text, read_text, wait_until

IS_CONTROL = sys.argv[1:2] == ["control"]
FIFREEZE, FITHAW = 0xC0045877, 0xC0045878
FILLER_SOURCE = """
import contextlib, os, sys, time
descriptor = os.open(sys.argv[1], os.O_WRONLY | os.O_CREAT | os.O_APPEND)
for round_index in range(60_000):
    for size in (1 << 20, 1 << 10):
        with contextlib.suppress(OSError):
            while True:
                os.posix_fallocate(descriptor, os.fstat(descriptor).st_size, size)
    if round_index == 0:
        print("full", flush=True)
    time.sleep(0.005)
"""


def run_shell(command):
    subprocess.run(command, shell=True, check=True)


def get_metric(node, name):
    """Return the sum of the samples of the metric name at node."""
    lines = (fetch_text(node.url + "/metrics", timeout=10) or "").splitlines()
    return sum(float(line.split()[-1]) for line in lines if re.match(name + r"[ {]", line))


class Proxy(Server):
    def start(self, environment=None, is_required=True, command_prefix=()):
        command = [
            *command_prefix,
            ZENITH,
            "proxy",
            self.directory,
            "--listen",
            f"127.0.0.1:{self.port}",
            *self.options,
        ]
        with open(f"{self.directory}.log", "a") as log:
            self.process = subprocess.Popen(command, stdout=log, stderr=log, env=environment)
        wait_until(lambda: self.process.poll() is not None or self.get_status())
        assert not is_required or wait_until(self.get_status, 3), read_text(
            f"{self.directory}.log"
        )[-2000:]
        return self


def create_proxies(cluster, count, allowed_urls, options=(), has_siblings=True):
    """Return count proxies that are not started yet."""
    common_options = [*(f"--allow={url}" for url in allowed_urls), "--threads", "2", *options]
    proxies = [
        Proxy(cluster, "proxy", f"proxy{len(cluster.nodes)}", common_options) for _ in range(count)
    ]
    for proxy in proxies if has_siblings and count > 1 else ():
        proxy.options += [f"--sibling={sibling.url}" for sibling in proxies]
    return proxies


def list_proxy_options(proxies):
    return [f"--proxy={proxy.url}" for proxy in proxies]


def list_copies(directory, content):
    """Return the names of the files below directory that contain content, which must be
    incompressible."""
    names = []
    for path in Path(directory).rglob("*"):
        with contextlib.suppress(FileNotFoundError):
            if path.is_file() and content in path.read_bytes():
                names.append(path.name)
    return names


def time_read(path, expected_bytes):
    """Return (error text or None, seconds) for one read of path."""
    start_time = time.monotonic()
    try:
        error = None if Path(path).read_bytes() == expected_bytes else "wrong content"
    except OSError as exception:
        error = exception.strerror
    return error, time.monotonic() - start_time


class LoopDisk:
    """An ext4 file system on a private loop device. The cluster thaws and unmounts it at its
    end."""

    def __init__(self, cluster, name, size="256M", mount_options="defaults"):
        self.path, self.image, self.is_frozen = (
            cluster.root / name,
            cluster.root / f"{name}.image",
            False,
        )
        run_shell(
            f"mkdir {self.path} && truncate -s {size} {self.image} && mkfs.ext4 -q -m 0"
            f" {self.image} && mount -o loop,{mount_options} {self.image} {self.path}"
        )
        self.descriptor, self.filler = os.open(self.path, os.O_RDONLY), None
        cluster.nodes.append(self)

    def set_frozen(self, is_frozen):
        """While the file system is frozen, every write to it blocks."""
        if is_frozen != self.is_frozen:
            fcntl.ioctl(self.descriptor, FIFREEZE if is_frozen else FITHAW, 0)
        self.is_frozen = is_frozen

    def set_full(self, is_full):
        """While is_full, another program appends to its log file until no block is free, like a
        runaway logger."""
        path = self.path / "other-program.log"
        self.stop_filler()
        path.unlink(missing_ok=True)
        self.filler = (
            subprocess.Popen([sys.executable, "-c", FILLER_SOURCE, path], stdout=subprocess.PIPE)
            if is_full
            else None
        )
        assert not is_full or self.filler.stdout.readline(), "the file system did not fill"

    def stop_filler(self):
        if self.filler:
            self.filler.kill()
            self.filler.wait()

    def stop(self):
        self.set_frozen(False)
        self.stop_filler()
        os.close(self.descriptor)
        subprocess.run(["umount", "--lazy", self.path])


def get_process_usage(process_id):
    """Return (anonymous resident MiB, descriptor count, thread count) of process_id."""
    fields = dict(
        line.split(":", 1) for line in Path(f"/proc/{process_id}/status").read_text().splitlines()
    )
    return (
        int(fields["RssAnon"].split()[0]) // 1024,
        len(os.listdir(f"/proc/{process_id}/fd")),
        int(fields["Threads"]),
    )


def read_release(cluster, name, urls, proxies, path, files):
    """Read and verify files below path on a new mount with an empty cache. Return the bytes that
    crossed the WAN."""

    def count_wan_bytes():
        return sum(get_metric(proxy, "zenith_proxy_upstream_bytes_total") for proxy in proxies)

    initial_bytes = count_wan_bytes()
    mount = Mount(cluster, name, urls, [*list_proxy_options(proxies), "--no-trace-reports"]).start()
    for file_name, content in files.items():
        assert (
            mount.path / path / file_name
        ).read_bytes() == content, f"{file_name} has wrong content"
    mount.stop()
    return int(count_wan_bytes() - initial_bytes)


def generate_files(count, size):
    return {f"file{index:03}": os.urandom(size) for index in range(count)}


@contextlib.contextmanager
def exhaust_task_limit(process_id):
    """Move process_id into a private cgroup in which no further thread can start."""
    paths = dict(
        line.split(":", 2)[1:] for line in Path("/proc/self/cgroup").read_text().splitlines()
    )
    parent = Path(
        f"/sys/fs/cgroup/pids{paths['pids']}" if "pids" in paths else f"/sys/fs/cgroup{paths['']}"
    )
    directory = parent / f"zenith-fault-{os.urandom(4).hex()}"
    directory.mkdir()
    try:
        (directory / "cgroup.procs").write_text(str(process_id))
        (directory / "pids.max").write_text("1")
        yield
    finally:
        with contextlib.suppress(OSError):
            (parent / "cgroup.procs").write_text(str(process_id))
        directory.rmdir()


@contextlib.contextmanager
def limit_disk_rate(process_id, path, direction, bytes_per_second):
    """Move process_id into a private cgroup that limits its I/O in direction ("read" or "write") on
    the device of path."""
    paths = dict(
        line.split(":", 2)[1:] for line in Path("/proc/self/cgroup").read_text().splitlines()
    )
    parent = Path(
        f"/sys/fs/cgroup/blkio{paths['blkio']}"
        if "blkio" in paths
        else f"/sys/fs/cgroup{paths['']}"
    )
    directory, device = (
        parent / f"zenith-fault-{os.urandom(4).hex()}",
        f"{os.major(path.stat().st_dev)}:{os.minor(path.stat().st_dev)}",
    )

    def set_limit(limit):
        if "blkio" in paths:
            (directory / f"blkio.throttle.{direction}_bps_device").write_text(
                f"{device} {limit or 0}"
            )
        else:
            (directory / "io.max").write_text(f"{device} {direction[0]}bps={limit or 'max'}")

    directory.mkdir()
    try:
        (directory / "cgroup.procs").write_text(str(process_id))
        set_limit(bytes_per_second)
        yield
    finally:
        set_limit(None)
        with contextlib.suppress(OSError):
            (parent / "cgroup.procs").write_text(str(process_id))
        directory.rmdir()


def evict_pages(paths):
    """Remove the files at paths from the page cache, as memory pressure does."""
    for path in paths:
        with open(path, "rb") as file:
            os.fsync(file.fileno())
            os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
