"""A mount that mount(8) makes through the package's helper, as fstab and automounters do."""

import contextlib
import json
import shutil
import subprocess

from harness.processes import PROJECT_ROOT, ZENITH_BINARY, run_zenith


class SystemMount:
    def __init__(self, cluster, directory):
        self.url = cluster.origin.url
        self.path = directory / "sw"
        self.cache_directory = directory / "cache"
        self.options = f"trust={cluster.trust_key},cache={self.cache_directory}"
        for name in ("sw", "bin", "sbin"):
            (directory / name).mkdir()
        (directory / "bin/zenith").symlink_to(ZENITH_BINARY)
        self.helper = shutil.copy(PROJECT_ROOT / "packaging/mount.zenith", directory / "sbin")

    def run_helper(self, options="", *flags, expected_exit_code=0):
        """Returns the helper's standard error."""
        command = [self.helper, self.url, self.path, *flags, "-o", f"{self.options},{options}"]
        result = subprocess.run(command, capture_output=True, text=True)
        assert result.returncode == expected_exit_code, result.stderr
        return result.stderr

    def get_status(self):
        return json.loads(run_zenith("status", self.path, "--json").stdout)

    def count_caches(self):
        return len(list(self.cache_directory.glob("data-*")))

    def unmount(self, *flags):
        return subprocess.run(["umount", "-c", *flags, self.path], capture_output=True).returncode


@contextlib.contextmanager
def start_reader(wrapper, path):
    """Starts a shell under `wrapper`, and yields a function that makes it read `path` and end."""
    command = [*wrapper, "sh", "-c", 'echo; read line; cat "$0"', path]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as process:
        assert process.stdout.readline() == b"\n"
        yield lambda: process.communicate(b"\n")[0].decode()
