"""Applies planned faults to a deployment, and records them."""

import concurrent.futures
import contextlib
import http.client
import json
import random
import re
import time

from harness import wait_until

from .commands import HANG_TIMEOUT_S, require_success, try_zenith
from .deployment import AREA_COUNT, REPLICA_COUNT, Deployment
from .events import Fault, ProcessFailure, RefusedMount, Restart, get_time
from .network_faults import LINK_FAULTS
from .nodes import Node
from .reader import ReaderOptions, record_job
from .relay import LOOPBACK_HOST
from .schedule import DATA_LOSS_FAULTS, PlannedFault

DAY_S = 86_400
CLOCK_OFFSETS_S = (-400 * DAY_S, -3600, -30, 30, 3600, 400 * DAY_S)
DAMAGED_OBJECT_COUNT = 3
DAMAGED_CACHE_FILE_COUNT = 40
MIN_PUBLISH_WINDOW_S = 1.5  # Long enough for a publisher that is retrying to get through.
WORKER_KILL_INTERVAL_S = 0.25
FLOOR_REFUSAL = re.compile(r"used revision (\d+) before it lost its cache")
DISKS_BY_RESTART_FAULT = {"kill": "kept", "terminate": "kept", "old_disk": "old",
                          "empty_disk": "empty", "damaged_disk": "damaged"}


class FaultInjector:
    """Runs one round of faults at a time."""

    def __init__(self, deployment: Deployment) -> None:
        self._deployment, self._log = deployment, deployment.log
        self._fault_kinds: dict[str, str] = {}  # By node, in the current round.

    def run_round(self, plans: list[PlannedFault]) -> None:
        """Returns once every fault is removed and every server has recovered its lost data."""
        events = [Fault(plan.node, plan.kind, 0.0, 0.0) for plan in plans]
        self._fault_kinds = {plan.node: plan.kind for plan in plans}
        try:
            with concurrent.futures.ThreadPoolExecutor(len(plans)) as executor:
                list(executor.map(self._inject_fault, plans, events))
            for event in events:
                if event.kind in DATA_LOSS_FAULTS and event.node in self._deployment.auditors:
                    self._wait_for_recovery(self._deployment.nodes[event.node], event)
        finally:
            self._fault_kinds = {}
            for event in events:
                event.end = event.end or get_time()
                self._log.append(event)

    def stop_node(self, node: Node, graceful: bool = False) -> None:
        if failure := node.shut_down(graceful):
            self._log.append(ProcessFailure(node.name, get_time(), failure))

    def start_node(self, node: Node, disk: str = "kept") -> None:
        """A mount that has lost its cache may refuse to start while all its sources are faulty.

        It may also refuse a revision below its floor, which check_remounts judges.
        Every other start must succeed at the first attempt.
        """
        may_refuse = node.role == "mount" and disk != "kept" and self._has_only_faulty_sources(node)

        def try_start() -> bool:
            log_size = len(node.read_log()) if node.log_path.exists() else 0
            try:
                node.start()
            except AssertionError:
                refusal = FLOOR_REFUSAL.search(node.read_log(), log_size)
                if not (may_refuse or refusal and disk != "kept") or node.process.returncode != 1:
                    raise
                if refusal:
                    self._log.append(RefusedMount(node.name, get_time(), int(refusal[1])))
                node.shut_down()
            return node.is_running()

        self._log.append(Restart(node.name, get_time(), disk))
        wait_until(try_start, f"{node.name} to start")

    def _has_only_faulty_sources(self, mount: Node) -> bool:
        """Returns whether this round has a fault on every proxy of `mount`, or on every replica.

        The proxies of a site share their WAN links, so a link fault on one of them hits all.
        """
        deployment = self._deployment
        proxies = next(route.proxies for route in deployment.routes if route.mount == mount.name)
        replicas = [replica.name for replica in deployment.list_nodes("replica")]
        return any(self._fault_kinds.get(proxy) in LINK_FAULTS for proxy in proxies) or any(
            tier and set(tier) <= self._fault_kinds.keys() for tier in (proxies, replicas))

    def _inject_fault(self, plan: PlannedFault, event: Fault) -> None:
        time.sleep(plan.delay_s)
        node, generator = self._deployment.nodes[plan.node], random.Random(plan.seed)
        event.start = get_time()
        if plan.kind == "worker_kill":
            for _ in range(1 + int(plan.duration_s / WORKER_KILL_INTERVAL_S)):
                wait_until(node.kill_children, f"a worker process of {node.name}")
                time.sleep(WORKER_KILL_INTERVAL_S)
        elif plan.kind == "reload":
            require_success(try_zenith("reload", node.mountpoint))
        elif plan.kind == "damaged_disk" and node.name in self._deployment.auditors:
            paths = node.damage_files(generator, DAMAGED_OBJECT_COUNT, "objects")
            event.damaged_objects = [path.parent.name + path.name for path in paths]
            event.damage_time = get_time()
            time.sleep(MIN_PUBLISH_WINDOW_S)  # Before _wait_for_recovery requests the objects.
        elif plan.kind == "address_change":
            for link in self._deployment.links:
                if link.callee == node.name and link.has_host_name:
                    self._deployment.host_faults.change_address(link)
            time.sleep(plan.duration_s)
        elif plan.kind == "corrupt_large_reply" and node.role == "mount":
            self._run_cold_job(node, plan.kind, generator)
        elif plan.kind == "stale_origin":
            self._restart_with_stale_origin(node, plan)
        elif plan.kind == "fewer_replicas":
            self._restart_with_fewer_replicas(node, plan, generator)
        elif plan.kind == "clock_jump":
            event.clock_offset_s = generator.choice(CLOCK_OFFSETS_S)
            with node.shift_clock(event.clock_offset_s):
                time.sleep(plan.duration_s)
        elif plan.kind in DISKS_BY_RESTART_FAULT:
            self._restart_node(node, plan, generator)
        else:
            with self._make_fault_context(node, plan.kind, generator):
                time.sleep(plan.duration_s)
        event.end = get_time()

    def _make_fault_context(self, node: Node, kind: str,
                            generator: random.Random) -> contextlib.AbstractContextManager[None]:
        if kind in LINK_FAULTS:
            old_manifests = self._deployment.auditors["origin"].served_manifests
            return self._deployment.relays.apply_fault(
                kind, node.name, self._deployment.list_links(node.name), generator, old_manifests)
        if kind == "pause":
            return node.pause()
        if kind == "hung_disk":
            return self._deployment.host_faults.hang_disk(node.name, node.data_directory)
        assert kind == "full_disk", kind
        return node.fill_disk(generator.choice((0, 8192, 100_000)))

    def _restart_node(self, node: Node, plan: PlannedFault, generator: random.Random) -> None:
        if plan.kind == "damaged_disk":
            # The cache is damaged once under the running process, and once more while it is down.
            node.damage_files(generator, DAMAGED_CACHE_FILE_COUNT)
            time.sleep(plan.duration_s)
        self.stop_node(node, graceful=plan.kind == "terminate")
        if plan.kind == "damaged_disk":
            node.damage_files(generator, DAMAGED_CACHE_FILE_COUNT)
        elif plan.kind == "empty_disk":
            node.erase_disk()
        elif plan.kind == "old_disk":
            node.restore_snapshot()
        elif plan.kind == "kill":
            node.save_snapshot()
        time.sleep(0 if plan.kind == "damaged_disk" else plan.duration_s)
        self.start_node(node, DISKS_BY_RESTART_FAULT[plan.kind])

    def _run_cold_job(self, mount: Node, kind: str, generator: random.Random) -> None:
        """Runs a job under the link fault `kind`, with an empty cache so that it downloads all."""
        self.stop_node(mount)
        mount.erase_disk()
        with self._make_fault_context(mount, kind, generator):
            self.start_node(mount, "empty")
            record_job(ReaderOptions(mount.name, mount.mountpoint, AREA_COUNT), self._log,
                       revision=None, duration_s=0)

    def _restart_with_stale_origin(self, replica: Node, plan: PlannedFault) -> None:
        """Makes `replica` miss publishes, and then find a recovering origin at every upstream."""
        deployment = self._deployment
        links = [link for link in deployment.links if replica.name in link.callers]
        self.stop_node(replica)
        time.sleep(max(plan.duration_s, MIN_PUBLISH_WINDOW_S))
        for link in links:
            link.set_target(deployment.stale_origin.name)
        self.start_node(replica)
        time.sleep(max(plan.duration_s, MIN_PUBLISH_WINDOW_S))
        for link in links:
            link.set_target(link.callee)

    def _restart_with_fewer_replicas(self, origin: Node, plan: PlannedFault,
                                     generator: random.Random) -> None:
        """Runs `origin` on an old disk with no or one --replica, unless it refuses to start."""
        self.stop_node(origin)
        origin.restore_snapshot()
        arguments = origin.arguments
        origin.arguments = arguments[:arguments.index("--replica") + generator.choice((0, 2))]
        try:
            origin.start()
        except AssertionError:
            if origin.process.returncode != 1:
                raise
        time.sleep(max(plan.duration_s, MIN_PUBLISH_WINDOW_S))
        origin.shut_down()
        origin.arguments = arguments
        self.start_node(origin, "old")

    def _restart_origin_on_request(self) -> None:
        """Takes the operator's step after a majority of the replicas have lost their disks."""
        origin = self._deployment.nodes["origin"]
        lost_disk_count = sum(self._fault_kinds.get(replica.name) in ("old_disk", "empty_disk")
                              for replica in self._deployment.list_nodes("replica"))
        if lost_disk_count <= REPLICA_COUNT // 2:
            return
        if b"a majority of the replicas have an empty" in fetch_path(origin, "/status"):
            start = get_time()
            self.stop_node(origin, graceful=True)
            self.start_node(origin)
            self._log.append(Fault(origin.name, "terminate", start, get_time()))

    def _wait_for_recovery(self, node: Node, event: Fault) -> None:
        """Waits until a server is complete and no longer stale, and extends `event` to then."""
        auditor = self._deployment.auditors[node.name]

        def is_recovered() -> bool:
            self._restart_origin_on_request()
            for object_hash in event.damaged_objects:
                fetch_path(node, f"/objects/{object_hash[:2]}/{object_hash[2:]}")
            auditor.request_full_audit()
            served = auditor.last_served
            if served is None or served.start < event.end or not served.is_full_audit:
                return False
            status = json.loads(fetch_path(node, "/status"))
            is_caught_up = status["voter"] if served.is_replica else not status["problem"]
            return is_caught_up and not served.missing_objects

        try:
            wait_until(is_recovered, f"{node.name} to recover from {event}")
        finally:
            event.end = get_time()


def fetch_path(node: Node, path: str) -> bytes:
    connection = http.client.HTTPConnection(LOOPBACK_HOST, node.port, timeout=HANG_TIMEOUT_S)
    with contextlib.closing(connection):
        connection.request("GET", path)
        return connection.getresponse().read()
