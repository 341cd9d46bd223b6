"""The processes of root's mount that parse untrusted data have no privileges."""

import array
import contextlib
import ctypes
import http.client
import json
import mmap
import os
import re
import shutil
import signal
import ssl
import subprocess
import threading
from functools import partial
from http.server import SimpleHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path

import pytest

from harness import ZENITH_BINARY, find_free_port, run_zenith, wait_until
from harness.shell import Shell
from test_mount_recovery import apply_load, mount  # noqa: F401 (a fixture)

pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="needs root")

SYS_PIDFD_GETFD = 438
PTRACE_DETACH, PTRACE_SEIZE, PTRACE_INTERRUPT = 17, 0x4206, 0x4207
WAIT_FOR_ALL = 0x40000000  # __WALL
PAGE_FRAME_MASK = (1 << 55) - 1  # Of an entry of /proc/PID/pagemap.


def parse_status(text):
    return {line.split(":")[0]: line.split()[1:] for line in text.splitlines()}


def assert_unprivileged(daemon_pid):
    preload_pids = Path(f"/proc/{daemon_pid}/task/{daemon_pid}/children").read_text().split()
    for pid in (daemon_pid, *preload_pids):
        status = parse_status(Path(f"/proc/{pid}/status").read_text())
        assert not {"0", "65534"} & {*status["Uid"], *status["Gid"]}
        assert (status["Groups"], status["NoNewPrivs"]) == ([], ["1"])
        assert int(status["CapPrm"][0], 16) == 0
        assert Path(f"/proc/{pid}/mem").stat().st_uid == 0  # Only root may trace it.


def find_broker(process_group_id):
    for path in Path("/proc").glob("[0-9]*"):
        with contextlib.suppress(OSError):
            pid, name, state, _, group_id = (path / "stat").read_text().split()[:5]
            if (name, group_id) == ("(zenith-broker)", str(process_group_id)) and state != "Z":
                return int(pid)
    return None


def test_readers_notice_no_kill_of_any_process_and_each_daemon_is_unprivileged(
        cluster, mount):  # noqa: F811
    try:
        with apply_load(cluster, mount):
            for field in ("broker_pid", "supervisor_pid", "broker_pid", "worker_pid"):
                status = mount.get_status()
                status["broker_pid"] = find_broker(mount.process.pid)
                assert_unprivileged(status["worker_pid"])
                os.kill(status[field], signal.SIGKILL)
                wait_until(lambda: mount.get_status()["restart_count"] > status["restart_count"])
        run_zenith("reload", mount.path, "--set", "no-core-sharing")
        assert_unprivileged(mount.get_status()["worker_pid"])
    finally:
        os.killpg(mount.process.pid, signal.SIGKILL)
        mount.kill()


@pytest.mark.skipif(len(os.sched_getaffinity(0)) == 1 or not Path("/proc/self/pagemap").exists(),
                    reason="needs two cores and /proc/self/pagemap")
def test_page_map_of_the_preload_process_has_no_physical_addresses(cluster):
    cluster.start_origin()
    daemon_pid = cluster.start_mount().get_status()["worker_pid"]
    (pid,) = Path(f"/proc/{daemon_pid}/task/{daemon_pid}/children").read_text().split()

    def find_page_map():
        for link in Path(f"/proc/{pid}/fd").iterdir():
            with contextlib.suppress(FileNotFoundError):
                if os.readlink(link).endswith("/pagemap"):
                    return link
        return None

    descriptor_number = int(wait_until(find_page_map, "the page map's descriptor").name)
    stack_range = re.search(r"^(\w+)-(\w+) .*\[stack]$", Path(f"/proc/{pid}/maps").read_text(),
                            re.MULTILINE)
    begin_index, end_index = (int(address, 16) // mmap.PAGESIZE for address in stack_range.groups())
    entries = array.array("Q")
    with open(os.pidfd_open(int(pid)), "rb", buffering=0) as process:
        descriptor = ctypes.CDLL(None).syscall(SYS_PIDFD_GETFD, process.fileno(),
                                               descriptor_number, 0)
    with open(descriptor, "rb", buffering=0):
        entries.frombytes(os.pread(descriptor, (end_index - begin_index) * entries.itemsize,
                                   begin_index * entries.itemsize))
    assert any(entries)
    assert not any(entry & PAGE_FRAME_MASK for entry in entries)


@contextlib.contextmanager
def stop_as_debugger(pid):
    """Stops all threads of a process in a way that SIGCONT does not end."""
    ptrace, thread_ids = ctypes.CDLL(None).ptrace, set()
    try:
        while new_ids := set(map(int, os.listdir(f"/proc/{pid}/task"))) - thread_ids:
            for thread_id in new_ids:
                assert ptrace(PTRACE_SEIZE, thread_id, None, None) == 0
                thread_ids.add(thread_id)
                assert ptrace(PTRACE_INTERRUPT, thread_id, None, None) == 0
                os.waitpid(thread_id, WAIT_FOR_ALL)
        yield
    finally:
        for thread_id in thread_ids:
            ptrace(PTRACE_DETACH, thread_id, None, None)


def test_reload_and_switch_work_after_the_broker_was_stopped(cluster):
    cluster.start_origin()
    stopped_mount = cluster.start_mount()
    for command in ("switch", "reload"):
        broker_pid = find_broker(stopped_mount.process.pid)
        os.kill(broker_pid, signal.SIGSTOP)
        revision = cluster.publish({"file": command}, "tree")["revision"]
        run_zenith(command, stopped_mount.path, timeout=30)
        stopped_mount.wait_for_revision(revision)
        wait_until(lambda: not stopped_mount.get_status()["problem"])


def test_probe_fails_while_a_new_revision_cannot_be_recorded(cluster):
    cluster.start_origin()
    stalled_mount = cluster.start_mount("--timeout", "2s")
    # To the mount daemon, this is a hung cache disk.
    with stop_as_debugger(find_broker(stalled_mount.process.pid)):
        revision = cluster.publish({"file": "content"}, "tree")["revision"]
        wait_until(lambda: stalled_mount.get_status()["adopted_revision"] == revision)
        assert f"cannot record revision {revision}" in stalled_mount.get_status()["problem"]
        run_zenith("probe", stalled_mount.path, expected_exit_code=1)
    stalled_mount.wait_for_revision(revision)
    wait_until(lambda: not stalled_mount.get_status()["problem"])
    run_zenith("probe", stalled_mount.path)


def test_cache_stays_root_s_and_is_created_again_after_its_removal(cluster, mount):  # noqa: F811
    cluster.directory.chmod(0o700)
    wait_until(lambda: shutil.rmtree(mount.cache_directory, ignore_errors=True)
               or not mount.cache_directory.exists())
    mount.wait_for_revision(cluster.publish({"file": "new"}, "/other")["revision"])
    assert (mount.path / "other/file").read_text() == "new"
    assert {path.stat().st_uid for path in mount.cache_directory.rglob("*")} == {0}


def test_certificate_file_that_only_root_can_read(cluster, tmp_path, monkeypatch):
    cluster.start_origin()
    cluster.publish({"file": "content"}, "/tree")
    key, certificate = tmp_path / "key.pem", tmp_path / "certificate.pem"
    subprocess.check_output(
        "openssl req -x509 -newkey ed25519 -nodes -subj /CN=test -addext "
        f"subjectAltName=IP:127.0.0.1 -keyout {key} -out {certificate}".split())
    certificate.chmod(0o600)
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    context.load_cert_chain(certificate, key)
    handler = partial(SimpleHTTPRequestHandler, directory=cluster.origin.directory)
    with ThreadingHTTPServer(("127.0.0.1", 0), handler) as server:
        server.socket = context.wrap_socket(server.socket, server_side=True)
        threading.Thread(target=server.serve_forever).start()
        try:
            monkeypatch.setenv("SSL_CERT_FILE", str(certificate))
            path = cluster.start_mount(sources=[f"https://127.0.0.1:{server.server_port}"]).path
            assert (path / "tree/file").read_text() == "content"
        finally:
            server.shutdown()


def test_package_user_and_privileged_port(start_worker_node):
    node = start_worker_node()
    node.run("sed -i '1i zenith-mount:x:4200:4201::/:/bin/false' /etc/passwd")
    node.mount_repository("/mnt/other", "--metrics-listen 127.0.0.1:80")
    status = json.loads(node.run("zenith status /mnt/other --json"))
    assert status["metrics_url"] == "http://127.0.0.1:80"
    assert node.run(f"ps -o uid=,gid= {status['worker_pid']}") == "4200 4201"


def test_user_namespace_that_maps_only_root(cluster, tmp_path):
    cluster.start_origin()
    with Shell("unshare", "--map-root-user", "--mount", cwd=tmp_path) as shell:
        options = f"--trust {cluster.trust_key} --cache cache"
        shell.run(f"mkdir mount; {ZENITH_BINARY} mount {cluster.origin.url} mount {options}")
        try:
            pid = json.loads(shell.run(f"{ZENITH_BINARY} status mount --json"))["worker_pid"]
            status = parse_status(Path(f"/proc/{pid}/status").read_text())
            assert (status["CapPrm"], status["NoNewPrivs"]) == (["0" * 16], ["1"])
        finally:
            shell.run("umount mount")


@pytest.mark.parametrize("wrapper, cause", [
    ("setpriv --bounding-set=-sys_admin --inh-caps=-all", "without CAP_SYS_ADMIN"),
    ("unshare --map-root-user", "another user namespace"),
])
def test_root_in_a_container_cannot_switch_or_reload(mount, wrapper, cause):  # noqa: F811
    for command in (["switch"], ["reload"], ["reload", "--set=variant=ARCH=other"]):
        result = subprocess.run([*wrapper.split(), ZENITH_BINARY, *command, mount.path],
                                capture_output=True, text=True)
        assert (result.returncode, cause in result.stderr) == (1, True), result.stderr
    subprocess.check_output([*wrapper.split(), ZENITH_BINARY, "probe", mount.path])
    assert mount.get_status()["restart_count"] == 0


def test_peer_port_serves_no_metrics(running_cluster):
    port = find_free_port()
    running_cluster.start_mount("--peer-listen", f"127.0.0.1:{port}")
    with contextlib.closing(http.client.HTTPConnection("127.0.0.1", port)) as connection:
        connection.request("GET", "/metrics")
        assert connection.getresponse().status == 404
