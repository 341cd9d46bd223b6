"""Barriers between the machines of a storm, and the documents that the origin gives them."""

import argparse
import gzip
import http.server
import json
import math
import signal
import threading
import time
import urllib.request
from pathlib import Path
from typing import Any

from .. import workspace
from ..processes import BenchmarkError, ProcessGroup
from ..results import Record
from ..zenith import REPLICA_PORT, parse_variant

COORDINATOR_PORT = 8002
# A request that has waited this long is answered with null, and repeated.
POLL_TIMEOUT_S = 10
# The time for the last answers to arrive.
SHUTDOWN_DELAY_S = 3
# Workers may report only as they unmount. A proxy records that its site runs a new release once the
# origin has learned from such a report, and pushes no successor if it stops before that.
SERVER_SHUTDOWN_DELAY_S = 15
# Maps a fault to the role that it hits, and to the signal.
FAULTS = {f"{verb}-{role}": (role, signal_number) for role in ("proxy", "replica", "workers")
          for verb, signal_number in (("kill", signal.SIGKILL), ("pause", signal.SIGSTOP))}
DIRECT_OPENER = urllib.request.build_opener(urllib.request.ProxyHandler({}))


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--zenith", type=parse_variant,
                        metavar="'[LABEL=]BINARY [MOUNT_OPTION...] [-- PROXY_OPTION...]'",
                        default=f"{workspace.BUILD_DIRECTORY / 'zenith'} --peer-listen :0")
    parser.add_argument("--name", required=True,
                        help="names this storm; the same on all machines, and new for each storm")
    parser.add_argument("--barrier-timeout", type=float, default=900, metavar="SECONDS",
                        help="how long to wait for the other machines (default: %(default)s)")
    workspace.add_arguments(parser)


class Coordinator(http.server.ThreadingHTTPServer):
    """Holds JSON documents by name. A request for one waits for it, and may leave a report."""
    request_queue_size = 4096

    def __init__(self, host: str, storm_name: str, timeout_s: float) -> None:
        super().__init__((host, COORDINATOR_PORT), RequestHandler)
        self.storm_name = storm_name
        self._timeout_s = timeout_s
        self._lock = threading.Lock()
        self._document_added = threading.Condition(self._lock)
        self._report_added = threading.Condition(self._lock)
        self._documents: dict[str, bytes] = {}
        self._reports: dict[str, dict[str, Record]] = {}
        threading.Thread(target=self.serve_forever, daemon=True).start()

    def publish_document(self, name: str, document: object) -> None:
        with self._lock:
            self._documents[name] = gzip.compress(json.dumps(document).encode(), 3)
            self._document_added.notify_all()

    def exchange_report(self, name: str, sender: str, report: Record) -> bytes:
        with self._lock:
            self._reports.setdefault(name, {})[sender] = report
            self._report_added.notify_all()
            self._document_added.wait_for(lambda: name in self._documents, POLL_TIMEOUT_S)
            return self._documents.get(name, gzip.compress(b"null"))

    def _collect_reports(self, name: str, count: int, straggler_timeout_s: float) -> list[Record]:
        deadline = time.monotonic() + self._timeout_s
        with self._lock:
            reports = self._reports.setdefault(name, {})
            self._report_added.wait_for(lambda: 2 * len(reports) >= count, self._timeout_s)
            self._report_added.wait_for(lambda: len(reports) >= count,
                                        min(straggler_timeout_s, deadline - time.monotonic()))
            print(f"{time.strftime('%X')} {name}: {len(reports)} of {count} machines", flush=True)
            return list(reports.values())

    def run_barrier(self, name: str, count: int,
                    straggler_timeout_s: float = math.inf) -> list[Record]:
        """Waits for `count` machines to request `name`, and answers each with their host names.

        Returns fewer reports after the barrier timeout, or `straggler_timeout_s` after half of the
        machines have reported.
        """
        reports = self._collect_reports(name, count, straggler_timeout_s)
        self.publish_document(name, {report["sender"]: report["host"] for report in reports})
        return reports


class RequestHandler(http.server.BaseHTTPRequestHandler):
    server: Coordinator

    def do_POST(self) -> None:
        report = json.loads(self.rfile.read(int(self.headers["Content-Length"])))
        if report["storm"] != self.server.storm_name:
            self.send_response_only(404)
            self.end_headers()
            return
        body = self.server.exchange_report(self.path[1:], report["sender"],
                                           {**report, "host": self.client_address[0]})
        self.send_response_only(200)
        self.send_header("Content-Length", str(len(body)))
        self.end_headers()
        self.wfile.write(body)


class CoordinatorClient:

    def __init__(self, arguments: argparse.Namespace, sender: str) -> None:
        self.replica_url = f"http://{arguments.origin_host}:{REPLICA_PORT}"
        self._url = f"http://{arguments.origin_host}:{COORDINATOR_PORT}"
        self._identity = {"storm": arguments.name, "sender": sender}
        self._timeout_s = arguments.barrier_timeout

    def wait_for_document(self, name: str, report: Record | None = None) -> Any:
        """Times out only if the coordinator does not answer, because that bounds each barrier."""
        body = json.dumps({**(report or {}), **self._identity}).encode()
        deadline = time.monotonic() + self._timeout_s
        while time.monotonic() < deadline:
            try:
                with DIRECT_OPENER.open(f"{self._url}/{name}", body, 2 * POLL_TIMEOUT_S) as reply:
                    if (document := json.loads(gzip.decompress(reply.read()))) is not None:
                        return document
                deadline = time.monotonic() + self._timeout_s
            except OSError:
                time.sleep(0.5)
        raise BenchmarkError(f"timed out after {self._timeout_s} s waiting for {self._url}/{name}")


def sleep_until(unix_time: float) -> None:
    time.sleep(max(0, unix_time - time.time()))


def schedule_fault(schedule: Record, role: str, group: ProcessGroup, process_role: str) -> bool:
    """Signals `process_role` in the middle of the window, if the storm's fault hits `role`."""
    fault_role, signal_number = FAULTS.get(schedule["fault"], ("", 0))
    if fault_role == role:
        timer = threading.Timer(schedule["start_time"] + schedule["window_s"] / 2 - time.time(),
                                group.send_signal, (process_role, signal_number))
        timer.daemon = True
        timer.start()
    return fault_role == role


def fetch_metrics(url: str) -> dict[str, float]:
    """Returns the counters at `url`, summed over their labels; none if it does not answer."""
    counters: dict[str, float] = {}
    try:
        with DIRECT_OPENER.open(f"{url}/metrics", timeout=3) as reply:
            lines = reply.read().decode().splitlines()
    except OSError:
        return counters
    for line in lines:
        name = line.partition("{")[0].partition(" ")[0]
        if name.startswith("zenith_") and name.endswith("_total"):
            name = name.removeprefix("zenith_").removesuffix("_total")
            counters[name] = counters.get(name, 0) + float(line.split()[-1])
    return counters


def read_machine_cpu_seconds() -> dict[str, float]:
    user, nice, system, _, _, irq, softirq, steal = (
        int(ticks) / 100 for ticks in Path("/proc/stat").read_text().split()[1:9])
    return {"machine_cpu_s": user + nice + system + irq + softirq, "steal_s": steal}


def measure_machine_cpu_since(earlier: dict[str, float]) -> dict[str, float]:
    return {name: value - earlier[name] for name, value in read_machine_cpu_seconds().items()}


def get_state_directory(paths: workspace.Workspace, arguments: argparse.Namespace) -> Path:
    """Servers keep their state here, so each storm is the history of the next one."""
    directory = paths.root / "storm-sites" / str(arguments.zenith.label).partition("/")[0]
    directory.mkdir(parents=True, exist_ok=True)
    return directory


def stop_servers(group: ProcessGroup, roles: list[str]) -> None:
    group.send_signal("", signal.SIGCONT)
    group.stop_roles(roles)
