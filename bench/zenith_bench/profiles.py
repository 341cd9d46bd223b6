"""Records an access profile and publishes it with a release, as a release manager would."""

import argparse
import sys

from . import jobs
from .cvmfs import Cvmfs
from .deployment import deploy_system
from .jobs import Job
from .processes import BenchmarkError, Command, run_checked
from .workspace import Workspace
from .zenith import Zenith

# A wrong profile starts like the job, so that it is replayed.
SHARED_OPERATION_COUNT = 20


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--profile", choices=["own", "wrong", *jobs.REAL_JOBS],
                        help="publish a profile with the job's release: that of the job itself, "
                             "of random files (synthetic only), or of another real job. "
                             "With `own`, CernVM-FS gets file bundles")
    parser.add_argument("--repack-profile", action="store_true",
                        help="then lay out start packs from that profile")


def create_wrong_job(workspace: Workspace, job: Job, arguments: argparse.Namespace) -> Job:
    if job.name != "synthetic":
        raise BenchmarkError(f"--profile wrong needs --job synthetic, not {job.name}")
    directory = job.tree.directory / str(job.release)
    with open(job.commands[0][3]) as own_plan:
        operations = own_plan.readlines()[:SHARED_OPERATION_COUNT]
    plan = workspace.make_directory("plan") / "plan"
    plan.write_text("".join(operations) + run_checked(
        [workspace.tool, "plan", directory, "--pattern=scatter", f"--files={arguments.files}"]))
    return Job("wrong", job.tree, [[workspace.tool, "job", directory, plan]], job.release)


def publish_profile(workspace: Workspace, system: Zenith, job: Job,
                    arguments: argparse.Namespace) -> None:
    """Changes only this run's copy of the repository."""
    if not system.has_command("profile", "record"):
        print(f"{system.label} has no `profile` command and runs without one", file=sys.stderr)
        return
    if job.release is None:
        raise BenchmarkError(f"--profile needs a job that reads one release, not {job.name}")
    recorded_job = job
    if arguments.profile == "wrong":
        recorded_job = create_wrong_job(workspace, job, arguments)
    elif arguments.profile != "own":
        recorded_job = jobs.create_job(workspace, arguments.profile, arguments)

    output_directory = workspace.make_directory("profiles")
    output_directory.chmod(0o755)
    without_delay = argparse.Namespace(**{**vars(arguments), "workers": 1, "wan_rtt_ms": 0})
    with deploy_system(workspace, system, without_delay) as deployed:
        worker = deployed.add_workers()[0]
        worker.mount()
        launcher: Command = [system.binary, "profile", "record", "--output", output_directory,
                             "--release", worker.mount_point / str(recorded_job.release),
                             "--name", job.name, "--"]
        worker.run_command(job.tree.directory, recorded_job.commands[0], launcher=launcher)
    system.publish_directory(output_directory, f"/{job.release}/.zenith-profiles")
    if arguments.repack_profile and system.has_command("repack"):
        system.repack_release(None, job.release)


def publish_file_bundles(workspace: Workspace, system: Cvmfs, job: Job) -> None:
    """Publishes CernVM-FS's equivalent of the profile of `job`."""
    _, opened_paths = jobs.trace_opened_files(workspace, job.tree.directory, job.commands[0])
    system.publish_bundles(job.tree, opened_paths)
