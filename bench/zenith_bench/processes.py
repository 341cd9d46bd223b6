"""Starts processes under a role name, and measures and stops them by that name."""

import os
import signal
import subprocess
import time
import uuid
from collections.abc import Callable, Iterator, Sequence
from pathlib import Path

Command = Sequence[str | Path]

# Every descendant inherits this variable, so a daemon that detaches keeps its role.
ROLE_VARIABLE = "ZENITH_BENCH_ROLE"
TICKS_PER_SECOND = os.sysconf("SC_CLK_TCK")


class BenchmarkError(Exception):
    """A benchmark cannot continue. The message names the cause."""


def run_checked(command: Command, input_text: str | None = None,
                environment: dict[str, str] | None = None) -> str:
    """Runs `command` and returns its standard output. Raises if its exit status is not zero."""
    result = subprocess.run(command, input=input_text or "", env=environment, text=True,
                            errors="surrogateescape", capture_output=True, check=False)
    if result.returncode != 0:
        raise BenchmarkError(f"{' '.join(map(str, command))} exited with status "
                             f"{result.returncode}: {(result.stdout + result.stderr)[-2000:]}")
    return result.stdout


def wait_until(condition: Callable[[], bool], description: str, timeout_s: float = 300) -> None:
    deadline = time.monotonic() + timeout_s
    while not condition():
        if time.monotonic() > deadline:
            raise BenchmarkError(f"timed out after {timeout_s} s waiting for {description}")
        time.sleep(0.02)


def read_process_file(pid: int | str, name: str) -> str:
    """Returns /proc/`pid`/`name`, or an empty string if the process has exited."""
    try:
        return Path(f"/proc/{pid}/{name}").read_text(errors="replace")
    except (FileNotFoundError, ProcessLookupError, PermissionError):
        return ""


class ProcessGroup:
    """The processes of one deployment. Leaving the `with` block kills those that remain."""

    def __init__(self, log_directory: Path) -> None:
        self.log_directory = log_directory
        self._prefix = uuid.uuid4().hex + "/"
        self._children: list[subprocess.Popen[bytes]] = []
        log_directory.mkdir(parents=True, exist_ok=True)

    def __enter__(self) -> "ProcessGroup":
        return self

    def __exit__(self, *exception: object) -> None:
        def kill_remaining() -> bool:
            return self.send_signal("", signal.SIGKILL) == 0

        wait_until(kill_remaining, "processes to exit")
        for child in self._children:
            child.kill()
            child.wait()

    def read_log(self, role: str) -> str:
        return (self.log_directory / f"{role}.log").read_text(errors="replace")

    def start_process(self, role: str, command: Command) -> subprocess.Popen[bytes]:
        """Starts `command` with its output in a log. `role` is `NAME` or `NAME-INDEX`."""
        with open(self.log_directory / f"{role}.log", "ab") as log:
            child = subprocess.Popen(command, stdin=subprocess.DEVNULL, stdout=log, stderr=log,
                                     env={**os.environ, ROLE_VARIABLE: self._prefix + role})
        self._children.append(child)
        return child

    def start_server(self, role: str, command: Command,
                     ready_text: str = "listening on") -> subprocess.Popen[bytes]:
        """Starts `command` and waits until its output contains `ready_text`."""
        child = self.start_process(role, command)
        wait_until(lambda: ready_text in self.read_log(role) or child.poll() is not None, role)
        if child.returncode is not None:
            raise BenchmarkError(f"{role} exited with status {child.returncode}: "
                                 f"{self.read_log(role)[-2000:]}")
        return child

    def _list_processes(self) -> Iterator[tuple[int, str]]:
        marker = f"{ROLE_VARIABLE}={self._prefix}"
        for pid in filter(str.isdigit, os.listdir("/proc")):
            _, found, remainder = read_process_file(pid, "environ").partition(marker)
            if found:
                yield int(pid), remainder.partition("\0")[0]

    def send_signal(self, role: str, signal_number: int) -> int:
        """Signals the processes of `role`, or all if it is empty. Returns their number."""
        pids = [pid for pid, name in self._list_processes() if role in ("", name)]
        for pid in pids:
            try:
                os.kill(pid, signal_number)
            except ProcessLookupError:
                pass
        return len(pids)

    def stop_roles(self, roles: list[str]) -> None:
        """Sends SIGTERM to each role in turn, and waits for its processes to exit."""
        for role in roles:
            self.send_signal(role, signal.SIGTERM)
            wait_until(lambda: self.send_signal(role, 0) == 0, f"{role} to stop")

    def get_cpu_seconds(self) -> dict[str, float]:
        """Returns user plus system time by role, with that of children that have exited."""
        totals: dict[str, float] = {}
        for pid, role in self._list_processes():
            ticks = read_process_file(pid, "stat").rpartition(")")[2].split()[11:15]
            totals[role] = totals.get(role, 0) + sum(map(int, ticks)) / TICKS_PER_SECOND
        return totals

    def get_peak_memory_bytes(self) -> dict[str, int]:
        """Returns the sum of the peak resident set sizes by role."""
        return self.get_memory_bytes("VmHWM")

    def get_memory_bytes(self, field: str) -> dict[str, int]:
        """Returns the sum of `field` in /proc/PID/status by role."""
        totals: dict[str, int] = {}
        for pid, role in self._list_processes():
            for line in read_process_file(pid, "status").splitlines():
                if line.startswith(f"{field}:"):
                    totals[role] = totals.get(role, 0) + int(line.split()[1]) * 1024
        return totals
