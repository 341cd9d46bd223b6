"""Starts, signals and waits for zenith processes."""

import contextlib
import os
import random
import re
import signal
import socket
import subprocess
import time
from pathlib import Path

from harness.revision_witnesses import record_origin

PROJECT_ROOT = Path(__file__).resolve().parents[2]
ZENITH_BINARY = str(Path(os.environ.get("ZENITH_BINARY", PROJECT_ROOT / "build/zenith")).resolve())
TIMEOUT_SECONDS = 120
SANITIZER_REPORT = re.compile(r"(ERROR|WARNING): \w+Sanitizer|runtime error:|check failed:")
MAX_RESERVED_PORT_COUNT = 64

_port_reservations = []


def run_zenith(*arguments, expected_exit_code=0, timeout=600, **options):
    """Runs one command. An expected_exit_code of None accepts any."""
    options.setdefault("text", True)
    if options["text"]:
        options.setdefault("errors", "surrogateescape")
    command = [ZENITH_BINARY, *(a if isinstance(a, bytes) else str(a) for a in arguments)]
    result = subprocess.run(command, capture_output=True, timeout=timeout, **options)
    assert expected_exit_code in (None, result.returncode), (
        f"{command} exited with {result.returncode}:\n{result.stderr}"
    )
    assert not SANITIZER_REPORT.search(str(result.stderr)), result.stderr
    return result


def wait_until(predicate, description="the condition", timeout=TIMEOUT_SECONDS):
    """Returns the first true result of predicate()."""
    deadline = time.monotonic() + timeout
    while not (result := predicate()):
        assert time.monotonic() < deadline, f"timed out after {timeout} s: {description}"
        time.sleep(0.02)
    return result


def reserve_port(port):
    """Returns False if any test process has reserved `port`, which it may not have bound yet."""
    reservation = socket.socket(socket.AF_UNIX)
    try:
        reservation.bind(f"\0zenith-test-port-{port}")
    except OSError:
        reservation.close()
        return False
    _port_reservations.append(reservation)
    if len(_port_reservations) > MAX_RESERVED_PORT_COUNT:
        _port_reservations.pop(0).close()
    return True


def find_free_port():
    """Returns a free port below the ephemeral range, so it stays free while a server is down."""
    for port in random.SystemRandom().sample(range(10000, 32000), 100):
        if not reserve_port(port):
            continue
        with socket.socket() as probe:
            try:
                probe.bind(("127.0.0.1", port))
            except OSError:
                continue
        return port
    raise RuntimeError("no free port in 100 attempts")


def count_mounts(path):
    return Path("/proc/self/mountinfo").read_text().count(f" {path} ")


def is_mounted(path):
    return count_mounts(path) > 0


def has_running_thread(pid):
    """True if a thread of `pid` is runnable or in an interruptible sleep."""
    with contextlib.suppress(FileNotFoundError, ProcessLookupError):
        return any(path.read_text().rpartition(") ")[2][:1] in "RS"
                   for path in Path(f"/proc/{pid}/task").glob("*/stat"))
    return True  # A thread exited during the scan, which is therefore incomplete.


class Process:
    """A restartable foreground command in its own process group, with its output in log_path."""

    stall_injector = None  # Set for servers by --inject-stalls.

    def __init__(self, arguments, log_path, ready_text):
        self.arguments = [str(argument) for argument in arguments]
        self.binary = ZENITH_BINARY
        self.log_path = log_path
        self.environment = {}
        self.process = None
        self.is_paused = False
        self._ready_text = ready_text

    def start(self):
        if self.arguments[:1] == ["origin"]:
            record_origin(Path(self.arguments[1]))
        with open(self.log_path, "ab") as log:
            ready_count = self.read_log().count(self._ready_text)
            self.process = subprocess.Popen(
                [self.binary, *self.arguments],
                stdin=subprocess.DEVNULL,
                stdout=log,
                stderr=log,
                env={**os.environ, **self.environment},
                start_new_session=True,
            )

        def is_ready():
            assert self.is_running(), f"{self.arguments} exited:\n{self.read_log()}"
            return self.read_log().count(self._ready_text) > ready_count

        wait_until(is_ready, f"start of {self.arguments}")
        self.is_paused = False
        if self.stall_injector:
            self.stall_injector.add_process(self.process.pid)
        return self

    def is_running(self):
        return self.process is not None and self.process.poll() is None

    def send_signal(self, signal_number):
        """Signals the whole process group. For SIGSTOP, waits until the process has stopped."""
        if not self.is_running():
            return
        if signal_number == signal.SIGSTOP and self.stall_injector:
            self.stall_injector.remove_process(self.process.pid)
        os.killpg(self.process.pid, signal_number)
        if signal_number == signal.SIGSTOP:
            self.is_paused = True
            wait_until(lambda: not has_running_thread(self.process.pid), "the process to stop")
        elif signal_number == signal.SIGCONT and self.is_paused:
            self.is_paused = False
            if self.stall_injector:
                self.stall_injector.add_process(self.process.pid)

    def kill(self):
        self.send_signal(signal.SIGKILL)
        if self.process is not None:
            self.process.wait(TIMEOUT_SECONDS)

    def stop(self):
        """Stops gracefully, and returns the exit code."""
        if self.process is None:
            return None
        self.send_signal(signal.SIGCONT)
        self.process.terminate()
        try:
            return self.process.wait(TIMEOUT_SECONDS)
        finally:
            self.kill()

    def restart(self):
        self.stop()
        return self.start()

    def read_log(self):
        return self.log_path.read_text(errors="replace")
