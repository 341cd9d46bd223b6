"""The work directory: cached trees and repositories, and the private directory of each run."""

import argparse
import contextlib
import fcntl
import os
import shutil
import signal
import subprocess
import sys
import tempfile
from collections.abc import Callable, Iterator
from pathlib import Path

from .processes import BenchmarkError, run_checked

BENCH_DIRECTORY = Path(__file__).resolve().parent.parent
BUILD_DIRECTORY = BENCH_DIRECTORY.parent / "build"
RUN_DIRECTORY_VARIABLE = "ZENITH_BENCH_RUN_DIRECTORY"


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--work-directory", type=Path, default=Path("/var/tmp/zenith-bench"),
                        help="holds the corpus, generated trees, repositories and caches "
                             "(default: %(default)s)")
    parser.add_argument("--tool", type=Path, default=BUILD_DIRECTORY / "release/zenith-bench",
                        help="the zenith-bench binary (default: in build/release)")
    parser.add_argument("--log-directory", type=Path, help="keep the logs of all processes here")


@contextlib.contextmanager
def lock_path(path: Path) -> Iterator[None]:
    """Excludes other benchmark processes from the cache entry `path`."""
    path.parent.mkdir(parents=True, exist_ok=True)
    with open(f"{path}.lock", "wb") as lock_file:
        fcntl.flock(lock_file, fcntl.LOCK_EX)
        yield


class Workspace:
    """Paths of one run. Concurrent runs share only the cache entries."""

    def __init__(self, arguments: argparse.Namespace) -> None:
        self.root: Path = arguments.work_directory.resolve()
        self.run_directory = Path(os.environ[RUN_DIRECTORY_VARIABLE])
        self.log_directory: Path = (arguments.log_directory or self.run_directory / "log").resolve()
        self.tool = self.copy_binary(arguments.tool)

    def make_directory(self, name: str) -> Path:
        directory = Path(tempfile.mkdtemp(prefix=f"{name}-", dir=self.run_directory))
        directory.chmod(0o755)  # It may become the source of a publish.
        return directory

    def copy_binary(self, binary: Path) -> Path:
        """Returns a private copy, so that a rebuild does not change a run in progress."""
        if not binary.is_file():
            raise BenchmarkError(f"{binary} does not exist; run: scripts/build release")
        return Path(shutil.copy(binary, self.make_directory("bin")))

    def get_cached(self, name: str, create: Callable[[Path], None], refresh: bool = False) -> Path:
        """Returns the directory `name`. If it is missing, `create` fills a new one first."""
        path = self.root / name
        if refresh or not path.exists():
            with lock_path(path):
                if refresh or not path.exists():
                    staging_directory = self.make_directory("staging")
                    create(staging_directory)
                    shutil.rmtree(path, ignore_errors=True)
                    staging_directory.rename(path)
        return path


def remove_abandoned_runs(runs_directory: Path) -> None:
    """Deletes the directories of runs that were killed before they could clean up."""
    for directory in runs_directory.iterdir():
        with contextlib.suppress(BlockingIOError, FileNotFoundError), \
                open(directory / "lock", "rb") as lock_file:
            fcntl.flock(lock_file, fcntl.LOCK_EX | fcntl.LOCK_NB)
            shutil.rmtree(directory, ignore_errors=True)


def isolate_run(arguments: argparse.Namespace, private_network: bool = True) -> Workspace:
    """Executes this command again in private namespaces, and returns only in that process.

    The kernel ends every process and mount of a run when its PID namespace ends, and the
    private network has no route to any other host.
    """
    if RUN_DIRECTORY_VARIABLE in os.environ:
        if private_network:
            run_checked(["ip", "link", "set", "lo", "up"])
        return Workspace(arguments)
    if os.geteuid() != 0:
        raise BenchmarkError("the benchmark creates namespaces and mounts, so it must run as root")
    runs_directory = arguments.work_directory.resolve() / "runs"
    with lock_path(runs_directory):
        runs_directory.mkdir(exist_ok=True)
        remove_abandoned_runs(runs_directory)
        run_directory = Path(tempfile.mkdtemp(dir=runs_directory))
        lock_descriptor = os.open(run_directory / "lock", os.O_CREAT | os.O_WRONLY)
        fcntl.flock(lock_descriptor, fcntl.LOCK_EX)
    # The shell is process 1 of the namespace: it reaps daemons that have detached.
    child = subprocess.Popen(
        ["setpriv", "--pdeathsig", "KILL", "unshare", "--mount-proc", "--pid", "--kill-child",
         *(["--net"] if private_network else []), "sh", "-c", '"$@"; exit $?', "sh",
         sys.executable, *sys.argv], env={**os.environ, RUN_DIRECTORY_VARIABLE: str(run_directory)})
    for signal_number in (signal.SIGINT, signal.SIGTERM):
        signal.signal(signal_number, lambda *_: child.kill())
    exit_status = child.wait()
    shutil.rmtree(run_directory, ignore_errors=True)
    sys.exit(exit_status)
