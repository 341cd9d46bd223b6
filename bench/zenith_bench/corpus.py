"""Installs the real corpus: conda-forge environments and the jobs that run from them."""

import argparse
import concurrent.futures
import os
import subprocess
import tempfile
from pathlib import Path

from .module_environment import split_environment

SCIPY_PACKAGES = ["python=3.12", "numpy", "scipy", "matplotlib-base", "sympy", "h5py"]
# About 330 packages, which each get their own prefix.
MODULE_PACKAGES = [*SCIPY_PACKAGES, "pandas", "scikit-learn", "xarray", "netcdf4", "astropy",
                   "scikit-image", "dask-core", "jupyterlab", "statsmodels", "networkx", "shapely"]

# Maps a top-level directory of the corpus to its packages, in the order of publication.
ENVIRONMENTS = {
    "scipy-previous": [*SCIPY_PACKAGES, "pandas<2.3", "scikit-learn<1.7"],
    "scipy": [*SCIPY_PACKAGES, "pandas", "scikit-learn"],
    "torch": ["python=3.12", "pytorch-cpu"],
    "root": ["root_base"],
    "gcc": ["gxx_linux-64", "libboost-headers", "eigen", "cmake"],
    "modules": MODULE_PACKAGES,
    # Held out: these two are measured but never used to choose a parameter.
    "r": ["r-base", "r-ggplot2", "r-dplyr"],
    "java": ["openjdk", "maven"],
}

# Older releases of those environments, with other versions of the language and of the packages.
PREDECESSORS = {
    "scipy-old": ["python=3.11", "numpy<2.1", "scipy<1.15", "matplotlib-base<3.10", "sympy<1.14",
                  "h5py<3.13", "pandas<2.3", "scikit-learn<1.6"],
    "torch-old": ["python=3.11", "pytorch-cpu<2.8"],
    "root-old": ["root_base<6.36"],
    "gcc-old": ["gxx_linux-64<14", "libboost-headers<1.87", "eigen", "cmake<4"],
    "modules-old": [*MODULE_PACKAGES, "pandas<2.3", "scikit-learn<1.7"],
    "r-old": ["r-base<4.4", "r-ggplot2", "r-dplyr"],
}

# Small updates. NAME-4 is the new release, NAME-3 has its packages at another prefix, and NAME-2
# has the previous patch releases or builds.
UPDATED_SCIPY_PACKAGES = ["python=3.12.15", "numpy=2.5.4", "scipy=1.18.1", "matplotlib-base=3.11.2",
                          "sympy=1.14.0", "h5py=3.16.0", "pandas=3.0.6", "scikit-learn=1.9.1"]
UPDATES = {
    "scipy-2": ["python=3.12.14", "numpy=2.5.3", "scipy=1.18.0", "matplotlib-base=3.11.1",
                "sympy=1.14.0", "h5py=3.16.0", "pandas=3.0.5", "scikit-learn=1.9.0"],
    "scipy-3": UPDATED_SCIPY_PACKAGES,
    "scipy-4": UPDATED_SCIPY_PACKAGES,
    "torch-2": ["python=3.12.15", "pytorch-cpu=2.10.0=cpu_mkl*_102"],
    "torch-4": ["python=3.12.15", "pytorch-cpu=2.10.0=cpu_mkl*_103"],
    "root-2": ["python=3.12.15", "root_base=6.38.02=cxx20*"],
    "root-4": ["python=3.12.15", "root_base=6.38.04=cxx20*_0"],
}
PACKAGES = ENVIRONMENTS | PREDECESSORS | UPDATES


def compile_bytecode(prefix: Path) -> None:
    """Rewrites every .pyc file, because installation leaves some with a stale source mtime."""
    for interpreter in [*prefix.glob("bin/python"), *prefix.glob("packages/*/bin/python")]:
        # The exit status is ignored: packages ship test files with deliberate syntax errors.
        subprocess.run([interpreter, "-W", "ignore", "-m", "compileall", "-f", "-qq", "-j", "8",
                        *prefix.glob("lib"), *prefix.glob("packages")], check=False)


def install_corpus(corpus_directory: Path, names: list[str]) -> None:
    """Installs each missing environment in `names` with copied files, never links."""
    missing = [name for name in names if not (corpus_directory / name).exists()]
    corpus_directory.mkdir(parents=True, exist_ok=True)
    with tempfile.TemporaryDirectory(dir=corpus_directory.parent) as package_cache, \
            concurrent.futures.ThreadPoolExecutor() as executor:
        compilations = []
        for name in missing:
            subprocess.run(
                ["micromamba", "create", "--yes", "--quiet", "--always-copy", "--no-pyc",
                 "--override-channels", "--channel", "conda-forge",
                 "--prefix", corpus_directory / name, *PACKAGES[name]],
                env={**os.environ, "MAMBA_ROOT_PREFIX": package_cache}, check=True)
            if name.startswith("modules"):
                split_environment(corpus_directory / name)
            compilations.append(executor.submit(compile_bytecode, corpus_directory / name))
            print(f"installed {corpus_directory / name}", flush=True)
        for compilation in compilations:
            compilation.result()


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("directory", type=Path, help="install prefix; it cannot be moved later")
    parser.add_argument("--environment", action="append", choices=PACKAGES,
                        help="install only this environment (repeatable; default: all)")
    parser.add_argument("--predecessors", action="store_true",
                        help="by default, install the older releases that `successor` needs")
    parser.add_argument("--updates", action="store_true",
                        help="by default, install both releases of `successor`'s small updates")


def run_command(arguments: argparse.Namespace) -> None:
    default_names = list(UPDATES if arguments.updates else
                         PREDECESSORS if arguments.predecessors else ENVIRONMENTS)
    install_corpus(arguments.directory.resolve(), arguments.environment or default_names)
