"""Injects the faults of a run into the nodes and links of a Site."""

import contextlib
import json
import os
import random
import shutil
import signal
import threading
import time
from pathlib import Path
from typing import Iterator

from harness import Mount, wait_until
from harness.processes import Process
from harness.repositories import copy_live_directory

from ..commands import try_zenith
from ..events import EventLog, Fault, ProcessFailure, get_time
from ..nodes import damage_file
from ..range_faults import RANGE_FAULTS, RangeFault
from ..relay import Exchange
from .events import RESTARTS
from .site import Site, get_name

CONCURRENT_FAULT_COUNT = 3
FAULT_DURATION_S = (0.3, 3.0)
DAMAGED_FILE_COUNT = 2
KINDS_BY_ROLE = {
    "origin": ("kill", "pause"),
    "replica": (*RESTARTS, "pause", "cut"),
    "proxy": (*RESTARTS, *RESTARTS, "corrupt_disk", "pause", "pause", "cut", *RANGE_FAULTS),
    "mount": (*RESTARTS, "corrupt_disk", "kill_daemon", "kill_daemon", "pause_daemon", "reload"),
    "plugin": ("kill",),
}


def list_faults(generator: random.Random, count: int) -> list[tuple[str, str]]:
    """Returns pairs of a role and a kind. Servers fail less often, since that stops the storms."""
    pairs = [(role, kind) for role, kinds in KINDS_BY_ROLE.items()
             for kind in kinds * (1 if role in ("origin", "replica") else 2)]
    faults: list[tuple[str, str]] = []
    while len(faults) < count:
        faults += generator.sample(pairs, len(pairs))
    return faults[:count]


def get_disk(node: Process) -> Path:
    return node.cache_directory if isinstance(node, Mount) else node.directory


def refuse_exchange(exchange: Exchange) -> None:
    raise ConnectionError("the link is cut")


class Injector:
    """A node has one fault at a time, and only the first replica loses its disk."""

    def __init__(self, site: Site, log: EventLog) -> None:
        self._site, self._log = site, log
        names = ["plugin", *map(get_name, site.list_nodes())]
        self._locks = {name: threading.Lock() for name in names}

    def run(self, faults: list[tuple[str, str]]) -> None:
        threads = [self._log.start_recorder("injector", self._inject_faults, index,
                                            faults[index::CONCURRENT_FAULT_COUNT])
                   for index in range(CONCURRENT_FAULT_COUNT)]
        generator = random.Random(self._site.options.seed)
        while any(thread.is_alive() for thread in threads):
            self._damage_upstream_ranges(generator)

    def _damage_upstream_ranges(self, generator: random.Random) -> None:
        """Few ranges cross the WAN, so that always has one range fault, which `faults` omits."""
        kind = generator.choice(list(RANGE_FAULTS))
        with contextlib.ExitStack() as stack:
            for replica in self._site.cluster.replicas:
                stack.enter_context(self._damage_ranges(replica, kind, generator))
            time.sleep(generator.uniform(*FAULT_DURATION_S))

    def _inject_faults(self, thread_index: int, faults: list[tuple[str, str]]) -> None:
        generator = random.Random(f"{self._site.options.seed} {thread_index}")
        for role, kind in faults:
            nodes = [node for node in self._site.list_nodes() if node.arguments[0] == role]
            if role == "replica" and kind.endswith("_disk"):
                nodes = nodes[:1]
            node = generator.choice(nodes or [None])
            name = get_name(node) if node else role
            with self._locks[name]:
                start = get_time()
                try:
                    with self._apply_fault(node, kind, generator):
                        time.sleep(generator.uniform(*FAULT_DURATION_S))
                finally:
                    self._log.append(Fault(name, kind, start, get_time()))

    def _apply_fault(self, node: Process, kind: str,
                     generator: random.Random) -> contextlib.AbstractContextManager[None]:
        if node is None:
            return self._restart_plugin()
        if not node.is_running():
            self._log.append(ProcessFailure(get_name(node), get_time(), node.read_log()[-2000:]))
        if kind in RESTARTS:
            return self._restart_node(node, kind, generator)
        if kind in RANGE_FAULTS:
            return self._damage_ranges(node, kind, generator)
        return getattr(self, f"_inject_{kind}")(node, generator)

    @contextlib.contextmanager
    def _restart_plugin(self) -> Iterator[None]:
        self._site.plugin.stop(signal.SIGKILL)
        yield
        self._site.plugin.start()

    @contextlib.contextmanager
    def _restart_node(self, node: Process, kind: str, generator: random.Random) -> Iterator[None]:
        """An old disk is a copy that was taken during the node's previous restart."""
        disk, backup = get_disk(node), node.log_path.with_suffix(".backup")
        if node.arguments[0] in ("proxy", "mount"):
            self._site.count_metrics(node)
        node.kill()
        if kind == "kill" and node is not self._site.cluster.origin:
            shutil.rmtree(backup, ignore_errors=True)
            with contextlib.suppress(FileNotFoundError, shutil.Error):
                copy_live_directory(disk, backup)
        elif kind != "kill":
            # Another mount may be writing to a shared cache.
            shutil.rmtree(disk, ignore_errors=True)
            if kind == "old_disk" and backup.exists():
                with contextlib.suppress(shutil.Error):
                    shutil.copytree(backup, disk, dirs_exist_ok=True)
        yield
        self._site.start_node(node, generator)

    @contextlib.contextmanager
    def _damage_ranges(self, node: Process, kind: str, generator: random.Random) -> Iterator[None]:
        fault = RangeFault(kind, self._site.read_object, generator.random(),
                           probability=generator.choice((0.3, 1.0)))
        self._site.relays[node].reply_filters.append(fault)
        yield
        self._site.relays[node].reply_filters.remove(fault)
        self._site.counters[f"range replies of a {node.arguments[0]}: {kind}"] += fault.reply_count

    @contextlib.contextmanager
    def _inject_cut(self, node: Process, generator: random.Random) -> Iterator[None]:
        relay = self._site.relays[node]
        for filters in (relay.request_filters, relay.reply_filters):
            filters.append(refuse_exchange)
        yield
        for filters in (relay.request_filters, relay.reply_filters):
            filters.remove(refuse_exchange)

    @contextlib.contextmanager
    def _inject_pause(self, node: Process, generator: random.Random) -> Iterator[None]:
        node.send_signal(signal.SIGSTOP)
        yield
        node.send_signal(signal.SIGCONT)

    @contextlib.contextmanager
    def _inject_corrupt_disk(self, node: Process, generator: random.Random) -> Iterator[None]:
        paths = sorted(Path(parent, name) for parent, _, names in os.walk(get_disk(node))
                       for name in names if ".cache-" in name)
        for path in generator.sample(paths, min(len(paths), DAMAGED_FILE_COUNT)):
            with contextlib.suppress(FileNotFoundError):
                damage_file(path, generator)
        yield

    def _get_daemon_pid(self, mount: Mount) -> int:
        def find_pid() -> int:
            output = try_zenith("status", mount.path, "--json", binary=mount.binary).stdout
            return json.loads(output or "{}").get("worker_pid", 0)

        return wait_until(find_pid, f"the daemon of {mount.path}")

    @contextlib.contextmanager
    def _inject_kill_daemon(self, mount: Mount, generator: random.Random) -> Iterator[None]:
        self._site.count_metrics(mount)
        os.kill(self._get_daemon_pid(mount), signal.SIGKILL)
        yield

    @contextlib.contextmanager
    def _inject_pause_daemon(self, mount: Mount, generator: random.Random) -> Iterator[None]:
        pid = self._get_daemon_pid(mount)
        os.kill(pid, signal.SIGSTOP)
        yield
        os.kill(pid, signal.SIGCONT)

    @contextlib.contextmanager
    def _inject_reload(self, mount: Mount, generator: random.Random) -> Iterator[None]:
        """A reload may fail in an outage, and then changes nothing."""
        try_zenith("reload", mount.path, binary=mount.binary)
        yield
