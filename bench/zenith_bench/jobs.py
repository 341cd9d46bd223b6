"""The jobs: real programs from the corpus, and plans that `zenith-bench job` executes."""

import argparse
import dataclasses
import os
import random
import re
import zlib
from pathlib import Path

from . import trees
from .module_environment import get_search_paths
from .processes import BenchmarkError, Command, run_checked
from .trees import Tree
from .workspace import BENCH_DIRECTORY, Workspace

PROGRAMS = BENCH_DIRECTORY / "programs"

# Maps a job, which is named after its environment, to a command from that environment's bin.
REAL_JOBS: dict[str, Command] = {
    "scipy": ["python", PROGRAMS / "start_scipy.py"],
    "scipy-previous": ["python", PROGRAMS / "start_scipy.py"],
    "modules": ["python", PROGRAMS / "start_scipy.py"],
    "torch": ["python", "-c", "import torch; print(torch.ones(3).sum())"],
    "root": ["python", "-c",
             "import ROOT; histogram = ROOT.TH1F('h', 'h', 10, 0, 1); histogram.Fill(0.5); "
             "print(histogram.GetEntries(), ROOT.RDataFrame(100).Count().GetValue())"],
    "gcc": ["sh", "-c", 'x86_64-conda-linux-gnu-g++ -fsyntax-only -I"$CONDA_PREFIX/include" '
            '-I"$CONDA_PREFIX/include/eigen3" -include boost/asio.hpp '
            "-include boost/spirit/include/qi.hpp -include Eigen/Dense -x c++ /dev/null"],
    "r": ["Rscript", PROGRAMS / "start_plot.R"],
    "java": ["java", PROGRAMS / "Start.java"],
}

# Maps a job to the pattern of its plan, which reads the corpus.
CORPUS_PLANS = {"scatter": ["--pattern=scatter", "--files=300"],
                "sparse-mmap": ["--pattern=sparse-mmap", "--files=12"]}

# The same for jobs that read a generated release.
GENERATED_PLANS = {"synthetic": "--pattern=packages", "mapped": "--pattern=mapped-packages",
                   "scattered": "--pattern=scatter"}

# Maps a job to a pipeline whose output is compared with local disk's. CernVM-FS lists its markers.
SHELL_JOBS = {
    "find": "find . ! -name .cvmfscatalog | wc -l",
    "tar": "tar -c --sort=name -C scipy lib | cksum",
    "large-file": "cksum torch/lib/libtorch_cpu.so",
}

JOB_NAMES = [*REAL_JOBS, *CORPUS_PLANS, *SHELL_JOBS, *GENERATED_PLANS, "open-rate"]

OPENED_PATH = re.compile(r'= \d+<(.*)>$|execve\("([^"]*)"', re.MULTILINE)


@dataclasses.dataclass
class Job:
    name: str
    tree: Tree
    # The variants of the job, most popular first.
    commands: list[Command]
    # The release whose files the job reads, if there is only one.
    release: str | None = None
    # Checks every byte of the files that a real program opens. Plans check as they read.
    verify_command: Command | None = None
    expected_output: str | None = None

    def choose_commands(self, worker_index: int, count: int) -> list[Command]:
        """Returns `count` different variants, or one that is drawn from a Zipf distribution."""
        if count > 1:
            return [self.commands[index % len(self.commands)] for index in range(count)]
        weights = [1 / rank for rank in range(1, len(self.commands) + 1)]
        return random.Random(worker_index).choices(self.commands, weights)


def add_arguments(parser: argparse.ArgumentParser) -> None:
    group = parser.add_argument_group("job")
    group.add_argument("--variants", type=int, default=1,
                       help="partly overlapping variants of a planned job, drawn by Zipf's law")
    group.add_argument("--job-threads", type=int, default=1,
                       help="threads of a planned job or of open-rate")
    trees.add_arguments(parser)


def build_job_environment(home_directory: Path) -> dict[str, str]:
    return {"PATH": "/usr/bin:/bin", "LANG": "C.UTF-8", "HOME": str(home_directory),
            "TMPDIR": str(home_directory), "PYTHONDONTWRITEBYTECODE": "1", "OMP_NUM_THREADS": "1"}


def build_real_command(prefix: Path, program: Command) -> Command:
    return ["env", f"PATH={prefix}/bin:/usr/bin:/bin", f"CONDA_PREFIX={prefix}",
            *get_search_paths(prefix), *program]


def trace_opened_files(workspace: Workspace, prefix: Path,
                       command: Command) -> tuple[str, list[Path]]:
    """Returns the output of `command`, and the file of each of its opens, relative to `prefix`."""
    home_directory = workspace.make_directory("home")
    trace = home_directory / "trace"
    output = run_checked(
        ["env", "-C", home_directory,
         "strace", "-fzy", "--seccomp-bpf", "--trace=open,openat,execve", "-o", trace, *command],
        environment=build_job_environment(home_directory))
    paths = (Path(os.path.realpath(opened or executed))
             for opened, executed in OPENED_PATH.findall(trace.read_text()))
    return output, [path.relative_to(prefix) for path in paths
                    if path.is_relative_to(prefix) and path.is_file()]


def create_real_job(workspace: Workspace, name: str, tree: Tree, release: str,
                    program: Command) -> Job:
    prefix = tree.directory / release
    if not prefix.is_dir():
        raise BenchmarkError(f"{prefix} is missing; run: bench/run corpus {tree.directory} "
                             f"--environment {release}")
    command = build_real_command(prefix, program)

    def record_reference(directory: Path) -> None:
        output, paths = trace_opened_files(workspace, prefix, command)
        (directory / "output").write_text(output)
        listing = "".join(f"{path}\n" for path in sorted(set(paths)))
        (directory / "plan").write_text(
            run_checked([workspace.tool, "plan", prefix, "--pattern=listed"], listing))

    checksum = zlib.crc32(repr(command).replace(str(PROGRAMS), "").encode())
    reference = workspace.get_cached(f"references/{release}-{checksum:08x}", record_reference)
    return Job(name, tree, [command], release,
               [workspace.tool, "job", prefix, reference / "plan", "--threads=16"],
               (reference / "output").read_text())


def get_cached_plan(workspace: Workspace, tree: Tree, directory: Path, options: list[str]) -> Path:
    """Planning hashes every file that the job reads, which takes longer than the job."""
    def write_plan(output_directory: Path) -> None:
        (output_directory / "plan").write_text(
            run_checked([workspace.tool, "plan", directory, *options]))

    checksum = zlib.crc32(repr([tree.releases, options]).encode())
    return workspace.get_cached(f"plans/{tree.name}-{checksum:08x}", write_plan) / "plan"


def create_planned_job(workspace: Workspace, name: str, arguments: argparse.Namespace) -> Job:
    if name in CORPUS_PLANS:
        tree, release, options = trees.open_corpus(workspace), None, CORPUS_PLANS[name]
    else:
        tree = trees.open_generated_tree(workspace, arguments)
        release, options = tree.releases[0], [GENERATED_PLANS[name], f"--files={arguments.files}"]
    directory = tree.directory / (release or "")
    commands: list[Command] = []
    for variant in range(arguments.variants):
        plan = get_cached_plan(workspace, tree, directory,
                               [*options, f"--seed={arguments.seed * 1000 + variant}"])
        commands.append([workspace.tool, "job", directory, plan,
                         f"--threads={arguments.job_threads}"])
    return Job(name, tree, commands, release)


def create_scattered_job(workspace: Workspace, tree: Tree, release: str) -> Job:
    """Reads 300 random small files of `release`."""
    plan = workspace.make_directory("plan") / "plan"
    directory = tree.directory / release
    plan.write_text(run_checked([workspace.tool, "plan", directory, *CORPUS_PLANS["scatter"]]))
    return Job("scatter", tree, [[workspace.tool, "job", directory, plan]], release)


def create_job(workspace: Workspace, name: str, arguments: argparse.Namespace) -> Job:
    if name in REAL_JOBS:
        return create_real_job(workspace, name, trees.open_corpus(workspace), name, REAL_JOBS[name])
    if name in SHELL_JOBS:
        tree = trees.open_corpus(workspace)
        command: Command = ["env", "-C", tree.directory, "bash", "-o", "pipefail", "-c",
                            SHELL_JOBS[name]]
        return Job(name, tree, [command], expected_output=run_checked(command))
    if name == "open-rate":
        tree = trees.open_corpus(workspace)
        plan = workspace.make_directory("plan") / "plan"
        plan.write_text(run_checked([workspace.tool, "plan", tree.directory / "gcc",
                                     "--pattern=scatter", "--files=1000", "--max-size=4096"]))
        return Job(name, tree, [[workspace.tool, "job", tree.directory / "gcc", plan,
                                 f"--threads={arguments.job_threads}",
                                 f"--passes={200 * arguments.job_threads}"]])
    return create_planned_job(workspace, name, arguments)
