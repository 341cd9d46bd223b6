"""One seeded run: publishers and readers under random faults, then the availability phases."""

import concurrent.futures
import contextlib
import os
import random
import subprocess
import sys
import threading
import time
import traceback
from dataclasses import dataclass
from pathlib import Path
from typing import Iterator, Optional

from harness import wait_until

from . import commands
from .administrator import Administrator
from .deployment import AREA_COUNT, Deployment
from .events import EventLog, Fault, Phase, ProcessFailure, get_time
from .index_recorder import record_indexes
from .injector import FaultInjector
from .leaks import LeakTracker
from .nodes import Node
from .publisher import AreaPublisher
from .reader import ReaderOptions, record_job
from .releases import ReleaseManager
from .schedule import PlannedFault, generate_rounds
from .source_faults import move_replicas, pause_primary_proxies
from .takeovers import TakeoverInjector
from .upgrade import Programs, upgrade_all_programs

PUBLISH_INTERVAL_S = 0.1
# Readers use every spare cycle, and must not starve the nodes on a small machine.
READER_NICENESS = 5
ROUND_GAP_RANGE_S = (0.0, 0.6)
# A client abandons a request after this time. A longer delay is a fault that no event records.
MAX_RELAY_DELAY_S = 2.5


@dataclass
class RunOptions:
    """The run lasts until it has injected `fault_count` faults and seen `switch_count` switches."""

    seed: int
    output_directory: Path
    fault_count: int
    switch_count: int = 0
    long_fault_probability: float = 0.0
    old_binary: Optional[Path] = None  # A rolling upgrade from it precedes the faults.
    takeover_count: int = 0  # A standby takes over this often before the faults.
    has_takeover_faults: bool = False  # A round of faults overlaps each takeover.
    has_releases: bool = False  # A ReleaseManager runs beside the publishers.


class Driver:
    """Writes the history of one run, and the logs of its nodes, to the output directory."""

    def __init__(self, options: RunOptions) -> None:
        self._options, self._directory = options, options.output_directory
        self._directory.mkdir(parents=True)
        self._log = EventLog(self._directory / "driver.jsonl")
        self._deployment = Deployment(self._directory, self._log)
        self._injector = FaultInjector(self._deployment)
        self._publishers: list[AreaPublisher] = []
        self._programs: Optional[Programs] = None
        self._release_manager: Optional[ReleaseManager] = None

    def run(self) -> None:
        # The auditors time their requests, so they must not wait long for the interpreter lock.
        sys.setswitchinterval(0.001)
        with self._deployment as deployment:
            repositories = []
            try:
                self._start_cluster()
                repositories = [auditor.repository for auditor in deployment.auditors.values()]
                with self._run_readers():
                    with self._run_publishers() as administrator:
                        if self._programs:
                            upgrade_all_programs(self._programs, deployment, self._injector,
                                                 random.Random(self._options.seed))
                        with self._run_purges() as leaks, self._run_releases(leaks):
                            self._inject_takeovers(leaks)
                            self._inject_faults()
                    if self._release_manager:
                        # No purge or rollback overlaps this cycle, so it compacts at any load.
                        self._release_manager.run_cycle(leaks)
                    leaks.record_remaining_copies(
                        deployment.list_nodes("origin", "replica", "proxy"))
                    self._run_source_phases(administrator)
                    self._run_availability_phases()
            except Exception:
                self._log.append(ProcessFailure("driver", get_time(), traceback.format_exc()))
            if (delay_s := deployment.relays.get_max_request_delay_s()) > MAX_RELAY_DELAY_S:
                self._log.append(ProcessFailure(
                    "relays", get_time(), f"harness error: a request waited for {delay_s} s"))
            print(f"the longest delay of a request in a relay was {delay_s} s")
            for node in reversed(deployment.nodes.values()):
                self._injector.stop_node(node, graceful=True)
                for report in node.list_sanitizer_reports():
                    self._log.append(ProcessFailure(node.name, get_time(), report))
            for name, auditor in deployment.auditors.items():
                self._log.start_recorder(name, auditor.record_stored_revisions).join()
            if self._release_manager:
                self._log.start_recorder("indexes", record_indexes, repositories, self._log).join()

    def _start_cluster(self) -> None:
        deployment = self._deployment
        old_binary = self._options.old_binary
        # A release that cannot select a format version reads only the first.
        is_format_1 = old_binary and b"--format-version" not in subprocess.check_output(
            [old_binary, "init", "--help"])
        deployment.create_nodes(format_version=1 if is_format_1 else 2)
        if self._options.takeover_count:
            deployment.add_standby()
        self._publishers = [
            AreaPublisher(deployment.origin_url, deployment.keys / "publisher.key", area,
                          self._directory / "sources" / str(area), self._log)
            for area in range(AREA_COUNT)]
        if self._options.old_binary:
            self._install_old_version(self._options.old_binary)
        deployment.start_servers()
        self._publish_every_area()
        for mount in deployment.list_nodes("mount"):
            mount.start()
        for node in deployment.nodes.values():
            with node.pause():
                node.save_snapshot()
        for route in deployment.routes:
            self._log.append(route)

    def _install_old_version(self, old_binary: Path) -> None:
        self._programs = programs = Programs(self._directory / "programs", old_binary)
        self._deployment.callback(programs.close)
        for node in self._deployment.nodes.values():
            programs.prepare_node(node)
        for area, publisher in enumerate(self._publishers):
            publisher.binary = programs.install_old_version(f"publisher-{area}")

    def _publish_every_area(self) -> int:
        """Returns the last confirmed revision, once every replica serves it."""
        revision = max(publisher.publish_until_confirmed() for publisher in self._publishers)
        auditors = self._deployment.auditors
        for auditor in (auditors[name] for name in auditors if name != "standby"):
            wait_until(lambda: auditor.last_served and auditor.last_served.revision >= revision,
                       f"revision {revision} on every server")
        return revision

    @contextlib.contextmanager
    def _run_readers(self) -> Iterator[None]:
        readers = {mount.name: subprocess.Popen(commands.build_module_command(
            "history", "read", mount.mountpoint, "--name", mount.name, "--areas", AREA_COUNT,
            "--seed", self._options.seed, "--events", self._directory / f"{mount.name}.jsonl",
            *(["--manual-switch"] if "manual" in mount.arguments else [])),
            cwd=commands.TESTS_DIRECTORY, env={**os.environ, "ZENITH_BINARY": mount.binary})
            for mount in self._deployment.list_nodes("mount")}
        try:
            for reader in readers.values():
                os.setpriority(os.PRIO_PROCESS, reader.pid, READER_NICENESS)
            yield
        finally:
            for reader in readers.values():
                reader.terminate()
            for name, reader in readers.items():
                if reader.wait(2 * commands.HANG_TIMEOUT_S) != 0:
                    self._log.append(ProcessFailure(
                        name, get_time(), f"the reader exited with {reader.returncode}"))

    def _choose_recent_revision(self, generator: random.Random) -> int:
        return generator.choice(self._publishers[-1].confirmed_revisions[-10:])

    @contextlib.contextmanager
    def _run_publishers(self) -> Iterator[Administrator]:
        deployment = self._deployment
        administrator = Administrator(deployment.origin_url, deployment.keys, AREA_COUNT, self._log,
                                      self._choose_recent_revision)
        stop = threading.Event()
        with concurrent.futures.ThreadPoolExecutor() as executor:
            futures = [executor.submit(publisher.run, stop, PUBLISH_INTERVAL_S)
                       for publisher in self._publishers]
            futures.append(
                executor.submit(administrator.run, stop, random.Random(self._options.seed)))
            try:
                yield administrator
            finally:
                stop.set()
            for future in futures:
                future.result()

    @contextlib.contextmanager
    def _run_purges(self) -> Iterator[LeakTracker]:
        leaks = LeakTracker(self._deployment.origin_url, self._deployment.keys / "publisher.key",
                            self._directory / "leaks", self._log)
        for publisher in self._publishers:
            publisher.leaks = leaks
        stop = threading.Event()
        thread = self._log.start_recorder(
            "purge", leaks.run, self._deployment.list_nodes("origin", "replica"), stop)
        try:
            yield leaks
        finally:
            stop.set()
            thread.join()

    @contextlib.contextmanager
    def _run_releases(self, leaks: LeakTracker) -> Iterator[None]:
        with contextlib.ExitStack() as stack:
            if self._options.has_releases:
                deployment, stop = self._deployment, threading.Event()
                self._release_manager = manager = ReleaseManager(
                    deployment.origin_url, deployment.keys / "publisher.key",
                    self._directory / "releases", self._log)
                deployment.callback(manager.close)
                stack.callback(self._log.start_recorder("releases", manager.run, leaks, stop).join)
                stack.callback(stop.set)
            yield

    def _count_logged_switches(self) -> int:
        """Returns the number of times that the readers have seen a live mount move forward."""
        return sum(path.read_bytes().count(b'"is_switch":true')
                   for path in self._directory.glob("mount-*.jsonl"))

    def _inject_takeovers(self, leaks: LeakTracker) -> None:
        if self._options.takeover_count:
            takeovers = TakeoverInjector(self._deployment, self._injector,
                                         self._options.has_takeover_faults)
            takeovers.run_takeovers(
                self._options.takeover_count, random.Random(self._options.seed),
                lambda: sum(len(publisher.confirmed_revisions) for publisher in self._publishers))
            leaks.keep_first_origin()
            if self._release_manager:
                self._release_manager.origin_url = self._deployment.origin_url.split(",")[0]
            takeovers.remove_standby()

    def _inject_faults(self) -> None:
        options = self._options
        generator = random.Random(options.seed)
        roles = {node.name: node.role for node in self._deployment.nodes.values()}
        # Mounts verify through different code, by their sources. A random round hits only one.
        self._injector.run_round([
            PlannedFault(mount.name, "corrupt_large_reply", 0, 0, options.seed + index)
            for index, mount in enumerate(self._deployment.list_nodes("mount"))])
        fault_count = 0
        for plans in generate_rounds(options.seed, roles, options.long_fault_probability):
            time.sleep(generator.uniform(*ROUND_GAP_RANGE_S))
            for node in self._deployment.nodes.values():
                assert node.is_running(), f"{node.name} exited: {node.read_log()[-1000:]}"
            self._injector.run_round(plans)
            fault_count += len(plans)
            if (fault_count >= options.fault_count
                    and self._count_logged_switches() >= options.switch_count):
                return

    def _run_phase(self, name: str, first_revision: int) -> None:
        start = get_time()
        with concurrent.futures.ThreadPoolExecutor() as executor:
            list(executor.map(self._run_job, self._deployment.list_nodes("mount")))
        self._log.append(Phase(name, start, get_time(), first_revision))

    def _run_job(self, mount: Node) -> None:
        options = ReaderOptions(mount.name, mount.mountpoint, AREA_COUNT)
        record_job(options, self._log, revision=None, duration_s=1.0)

    def _restart_nodes(self, nodes: list[Node], disk: str) -> None:
        start = get_time()
        for node in nodes:
            self._injector.stop_node(node)
        for node in nodes:
            if disk == "empty":
                node.erase_disk()
            self._injector.start_node(node, disk)
            self._log.append(Fault(node.name, "final_restart", start, get_time()))

    def _publish_to_every_mount(self) -> int:
        revision = self._publish_every_area()
        for mount in self._deployment.list_nodes("mount"):
            wait_until(lambda: int((mount.mountpoint / ".zenith/revision").read_text()) >= revision,
                       f"revision {revision} on {mount.name}")
        return revision

    def _run_source_phases(self, administrator: Administrator) -> None:
        """Moves every replica, and then also pauses all proxies of a site that has a backup."""
        deployment = self._deployment
        for proxy in deployment.list_nodes("proxy"):
            proxy.arguments += ["--trust", str(deployment.trust_key)]
        self._restart_nodes(deployment.list_nodes("proxy"), "kept")
        revision = self._publish_to_every_mount()
        start = get_time()
        with move_replicas(deployment, administrator):
            self._run_phase("replicas moved", self._publish_to_every_mount())
            with pause_primary_proxies(deployment):
                self._run_phase("primary proxies paused", self._publish_to_every_mount())
        self._log.append(Phase("sources changing", start, get_time(), revision))

    def _run_availability_phases(self) -> None:
        """Stops the origin, then every server, and then also mounts again from the cache."""
        deployment = self._deployment
        revision = self._publish_to_every_mount()
        mounts = deployment.list_nodes("mount")
        self._injector.stop_node(deployment.nodes["origin"])
        self._run_phase("origin down", revision)
        self._restart_nodes(deployment.list_nodes("replica"), "kept")
        restart_time = get_time()
        for replica in deployment.list_nodes("replica"):
            auditor = deployment.auditors[replica.name]
            wait_until(lambda: auditor.last_served and auditor.last_served.start > restart_time,
                       f"a manifest from {replica.name} with the origin down")
        self._restart_nodes(deployment.list_nodes("proxy", "mount"), "empty")
        self._run_phase("origin down, replicas restarted, caches empty", revision)
        for node in deployment.list_nodes("replica", "proxy"):
            self._injector.stop_node(node)
        self._run_phase("all servers down", revision)
        self._restart_nodes(mounts, "kept")
        self._run_phase("all servers down, mounted again", revision)
