"""Gives each package of a conda environment its own prefix, as Spack and module systems do."""

import json
import os
from pathlib import Path

PACKAGE_DIRECTORY = "packages"
SEARCH_PATHS = {"PATH": "bin", "LD_LIBRARY_PATH": "lib",
                "PYTHONPATH": "lib/python3.12/site-packages"}


def split_environment(prefix: Path) -> None:
    """Moves each package's files below PACKAGE_DIRECTORY. Other files stay in `prefix`."""
    destinations: dict[Path, Path] = {}
    for record in sorted((prefix / "conda-meta").glob("*.json")):
        for name in json.loads(record.read_text())["files"]:
            destinations[prefix / name] = prefix / PACKAGE_DIRECTORY / record.stem / name
    link_targets = {path: path.resolve() for path in destinations if path.is_symlink()}
    for path, destination in destinations.items():
        destination.parent.mkdir(parents=True, exist_ok=True)
        if path in link_targets:
            target = destinations.get(link_targets[path], link_targets[path])
            destination.symlink_to(os.path.relpath(target, destination.parent))
            path.unlink()
        elif path.exists():
            path.rename(destination)


def get_search_paths(prefix: Path) -> list[str]:
    """Returns the assignments that load every package of `prefix`, if it is split."""
    packages = sorted((prefix / PACKAGE_DIRECTORY).glob("*"))
    assignments = []
    for variable, name in SEARCH_PATHS.items():
        directories = [str(package / name) for package in packages if (package / name).is_dir()]
        if directories:
            system_directories = ["/usr/bin", "/bin"] if variable == "PATH" else []
            assignments.append(f"{variable}={':'.join(directories + system_directories)}")
    return assignments
