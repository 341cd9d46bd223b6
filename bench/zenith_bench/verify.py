"""Checks that a mount equals its source, and that it fetches only what programs read."""

import argparse
import re
from pathlib import Path

from . import deployment, jobs, workers, workspace
from .deployment import Deployment, deploy_system
from .processes import BenchmarkError, run_checked
from .zenith import Zenith, parse_variant

# The first bytes of catalogs, extent pages and key lists (docs/format.md). All else is a pack.
METADATA_PREFIXES = (b"ZCAT", b"ZEXT", b"zenith")

UPSTREAM_BYTES = re.compile(r"^zenith_proxy_upstream_bytes_total (\S+)$", re.MULTILINE)
# Ranges of up to a quarter of a pack may precede the whole pack.
MAX_COPY_COUNT = 1.25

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


def list_fetched_objects(deployed: Deployment, system: Zenith) -> set[Path]:
    """Returns the files of the objects of which any byte was requested over the WAN."""
    network = deployed.site.network
    targets = [*network.get_wan_requests(), *(target for target, _ in network.get_wan_ranges())]
    return {system.repository / "origin" / target.partition("?")[0].lstrip("/")
            for target in targets if target.startswith("/objects/")}


def list_fetched_packs(deployed: Deployment, system: Zenith) -> list[Path]:
    def is_pack(path: Path) -> bool:
        with open(path, "rb") as file:
            return not file.read(8).startswith(METADATA_PREFIXES)

    return list(filter(is_pack, list_fetched_objects(deployed, system)))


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
    pack_count = len(list_fetched_packs(deployed, system))
    other_count = len(list_fetched_objects(deployed, system)) - pack_count
    report_check(pack_count == 1,
                 f"mounting and reading one file fetched {pack_count} pack and "
                 f"{other_count} other objects")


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
    report_check(not any(outcome.error for outcome in outcomes),
                 f"{len(outcomes)} cold mounts ran the {job.name} job together")
    pack_count = len(list_fetched_packs(deployed, system))
    report_check(pack_count > 0, f"{pack_count} distinct packs crossed the WAN, whole or in part")
    # A request that the proxy repeats after a timeout delivers one response, and so counts once.
    metrics = "".join(deployed.site.network.proxies.fetch_text(f"{url}/metrics")
                      for url in deployed.site.proxy_urls)
    received_bytes = sum(map(float, UPSTREAM_BYTES.findall(metrics)))
    object_bytes = sum(path.stat().st_size for path in list_fetched_objects(deployed, system))
    report_check(0 < received_bytes <= MAX_COPY_COUNT * object_bytes,
                 f"the proxies received {received_bytes:.0f} bytes for objects of {object_bytes}")


def run_command(arguments: argparse.Namespace) -> None:
    paths = workspace.isolate_run(arguments)
    job = jobs.create_job(paths, arguments.job, arguments)
    system = Zenith(paths, arguments.zenith, arguments.pinned, arguments.republish)
    system.publish_tree(job.tree)
    for check in (check_single_read, check_whole_tree, check_storm):
        with deploy_system(paths, system, arguments) as deployed:
            check(deployed, system, job, paths.tool)
