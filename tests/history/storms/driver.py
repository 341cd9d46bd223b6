"""Runs the clients of a Site under faults, and then one storm without faults."""

import contextlib
import functools
import random
import threading
from pathlib import Path
from typing import Callable, Optional

from harness import wait_until
from harness.processes import SANITIZER_REPORT

from ..events import EventLog, ProcessFailure, get_time
from .administrator import Administrator
from .checker import check_final_report
from .clients import Clients
from .events import Counters, SiteReport
from .injector import Injector
from .model import APPLICATIONS
from .site import RunOptions, Site, get_name

PILOT_COUNT = 2
STORM_TIMEOUT_S = 5.0


class Driver:
    def __init__(self, options: RunOptions) -> None:
        self._options = options
        self._site = Site(options)
        self.events_path = options.directory / "events.jsonl"
        self._log = EventLog(self.events_path)
        self._administrator = Administrator(self._site, self._log)
        self._clients = Clients(self._site, self._administrator, self._log)
        self._stop = threading.Event()

    def run(self) -> Path:
        """Returns the file of the recorded events."""
        with contextlib.closing(self._site):
            self._site.start_servers()
            self._administrator.prepare_repository()
            self._site.start_mounts()
            self._clients.prepare_pilot_cache()
            wait_until(lambda: self._clients.export_store(random.Random(0), may_kill=False))
            self._log.start_recorder("driver", self._run_phases).join()
        return self.events_path

    def _run_phases(self) -> None:
        self._run_faults()
        self._run_final_storm()
        self._audit_nodes()

    def _repeat_at_storms(self, operation: Callable[[random.Random], object], seed: str) -> None:
        generator, condition = random.Random(seed), self._administrator.storm_condition
        while not self._stop.is_set():
            with condition:
                condition.wait(STORM_TIMEOUT_S)
            operation(generator)

    def _run_faults(self) -> None:
        clients, log, seed = self._clients, self._log, self._options.seed
        operations = [functools.partial(clients.run_pinned_job, mount, application)
                      for mount in self._site.cluster.mounts for application in APPLICATIONS]
        operations += [clients.run_pod, clients.export_files, clients.export_store,
                       clients.run_store_job, *[clients.run_pilot] * PILOT_COUNT]
        threads = [log.start_recorder("client", self._repeat_at_storms, operation,
                                      f"{seed} {index}")
                   for index, operation in enumerate(operations)]
        threads += [log.start_recorder("administrator", method, self._stop) for method in (
            self._administrator.change_repository, self._administrator.audit_site)]
        Injector(self._site, log).run(self._options.faults)
        self._stop.set()
        for thread in threads:
            thread.join()

    def _run_final_storm(self) -> None:
        """Every mount must reach the last revision, and every proxy the last purge."""
        administrator, mounts = self._administrator, self._site.cluster.mounts
        administrator.purge_secret()
        administrator.start_storm()
        for mount in mounts:
            mount.wait_for_revision(administrator.revision)
        threads = [self._log.start_recorder("client", self._clients.run_pinned_job, mount,
                                            application, random.Random(index),
                                            administrator.revision)
                   for index, mount in enumerate(mounts) for application in APPLICATIONS]
        for thread in threads:
            thread.join()
        wait_until(administrator.search_proxies, "the last purge at every proxy")
        if not self._options.old_binary:
            self._record_final_report()

    def _record_final_report(self) -> None:
        """Reports are periodic, so this waits for a correct one, and otherwise records the last."""
        report: Optional[SiteReport] = None

        def has_correct_report() -> bool:
            nonlocal report
            report = self._administrator.read_site_report(includes_usage=True) or report
            if report:
                report.expected_worker_count = len(self._site.cluster.mounts)
            return bool(report) and not any(check_final_report(report, self._administrator.version))

        with contextlib.suppress(AssertionError):
            wait_until(has_correct_report)
        assert report, "the site has never reported"
        self._log.append(report)

    def _audit_nodes(self) -> None:
        cluster = self._site.cluster
        for node in self._site.list_nodes():
            if not node.is_running() or SANITIZER_REPORT.search(node.read_log()):
                self._log.append(
                    ProcessFailure(get_name(node), get_time(), node.read_log()[-2000:]))
        for node in (*cluster.proxies, *cluster.mounts):
            self._site.count_metrics(node)
        self._log.append(Counters(dict(self._site.counters)))
