"""Builds and mounts the FUSE mocks of tests/."""

import contextlib
import os
import subprocess

from harness.processes import PROJECT_ROOT, is_mounted, wait_until
from harness.trees import write_tree


@contextlib.contextmanager
def mount_fuse_mock(parent_directory, name, **variables):
    """Mounts tests/NAME_mock.c at parent_directory/NAME, with `variables` in its environment."""
    program = parent_directory / f"{name}_mock"
    subprocess.check_call(["cc", "-D_FILE_OFFSET_BITS=64", "-o", program,
                           PROJECT_ROOT / f"tests/{name}_mock.c", "-lfuse3"])
    mount_point = write_tree(parent_directory / name, {})
    environment = {**os.environ, **variables}
    with subprocess.Popen([program, "-f", "-s", mount_point], env=environment) as process:
        try:
            wait_until(lambda: is_mounted(mount_point), "the mock's mount")
            yield mount_point
        finally:
            subprocess.run(["fusermount3", "-uz", mount_point])
            process.kill()
