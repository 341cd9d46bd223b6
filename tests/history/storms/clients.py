"""Runs jobs on mounts, in pods, in pilots and on exports, and records them."""

import json
import random
import shutil
import subprocess
from pathlib import Path
from typing import Optional

from harness import ZENITH_BINARY, Mount, wait_until

from .. import commands
from ..events import EventLog, get_time
from .administrator import Administrator
from .events import Export, SiteJob
from .model import APPLICATIONS
from .site import Site, get_name

# A pinned job outlasts every outage of a run, so a longer one is hung.
JOB_TIMEOUT_S = 300.0
EXPORTED_PATHS = [f"{application}/latest" for application in APPLICATIONS]


class Clients:
    """Each method records one operation. Only one thread may export to each target."""

    def __init__(self, site: Site, administrator: Administrator, log: EventLog) -> None:
        self._site, self._administrator, self._log = site, administrator, log
        self._directory = site.cluster.directory
        self._store = self._directory / "store"
        self._revisions_by_mount: dict[Mount, int] = {}

    def _run_job(self, job: SiteJob, prefix: list[object], root: Path,
                 generator: random.Random) -> None:
        program = commands.build_module_command(
            "history.storms.job", root, job.application, generator.getrandbits(32))
        result = commands.run_command([*map(str, prefix), *program], JOB_TIMEOUT_S,
                                      commands.TESTS_DIRECTORY)
        if result.returncode == 0:
            vars(job).update(json.loads(result.stdout))
        else:
            job.error = f"exit code {result.returncode}: {result.stderr[-500:]}"
        job.end = get_time()
        self._log.append(job)

    def _create_job(self, client: str, kind: str, generator: random.Random,
                    application: Optional[str] = None) -> SiteJob:
        return SiteJob(client, kind, get_time(), 0.0, application or generator.choice(APPLICATIONS))

    def run_pinned_job(self, mount: Mount, application: str, generator: random.Random,
                       min_revision: int = 0) -> None:
        """Some jobs name the revision of the mount's previous job."""
        job = self._create_job(get_name(mount), "run", generator, application)
        job.min_revision = min_revision
        if not min_revision and generator.random() < 0.15:
            job.requested_revision = self._revisions_by_mount.get(mount)
        options = [f"--revision={job.requested_revision}"] if job.requested_revision else []
        self._run_job(job, [mount.binary, "run", mount.path, *options, "--"], mount.path, generator)
        if job.revisions and job.revisions[0].isdigit() and not job.requested_revision:
            self._revisions_by_mount[mount] = int(job.revisions[0])

    def run_pod(self, generator: random.Random) -> None:
        plugin, mount = self._site.plugin, generator.choice(self._site.cluster.mounts)
        job = self._create_job(get_name(mount), "pod", generator)
        reply = plugin.publish("volume", repository=mount.path.name)
        if reply == "OK":
            self._run_job(job, [], plugin.directory / "volume", generator)
        else:
            job.end, job.error = get_time(), reply
            self._log.append(job)
        wait_until(lambda: plugin.unpublish("volume") == "OK", "the removal of a volume")

    def _build_pilot_prefix(self) -> list[object]:
        """All pilots share one cache, and find their proxies in the repository's table."""
        return ["env", "-u", "http_proxy", ZENITH_BINARY, "exec", self._site.replica_urls,
                "--trust", self._site.cluster.trust_key, "--proxy=auto", "--at=/mnt",
                "--cache", self._directory / "pilots.cache", "--cache-size=16M",
                "--peer-listen=127.0.0.1:0", "--poll-time=0", "--"]

    def prepare_pilot_cache(self) -> None:
        """Without a record in its cache, a mount waits only 10 s for a manifest."""
        command = [*map(str, self._build_pilot_prefix()), "true"]
        wait_until(lambda: commands.run_command(command).returncode == 0, "a first pilot")

    def run_pilot(self, generator: random.Random) -> None:
        self._run_job(self._create_job("pilots", "pilot", generator), self._build_pilot_prefix(),
                      Path("/mnt"), generator)

    def _run_export(self, export_format: str, output: Path, generator: random.Random,
                    *options: object, may_kill: bool = True) -> Optional[int]:
        """Returns the exported revision, or None if the command has failed or was killed."""
        command = [ZENITH_BINARY, "export", self._site.replica_urls, *EXPORTED_PATHS,
                   *self._site.worker_options, "--format", export_format.split()[-1],
                   "--output", output, f"--timeout={JOB_TIMEOUT_S:.0f}s", "--json", *options]
        is_interrupted = may_kill and generator.random() < 0.3
        timeout_s = generator.uniform(0.2, 1.5) if is_interrupted else JOB_TIMEOUT_S
        start = get_time()
        result = commands.run_command(list(map(str, command)), timeout_s)
        was_killed = is_interrupted and result.returncode == commands.TIMEOUT_EXIT_CODE
        error = "" if result.returncode == 0 or was_killed else result.stderr[-500:] or "no message"
        self._log.append(Export(export_format, start, get_time(), error, was_killed))
        return json.loads(result.stdout)["revision"] if result.returncode == 0 else None

    def export_files(self, generator: random.Random) -> None:
        """Reads whatever target the export leaves. The next export resumes an interrupted one."""
        export_format = generator.choice(("tree", "tree", "squashfs"))
        output, previous_tree = self._directory / export_format, self._directory / "previous-tree"
        links_files = export_format == "tree" and previous_tree.exists()
        job = self._create_job("files", export_format, generator)
        self._run_export(export_format, output, generator,
                         *(["--link-dest", previous_tree] if links_files else []))
        if not output.exists():
            return
        shutil.rmtree(previous_tree, ignore_errors=True)
        if export_format == "tree":
            output.rename(previous_tree)
        else:
            subprocess.run(["unsquashfs", "-quiet", "-no-progress", "-processors", "1", "-dest",
                            previous_tree, output], check=True)
            output.unlink()
        self._run_job(job, [], previous_tree, generator)

    def export_store(self, generator: random.Random, may_kill: bool = True) -> Optional[int]:
        prunes, start = generator.random() < 0.3, get_time()
        revision = self._run_export("pruned store" if prunes else "store", self._store, generator,
                                    *["--prune"] * prunes, may_kill=may_kill)
        if revision and prunes:
            self._administrator.search_disk("store", self._store, start, revision)
        return revision

    def run_store_job(self, generator: random.Random) -> None:
        prefix = ["env", f"TMPDIR={self._directory}", ZENITH_BINARY, "exec",
                  f"file://{self._store}", "--trust", self._site.cluster.trust_key, "--at=/mnt",
                  "--poll-time=0", "--"]
        self._run_job(self._create_job("store", "store", generator), prefix, Path("/mnt"),
                      generator)
