"""Drives any zenith binary through its command line: origin, replica, proxies and mounts."""

import contextlib
import dataclasses
import json
import os
import re
import shlex
import shutil
import subprocess
import sys
import time
from collections.abc import Iterator
from pathlib import Path

from .network import SERVER_ADDRESS, Namespace
from .processes import BenchmarkError, Command, ProcessGroup, run_checked, wait_until
from .squid import count_squid_requests, start_squid
from .system import Site, System
from .trees import Tree
from .workspace import Workspace, lock_path

ORIGIN_PORT = 8001
REPLICA_PORT = 8000
FIRST_PROXY_PORT = 3128
ORIGIN_URL = f"http://127.0.0.1:{ORIGIN_PORT}"
REQUEST_COUNTER = re.compile(r"^zenith_http_responses_total\S* (\S+)$", re.MULTILINE)


@dataclasses.dataclass
class Variant:
    """One value of --zenith: `[LABEL=]BINARY [MOUNT_OPTION...] [-- PROXY_OPTION...]`."""
    label: str
    binary: Path
    mount_options: list[str]
    proxy_options: list[str]


def parse_variant(text: str) -> Variant:
    first, *options = shlex.split(text)
    label, _, binary = first.rpartition("=")
    separator = options.index("--") if "--" in options else len(options)
    return Variant(label or "zenith", Path(binary), options[:separator], options[separator + 1:])


def clone_repository(source: Path, destination: Path) -> None:
    """Copies a repository. Objects are immutable, so they become hard links."""
    def copy_file(source_file: str, destination_file: str) -> None:
        if "objects" in Path(source_file).relative_to(source).parts:
            os.link(source_file, destination_file)
        else:
            run_checked(["cp", "--preserve", "--sparse=always", source_file, destination_file])

    shutil.copytree(source, destination, copy_function=copy_file)


def publish_releases(program: Command, origin_url: str, key: Path, tree: Tree) -> None:
    for release, source in tree.iterate_sources():
        start = time.monotonic()
        run_checked([*program, "publish", origin_url, source, f"--path=/{release}", "--key", key])
        print(f"published /{release} in {time.monotonic() - start:.1f} s", file=sys.stderr)


def wait_for_replica(namespace: Namespace) -> None:
    """Returns once the replica serves the origin's revision."""
    def get_revision(url: str) -> int:
        return int(json.loads(namespace.fetch_text(f"{url}/status"))["revision"] or 0)

    def is_current() -> bool:
        with contextlib.suppress(BenchmarkError):
            namespace.fetch_text(f"{replica_url}/manifest")
            return get_revision(replica_url) == get_revision(ORIGIN_URL)
        return False

    replica_url = f"http://127.0.0.1:{REPLICA_PORT}"
    wait_until(is_current, "the replica to serve the origin's revision", timeout_s=1800)


class ZenithClient(System):
    """Mounts a repository whose servers another command has started."""

    def __init__(self, workspace: Workspace, variant: Variant, pinned: bool) -> None:
        super().__init__(variant.label)
        self.binary = workspace.copy_binary(variant.binary)
        self.url = f"http://{SERVER_ADDRESS}:{REPLICA_PORT}"
        self.root_key = Path()
        self._variant = variant
        self._pinned = pinned

    def publish_tree(self, tree: Tree) -> None:
        """The repository is already published."""

    def start_servers(self, site: Site) -> None:
        """The servers are already running."""

    def count_proxy_requests(self, site: Site) -> int:
        total = 0
        for url in site.proxy_urls:
            # A proxy that a fault has stopped reports nothing.
            with contextlib.suppress(BenchmarkError):
                metrics = site.network.proxies.fetch_text(f"{url}/metrics")
                total += int(sum(map(float, REQUEST_COUNTER.findall(metrics))))
        return total

    def build_mount_command(self, proxy_urls: list[str], mount_point: Path,
                            state_directory: Path, cache_size_mb: int | None) -> Command:
        return [self.binary, "mount", self.url, mount_point, "--trust", self.root_key,
                "--cache", state_directory / "cache", *(f"--proxy={url}" for url in proxy_urls),
                *([f"--cache-size={cache_size_mb}M"] if cache_size_mb else []),
                *self._variant.mount_options]

    def get_job_launcher(self, mount_point: Path) -> Command:
        return [self.binary, "run", mount_point, "--"] if self._pinned else []


class Zenith(ZenithClient):
    """The whole system. With `squid_process_count` above zero, Squid replaces the proxies."""

    def __init__(self, workspace: Workspace, variant: Variant, pinned: bool, republish: bool,
                 squid_process_count: int = 0) -> None:
        super().__init__(workspace, variant, pinned)
        self.restores_proxy_caches = True
        self._workspace = workspace
        self._republish = republish
        self._squid_process_count = squid_process_count
        self._published: dict[str, Path] = {}
        if squid_process_count:
            self.label += "+squid"

    def publish_tree(self, tree: Tree) -> None:
        if tree.name not in self._published:
            name = f"repositories/{tree.name}-{self._variant.label.partition('/')[0]}"
            cached = self._workspace.get_cached(
                name, lambda path: self._create_repository(tree, path), self._republish)
            self._published[tree.name] = self._workspace.make_directory("published") / "copy"
            with lock_path(cached):
                clone_repository(cached, self._published[tree.name])
        self.select_repository(self._published[tree.name])

    def select_repository(self, repository: Path) -> None:
        """Later deployments start from a copy of `repository` and of the proxy caches beside it."""
        self.repository = repository
        self.root_key = repository / "keys" / "root.pub"

    def _start_origin(self, group: ProcessGroup, namespace: Namespace, directory: Path) -> None:
        command: Command = [self.binary, "origin", directory / "origin", "--listen",
                            f"127.0.0.1:{ORIGIN_PORT}", "--key", directory / "keys" / "signing.key"]
        # `directory` is a clone, and a copied origin takes no publish until it has a new number.
        if "--next-revision" in run_checked([self.binary, "origin", "--help"]):
            run_checked([*command, f"--next-revision={time.time_ns() // 1_000_000}"])
        group.start_server("origin", namespace.wrap_command(command))

    def _start_replica(self, group: ProcessGroup, namespace: Namespace, directory: Path) -> None:
        """Returns once the replica serves the origin's revision."""
        group.start_server("replica", namespace.wrap_command([
            self.binary, "replica", directory / "replica", "--listen", f"0.0.0.0:{REPLICA_PORT}",
            "--trust", directory / "keys" / "root.pub", "--upstream", ORIGIN_URL]))
        wait_for_replica(namespace)

    @contextlib.contextmanager
    def _serve_origin(self, directory: Path) -> Iterator[None]:
        """Runs the origin during the `with` block, and then brings the replica up to date."""
        namespace = Namespace(os.getpid())
        with ProcessGroup(self._workspace.make_directory("publish")) as group:
            self._start_origin(group, namespace, directory)
            yield
            self._start_replica(group, namespace, directory)
            group.stop_roles(["replica", "origin"])

    def publish_directory(self, source: Path, path: str) -> None:
        """Publishes into this run's copy of the current repository."""
        with self._serve_origin(self.repository):
            run_checked([self.binary, "publish", ORIGIN_URL, source, "--path", path,
                         "--key", self.repository / "keys" / "publisher.key"])

    def _create_repository(self, tree: Tree, directory: Path) -> None:
        run_checked([self.binary, "init", directory / "origin", "--name", "bench.example.org",
                     "--keys", directory / "keys"])
        with self._serve_origin(directory):
            publish_releases([self.binary], ORIGIN_URL, directory / "keys" / "publisher.key", tree)
        # The replica's verified objects equal the origin's, so one copy on disk is enough.
        for replica_file in (directory / "replica").glob("objects/*/*"):
            origin_file = directory / "origin" / replica_file.relative_to(directory / "replica")
            replica_file.unlink()
            os.link(origin_file, replica_file)

    def publish_to_site(self, site: Site, tree: Tree) -> None:
        """Publishes `tree` to the running origin of `site`."""
        publish_releases(site.network.servers.wrap_command([self.binary]), ORIGIN_URL,
                         self.repository / "keys" / "publisher.key", tree)

    def repack_release(self, site: Site | None, release: str) -> None:
        """Uses the running origin of `site`, or else this run's copy of the current repository."""
        command: Command = [self.binary, "repack", ORIGIN_URL, f"/{release}",
                            "--key", self.repository / "keys" / "publisher.key"]
        with contextlib.nullcontext() if site else self._serve_origin(self.repository):
            run_checked(site.network.servers.wrap_command(command) if site else command)

    def has_command(self, *words: str) -> bool:
        return subprocess.run([self.binary, *words, "--help"], check=False, text=True,
                              capture_output=True).stdout.count(" ".join(words)) > 0

    def save_site(self, site: Site) -> None:
        """Stops the servers of `site`. Later deployments start from a copy of their state."""
        proxy_roles = [f"proxy-{index}" for index in range(site.proxy_count)
                       if not self._squid_process_count]
        site.group.stop_roles([*proxy_roles, "replica", "origin"])
        self.repository = self._workspace.make_directory("saved") / "repository"
        (site.directory / "repository").rename(self.repository)
        for role in proxy_roles:
            (site.directory / role).rename(self.repository.parent / role)

    def start_servers(self, site: Site) -> None:
        directory = site.directory / "repository"
        clone_repository(self.repository, directory)
        self._start_origin(site.group, site.network.servers, directory)
        self._start_replica(site.group, site.network.servers, directory)
        if self._squid_process_count:
            start_squid(site, self._squid_process_count)
            return
        addresses = [f"{site.network.proxy_address}:{FIRST_PROXY_PORT + index}"
                     for index in range(site.proxy_count)]
        siblings = [f"--sibling=http://{address}" for address in addresses if len(addresses) > 1]
        for index, address in enumerate(addresses):
            saved_cache = self.repository.parent / f"proxy-{index}"
            if self.restores_proxy_caches and saved_cache.exists():
                run_checked(["cp", "--archive", saved_cache, site.directory])
            site.group.start_server(f"proxy-{index}", site.network.proxies.wrap_command([
                self.binary, "proxy", site.directory / f"proxy-{index}", "--listen", address,
                "--allow", self.url, *siblings, *self._variant.proxy_options]))
            site.proxy_urls.append(f"http://{address}")

    def count_proxy_requests(self, site: Site) -> int:
        if self._squid_process_count:
            return count_squid_requests(site)
        return super().count_proxy_requests(site)
