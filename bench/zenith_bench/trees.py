"""The trees that jobs run from: the real corpus and generated releases."""

import argparse
import dataclasses
import shutil
from collections.abc import Callable, Iterator
from pathlib import Path

from .corpus import PACKAGES
from .processes import BenchmarkError, run_checked
from .workspace import Workspace

SourceIterator = Iterator[tuple[str, Path]]


@dataclasses.dataclass
class Tree:
    """A directory whose subdirectories are releases. Jobs see their mount at `directory`."""
    name: str
    directory: Path
    releases: list[str]
    # Yields the releases to publish first. They exist on disk only until the next one is yielded.
    iterate_history: Callable[[], SourceIterator] = lambda: iter(())

    def iterate_sources(self) -> SourceIterator:
        """Yields the name and source directory of each release, oldest first."""
        yield from self.iterate_history()
        for release in self.releases:
            yield release, self.directory / release


def add_arguments(parser: argparse.ArgumentParser) -> None:
    group = parser.add_argument_group("generated tree")
    group.add_argument("--seed", type=int, default=1)
    group.add_argument("--files", type=int, default=20000,
                       help="files that a synthetic job reads (default: %(default)s)")
    group.add_argument("--tree-files", type=int,
                       help="files per release (default: a quarter more than --files)")
    group.add_argument("--mean-file-size", type=int, default=15000, metavar="BYTES")
    group.add_argument("--release", type=int, default=1, help="the release that jobs run from")
    group.add_argument("--history", action="store_true",
                       help="publish all earlier releases first")


def open_corpus(workspace: Workspace, corpus_name: str = "corpus") -> Tree:
    directory = (workspace.root / corpus_name).resolve()
    releases = [name for name in PACKAGES if (directory / name).is_dir()]
    if not releases:
        raise BenchmarkError(f"{directory} has no corpus; run: bench/run corpus {directory}")
    # Programs write caches into their prefix if they can. The mount is private to this run.
    run_checked(["mount", "--bind", "--read-only", directory, directory])
    return Tree(corpus_name, directory, releases)


def get_file_count(arguments: argparse.Namespace) -> int:
    return int(arguments.tree_files or arguments.files * 5 // 4)


def generate_release(workspace: Workspace, arguments: argparse.Namespace, number: int,
                     parent: Path) -> Path:
    directory = parent / f"release-{number:04}"
    run_checked([workspace.tool, "generate", directory, f"--seed={arguments.seed}",
                 f"--files={get_file_count(arguments)}", f"--release={number}",
                 f"--mean-file-size={arguments.mean_file_size}"])
    return directory


def open_generated_tree(workspace: Workspace, arguments: argparse.Namespace) -> Tree:
    def create_tree(parent: Path) -> None:
        generate_release(workspace, arguments, arguments.release, parent)

    def iterate_history() -> SourceIterator:
        for number in range(1, arguments.release if arguments.history else 1):
            source = generate_release(workspace, arguments, number,
                                      workspace.make_directory("history"))
            yield source.name, source
            shutil.rmtree(source)

    name = (f"seed{arguments.seed}-files{get_file_count(arguments)}"
            f"-mean{arguments.mean_file_size}-release{arguments.release}")
    directory = workspace.get_cached(f"trees/{name}", create_tree)
    return Tree(name + "-history" * arguments.history, directory,
                [f"release-{arguments.release:04}"], iterate_history)
