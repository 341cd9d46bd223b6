"""Publishes releases, purges their secrets, collects garbage, and audits the site."""

import json
import random
import shutil
import threading
from pathlib import Path
from typing import Any, Optional

from harness import wait_until, write_tree
from harness.cluster import repeat_option
from harness.stored_copies import list_copies
from harness.traces import list_reads, post_report

from .. import commands
from ..events import EventLog, get_time
from . import model
from .events import Collection, DiskSearch, Publish, Purge, SiteReport
from .site import SITE_NAME, Site, get_name

RETAINED_RELEASE_COUNT = 6
KEEP_S = 10
COMMAND_TIMEOUT_S = 600
EXIT_UNCONFIRMED = 3


class Administrator:
    """One thread makes the changes. Any thread may audit, and wait for a storm."""

    def __init__(self, site: Site, log: EventLog) -> None:
        self._site, self._cluster, self._log = site, site.cluster, log
        self._generator = random.Random(site.options.seed)
        self.version = -1
        self.revision = 0
        self.purges: list[Purge] = []
        self.storm_condition = threading.Condition()

    def _try_command(self, command: str, *arguments: object, url: Optional[str] = None,
                     exit_codes: tuple[int, ...] = (0,)) -> Optional[dict[str, Any]]:
        result = commands.try_zenith(command, url or self._cluster.origin.url, *arguments,
                                     "--key", self._cluster.publisher_key, "--json")
        if result.returncode not in exit_codes or not result.stdout:
            with open(self._cluster.directory / "administrator.log", "a") as log:
                print(get_time(), result.args, result.returncode, result.stderr, file=log)
            return None
        return json.loads(result.stdout)

    def _repeat_command(self, *arguments: object, **options: Any) -> dict[str, Any]:
        return wait_until(lambda: self._try_command(*arguments, **options), str(arguments),
                          COMMAND_TIMEOUT_S)

    def prepare_repository(self) -> None:
        """Publishes the table for `--proxy auto`, and a traced release of each application."""
        proxy_urls = [self._site.relays[proxy].url for proxy in self._cluster.proxies]
        table = json.dumps({"sites": [{"network": "127.0.0.0/8", "proxy": proxy_urls}]})
        self._cluster.publish({"proxies.json": table}, ".zenith-sites", wait=False)
        self._cluster.publish({"bin/tool": "unused", "lib/core": ""}, model.UNUSED_RELEASE,
                              wait=False)
        for _ in model.APPLICATIONS:
            self._publish_release()
            steps = list_reads(model.get_release_path(self.version),
                               model.generate_release(self.version), model.list_variant_names(0))
            post_report(self._cluster.origin, steps)
        self._cluster.wait_for_servers(self.revision)

    def _publish_release(self) -> None:
        version, start = self.version + 1, get_time()
        source = write_tree(self._cluster.directory / "release", model.generate_release(version))
        options = [f"--symlink={model.get_application(version)}/latest=v{version}"]
        if version >= RETAINED_RELEASE_COUNT:
            options += ["--remove", model.get_release_path(version - RETAINED_RELEASE_COUNT)]
        if self._generator.random() < 0.5:
            options.append("--no-start-packs")  # The traced blocks are then ranges of packs.
        result = self._repeat_command("publish", source, "--path", model.get_release_path(version),
                                      f"--publish-id=v{version}", "--threads=2", "--force",
                                      *options)
        shutil.rmtree(source)
        self._log.append(Publish(start, get_time(), result["revision"], version,
                                 result.get("matched_bytes", 0) > 0))
        self.version, self.revision = version, result["revision"]

    def start_storm(self) -> None:
        """Publishes a release of each application, and wakes the clients."""
        for _ in model.APPLICATIONS:
            self._publish_release()
        with self.storm_condition:
            self.storm_condition.notify_all()

    def change_repository(self, stop: threading.Event) -> None:
        operations = [self.purge_secret, self.purge_secret, self._repack_release,
                      *[self._collect_garbage] * self._site.options.runs_gc]
        while not stop.is_set():
            self.start_storm()
            stop.wait(self._generator.choice((0, 0.2, 0.5, 1.5)))
            self._generator.choice(operations)()
            stop.wait(1.5)

    def purge_secret(self) -> None:
        """The file is in one of the four newest releases, or in one that was removed."""
        version = max(0, self.version - self._generator.choice((0, 0, 1, 1, 2, 3, 7, 20)))
        name, start = self._generator.choice(model.SECRET_NAMES), get_time()
        if any((purge.version, purge.name) == (version, name) for purge in self.purges):
            return
        path = self._cluster.directory / "secret"
        path.write_bytes(model.generate_file(version, name))
        result = self._repeat_command("purge", "--content", path, "--timeout=100ms",
                                      exit_codes=(0, EXIT_UNCONFIRMED))
        self.purges.append(Purge(start, get_time(), result["origin_revision"], version, name))
        self._log.append(self.purges[-1])

    def _repack_release(self) -> None:
        self._try_command("repack", model.get_release_path(self.version))

    def _collect_garbage(self) -> None:
        start = get_time()
        self._try_command("gc", f"--keep={KEEP_S}s", "--grace=0")
        records = wait_until(lambda: self._query_origin("log"), "the log", COMMAND_TIMEOUT_S)
        self._log.append(Collection(start, get_time(), [item["revision"] for item in records]))
        for replica in self._cluster.replicas:
            self._try_command("gc", "--grace=0", "--retry-timeout=1s", url=replica.url)

    def search_disk(self, name: str, directory: Path, start: float, purge_revision: int) -> None:
        markers = [model.get_marker(purge.version, purge.name).encode()
                   for purge in self.purges if purge.revision <= purge_revision]
        found_markers = {marker.decode() for _, marker in list_copies(directory, *markers)}
        if markers:
            self._log.append(
                DiskSearch(name, start, get_time(), purge_revision, sorted(found_markers)))

    def search_proxies(self) -> bool:
        """Searches the proxies that report the latest purge. Returns whether all of them do."""
        start, proxies = get_time(), self._cluster.proxies
        report = self._try_command("purge", *repeat_option("--server", proxies), "--timeout=1s",
                                   exit_codes=(0, EXIT_UNCONFIRMED)) or {}
        urls = {server["url"] for server in report.get("servers", []) if server["purged"]}
        for proxy in proxies:
            if proxy.url in urls:
                self.search_disk(get_name(proxy), proxy.directory, start, report["purge_revision"])
        return all(proxy.url in urls for proxy in proxies)

    def _query_origin(self, command: str, *options: str) -> Any:
        """Returns the JSON result, or an empty dict after a failure."""
        result = commands.try_zenith(command, self._cluster.origin.url, "--json", *options,
                                     "--trust", self._cluster.trust_key)
        return json.loads(result.stdout) if result.returncode == 0 else {}

    def read_site_report(self, includes_usage: bool = False) -> Optional[SiteReport]:
        sites = self._query_origin("sites", f"--site={SITE_NAME}").get("sites")
        origin_revision = self._cluster.origin.get_revision()
        if not sites or origin_revision is None:
            return None
        report = SiteReport(get_time(), sites[0]["revision"], origin_revision, sites[0]["workers"])
        if includes_usage:
            usage = self._query_origin("usage", "--unused=1d")
            releases = usage.get("releases", []) + usage.get("new_releases", [])
            report.unused_releases = [release["path"] for release in releases]
        return report

    def audit_site(self, stop: threading.Event) -> None:
        while not stop.wait(1):
            self.search_proxies()
            if report := self.read_site_report():
                self._log.append(report)
