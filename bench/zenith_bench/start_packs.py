"""Measures what start packs save and cost over successive generated releases.

Each release goes to two repositories, with and without start packs, together with the profiles of
the job's variants on the release before. The bytes that a job fetches are computed from the
catalogs, so they are lower bounds that omit read-ahead and do not depend on the machine.
"""

import argparse
import collections
import json
import shutil
from pathlib import Path

from . import jobs, results, trees, workspace
from .processes import ProcessGroup, run_checked
from .publishing import Repository
from .workspace import Workspace

LAYOUT_TOOL = workspace.BUILD_DIRECTORY / "release" / "zenith-layout-bench"
# Maps a kind of block or object to hashes and their stored sizes.
FetchedSizes = dict[str, dict[str, int]]


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--job", choices=jobs.GENERATED_PLANS, default="mapped")
    parser.add_argument("--variants", type=int, default=4)
    parser.add_argument("--binary", type=Path, default=workspace.BUILD_DIRECTORY / "zenith")
    parser.add_argument("--publish-option", action="append", default=[], metavar="OPTION")
    trees.add_arguments(parser)
    workspace.add_arguments(parser)
    parser.set_defaults(release=30)


class ReleaseSeries:
    """One repository, and the sums over its releases."""

    def __init__(self, repository: Repository, *options: str) -> None:
        self.repository = repository
        self.totals: dict[str, float] = collections.defaultdict(float)
        self._options = options
        self._cached: FetchedSizes = {}

    def publish_release(self, source: Path, profile_directory: Path) -> None:
        measurement = self.repository.publish_source(
            source, source.name, f"--add={source.name}/.zenith-profiles={profile_directory}",
            *self._options)
        self.totals["publish s"] += measurement["seconds"]
        self.totals["publisher CPU s"] += measurement["publisher_cpu_s"]
        self.totals["origin CPU s"] += measurement["origin_cpu_s"]

    def measure_job(self, release: str, profile: str) -> None:
        """Ignores the first release, which has no history."""
        fetched: FetchedSizes = json.loads(
            run_checked([LAYOUT_TOOL, self.repository.directory / "origin", release], profile))
        cached, self._cached = self._cached, fetched
        if not cached:
            return
        self.totals["packs"] += len(fetched["packs"])
        for kind, label in (("blocks", "LAN MB"), ("packs", "WAN MB"), ("metadata", "catalog MB"),
                            ("file_blocks", "LAN MB of whole files")):
            for name, size in fetched[kind].items():
                self.totals[label] += size / 1e6
                self.totals[f"{label}, previous cached"] += (name not in cached[kind]) * size / 1e6


def create_profile(paths: Workspace, source: Path, variant: int,
                   arguments: argparse.Namespace) -> str:
    plan = source.with_name("plan")
    plan.write_text(run_checked([
        paths.tool, "plan", source, jobs.GENERATED_PLANS[arguments.job],
        f"--files={arguments.files}", f"--seed={arguments.seed * 1000 + variant}"]))
    return run_checked([paths.tool, "profile", source, plan])


def run_command(arguments: argparse.Namespace) -> None:
    paths = workspace.isolate_run(arguments)
    profile_directory = paths.make_directory("profiles")
    with ProcessGroup(paths.make_directory("log")) as ordinary_group, \
            ProcessGroup(paths.make_directory("log")) as group:
        all_series = [
            ReleaseSeries(Repository(paths, ordinary_group, arguments), "--no-start-packs"),
            ReleaseSeries(Repository(paths, group, arguments, "127.0.0.1:8002"))]
        for number in range(1, arguments.release + 1):
            source = trees.generate_release(paths, arguments, number, paths.make_directory("tree"))
            profiles = [create_profile(paths, source, variant, arguments)
                        for variant in range(arguments.variants)]
            for series in all_series if number % 2 else reversed(all_series):
                series.publish_release(source, profile_directory)
                series.measure_job(source.name, profiles[0])
            for variant, profile in enumerate(profiles):
                (profile_directory / f"variant-{variant:02}").write_text(profile)
            shutil.rmtree(source.parent)
    for series in all_series:
        series.totals["stored MB"] = series.repository.get_stored_bytes() / 1e6
    ordinary, laid_out = (series.totals for series in all_series)
    print(results.format_markdown([
        [f"sum over {arguments.release} releases", "ordinary", "start packs", "ratio"],
        *([name, f"{value:.1f}", f"{laid_out[name]:.1f}", f"{laid_out[name] / value:.2f}"]
          for name, value in ordinary.items() if value)]))
