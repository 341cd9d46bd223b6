"""A mount behaves as a local read-only filesystem, and its commands report what users need."""

import errno
import json
import mmap
import os
import random
import resource
import shutil
import signal
import stat
import subprocess
import urllib.request
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from harness import ZENITH_BINARY, describe_tree, find_free_port, run_zenith, wait_until, write_tree
from harness.cluster import sum_metric
from harness.processes import is_mounted


def is_process_running(pid):
    try:
        return Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()[0] != "Z"
    except (FileNotFoundError, ProcessLookupError):
        return False


def run_mount_command(cluster, mount_point, *options, trust_key=None, **run_options):
    trust_option = ["--trust", trust_key or cluster.trust_key]
    options = [*trust_option, "--cache", cluster.directory / "cache", *options]
    return run_zenith("mount", cluster.origin.url, mount_point, *options, **run_options)


@pytest.fixture
def mount_point(tmp_path):
    path = tmp_path / "mount"
    path.mkdir()
    yield path
    subprocess.run(["umount", "--force", "--lazy", path], capture_output=True)


@pytest.mark.sanitizers
def test_mounted_tree_equals_its_source(running_cluster, tmp_path):
    names = [b"\xff\xfe", b"new\nline", b" ", b"-rf", b"a\\b", b"n" * 255, "\u00e9".encode()]
    source = write_tree(
        tmp_path / "source",
        {
            **{os.fsdecode(b"names/" + name): name for name in names},
            **{f"many/{index}": str(index) for index in range(3000)},
            "d/" * 300 + "deep": "deep",
            "empty-file": "",
            "empty-directory": None,
            "large": random.Random(1).randbytes(5_000_001),
            "links/dangling": Path("nowhere"),
            "links/long": Path("t" * 4095),
            "sub/.zenith/revision": "only the top-level name is reserved",
        },
    )
    for name, mode in {"empty-file": 0o4711, "empty-directory": 0o1777, "large": 0o400}.items():
        os.chmod(source / name, mode)
    os.utime(source / "large", ns=(0, 1_234_567_890_123_456_789))
    os.utime(source / "empty-file", ns=(0, -1_500_000_000))
    running_cluster.publish(source, "/tree", "--keep-modes")
    mount = running_cluster.start_mount()
    assert describe_tree(mount.path / "tree") == describe_tree(source)
    entries = list(os.scandir(mount.path / "tree/many"))
    assert all(entry.inode() == entry.stat().st_ino for entry in entries)
    assert len({entry.inode() for entry in entries}) == 3000


def test_programs_run_and_sparse_files_map(running_cluster, tmp_path):
    source = write_tree(tmp_path / "source", {"script": "#!/bin/sh\necho script\n"})
    (source / "script").chmod(0o755)
    shutil.copy("/bin/echo", source / "echo")
    with open(source / "sparse", "wb") as file:
        file.seek(2**32 - 2)
        file.write(b"middle")
        file.truncate(2**32 + 2**20)
    running_cluster.publish(source, "/tree")
    tree = running_cluster.start_mount().path / "tree"
    assert subprocess.check_output([tree / "echo", "binary"]) == b"binary\n"
    assert subprocess.check_output([tree / "script"]) == b"script\n"
    with open(tree / "sparse", "rb") as file:
        data = mmap.mmap(file.fileno(), 0, prot=mmap.PROT_READ)
        assert len(data) == 2**32 + 2**20
        assert data[2**32 - 4:2**32 + 6] == b"\0\0middle\0\0"
        assert data[-3:] == bytes(3)
        assert not os.isatty(file.fileno())
        data.close()


def test_every_write_fails_and_options_are_safe(running_cluster):
    running_cluster.publish({"file": "x" * 10000}, "/tree")
    tree = running_cluster.start_mount().path / "tree"
    for write in (
        lambda: (tree / "file").write_text(""),
        lambda: (tree / "new").touch(),
        lambda: (tree / "new").mkdir(),
        lambda: (tree / "file").unlink(),
        lambda: (tree / "file").chmod(0o600),
    ):
        with pytest.raises(OSError) as error:
            write()
        assert error.value.errno == errno.EROFS
    statistics = os.statvfs(tree)
    flags = os.ST_RDONLY | os.ST_NOSUID | os.ST_NODEV
    assert statistics.f_flag & flags == flags
    assert (statistics.f_files, statistics.f_blocks, statistics.f_namemax) == (3, 3, 255)
    assert stat.S_ISDIR(os.stat(tree.parent).st_mode)


def test_stalled_fetch_blocks_no_cached_read(running_cluster):
    contents = {name: random.Random(name).randbytes(1_000_000) for name in ("cached", "stalled")}
    for name, content in contents.items():
        running_cluster.publish({"file": content}, f"/{name}")
    mount = running_cluster.start_mount("--timeout", "120s")
    with open(mount.path / "cached/file", "rb") as file:
        file.read()
        os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
    running_cluster.proxies[0].send_signal(signal.SIGSTOP)
    with ThreadPoolExecutor() as executor:
        stalled_read = executor.submit((mount.path / "stalled/file").read_bytes)
        try:
            assert (mount.path / "cached/file").read_bytes() == contents["cached"]
            assert mount.get_status()["revision"] == 2
            assert not stalled_read.done()
        finally:
            running_cluster.proxies[0].send_signal(signal.SIGCONT)
        assert stalled_read.result() == contents["stalled"]


def test_io_error_is_logged_and_not_cached(running_cluster):
    running_cluster.publish({"file": "content"}, "/tree")
    mount = running_cluster.start_mount()
    os.stat(mount.path / "tree/file")
    running_cluster.proxies[0].stop()
    with pytest.raises(OSError) as error:
        (mount.path / "tree/file").read_text()
    assert error.value.errno == errno.EIO
    (line, *_) = (line for line in mount.read_log().splitlines() if '"/tree/file"' in line)
    assert str(running_cluster.proxies[0].port) in line
    probe = run_zenith("probe", mount.path, "--read", "tree/file", "--timeout=2m",
                       expected_exit_code=1)
    assert "Input/output error" in probe.stderr
    running_cluster.proxies[0].start()
    assert (mount.path / "tree/file").read_text() == "content"
    for path in ("tree/file", mount.path / "tree/file"):
        assert run_zenith("probe", mount.path, "--read", path).stdout == "OK: revision 1\n"


@pytest.mark.sanitizers
def test_background_mount_is_usable_at_once_and_exits_on_unmount(cluster, mount_point):
    cluster.start_origin()
    cluster.publish({"file": "content"}, "/tree")
    run_mount_command(cluster, "mount/", cwd=mount_point.parent)
    assert (mount_point / "tree/file").read_text() == "content"
    second = run_mount_command(cluster, mount_point, expected_exit_code=1)
    assert "already mounted" in second.stderr
    status = json.loads(run_zenith("status", mount_point, "--json").stdout)
    subprocess.run(["umount", mount_point], check=True)
    for name in ("supervisor_pid", "worker_pid"):
        wait_until(lambda: not is_process_running(status[name]), f"exit of {name}")
    assert "is unmounted" in (cluster.directory / "cache/mount.log").read_text()


def test_interrupted_background_mount_leaves_nothing(cluster, mount_point):
    command = [ZENITH_BINARY, "mount", f"http://127.0.0.1:{find_free_port()}", mount_point]
    command += ["--trust", cluster.trust_key, "--cache", cluster.directory / "cache"]
    with subprocess.Popen(command, stderr=subprocess.PIPE, text=True) as process:
        wait_until(lambda: is_mounted(mount_point), "the kernel's mount")
        process.send_signal(signal.SIGINT)
        assert "nothing is mounted" in process.stderr.read()
    assert process.returncode == 1
    assert not is_mounted(mount_point)


def test_termination_unmounts_even_with_an_open_file(running_cluster):
    running_cluster.publish({"file": "content"}, "/tree")
    mount = running_cluster.start_mount()
    descriptor = os.open(mount.path / "tree/file", os.O_RDONLY)
    assert os.read(descriptor, 100) == b"content"
    assert mount.stop() == 0
    assert not is_mounted(mount.path)
    with pytest.raises(OSError):
        os.fstatvfs(descriptor)
    os.closerange(descriptor, descriptor + 1)


def test_failed_mount_names_the_cause_and_leaves_nothing(cluster, mount_point, tmp_path):
    cluster.start_origin()
    run_zenith("init", tmp_path / "other", "--name", "other", "--keys", tmp_path / "keys")
    failure = {"expected_exit_code": 1}
    for options in ([], ["--foreground"]):
        wrong_key = {"trust_key": tmp_path / "keys/root.pub", **failure}
        result = run_mount_command(cluster, mount_point, "--timeout", "2s", *options, **wrong_key)
        assert "key" in result.stderr
        assert not is_mounted(mount_point)
    assert "No such file" in run_mount_command(cluster, tmp_path / "absent", **failure).stderr
    assert "Not a directory" in run_mount_command(cluster, cluster.trust_key, **failure).stderr
    (tmp_path / "link").symlink_to(tmp_path)
    for path in (tmp_path, tmp_path / "link"):
        assert "under the mount point" in run_mount_command(cluster, path, **failure).stderr


def test_file_size_limit_is_an_error_and_no_signal(cluster, mount_point):
    def limit_file_size():
        resource.setrlimit(resource.RLIMIT_FSIZE, (1 << 20, 1 << 20))

    cluster.start_origin()
    options = {"preexec_fn": limit_file_size, "expected_exit_code": 1}
    assert "File too large" in run_mount_command(cluster, mount_point, **options).stderr


def test_status_of_mount_and_servers(running_cluster, tmp_path):
    origin, replica = running_cluster.origin, running_cluster.replicas[0]
    lagging = running_cluster.start_replica()
    running_cluster.publish({"file": "content"}, "/tree")
    mount = running_cluster.start_mount("--metrics-listen", "127.0.0.1:0")
    assert (mount.path / "tree/file").read_text() == "content"
    text = run_zenith("status", mount.path).stdout
    assert f"{mount.path} serves revision 1" in text.splitlines()[0]
    metrics = run_zenith("status", mount.path, "--metrics").stdout
    assert sum_metric(metrics, "zenith_mount_read_bytes_total") == len("content")
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    with opener.open(mount.get_status()["metrics_url"] + "/metrics") as response:
        assert sum_metric(response.read().decode(), "zenith_mount_revision") == 1

    assert json.loads(run_zenith("status", replica.url + "/", "--json").stdout)["revision"] == 1
    text = run_zenith("status", replica.url.removeprefix("http://")).stdout
    assert "publish time:" in text and "signature" not in text
    lagging.stop()
    urls = f"{origin.url},{replica.url},{lagging.url}"
    result = run_zenith("status", urls, "--json", expected_exit_code=1)
    servers = json.loads(result.stdout)["servers"]
    assert [server.get("lag") for server in servers] == [0, 0, None]
    assert lagging.url in result.stderr
    assert "not a Zenith mount" in run_zenith("status", tmp_path, expected_exit_code=1).stderr


def test_probe_fails_on_a_hung_mount(running_cluster):
    mount = running_cluster.start_mount()
    run_zenith("probe", mount.path, "--max-age", "1h")
    mount.send_signal(signal.SIGSTOP)
    result = run_zenith("probe", mount.path, "--timeout", "500ms", expected_exit_code=1)
    assert "did not answer" in result.stderr
