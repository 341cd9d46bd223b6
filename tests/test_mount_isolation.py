"""One user's waiting requests do not hold up another user."""

import contextlib
import os
import select
import signal
import subprocess
import sys
import time

import pytest

from harness import ZENITH_BINARY, run_zenith, wait_until
from harness.processes import TIMEOUT_SECONDS

pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="needs root")

PAGE_COUNT = 6000  # More than the kernel's limit of background requests.
LARGE_CONTENT = "".join(f"{index:4096}" for index in range(PAGE_COUNT))
# Runs sys.argv[2] as user sys.argv[4], prints a line, and runs sys.argv[3] at the end of its input.
USER_PROGRAM = """
import ctypes, json, os, struct, sys, threading
os.chdir(sys.argv[1])
libc = ctypes.CDLL(None)  # fcntl.ioctl would hold the interpreter lock.
root = os.open(".", os.O_RDONLY)
os.setresuid(*[int(sys.argv[4])] * 3)
threading.stack_size(65536)

def pin(**selector):
    request = json.dumps({"command": "pin", **selector}).encode()
    message = ctypes.create_string_buffer(struct.pack("QII3968s", 0, 0, len(request), request))
    libc.ioctl(root, ctypes.c_ulong(0xcf905ae1), message)

def start_threads(function, count):
    for index in range(count):
        threading.Thread(target=function, args=[index], daemon=True).start()

exec(sys.argv[2])
print(flush=True)
sys.stdin.read()
exec(sys.argv[3])
"""


@pytest.fixture
def mount(cluster):
    """Only the disk cache holds app/cached, and no cache holds large/file."""
    cluster.start_origin()
    cluster.publish({"cached": "content" * 5000}, "/app", "--tag", "stable")
    cluster.publish({"file": LARGE_CONTENT}, "/large")
    mount = cluster.start_mount("--timeout", f"{10 * TIMEOUT_SECONDS}s", "--no-prefetch")
    (mount.path / "large/file").stat()
    assert_other_user_is_served(mount)
    yield mount
    cluster.origin.send_signal(signal.SIGCONT)


def require_asynchronous_read_ahead(mount):
    if "can deadlock in asynchronous read-ahead" in mount.read_log():
        pytest.skip("read-ahead is synchronous on this kernel")


def assert_other_user_is_served(mount, *options):
    path = mount.path / "app/cached"
    assert run_zenith("run", mount.path, *options, "--", "cat", path).stdout == "content" * 5000
    with open(path) as file:
        os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)


@contextlib.contextmanager
def start_user(mount, first_statement, last_statement="", user_id=4100):
    command = [sys.executable, "-c", USER_PROGRAM, mount.path, first_statement, last_statement,
               str(user_id)]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE,
                          stderr=subprocess.DEVNULL) as process:
        try:
            assert select.select([process.stdout], [], [], TIMEOUT_SECONDS)[0]
            yield process
        finally:
            process.kill()


@pytest.mark.parametrize("selector", ["tag=f'typo{index}'", "revision=900 + index"])
def test_unknown_names_delay_no_other_user_and_are_dropped_with_their_callers(mount, selector):
    # Answering all of these would take ten minutes.
    with start_user(mount, f"start_threads(lambda index: pin({selector}), 3500)"):
        wait_until(lambda: mount.get_metric("zenith_mount_pending_requests") > 2500)
        for options in ([], ["--tag=stable"], ["--revision=1"]):
            assert_other_user_is_served(mount, *options)
        assert 2000 < mount.get_metric("zenith_mount_pending_requests") < 3400
    wait_until(lambda: mount.get_metric("zenith_mount_pending_requests") == 1)
    assert mount.get_status()["problem"] == ""


@pytest.mark.sanitizers
@pytest.mark.parametrize("page_count", [1, 2])
def test_read_ahead_in_an_outage_delays_no_other_user_and_fails_no_read(cluster, mount, page_count):
    require_asynchronous_read_ahead(mount)
    cluster.origin.send_signal(signal.SIGSTOP)
    advise = (
        f"file = open('large/file'); size = 4096 * {page_count}\n"
        f"for offset in range(0, 4096 * {PAGE_COUNT}, size):\n"
        "    os.posix_fadvise(file.fileno(), offset, size, os.POSIX_FADV_WILLNEED)")
    with start_user(mount, advise, "sys.stdout.write(file.read())") as user:
        assert_other_user_is_served(mount)
        assert mount.get_metric("zenith_mount_refused_requests_total") > 0
        cluster.origin.send_signal(signal.SIGCONT)
        output = user.communicate(timeout=TIMEOUT_SECONDS)[0]
        assert list(map(int, output.split())) == list(range(PAGE_COUNT))
    assert mount.get_status()["io_errors"] == 0


def test_read_ahead_of_two_users_in_an_outage_delays_no_third(cluster, mount):
    require_asynchronous_read_ahead(mount)
    cluster.origin.send_signal(signal.SIGSTOP)
    with contextlib.ExitStack() as stack:
        for index in range(2):
            advise = (
                f"file = open('large/file')\nfor page in range({index}, {PAGE_COUNT}, 2):\n"
                "    os.posix_fadvise(file.fileno(), 4096 * page, 4096, os.POSIX_FADV_WILLNEED)")
            stack.enter_context(start_user(mount, advise, user_id=4100 + index))
        assert_other_user_is_served(mount)


def test_mkdir_in_the_revisions_directory_in_an_outage_delays_no_job_start(cluster):
    cluster.start_origin()
    revision = cluster.publish({"file": "content"}, "/app")["revision"]
    mount = cluster.start_mount("--timeout", f"{10 * TIMEOUT_SECONDS}s", "--no-prefetch")
    assert (mount.path / "app/file").read_text() == "content"
    cluster.origin.send_signal(signal.SIGSTOP)
    # The threads hold the directory's lock in turn, for as long as a LOOKUP takes.
    statement = """
barrier = threading.Barrier(201)
def make_directories(index):
    barrier.wait()
    for number in (0, 900 + index):
        libc.mkdir(f".zenith/revisions/{number}".encode(), 0)
start_threads(make_directories, 200)
barrier.wait()
"""
    try:
        with start_user(mount, statement):
            job = run_zenith("run", mount.path, "--", "cat", mount.path / ".zenith/revision")
            assert job.stdout == f"{revision}\n"
    finally:
        cluster.origin.send_signal(signal.SIGCONT)
    assert (mount.path / ".zenith/revisions/0").is_dir()
    assert not (mount.path / ".zenith/revisions/900").exists()


def test_lookups_in_a_large_root_in_an_outage_delay_no_job_start(cluster):
    cluster.start_origin()
    mount = cluster.start_mount("--timeout", f"{10 * TIMEOUT_SECONDS}s", "--no-prefetch")
    revision = cluster.publish({f"name{index}": "" for index in range(30_000)}, "/")["revision"]
    mount.wait_for_revision(revision)
    # The shards of the root follow the switch.
    byte_counts = []

    def has_stopped_fetching():
        time.sleep(1)
        byte_counts.append(mount.get_metric("zenith_fetch_bytes_total"))
        return byte_counts[-4:] == byte_counts[-1:] * 4

    wait_until(has_stopped_fetching)
    cluster.origin.send_signal(signal.SIGSTOP)
    statement = """
import time
start_threads(lambda index: libc.access(f"name{index * 1000}".encode(), 0), 30)
start_threads(lambda index: libc.mkdir(f"name{index * 1000}x".encode(), 0), 30)
time.sleep(0.5)
"""
    try:
        with start_user(mount, statement):
            path = mount.path / ".zenith/revision"
            command = [ZENITH_BINARY, "run", mount.path, "--", "cat", path]
            job = subprocess.Popen(command, stdout=subprocess.PIPE, text=True)
            has_started = select.select([job.stdout], [], [], TIMEOUT_SECONDS)[0]
            # A process that waits for the directory's lock cannot be killed.
            cluster.origin.send_signal(signal.SIGCONT)
            assert job.communicate()[0] == f"{revision}\n" and has_started
    finally:
        cluster.origin.send_signal(signal.SIGCONT)
