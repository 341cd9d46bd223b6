"""The long run: `python3 -m history.storms DIRECTORY --seeds 1 2 3 --faults 200`."""

import argparse
import os
import random
import shutil
import sys
from pathlib import Path

from ..events import load_history
from .checker import check_history
from .driver import Driver
from .events import EVENT_TYPES
from .injector import list_faults
from .site import RunOptions


def main() -> int:
    parser = argparse.ArgumentParser(prog="history.storms", description=__doc__)
    parser.add_argument("directory", type=Path, help="gets one subdirectory per seed")
    parser.add_argument("--seeds", type=int, nargs="+", default=[1])
    parser.add_argument("--faults", type=int, default=150, help="per seed")
    parser.add_argument("--mounts", type=int, default=RunOptions.mount_count)
    parser.add_argument("--old-binary", type=Path, help="the program of release 0.4.0")
    parser.add_argument("--old-roles", nargs="+", default=[], choices=["replica", "proxy", "mount"],
                        help="the nodes that run --old-binary; by default a changing half")
    arguments = parser.parse_args()
    if arguments.old_roles and not arguments.old_binary:
        parser.error("--old-roles needs --old-binary")
    violation_count = 0
    for seed in arguments.seeds:
        directory = arguments.directory.resolve() / f"seed-{seed}"
        directory.mkdir(parents=True)
        os.environ["XDG_STATE_HOME"] = str(directory / "state")
        old_binary = arguments.old_binary and arguments.old_binary.resolve()
        options = RunOptions(seed, directory, list_faults(random.Random(seed), arguments.faults),
                             arguments.mounts, old_binary=old_binary,
                             old_roles=tuple(arguments.old_roles))
        report = check_history(load_history([Driver(options).run()], EVENT_TYPES))
        print(f"seed {seed}\n{report}", flush=True)
        violation_count += len(report.violations)
        if not report.violations:
            for path in filter(Path.is_dir, directory.iterdir()):
                shutil.rmtree(path)
    return 1 if violation_count else 0


if __name__ == "__main__":
    sys.exit(main())
