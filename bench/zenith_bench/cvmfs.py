"""Drives an installed CernVM-FS: nginx serves the repository and Squid is the site proxy.

The repository has the defaults of `cvmfs_server mkfs` and one nested catalog per release. It is
written with cvmfs_swissknife, so that nothing under /etc or /srv changes.
"""

import hashlib
import os
import shutil
import time
from pathlib import Path

from .network import SERVER_ADDRESS
from .processes import BenchmarkError, Command, run_checked
from .squid import count_squid_requests, start_squid
from .system import Site, System
from .trees import Tree
from .workspace import Workspace

REPOSITORY_NAME = "bench.example.org"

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

# The values of the distributed default.conf, but for the longer timeout: 5 s fails jobs in a storm.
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


def create_repository(tree: Tree, directory: Path) -> None:
    storage, manifest = directory / "storage", directory / "manifest"
    markers, union, empty = (directory / name for name in ("markers", "union", "empty"))
    temporary = storage / "data" / "txn"
    for path in (union, empty, temporary, *(storage / "data" / f"{i:02x}" for i in range(256))):
        path.mkdir(parents=True)
    for release in tree.releases:
        (markers / release).mkdir(parents=True)
        (markers / release / ".cvmfscatalog").touch()
    create_keys(directory)
    common: Command = ["-t", temporary, "-r", f"local,{temporary},{storage}"]
    reflog: Command = ["-n", REPOSITORY_NAME, "-R", directory / "reflog.chksum"]
    sign: Command = ["cvmfs_swissknife", "sign", "-m", manifest, "-u", f"file://{storage}",
                     "-c", directory / "repository.crt", "-k", directory / "repository.key",
                     *common, *reflog]
    run_checked(["cvmfs_swissknife", "create", "-o", manifest, *common, *reflog])
    root_catalog_hash = manifest.read_text().splitlines()[0].removeprefix("C")
    run_checked(sign)
    run_checked(["unshare", "--mount", "sh", "-c", SYNC_SCRIPT, "sh", markers, tree.directory,
                 union, REPOSITORY_NAME, "cvmfs_swissknife", "sync", "-f", "overlayfs",
                 "-u", union, "-s", union, "-c", empty, "-b", root_catalog_hash, "-o", manifest,
                 "-w", f"file://{storage}", "-K", directory / "master.pub", "-N", REPOSITORY_NAME,
                 "-i", "-p", "-l", str(4 << 20), "-a", str(8 << 20), "-h", str(16 << 20), *common])
    run_checked(sign)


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
