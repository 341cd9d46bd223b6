"""Control groups with a limit, in version 1 or 2."""

import contextlib
import os
import subprocess
from pathlib import Path

import pytest

from harness.processes import ZENITH_BINARY, wait_until


@contextlib.contextmanager
def create_cgroup(controller, limit):
    """Yields the directory of a new cgroup of "memory" or "pids", below that of this process."""
    paths = dict(line.split(":", 2)[1:] for line in Path("/proc/self/cgroup").read_text().split())
    parent = f"/sys/fs/cgroup/{controller}{paths[controller]}" if controller in paths else (
        f"/sys/fs/cgroup{paths.get('', '/absent')}")
    directory = Path(parent, f"zenith-test-{os.getpid()}")
    try:
        directory.mkdir()
    except OSError as error:
        pytest.skip(f"cannot create a cgroup: {error}")
    try:
        limit_paths = [directory / f"{controller}.{name}" for name in ("max", "limit_in_bytes")]
        limit_path = next(filter(Path.exists, limit_paths), None)
        if limit_path is None:
            pytest.skip(f"the {controller} controller is not delegated to this cgroup")
        limit_path.write_text(str(limit))
        yield directory
    finally:
        wait_until(lambda: subprocess.call(["rmdir", directory], stderr=subprocess.DEVNULL) == 0)


def write_cgroup_wrapper(cgroup, output_directory):
    """Returns the path of a script that executes Zenith in `cgroup`."""
    path = output_directory / "limited-zenith"
    path.write_text(f'#!/bin/sh\necho $$ >{cgroup}/cgroup.procs\nexec {ZENITH_BINARY} "$@"\n')
    path.chmod(0o755)
    return path
