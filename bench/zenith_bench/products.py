"""Software that gets successive releases, and the programs that run on each release."""

import abc
import argparse
import random
import shutil
from pathlib import Path

from . import release_pairs, trees
from .jobs import Job
from .processes import Command, run_checked
from .trees import Tree
from .workspace import Workspace

SPACK_PATH = "spack/linux-rhel9-x86_64/gcc-12.2.0"
SPACK_PACKAGE_COUNT = 60
SPACK_PACKAGES_PER_JOB = 20
SPACK_REBUILT_FRACTION = 0.1
SPACK_MODULE_COUNT = 16
SPACK_FILE_SIZES = {
    "bin/tool": 20_000, "lib/libmain.so": 90_000,
    **{f"lib/python/module{index}.py": 6000 for index in range(SPACK_MODULE_COUNT)},
    **{f"include/header{index}.h": 8000 for index in range(20)}}


class Product(abc.ABC):
    """Its releases are numbered from 1, and each is a pure function of its number."""

    def __init__(self, name: str, program_count: int) -> None:
        self.name = name
        self.program_count = program_count

    @abc.abstractmethod
    def create_release(self, number: int) -> Command:
        """Makes release `number` current. Returns the source and options of `zenith publish`."""

    @abc.abstractmethod
    def create_job(self, program: int) -> Job:
        """Returns a job on the current release. Program 0 is the most popular."""


class GeneratedProduct(Product):
    """Its jobs run plans in the directory `_path` of the repository."""

    def __init__(self, name: str, paths: Workspace, arguments: argparse.Namespace) -> None:
        super().__init__(name, arguments.variants)
        self._paths = paths
        self._arguments = arguments
        self._tree = Tree(name, paths.make_directory(name), [])
        self._path = ""

    def create_planned_job(self, name: str, options: list[str], listing: str = "") -> Job:
        directory, plan = self._tree.directory / self._path, self._paths.run_directory / "plan"
        plan.write_text(run_checked([self._paths.tool, "plan", directory, *options], listing))
        return Job(name, self._tree, [[self._paths.tool, "job", directory, plan]], self._path)


class Application(GeneratedProduct):
    """Each release is a new directory, in which a fifth of the packages are rebuilt."""

    def create_release(self, number: int) -> Command:
        parent = self._tree.directory / self.name
        shutil.rmtree(parent, ignore_errors=True)
        parent.mkdir()
        source = trees.generate_release(self._paths, self._arguments, number, parent)
        self._path = f"{self.name}/{source.name}"
        return [source, f"--path=/{self._path}"]

    def create_job(self, program: int) -> Job:
        return self.create_planned_job(f"{self.name}-{program}", [
            "--pattern=mapped-packages", f"--files={self._arguments.files}",
            f"--seed={self._arguments.seed * 1000 + program}"])


class SpackTree(GeneratedProduct):
    """Each release adds new versions of some packages. Every package is an install prefix."""

    def __init__(self, name: str, paths: Workspace, arguments: argparse.Namespace) -> None:
        super().__init__(name, paths, arguments)
        self._path = SPACK_PATH
        self._prefixes: dict[int, str] = {}

    def create_release(self, number: int) -> Command:
        source = self._paths.make_directory("packages")
        for package in range(SPACK_PACKAGE_COUNT):
            name = "".join(random.Random(package).choices("abcdefghijklmnopqrstuvwxyz", k=8))
            version = max(release for release in range(1, number + 1) if release == 1
                          or random.Random(f"{name} {release}").random() < SPACK_REBUILT_FRACTION)
            generator = random.Random(f"{name} {version}")
            prefix = f"{name}-1.{version}-{''.join(generator.choices('abcxyz234567', k=32))}"
            if self._prefixes.get(package) != prefix:
                self._prefixes[package] = prefix
                write_package(source / prefix, generator)
        shutil.copytree(source, self._tree.directory / self._path, dirs_exist_ok=True)
        return [source, f"--path=/{self._path}", "--overlay"]

    def create_job(self, program: int) -> Job:
        generator = random.Random(f"{self._arguments.seed} {program}")
        prefixes = generator.sample(list(self._prefixes.values()), SPACK_PACKAGES_PER_JOB)
        files = [f"{prefix}/lib/libmain.so" for prefix in prefixes]
        for prefix in prefixes:
            module_count = generator.randint(SPACK_MODULE_COUNT // 2, SPACK_MODULE_COUNT)
            files += [f"{prefix}/lib/python/module{index}.py" for index in range(module_count)]
        return self.create_planned_job(f"{self.name}-{program}", ["--pattern=listed"],
                                       "\n".join(files))


def write_package(prefix: Path, generator: random.Random) -> None:
    for name, size in SPACK_FILE_SIZES.items():
        path = prefix / name
        path.parent.mkdir(parents=True, exist_ok=True)
        path.write_bytes(generator.randbytes(size // 3) * 3)
        path.chmod(0o755 if name.endswith((".so", "tool")) else 0o644)


class RealProduct(Product):
    """Has two releases: the predecessor of a pair, and its release."""

    def __init__(self, name: str, paths: Workspace, arguments: argparse.Namespace) -> None:
        self._pair = release_pairs.create_pair(paths, name, arguments)
        self._jobs = self._pair.old_jobs
        super().__init__(name, len(self._jobs))

    def create_release(self, number: int) -> Command:
        self._jobs = self._pair.old_jobs if number == 1 else self._pair.new_jobs
        release, source = next(self._jobs[0].tree.iterate_sources())
        return [source, f"--path=/{release}"]

    def create_job(self, program: int) -> Job:
        return self._jobs[program]
