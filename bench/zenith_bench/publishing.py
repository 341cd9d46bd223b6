"""Measures publishing: time, CPU, memory and stored bytes, beside CernVM-FS."""

import argparse
import contextlib
import json
import os
import resource
import shutil
import statistics
import subprocess
import time
from collections.abc import Iterator
from pathlib import Path
from typing import Any

from . import cvmfs, trees, workspace
from .processes import BenchmarkError, Command, ProcessGroup, run_checked
from .trees import Tree
from .workspace import Workspace

ONE_FILE_REPEATS = 15
Measurement = dict[str, Any]


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("case", choices=CASES, help="; ".join(
        f"{name}: {function.__doc__}" for name, function in CASES.items()))
    parser.add_argument("--binary", type=Path, default=workspace.BUILD_DIRECTORY / "zenith")
    parser.add_argument("--cvmfs", action="store_true", help="alternate with CernVM-FS")
    parser.add_argument("--repeats", type=int, default=1)
    parser.add_argument("--publish-option", action="append", default=[], metavar="OPTION",
                        help="passed to zenith publish, as in --publish-option=--threads=4")
    trees.add_arguments(parser)
    workspace.add_arguments(parser)


def get_directory_bytes(directory: Path) -> int:
    return sum(path.stat().st_size for path in directory.rglob("*") if path.is_file())


class Repository:
    """A new Zenith repository with a running origin and no replicas."""

    def __init__(self, paths: Workspace, group: ProcessGroup,
                 arguments: argparse.Namespace, address: str = "127.0.0.1:8001") -> None:
        self.url = f"http://{address}"
        self.directory = paths.make_directory("repository")
        self.binary = paths.copy_binary(arguments.binary)
        self._group = group
        self._options = arguments.publish_option
        keys, origin = self.directory / "keys", self.directory / "origin"
        run_checked([self.binary, "init", origin, "--name", "bench", "--keys", keys])
        self.origin_command: Command = [
            self.binary, "origin", origin, "--listen", address, "--key", keys / "signing.key"]
        self.origin = group.start_server("origin", self.origin_command)

    def get_stored_bytes(self) -> int:
        return get_directory_bytes(self.directory / "origin" / "objects")

    def publish_source(self, source: Path | Command, path: str, *options: str) -> Measurement:
        """`source` is a directory, or a command that prints a tar archive."""
        origin_cpu_s = self._group.get_cpu_seconds()["origin"]
        start = time.monotonic()
        producer = None if isinstance(source, Path) else subprocess.Popen(
            source, stdout=subprocess.PIPE)
        with producer or contextlib.nullcontext(), subprocess.Popen(
                [self.binary, "publish", self.url,
                 source if isinstance(source, Path) else "-", "--path", path, "--json", "--quiet",
                 "--key", self.directory / "keys" / "publisher.key", *self._options, *options],
                stdin=producer.stdout if producer else None, stdout=subprocess.PIPE) as publisher:
            _, wait_status, usage = os.wait4(publisher.pid, 0)
            seconds = time.monotonic() - start
            output, _ = publisher.communicate()
        if wait_status != 0:
            raise BenchmarkError(f"publishing {path} ended with wait status {wait_status}")
        result = json.loads(output)
        return {"seconds": seconds, "publisher_cpu_s": usage.ru_utime + usage.ru_stime,
                "origin_cpu_s": self._group.get_cpu_seconds()["origin"] - origin_cpu_s,
                "publisher_memory_mb": usage.ru_maxrss / 1024,
                "origin_memory_mb": self._group.get_peak_memory_bytes()["origin"] / 2**20,
                "entries": result["files"] + result["directories"] + result["symlinks"],
                **{name: result[name] for name in ("content_bytes", "new_bytes", "rewritten_bytes",
                                                   "uploaded_metadata_bytes")}}


@contextlib.contextmanager
def create_repository(paths: Workspace, arguments: argparse.Namespace) -> Iterator[Repository]:
    with ProcessGroup(paths.make_directory("log")) as group:
        repository = Repository(paths, group, arguments)
        yield repository
    shutil.rmtree(repository.directory)


def print_measurement(system: str, step: str, measurement: Measurement) -> None:
    rounded = {name: round(value, 4) for name, value in measurement.items()}
    print(json.dumps({"system": system, "step": step, **rounded}), flush=True)


def make_one_file_tree(paths: Workspace) -> Tree:
    directory = paths.make_directory("one-file")
    (directory / directory.name).write_bytes(os.urandom(4096))
    return Tree("one-file", directory, [])


def measure_one_file(paths: Workspace, repository: Repository, path: str) -> None:
    """Adds a file to the directory `path` several times. Prints the median time and growth."""
    stored_bytes = repository.get_stored_bytes()
    seconds = [repository.publish_source(make_one_file_tree(paths).directory, path,
                                         "--overlay")["seconds"] for _ in range(ONE_FILE_REPEATS)]
    growth_bytes = (repository.get_stored_bytes() - stored_bytes) / ONE_FILE_REPEATS
    print_measurement("zenith", f"one file in {path}", {
        "seconds": statistics.median(seconds), "max_seconds": max(seconds),
        "new_metadata_bytes": growth_bytes - 4096})


def measure_peer(paths: Workspace, tree: Tree) -> None:
    """The peer reads the tree in place and does not sync, which both favor it."""
    directory = paths.make_directory("cvmfs")
    cvmfs.initialize_repository(directory)

    def measure_tree(added_tree: Tree) -> Measurement:
        before, start = resource.getrusage(resource.RUSAGE_CHILDREN), time.monotonic()
        cvmfs.add_tree(added_tree, directory)
        seconds, after = time.monotonic() - start, resource.getrusage(resource.RUSAGE_CHILDREN)
        return {"seconds": seconds,
                "cpu_s": after.ru_utime + after.ru_stime - before.ru_utime - before.ru_stime}

    print_measurement("cvmfs", tree.name, {
        **measure_tree(tree), "stored_bytes": get_directory_bytes(directory / "storage")})
    seconds = [measure_tree(make_one_file_tree(paths))["seconds"] for _ in range(ONE_FILE_REPEATS)]
    print_measurement("cvmfs", "one file in /", {"seconds": statistics.median(seconds),
                                                 "max_seconds": max(seconds)})
    shutil.rmtree(directory)


def measure_directory(paths: Workspace, tree: Tree, arguments: argparse.Namespace) -> None:
    os.sync()
    with create_repository(paths, arguments) as repository:
        measurement = repository.publish_source(tree.directory, "/")
        print_measurement("zenith", tree.name,
                          {**measurement, "stored_bytes": repository.get_stored_bytes()})
        print_measurement("zenith", "unchanged", repository.publish_source(tree.directory, "/"))
        measure_one_file(paths, repository, "/")
    if arguments.cvmfs:
        measure_peer(paths, tree)


def build_generate_command(paths: Workspace, arguments: argparse.Namespace,
                           release: int) -> Command:
    return [paths.tool, "generate", "-", f"--seed={arguments.seed}", f"--release={release}",
            f"--files={arguments.tree_files or 25000}",
            f"--mean-file-size={arguments.mean_file_size}"]


def measure_corpus(paths: Workspace, arguments: argparse.Namespace) -> None:
    """the real corpus, then the same again, then one file"""
    measure_directory(paths, trees.open_corpus(paths), arguments)


def measure_generated(paths: Workspace, arguments: argparse.Namespace) -> None:
    """the same with a generated directory of --tree-files files"""
    measure_directory(paths, trees.open_generated_tree(paths, arguments), arguments)


def measure_stream(paths: Workspace, arguments: argparse.Namespace) -> None:
    """a generated tar stream of --tree-files files, then one file inside it"""
    with create_repository(paths, arguments) as repository:
        measurement = repository.publish_source(build_generate_command(paths, arguments, 1), "tree")
        print_measurement("zenith", "stream",
                          {**measurement, "stored_bytes": repository.get_stored_bytes()})
        measure_one_file(paths, repository, "/tree")


def measure_history(paths: Workspace, arguments: argparse.Namespace) -> None:
    """generated releases 1 to --release, each at its own path"""
    totals = dict.fromkeys(("seconds", "content_bytes", "new_bytes", "rewritten_bytes",
                            "uploaded_metadata_bytes"), 0)
    with create_repository(paths, arguments) as repository:
        for release in range(1, arguments.release + 1):
            measurement = repository.publish_source(
                build_generate_command(paths, arguments, release), f"release-{release}")
            totals = {name: total + measurement[name] for name, total in totals.items()}
        print_measurement("zenith", "history",
                          {**totals, "stored_bytes": repository.get_stored_bytes()})


CASES = {"corpus": measure_corpus, "generated": measure_generated, "stream": measure_stream,
         "history": measure_history}


def run_command(arguments: argparse.Namespace) -> None:
    paths = workspace.isolate_run(arguments)
    for _ in range(arguments.repeats):
        CASES[arguments.case](paths, arguments)
