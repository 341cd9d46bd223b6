"""Replays a month of publishing, with gc on an origin and a replica, and a reader on a mount.

Projects publish in turn. Each publish adds a project's next release and removes its oldest one.
Time is compressed: a day is 50 revisions, gc runs daily, and it keeps 14 days.
"""

import argparse
import concurrent.futures
import hashlib
import json
import random
import statistics
import subprocess
import tarfile
import time
from collections.abc import Iterator
from pathlib import Path

from . import workspace
from .processes import BenchmarkError, Command, ProcessGroup, run_checked, wait_until
from .publishing import Repository, create_repository, get_directory_bytes, print_measurement
from .workspace import Workspace

REVISIONS_PER_DAY = 50
RETAINED_REVISIONS = 14 * REVISIONS_PER_DAY
REPLICA_ADDRESS = "127.0.0.1:8000"


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--binary", type=Path, default=workspace.BUILD_DIRECTORY / "zenith")
    parser.add_argument("--revisions", type=int, default=1500)
    parser.add_argument("--projects", type=int, default=25)
    parser.add_argument("--releases-in-tree", type=int, default=3, help="per project")
    parser.add_argument("--tree-files", type=int, default=1000, help="per release")
    parser.add_argument("--publish-option", action="append", default=[], metavar="OPTION")
    workspace.add_arguments(parser)


class Replay:
    """Publishes are numbered from 0. Revision numbers differ, because each gc takes one."""

    def __init__(self, paths: Workspace, group: ProcessGroup,
                 arguments: argparse.Namespace) -> None:
        self.paths = paths
        self.arguments = arguments
        self.repository = Repository(paths, group, arguments, "127.0.0.1:8002")
        self.trust_option: Command = ["--trust", self.repository.directory / "keys/root.pub"]
        self.replica_directory = paths.make_directory("replica")
        self.mountpoint = paths.make_directory("mount")
        self.publish_times: list[float] = []
        self.is_finished = False
        group.start_server("replica", [
            self.repository.binary, "replica", self.replica_directory, "--listen", REPLICA_ADDRESS,
            "--upstream", self.repository.url, *self.trust_option], "caught up")
        group.start_server("mount", [
            self.repository.binary, "mount", f"http://{REPLICA_ADDRESS}", self.mountpoint,
            "--cache", paths.make_directory("cache"), "--cache-size=64M", "--foreground",
            *self.trust_option], "mounted on")

    def get_path(self, index: int) -> str:
        release, project = divmod(index, self.arguments.projects)
        return f"project{project}/release{release + 1}"

    def build_generate_command(self, index: int) -> Command:
        release, project = divmod(index, self.arguments.projects)
        return [self.paths.tool, "generate", "-", f"--seed={project + 1}",
                f"--release={release + 1}", f"--files={self.arguments.tree_files}"]

    def iterate_files(self, index: int) -> Iterator[tuple[str, bytes]]:
        with subprocess.Popen(self.build_generate_command(index), stdout=subprocess.PIPE) as tool, \
                tarfile.open(fileobj=tool.stdout, mode="r|") as archive:
            for member in archive:
                if member.isfile() and (file := archive.extractfile(member)):
                    yield member.name, file.read()

    def publish_release(self, index: int) -> float:
        removed_index = index - self.arguments.projects * self.arguments.releases_in_tree
        options = ["--remove", self.get_path(removed_index)] if removed_index >= 0 else []
        seconds: float = self.repository.publish_source(
            self.build_generate_command(index), self.get_path(index), *options)["seconds"]
        self.publish_times.append(time.time())
        return seconds

    def list_revisions(self) -> list[int]:
        log = run_checked([self.repository.binary, "log", f"http://{REPLICA_ADDRESS}", "--json",
                           "--max-count=1000000", *self.trust_option])
        return sorted(record["revision"] for record in json.loads(log))

    def list_releases(self, revision: int) -> list[int]:
        root = self.mountpoint / f".zenith/revisions/{revision}"
        wait_until(root.exists, f"revision {revision}")
        return [(int(path.name.removeprefix("release")) - 1) * self.arguments.projects
                + int(path.parent.name.removeprefix("project")) for path in root.glob("*/*")]

    def read_continuously(self) -> int:
        """Compares releases of retained revisions with their source. Returns the file count."""
        file_count = 0
        while not self.is_finished:
            # The oldest days may expire during the read.
            revision = random.choice(self.list_revisions()[-RETAINED_REVISIONS * 3 // 4:])
            releases = self.list_releases(revision)
            for index in random.sample(releases, min(1, len(releases))):
                root = self.mountpoint / f".zenith/revisions/{revision}" / self.get_path(index)
                for name, content in self.iterate_files(index):
                    if (root / name).read_bytes() != content:
                        raise BenchmarkError(f"{root / name} differs from its source")
                    file_count += 1
        return file_count

    def collect_garbage(self) -> dict[str, float]:
        """Returns the origin's report. The grace period covers the replica's lag."""
        keep_s = int(time.time() - self.publish_times[-RETAINED_REVISIONS:][0])
        start = time.monotonic()
        reports = [json.loads(run_checked([
            self.repository.binary, "gc", url, f"--keep={keep_s}s", "--json",
            "--grace=0s" if self.is_finished else "--grace=5s",
            "--key", self.repository.directory / "keys/publisher.key"]))
            for url in (self.repository.url, f"http://{REPLICA_ADDRESS}")]
        return {"seconds": time.monotonic() - start,
                **{name: value for name, value in reports[0].items() if "bytes" in name}}

    def measure_distinct_bytes(self) -> int:
        """Returns the stored size of a new repository with each distinct retained file once."""
        revisions = self.list_revisions()
        first_index = min(self.list_releases(revisions[0]), default=0)
        directory = self.paths.make_directory("distinct")
        seen_hashes: set[bytes] = set()
        for index in range(first_index, self.arguments.revisions):
            for name, content in self.iterate_files(index):
                if (content_hash := hashlib.sha256(content).digest()) not in seen_hashes:
                    seen_hashes.add(content_hash)
                    path = directory / self.get_path(index) / name
                    path.parent.mkdir(parents=True, exist_ok=True)
                    path.write_bytes(content)
        with create_repository(self.paths, self.arguments) as repository:
            repository.publish_source(directory, "/")
            return repository.get_stored_bytes()


def run_command(arguments: argparse.Namespace) -> None:
    paths = workspace.isolate_run(arguments)
    with concurrent.futures.ThreadPoolExecutor(1) as readers, \
            concurrent.futures.ThreadPoolExecutor(1) as collectors, \
            ProcessGroup(paths.log_directory) as group:
        replay = Replay(paths, group, arguments)
        reading = readers.submit(replay.read_continuously)
        collections, seconds = [], []
        for index in range(arguments.revisions):
            seconds.append(replay.publish_release(index))
            if (index + 1) % REVISIONS_PER_DAY == 0:
                collections.append(collectors.submit(replay.collect_garbage))
        gc_seconds = [collection.result()["seconds"] for collection in collections]
        replay.is_finished = True
        print_measurement("zenith", "replay", {
            "verified_files": reading.result(), "max_gc_seconds": max(gc_seconds, default=0),
            "first_day_publish_seconds": statistics.median(seconds[:REVISIONS_PER_DAY]),
            "last_day_publish_seconds": statistics.median(seconds[-REVISIONS_PER_DAY:]),
            **{f"{role}_memory_mb": size / 2**20
               for role, size in group.get_peak_memory_bytes().items()}})
        print_measurement("zenith", "final gc", replay.collect_garbage())
        for directory in (replay.repository.directory / "origin", replay.replica_directory):
            run_checked([replay.repository.binary, "check", directory, *replay.trust_option])
        stored_bytes = replay.repository.get_stored_bytes()
        distinct_bytes = replay.measure_distinct_bytes()
        print_measurement("zenith", "storage", {
            "retained_revisions": len(replay.list_revisions()), "stored_bytes": stored_bytes,
            "replica_bytes": get_directory_bytes(replay.replica_directory / "objects"),
            "distinct_bytes": distinct_bytes, "ratio": stored_bytes / distinct_bytes})
