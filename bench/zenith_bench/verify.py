"""Checks that a mount equals its source, and that it fetches only what programs read."""

import argparse
import collections
from pathlib import Path

from . import deployment, jobs, workers, workspace
from .deployment import Deployment, deploy_system
from .processes import BenchmarkError, run_checked
from .zenith import Zenith, parse_variant

# The first bytes of catalogs, extent pages and key lists (docs/format.md). All else is a pack.
METADATA_PREFIXES = (b"ZCAT", b"ZEXT", b"zenith")

# The size of a directory depends on the filesystem, so it is not compared.
METADATA_FORMAT = ["(", "-type", "d", "-printf", r"%p d %m %U %G %T@\n", ")",
                   "-o", "-printf", r"%p %y %m %U %G %T@ %s %l\n"]


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--job", choices=jobs.JOB_NAMES, default="scipy",
                        help="selects the tree, and the job of the storm (default: %(default)s)")
    parser.add_argument("--zenith", type=parse_variant, metavar="VARIANT",
                        default=str(workspace.BUILD_DIRECTORY / "zenith"))
    parser.add_argument("--republish", action="store_true")
    for module in (deployment, workers, jobs, workspace):
        module.add_arguments(parser)
    parser.set_defaults(workers=32, wan_rtt_ms=20)


def report_check(is_satisfied: bool, description: str) -> None:
    if not is_satisfied:
        raise BenchmarkError(f"FAILED: {description}")
    print(f"ok: {description}", flush=True)


def list_fetched_packs(deployed: Deployment, system: Zenith) -> list[str]:
    """Returns the packs that have crossed the WAN, once per request."""
    def is_pack(target: str) -> bool:
        with open(system.repository / "origin" / target.lstrip("/"), "rb") as file:
            return not file.read(8).startswith(METADATA_PREFIXES)

    return [target for target in deployed.site.network.get_wan_requests()
            if target.startswith("/objects/") and is_pack(target)]


def list_metadata(directory: Path, releases: list[str]) -> set[str]:
    return set(run_checked(["env", "-C", directory, "find", *releases,
                            *METADATA_FORMAT]).splitlines())


def check_single_read(deployed: Deployment, system: Zenith, job: jobs.Job, tool: Path) -> None:
    worker = deployed.add_workers()[0]
    worker.mount()
    plan = worker.directory / "plan"
    plan.write_text(run_checked([tool, "plan", job.tree.directory, "--pattern=scatter",
                                 "--files=1", "--max-size=4096"]))
    run_checked([tool, "job", worker.mount_point, plan])
    counters = deployed.site.network.get_counters()
    pack_count = len(list_fetched_packs(deployed, system))
    report_check(pack_count == 1,
                 f"mounting and reading one file fetched {pack_count} pack and "
                 f"{counters['wan_object_requests'] - pack_count} other objects "
                 f"({counters['wan_bytes']} WAN bytes)")


def check_whole_tree(deployed: Deployment, system: Zenith, job: jobs.Job, tool: Path) -> None:
    worker = deployed.add_workers()[0]
    worker.mount()
    expected = list_metadata(job.tree.directory, job.tree.releases)
    differences = sorted(expected ^ list_metadata(worker.mount_point, job.tree.releases))
    report_check(not differences, f"the metadata of {len(expected)} entries equals the source's "
                 f"(differences: {differences[:6]})")
    pack_count = len(list_fetched_packs(deployed, system))
    report_check(pack_count == 0, f"mounting and find fetched {pack_count} packs "
                 f"({deployed.site.network.get_counters()['wan_bytes']} WAN bytes)")
    plan = worker.directory / "plan"
    plan.write_text(run_checked([tool, "plan", job.tree.directory, "--pattern=all"]))
    run_checked([tool, "job", worker.mount_point, plan, "--threads=16"])
    print("ok: the content of every file equals the source's", flush=True)


def check_storm(deployed: Deployment, system: Zenith, job: jobs.Job, tool: Path) -> None:
    outcomes = workers.run_storm(deployed.add_workers(), job, 0)
    packs = list_fetched_packs(deployed, system)
    report_check(not any(outcome.error for outcome in outcomes),
                 f"{len(outcomes)} cold mounts ran the {job.name} job together")
    report_check(0 < len(packs) == len(set(packs)),
                 f"{len(set(packs))} distinct packs crossed the WAN in {len(packs)} requests")
    range_bytes: collections.Counter[str] = collections.Counter()
    for target, size in deployed.site.network.get_wan_ranges():
        if "/objects/" in target:
            range_bytes[target] += size
    origin_directory = system.repository / "origin"
    report_check(all(4 * size <= (origin_directory / target.lstrip("/")).stat().st_size
                     for target, size in range_bytes.items()),
                 f"{range_bytes.total()} bytes, at most a quarter of any pack, crossed it earlier "
                 "as ranges")


def run_command(arguments: argparse.Namespace) -> None:
    paths = workspace.isolate_run(arguments)
    job = jobs.create_job(paths, arguments.job, arguments)
    system = Zenith(paths, arguments.zenith, arguments.pinned, arguments.republish)
    system.publish_tree(job.tree)
    for check in (check_single_read, check_whole_tree, check_storm):
        with deploy_system(paths, system, arguments) as deployed:
            check(deployed, system, job, paths.tool)
