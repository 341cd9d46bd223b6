"""Drives an installed CernVM-FS: nginx serves the repository and Squid is the site proxy.

The repository has the defaults of `cvmfs_server mkfs` and one nested catalog per release. It is
written with cvmfs_swissknife, so that nothing under /etc or /srv changes.
"""

import collections
import hashlib
import json
import os
import shutil
import stat
import tempfile
import time
from pathlib import Path

from .network import SERVER_ADDRESS
from .processes import BenchmarkError, Command, run_checked
from .squid import count_squid_requests, start_squid
from .system import Site, System
from .trees import Tree
from .workspace import Workspace

REPOSITORY_NAME = "bench.example.org"

# The client queues the paths of a bundle in a pipe of 64 KiB and drops those that do not fit.
# Two bundles of this size fit, each path with its header.
MAX_BUNDLE_BYTES = 28 << 10
QUEUE_HEADER_BYTES = 12

NGINX_CONFIGURATION = """\
user root;
daemon off;
master_process off;
pid {directory}/nginx.pid;
error_log stderr notice;
events {{ worker_connections 4096; }}
http {{
  access_log off;
  sendfile on;
  keepalive_requests 1000000;
  server {{
    listen {address}:8000;
    root {storage};
    expires 61s;
    location /data/ {{ expires 3d; }}
  }}
}}
"""

# The values of the distributed default.conf, except the last four. The default timeout of 5 s fails
# jobs in a storm. The bundle pool has one thread for each of the client's 16 connections.
CLIENT_CONFIGURATION = """\
CVMFS_SERVER_URL=http://{server_address}:8000
CVMFS_HTTP_PROXY={proxy_url}
CVMFS_PUBLIC_KEY={public_key}
CVMFS_CACHE_BASE={state_directory}
CVMFS_RELOAD_SOCKETS={state_directory}
CVMFS_SHARED_CACHE=yes
CVMFS_QUOTA_LIMIT={cache_size_mb}
CVMFS_CHECK_PERMISSIONS=yes
CVMFS_CLAIM_OWNERSHIP=yes
CVMFS_USE_GEOAPI=no
CVMFS_MAX_RETRIES=1
CVMFS_TIMEOUT=60
CVMFS_CACHE_SYMLINKS=yes
CVMFS_PREFETCH_FILEBUNDLES=yes
CVMFS_BUNDLE_POOL_SIZE=16
"""

# An overlay adds the catalog markers. The statistics database has a fixed path under /var/spool.
SYNC_SCRIPT = """\
set -e
mount -t overlay overlay -o "lowerdir=$1:$2" "$3"
mount -t tmpfs tmpfs /var/spool
mkdir -p "/var/spool/cvmfs/$4"
shift 4
exec "$@"
"""


def create_keys(directory: Path) -> None:
    """Writes the master key, the repository key and the whitelist that links them."""
    master_key, certificate = directory / "master.key", directory / "repository.crt"
    run_checked(["openssl", "genrsa", "-out", master_key, "2048"])
    run_checked(["openssl", "rsa", "-in", master_key, "-pubout", "-out", directory / "master.pub"])
    run_checked(["openssl", "req", "-x509", "-newkey", "rsa:2048", "-nodes", "-days", "365",
                 "-subj", f"/CN={REPOSITORY_NAME}", "-keyout", directory / "repository.key",
                 "-out", certificate])
    fingerprint = run_checked(["openssl", "x509", "-in", certificate, "-noout", "-fingerprint",
                               "-sha1"]).strip().partition("=")[2]
    created, expires = (time.strftime("%Y%m%d%H%M%S", time.gmtime(time.time() + days * 86400))
                        for days in (0, 365))
    body = f"{created}\nE{expires}\nN{REPOSITORY_NAME}\n{fingerprint}\n"
    digest = hashlib.sha1(body.encode()).hexdigest()
    run_checked(["openssl", "pkeyutl", "-sign", "-inkey", master_key, "-out",
                 directory / "signature"], digest)
    (directory / "storage" / ".cvmfswhitelist").write_bytes(
        f"{body}--\n{digest}\n".encode() + (directory / "signature").read_bytes())


def get_storage_options(directory: Path) -> Command:
    temporary = directory / "storage" / "data" / "txn"
    return ["-t", temporary, "-r", f"local,{temporary},{directory / 'storage'}"]


def write_manifest(directory: Path, subcommand: Command) -> None:
    run_checked(["cvmfs_swissknife", *subcommand, *get_storage_options(directory),
                 "-n", REPOSITORY_NAME, "-R", directory / "reflog.chksum"])


def sign_manifest(directory: Path) -> None:
    write_manifest(directory, [
        "sign", "-m", directory / "manifest", "-u", f"file://{directory / 'storage'}",
        "-c", directory / "repository.crt", "-k", directory / "repository.key"])


def initialize_repository(directory: Path) -> None:
    for name in ("union", "empty", "storage/data/txn",
                 *(f"storage/data/{index:02x}" for index in range(256))):
        (directory / name).mkdir(parents=True)
    create_keys(directory)
    write_manifest(directory, ["create", "-o", directory / "manifest"])
    sign_manifest(directory)


def add_tree(tree: Tree, directory: Path, additions: Path | None = None) -> None:
    """Publishes `tree`, whose top-level names must be new, as one revision.

    With `additions`, `tree` must be published already, and the revision adds only those files.
    """
    manifest, union = directory / "manifest", directory / "union"
    markers = Path(tempfile.mkdtemp(prefix="markers-", dir=directory))
    markers.chmod(0o755)
    for release in tree.releases:
        (markers / release).mkdir()
        (markers / release / ".cvmfscatalog").touch()
    for path in tree.directory.iterdir() if tree.releases else ():
        if path.name not in tree.releases:
            os.mknod(markers / path.name, stat.S_IFCHR)  # A whiteout, which the overlay hides.
    published = (directory / "storage" / ".cvmfspublished").read_text(errors="replace")
    root_catalog_hash = published.splitlines()[0].removeprefix("C")
    layers = f"{additions}:{markers}" if additions else str(markers)
    previous_tree = tree.directory if additions else directory / "empty"
    run_checked(["unshare", "--mount", "sh", "-c", SYNC_SCRIPT, "sh", layers, tree.directory,
                 union, REPOSITORY_NAME, "cvmfs_swissknife", "sync", "-f", "overlayfs",
                 "-u", union, "-s", additions or union, "-c", previous_tree,
                 "-b", root_catalog_hash, "-o", manifest, "-w", f"file://{directory / 'storage'}",
                 "-K", directory / "master.pub", "-N", REPOSITORY_NAME, "-i", "-p",
                 "-l", str(4 << 20), "-a", str(8 << 20), "-h", str(16 << 20),
                 *get_storage_options(directory)])
    shutil.rmtree(markers)
    sign_manifest(directory)


def create_repository(tree: Tree, directory: Path) -> None:
    initialize_repository(directory)
    add_tree(tree, directory)


def clone_repository(source: Path, destination: Path) -> None:
    """Copies a repository. The objects under storage/data become hard links."""
    shutil.copytree(source, destination, ignore=shutil.ignore_patterns("data"))
    run_checked(["cp", "--archive", "--link", source / "storage/data", destination / "storage"])


def split_into_bundles(opened_paths: list[Path]) -> dict[Path, list[Path]]:
    """Maps each trigger file to the files that the client prefetches when it is opened.

    Bundles list `opened_paths` in order of first use. The trigger of each is at the start of the
    previous one, so the client's queue neither drains nor overflows.
    """
    open_counts = collections.Counter(opened_paths)
    segments: dict[int, list[Path]] = collections.defaultdict(list)
    queued_bytes = 0
    for path in open_counts:
        queued_bytes += QUEUE_HEADER_BYTES + len(os.fsencode(f"/{path}"))
        segments[queued_bytes // MAX_BUNDLE_BYTES].append(path)
    bundles = {opened_paths[0]: segments[0]} if opened_paths else {}
    for index in range(1, len(segments)):
        # Every open of a trigger queues its bundle again.
        trigger = min((path for path in segments[index - 1] if path not in bundles),
                      key=lambda path: open_counts[path])
        bundles[trigger] = segments[index]
    return bundles


class Cvmfs(System):

    def __init__(self, workspace: Workspace, squid_process_count: int) -> None:
        super().__init__("cvmfs")
        missing = [name for name in ("cvmfs2", "cvmfs_swissknife", "squid", "nginx")
                   if not shutil.which(name)]
        if missing:
            raise BenchmarkError(f"--cvmfs needs {missing} in PATH={os.environ['PATH']}")
        self._workspace = workspace
        self._squid_process_count = squid_process_count

    def publish_tree(self, tree: Tree) -> None:
        self._repository = self._workspace.get_cached(
            f"repositories/{tree.name}-cvmfs", lambda path: create_repository(tree, path))

    def _copy_repository(self) -> None:
        copy = self._workspace.make_directory("published") / "copy"
        clone_repository(self._repository, copy)
        self._repository = copy

    def publish_successor(self, old_tree: Tree, new_tree: Tree) -> None:
        """Selects a private repository that holds the releases of both trees."""
        self.publish_tree(old_tree)
        self._copy_repository()
        add_tree(new_tree, self._repository)

    def publish_bundles(self, tree: Tree, opened_paths: list[Path]) -> None:
        """Adds file bundles for `opened_paths` in `tree` to a private copy of the repository."""
        additions = self._workspace.make_directory("bundles")
        additions.chmod(0o755)
        for trigger, paths in split_into_bundles(opened_paths).items():
            bundle_file = additions / trigger.with_name(f".cvmfsbundle-{trigger.name}.cvmfsbundle")
            bundle_file.parent.mkdir(parents=True, exist_ok=True)
            bundle_file.write_text(json.dumps({
                "name": "CVMFS_BUNDLE", "version": "1.0.0", "encoding": "UTF-8",
                "dependencies": [f"/{path}" for path in paths]}))
        self._copy_repository()
        add_tree(tree, self._repository, additions)

    def start_servers(self, site: Site) -> None:
        configuration = site.directory / "nginx.conf"
        configuration.write_text(NGINX_CONFIGURATION.format(
            directory=site.directory, address=SERVER_ADDRESS, storage=self._repository / "storage"))
        site.group.start_server("replica", site.network.servers.wrap_command(
            ["nginx", "-e", "stderr", "-c", configuration]), "getrlimit")
        start_squid(site, self._squid_process_count)

    def build_mount_command(self, proxy_urls: list[str], mount_point: Path,
                            state_directory: Path, cache_size_mb: int | None) -> Command:
        configuration = state_directory / "client.conf"
        configuration.write_text(CLIENT_CONFIGURATION.format(
            server_address=SERVER_ADDRESS, proxy_url=proxy_urls[0],
            cache_size_mb=cache_size_mb or 4000,
            public_key=self._repository / "master.pub", state_directory=state_directory))
        return ["cvmfs2", "-o", f"config={configuration},simple_options_parsing,allow_other",
                REPOSITORY_NAME, mount_point]

    def count_proxy_requests(self, site: Site) -> int:
        return count_squid_requests(site)
