"""Measures what must not grow with the tree, on a small, a large and a copied tree."""

import argparse
import contextlib
import json
import os
import random
import shutil
import statistics
import time
import urllib.request
from collections.abc import Iterator
from pathlib import Path

from . import workspace
from .processes import ProcessGroup, run_checked, wait_until
from .publishing import Repository, get_directory_bytes, print_measurement
from .workspace import Workspace

SMALL_TREE_FILES = 100_000
SAMPLE_COUNT = 15


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--binary", type=Path, default=workspace.BUILD_DIRECTORY / "zenith")
    parser.add_argument("--tree-files", type=int, default=20_000_000,
                        help="distinct files of the large tree (default: %(default)s)")
    parser.add_argument("--copied-entries", type=int, default=900_000_000,
                        help="entries after copying the large tree (default: %(default)s)")
    parser.add_argument("--mean-file-size", type=int, default=200, metavar="BYTES")
    parser.add_argument("--seed", type=int, default=1)
    parser.set_defaults(publish_option=[])
    workspace.add_arguments(parser)


class GeneratedRepository(Repository):
    """A running origin with one generated tree at /site0/tree."""

    def __init__(self, paths: Workspace, group: ProcessGroup, arguments: argparse.Namespace,
                 port: int, file_count: int) -> None:
        super().__init__(paths, group, arguments, f"127.0.0.1:{port}")
        self.paths = paths
        self.group = group
        self.trust_option = ["--trust", str(self.directory / "keys/root.pub")]
        self.key_option = ["--key", str(self.directory / "keys/publisher.key")]
        self.random = random.Random(arguments.seed)
        self._listings: dict[str, list[dict[str, str]]] = {}
        measurement = self.publish_source(
            [paths.tool, "generate", "-", f"--files={file_count}", f"--seed={arguments.seed}",
             f"--mean-file-size={arguments.mean_file_size}"], "/site0/tree")
        self.entry_count: int = measurement["entries"]
        print_measurement("zenith", "publish", {
            **measurement, "stored_bytes": self.get_stored_bytes(),
            "index_bytes": get_directory_bytes(self.directory / "origin/state/index")})

    def run_command(self, name: str, *arguments: str) -> str:
        return run_checked([self.binary, name, self.url, *arguments])

    def get_served_bytes(self) -> float:
        with urllib.request.urlopen(f"{self.url}/metrics") as response:
            samples = (line.split() for line in response.read().decode().splitlines())
            return sum(float(sample[1]) for sample in samples
                       if sample[:1] == ["zenith_served_bytes_total"])

    def list_directory(self, path: str) -> list[dict[str, str]]:
        if not path or path not in self._listings:  # Only the root gains names.
            output = self.run_command("ls", path or "/", "--json", *self.trust_option)
            self._listings[path] = json.loads(output)
        return self._listings[path]

    def choose_file(self) -> str:
        """Walks down at random, into a directory whenever there is one, so paths are long."""
        path = ""
        while entries := self.list_directory(path):
            directories = [entry for entry in entries if entry["type"] == "directory"]
            files = [entry for entry in entries if entry["type"] == "file"]
            if not directories and not files:
                break
            path += "/" + self.random.choice(directories or files)["name"]
            if not directories:
                return path
        return self.choose_file()

    def replace_file(self, path: str) -> tuple[float, int]:
        """Returns the seconds and the bytes of new metadata of a publish of 4 KiB at `path`."""
        source = self.paths.make_directory("source")
        directory, _, name = path.rpartition("/")
        (source / name).write_bytes(os.urandom(4096))
        stored_bytes = self.get_stored_bytes()
        seconds = self.publish_source(source, directory, "--overlay")["seconds"]
        return seconds, self.get_stored_bytes() - stored_bytes - 4096

    def measure_mount_metadata(self, path: str) -> float:
        """Returns the bytes that a cold mount fetches to open `path`."""
        mountpoint = self.paths.make_directory("mount")
        served_bytes = self.get_served_bytes()
        mount = self.group.start_server(mountpoint.name, [
            self.binary, "mount", self.url, mountpoint, "--foreground", *self.trust_option,
            "--cache", self.paths.make_directory("cache")], ready_text="mounted on")
        os.close(os.open(f"{mountpoint}{path}", os.O_RDONLY))
        time.sleep(0.5)  # Lets speculative fetches finish, so that they count.
        mount.terminate()
        mount.wait()
        return self.get_served_bytes() - served_bytes


@contextlib.contextmanager
def create_repository(paths: Workspace, arguments: argparse.Namespace, port: int,
                      file_count: int) -> Iterator[GeneratedRepository]:
    with ProcessGroup(paths.make_directory("log")) as group:
        yield GeneratedRepository(paths, group, arguments, port, file_count)


def compare_one_file_costs(repositories: list[GeneratedRepository]) -> None:
    """Alternates between `repositories`, so that they share the machine's noise."""
    samples: list[list[tuple[float, int, float]]] = [[] for _ in repositories]
    for _ in range(SAMPLE_COUNT):
        for repository, results in zip(repositories, samples):
            path = repository.choose_file()
            mount_bytes = repository.measure_mount_metadata(path)
            results.append((*repository.replace_file(path), mount_bytes))
    for repository, results in zip(repositories, samples):
        measurement: dict[str, float] = {"entries": repository.entry_count}
        for name, values in zip(("publish_seconds", "new_metadata_bytes", "mount_metadata_bytes"),
                                zip(*results)):
            measurement |= {name: statistics.median(values), f"max_{name}": max(values)}
        print_measurement("zenith", "one file", measurement)


def copy_tree(repository: GeneratedRepository, entry_count: int) -> None:
    tree_entry_count, stored_bytes = repository.entry_count, repository.get_stored_bytes()
    seconds: list[float] = []
    while repository.entry_count < entry_count:
        start = time.monotonic()
        repository.run_command("cp", "/site0", f"/site{len(seconds) + 1}", *repository.key_option)
        seconds.append(time.monotonic() - start)
        repository.entry_count += tree_entry_count
    print_measurement("zenith", "cp", {
        "entries": repository.entry_count, "copies": len(seconds), "max_seconds": max(seconds),
        "seconds": statistics.median(seconds),
        "new_metadata_bytes": (repository.get_stored_bytes() - stored_bytes) / len(seconds)})


def restart_origin(repository: GeneratedRepository, step: str, remove_index: bool = False) -> None:
    """Kills the origin, and measures until its deduplication index is up to date again."""
    group = repository.group
    repository.origin.kill()
    repository.origin.wait()
    (group.log_directory / "origin.log").unlink()
    if remove_index:
        shutil.rmtree(repository.directory / "origin/state/index")
    start = time.monotonic()
    repository.origin = group.start_server("origin", repository.origin_command)
    listening_seconds = time.monotonic() - start
    wait_until(lambda: "deduplication index has" in group.read_log("origin"), "the index", 3600)
    print_measurement("zenith", step, {
        "listening_seconds": listening_seconds, "seconds": time.monotonic() - start,
        "origin_memory_mb": group.get_peak_memory_bytes()["origin"] / 2**20})


def measure_maintenance(repository: GeneratedRepository) -> None:
    restart_origin(repository, "restart")
    restart_origin(repository, "rebuild the index", remove_index=True)
    group = repository.group
    for name, options in (("gc", ["--keep=0s", "--grace=0s", *repository.key_option]),
                          ("check", repository.trust_option)):
        start = time.monotonic()
        repository.run_command(name, *options)  # The work is done inside the origin.
        print_measurement("zenith", name, {
            "seconds": time.monotonic() - start,
            "origin_memory_mb": group.get_peak_memory_bytes()["origin"] / 2**20})

    start, replica = time.monotonic(), repository.paths.make_directory("replica")
    group.start_server("replica", [repository.binary, "replica", replica, "--listen", "127.0.0.1:0",
                                   "--upstream", repository.url, *repository.trust_option])
    wait_until((replica / "manifest").exists, "the first sync", 3600)
    print_measurement("zenith", "first sync", {
        "seconds": time.monotonic() - start,
        "replica_memory_mb": group.get_peak_memory_bytes()["replica"] / 2**20})


def run_command(arguments: argparse.Namespace) -> None:
    paths = workspace.isolate_run(arguments)
    with create_repository(paths, arguments, 8001, SMALL_TREE_FILES) as small, \
            create_repository(paths, arguments, 8002, arguments.tree_files) as large:
        compare_one_file_costs([small, large])
        copy_tree(large, arguments.copied_entries)
        compare_one_file_costs([small, large])
        measure_maintenance(large)
