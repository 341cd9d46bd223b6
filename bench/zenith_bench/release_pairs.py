"""Pairs of a release and its predecessor, with the programs that run on both."""

import argparse
import concurrent.futures
import dataclasses
import tomllib

from . import jobs, trees
from .jobs import Job
from .workspace import Workspace

# Maps the name of a pair to the corpus that holds the predecessor, the predecessor and the release.
REAL_PAIRS = {
    "scipy-minor": ("corpus", "scipy-previous", "scipy"),
    **{name: ("predecessors", f"{name}-old", name)
       for name in ("scipy", "torch", "root", "gcc", "r", "modules")},
}
PAIR_NAMES = [*REAL_PAIRS, *jobs.GENERATED_PLANS]
# Maps the name of a small update to its environment and its two releases in the corpus "updates".
UPDATE_PAIRS = {
    "scipy-prefix": ("scipy", "scipy-3", "scipy-4"),
    "scipy-patch": ("scipy", "scipy-2", "scipy-4"),
    "torch-rebuild": ("torch", "torch-2", "torch-4"),
    "root-patch": ("root", "root-2", "root-4"),
}


@dataclasses.dataclass
class ReleasePair:
    """The same programs, most popular first, on each release. Each job's tree has one release."""
    old_jobs: list[Job]
    new_jobs: list[Job]


def create_real_jobs(workspace: Workspace, environment: str, corpus_name: str,
                     release: str) -> list[Job]:
    definitions = tomllib.loads((jobs.PROGRAMS / "programs.toml").read_text())
    definition = definitions["scipy" if environment == "modules" else environment]
    tree = dataclasses.replace(trees.open_corpus(workspace, corpus_name), name=release,
                               releases=[release])
    with concurrent.futures.ThreadPoolExecutor(4) as executor:
        return list(executor.map(
            lambda name: jobs.create_real_job(
                workspace, name, tree, release,
                [*definition["command"], definition["programs"][name]]), definition["programs"]))


def create_generated_jobs(workspace: Workspace, name: str, release: int,
                          arguments: argparse.Namespace) -> list[Job]:
    job = jobs.create_job(workspace, name,
                          argparse.Namespace(**{**vars(arguments), "release": release}))
    return [dataclasses.replace(job, name=f"variant-{index}", commands=[command])
            for index, command in enumerate(job.commands)]


def create_update_pair(workspace: Workspace, name: str, has_all_programs: bool) -> ReleasePair:
    """Without `has_all_programs`, the only program is the environment's job of `start`."""
    environment, *releases = UPDATE_PAIRS[name]
    if has_all_programs:
        return ReleasePair(*(create_real_jobs(workspace, environment, "updates", release)
                             for release in releases))
    corpus = trees.open_corpus(workspace, "updates")
    return ReleasePair(*([jobs.create_real_job(
        workspace, environment, dataclasses.replace(corpus, name=release, releases=[release]),
        release, jobs.REAL_JOBS[environment])] for release in releases))


def create_pair(workspace: Workspace, name: str, arguments: argparse.Namespace) -> ReleasePair:
    if name in jobs.GENERATED_PLANS:
        return ReleasePair(*(create_generated_jobs(workspace, name, release, arguments)
                             for release in (arguments.release, arguments.release + 1)))
    if name in UPDATE_PAIRS:
        return create_update_pair(workspace, name, arguments.all_programs)
    corpus_name, predecessor, environment = REAL_PAIRS[name]
    return ReleasePair(create_real_jobs(workspace, environment, corpus_name, predecessor),
                       create_real_jobs(workspace, environment, "corpus", environment))
