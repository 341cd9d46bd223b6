"""The variants of a storm's job. Only the origin has their tree; workers get its digests."""

import argparse
import hashlib
import tomllib
from pathlib import Path

from .. import jobs, release_pairs
from ..jobs import Job
from ..processes import Command, run_checked
from ..results import Record
from ..trees import Tree
from ..workspace import Workspace


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--pair", choices=release_pairs.PAIR_NAMES, default="synthetic",
                        help="the releases and their programs (default: %(default)s)")


def create_variants(paths: Workspace, arguments: argparse.Namespace) -> list[Job]:
    """Of a real pair, --release 1 is the predecessor and any other the successor."""
    if arguments.pair in jobs.GENERATED_PLANS:
        return release_pairs.create_generated_jobs(paths, arguments.pair, arguments.release,
                                                   arguments)
    corpus_name, predecessor, environment = release_pairs.REAL_PAIRS[arguments.pair]
    if arguments.release == 1:
        return release_pairs.create_real_jobs(paths, environment, corpus_name, predecessor)
    return release_pairs.create_real_jobs(paths, environment, "corpus", environment)


def get_plan_arguments(job: Job) -> Command:
    """Returns the release's directory and the plan that checks the files of `job`."""
    return (job.verify_command or job.commands[0])[2:4]


def describe_variant(job: Job) -> Record:
    return {"name": job.name, "prefix": str(job.tree.directory), "release": job.release,
            "expected_output": job.expected_output,
            "plan": Path(get_plan_arguments(job)[1]).read_text()}


def measure_compressed_bytes(paths: Workspace, job: Job) -> int:
    def write_size(directory: Path) -> None:
        (directory / "size").write_text(
            run_checked([paths.tool, "compressed-size", *get_plan_arguments(job)]))

    # A plan holds the digest of each of its files.
    digest = hashlib.sha256(Path(get_plan_arguments(job)[1]).read_bytes()).hexdigest()
    return int((paths.get_cached(f"compressed-sizes/{digest}", write_size) / "size").read_text())


def restore_variant(paths: Workspace, pair: str, description: Record) -> Job:
    """Returns the job of a describe_variant result, on a machine that lacks its tree."""
    name, release = description["name"], description["release"]
    tree = Tree(release, Path(description["prefix"]), [release])
    tree.directory.mkdir(parents=True, exist_ok=True)
    plan = paths.make_directory("plan") / "plan"
    plan.write_text(description["plan"])
    plan_command: Command = [paths.tool, "job", tree.directory / release, plan]
    if pair in jobs.GENERATED_PLANS:
        return Job(name, tree, [plan_command], release)
    definition = tomllib.loads((jobs.PROGRAMS / "programs.toml").read_text())[
        release_pairs.REAL_PAIRS[pair][2]]
    command = jobs.build_real_command(tree.directory / release,
                                      [*definition["command"], definition["programs"][name]])
    return Job(name, tree, [command], release, [*plan_command, "--threads=16"],
               description["expected_output"])
