"""A rolling upgrade: every node starts with an earlier release, and they change one at a time."""

import os
import random
import shutil
import time
from pathlib import Path

from harness import ZENITH_BINARY

from .commands import try_zenith
from .deployment import Deployment
from .events import Upgrade, get_time
from .injector import FaultInjector
from .nodes import Node
from .publisher import UNSIGNED_ORIGIN
from .schedule import PlannedFault

# How long each mix of versions runs without a fault. It exceeds the freshness bound.
MIXED_PERIOD_S = 7.0
FAULT_DURATION_S = 0.5
# The earlier release need not withstand the kinds of faults that were added since.
MIXED_PERIOD_FAULTS = ("kill", "pause", "partition")
NEW_OPTIONS = ("--peer-threshold",)  # Each has a value. A node gets them with its upgrade.


class Programs:
    """The installed program of each node and publisher. Close it to delete the copies."""

    def __init__(self, directory: Path, old_binary: Path) -> None:
        self._directory = directory
        directory.mkdir()
        self._old_path = shutil.copy(old_binary, directory / "old")
        self._new_path = shutil.copy(ZENITH_BINARY, directory / "new")
        self.names: list[str] = []
        self.new_arguments: dict[str, list[str]] = {}  # By node.

    def install_old_version(self, name: str) -> str:
        """Returns the path of the program of `name`, which an upgrade keeps."""
        path = self._directory / name / "zenith"
        path.parent.mkdir()
        os.link(self._old_path, path)
        self.names.append(name)
        return str(path)

    def prepare_node(self, node: Node) -> None:
        """Makes `node` start with the earlier release."""
        node.binary = self.install_old_version(node.name)
        self.new_arguments[node.name] = list(node.arguments)
        if node.role == "origin":
            # The earlier release's `zenith init` writes no record, and requires no signatures.
            (node.data_directory / "state/epoch").unlink()
            publish_help = try_zenith("publish", "--help", binary=node.binary).stdout
            if "--allow-unverified-origin" not in publish_help:
                UNSIGNED_ORIGIN.set()
        for option in set(NEW_OPTIONS).intersection(node.arguments):
            index = node.arguments.index(option)
            del node.arguments[index:index + 2]

    def install_new_version(self, name: str) -> None:
        staged_path = self._directory / name / "staged"
        os.link(self._new_path, staged_path)
        staged_path.rename(staged_path.with_name("zenith"))

    def close(self) -> None:
        UNSIGNED_ORIGIN.clear()
        shutil.rmtree(self._directory)


def upgrade_all_programs(programs: Programs, deployment: Deployment, injector: FaultInjector,
                         generator: random.Random) -> None:
    """Upgrades in random order. Servers restart, and mounts reload under their readers."""
    def inject_fault(name: str, kind: str) -> None:
        seed = generator.getrandbits(32)
        injector.run_round([PlannedFault(name, kind, 0, FAULT_DURATION_S, seed)])

    for name in generator.sample(programs.names, len(programs.names)):
        programs.install_new_version(name)
        if node := deployment.nodes.get(name):
            node.arguments = programs.new_arguments[name]
            inject_fault(name, "reload" if node.role == "mount" else "terminate")
            assert os.path.samefile(f"/proc/{node.process.pid}/exe", node.binary), (
                f"{name} still runs the earlier release")
            if node.role == "origin":
                UNSIGNED_ORIGIN.clear()
        deployment.log.append(Upgrade(name, get_time()))
        time.sleep(MIXED_PERIOD_S)
        inject_fault(generator.choice(list(deployment.nodes)),
                     generator.choice(MIXED_PERIOD_FAULTS))
