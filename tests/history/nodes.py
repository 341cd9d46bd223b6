"""One Zenith process with its own disk and clock, and the faults that can be applied to them."""

import contextlib
import os
import random
import re
import shutil
import signal
import struct
import subprocess
from pathlib import Path
from typing import Callable, Iterator, Optional

from harness.processes import SANITIZER_REPORT, Process, wait_until
from harness.repositories import remove_witness

from . import commands
from .host_faults import add_preload_library, build_preload_library
from .relay import flip_random_bit

DISK_SIZE_BYTES = 2 << 30


def _run_checked(*command: object) -> None:
    commands.require_success(commands.run_command(list(map(str, command))))


def mount_tmpfs(directory: Path) -> None:
    directory.mkdir(parents=True)
    _run_checked("mount", "-t", "tmpfs", "-o", f"size={DISK_SIZE_BYTES}", "tmpfs", directory)


def unmount_tmpfs(directory: Path) -> None:
    _run_checked("umount", "--lazy", directory)


def build_clock_library(output_directory: Path) -> Path:
    return build_preload_library("clock_offset.c", output_directory)


def make_clock_environment(clock_library: Path, offset_path: Path) -> dict[str, str]:
    """Returns the variables that shift a process's clock by the int64 seconds in `offset_path`."""
    environment = {"HISTORY_CLOCK_OFFSET_FILE": str(offset_path)}
    add_preload_library(clock_library, environment)
    return environment


def damage_file(path: Path, generator: random.Random) -> None:
    """Deletes, truncates or corrupts a file in place."""
    content = path.read_bytes()
    damage = generator.choice(("delete", "truncate", "corrupt"))
    if damage == "delete":
        path.unlink()
    elif damage == "truncate":
        os.truncate(path, generator.randint(0, max(0, len(content) - 1)))
    else:
        with path.open("r+b") as file:
            file.write(flip_random_bit(content, generator))


class Node(Process):
    """A server or a mount. Its disk is a tmpfs, so that it can be filled. Not thread-safe."""

    def __init__(self, name: str, role: str, work_directory: Path, clock_library: Path,
                 on_port_change: Callable[[str, Optional[int]], None]) -> None:
        super().__init__([], work_directory / "logs" / f"{name}.log",
                         "mounted on " if role == "mount" else "listening on ")
        self.name, self.role = name, role
        self.port: Optional[int] = None  # None while the process is not listening.
        self._on_port_change = on_port_change
        self.mountpoint = work_directory / "mounts" / name
        self._disk = work_directory / "disks" / name
        self.data_directory = self._disk / "data"
        self._snapshot = work_directory / "snapshots" / name
        self._clock_path = work_directory / "clocks" / name
        for path in (self.log_path.parent, self.mountpoint, self._clock_path.parent):
            path.mkdir(parents=True, exist_ok=True)
        self._clock_path.write_bytes(bytes(8))
        self.environment = make_clock_environment(clock_library, self._clock_path)
        self._state_disk = work_directory / "states" / name  # Keeps the revision floor.
        self.environment["XDG_STATE_HOME"] = str(self._state_disk)
        mount_tmpfs(self._disk)
        mount_tmpfs(self._state_disk)

    def start(self) -> "Node":
        """Starts the process and waits until it is usable. Raises AssertionError if it exits."""
        super().start()
        if self.role != "mount":
            self._set_port(int(re.findall(r"listening on http://\S+:(\d+)", self.read_log())[-1]))
        return self

    def _set_port(self, port: Optional[int]) -> None:
        self.port = port
        self._on_port_change(self.name, port)

    def shut_down(self, graceful: bool = False) -> str:
        """Ends the process group. Returns a description of any crash, or an empty string."""
        if self.process is None:
            return ""
        self._set_port(None)
        failure = "" if self.is_running() else f"exited by itself with {self.process.returncode}"
        if graceful and not failure:
            with contextlib.suppress(subprocess.TimeoutExpired):
                self.stop()
            if self.process.returncode != 0:
                failure = f"exit code {self.process.returncode} after SIGTERM"
        self.kill()
        self.process = None
        if self.role == "mount":
            commands.run_command(["umount", "--lazy", "--no-canonicalize", str(self.mountpoint)])
        return failure

    def close(self) -> None:
        self.shut_down()
        remove_witness(self.data_directory.resolve())
        unmount_tmpfs(self._disk)
        unmount_tmpfs(self._state_disk)
        shutil.rmtree(self._snapshot, ignore_errors=True)

    def list_sanitizer_reports(self) -> list[str]:
        lines = self.read_log().splitlines() if self.log_path.exists() else []
        return [line for line in lines if SANITIZER_REPORT.search(line)]

    def kill_children(self) -> int:
        """Kills the child processes, but not the process that was started. Returns their count."""
        children = [int(pid) for path in Path(f"/proc/{self.process.pid}/task").glob("*/children")
                    for pid in path.read_text().split()]
        for pid in children:
            with contextlib.suppress(ProcessLookupError):
                os.kill(pid, signal.SIGKILL)
        return len(children)

    @contextlib.contextmanager
    def pause(self) -> Iterator[None]:
        self.send_signal(signal.SIGSTOP)
        try:
            yield
        finally:
            self.send_signal(signal.SIGCONT)

    @contextlib.contextmanager
    def shift_clock(self, offset_s: int) -> Iterator[None]:
        with self._clock_path.open("r+b", buffering=0) as file:
            os.pwrite(file.fileno(), struct.pack("q", offset_s), 0)
            try:
                yield
            finally:
                os.pwrite(file.fileno(), bytes(8), 0)

    @contextlib.contextmanager
    def fill_disk(self, free_bytes: int) -> Iterator[None]:
        """Shrinks the disk to its current usage plus `free_bytes`."""
        def shrink_disk() -> bool:
            size = shutil.disk_usage(self._disk).used + max(free_bytes, 1)
            # This fails if the usage has grown past `size` meanwhile.
            return commands.run_command(
                ["mount", "-o", f"remount,size={size}", str(self._disk)]).returncode == 0

        wait_until(shrink_disk, f"the disk of {self.name} to shrink")
        try:
            yield
        finally:
            _run_checked("mount", "-o", f"remount,size={DISK_SIZE_BYTES}", self._disk)

    def save_snapshot(self) -> None:
        """Copies the disk. The process must be stopped or paused."""
        shutil.rmtree(self._snapshot, ignore_errors=True)
        self._snapshot.parent.mkdir(exist_ok=True)
        _run_checked("cp", "-a", self.data_directory, self._snapshot)

    def erase_disk(self) -> None:
        shutil.rmtree(self.data_directory, ignore_errors=True)

    def restore_snapshot(self) -> None:
        self.erase_disk()
        _run_checked("cp", "-a", self._snapshot, self.data_directory)

    def damage_files(self, generator: random.Random, file_count: int,
                     subdirectory: str = "") -> list[Path]:
        """Damages up to `file_count` of the most recently written files. Returns their paths."""
        files = []
        for path in (self.data_directory / subdirectory).rglob("*"):
            with contextlib.suppress(FileNotFoundError):
                if path.is_file():
                    files.append((path.stat().st_mtime_ns, path))
        recent = [path for _, path in sorted(files)[-4 * file_count:]]
        selected_paths = generator.sample(recent, min(file_count, len(recent)))
        for path in selected_paths:
            with contextlib.suppress(FileNotFoundError):
                damage_file(path, generator)
        return selected_paths
