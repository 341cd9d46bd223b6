"""Shared functions of the scenarios for import-cvmfs, publish and transaction.
The generator of CernVM-FS repositories is the project's tests/harness/cvmfs_repository.py."""
import http.server
import json
import os
import subprocess
import sys
import threading
from pathlib import Path

from cluster_harness import ZENITH, Mount, Server, run_zenith, wait_until
from harness.cvmfs_repository import CvmfsRepository
from image_builder import Layout

IS_CONTROL = sys.argv[1:] == ["control"]


def start_servers(cluster, replica_count=0, format_version=None):
    """Start the servers, and keep all state and temporary files of later commands below
    cluster.root."""
    for name in ("TMPDIR", "XDG_STATE_HOME", "HOME"):
        (cluster.root / name).mkdir(mode=0o755)
        os.environ[name] = str(cluster.root / name)
    for name in ("http_proxy", "https_proxy", "all_proxy", "no_proxy"):
        os.environ.pop(name, None)
        os.environ.pop(name.upper(), None)
    if format_version is None:
        return cluster.start_servers(replica_count, lifetime="2s")
    assert replica_count == 0, f"format_version needs replica_count 0, got {replica_count}"
    cluster.origin = Server(cluster, "origin", "origin", ["--key", cluster.keys / "signing.key"])
    run_zenith(
        "init",
        cluster.origin.directory,
        "--name",
        "test",
        "--keys",
        cluster.keys,
        "--format-version",
        format_version,
        check=True,
    )
    assert wait_until(cluster.origin.start().is_healthy), "the origin did not become ready"


def create_cvmfs_repository(cluster):
    return CvmfsRepository(cluster.root / "master.pub")


def get_catalog_path(catalog_hash):
    return f"data/{catalog_hash[:2]}/{catalog_hash[2:]}C"


def write_files(directory, files):
    for name, content in files.items():
        (directory / name).parent.mkdir(parents=True, exist_ok=True)
        (directory / name).write_bytes(content if isinstance(content, bytes) else content.encode())
    return directory


def run_change(cluster, subcommand, *arguments):
    return run_zenith(
        subcommand, cluster.origin.url, *cluster.publisher_key, *arguments, stdin=subprocess.DEVNULL
    )


def require_change(cluster, subcommand, *arguments):
    result = run_change(cluster, subcommand, *arguments)
    assert (
        result.returncode == 0
    ), f"zenith {subcommand} exited with {result.returncode}: {result.stderr}"
    return result


def list_import_arguments(repository, *options):
    return [
        repository.url,
        "--cvmfs-key",
        repository.key_path,
        "--threads",
        "2",
        "--connections",
        "8",
        "-q",
        *options,
    ]


def run_import(cluster, repository, *options):
    return run_change(cluster, "import-cvmfs", *list_import_arguments(repository, *options))


def require_import(cluster, repository, *options):
    return require_change(cluster, "import-cvmfs", *list_import_arguments(repository, *options))


def start_import(cluster, repository, *options):
    """Start an import whose output goes to import.log in cluster.root."""
    command = [
        ZENITH,
        "import-cvmfs",
        cluster.origin.url,
        *cluster.publisher_key,
        *list_import_arguments(repository, *options),
    ]
    with open(cluster.root / "import.log", "a") as log:
        return subprocess.Popen(list(map(str, command)), stdout=log, stderr=log)


def print_result(label, result):
    print(
        f"{label}: exit code {result.returncode}: {(result.stdout + result.stderr).strip()[-500:]}"
    )


def list_tags(cluster):
    result = run_zenith(
        "tag", cluster.origin.url, "--trust", cluster.keys / "root.pub", "--json", check=True
    )
    return {tag["name"]: tag["revision"] for tag in json.loads(result.stdout)}


def read_tagged_file(cluster, tag, path):
    """Return the content of path in the revision of tag, or None."""
    result = run_zenith(
        "cat", cluster.origin.url, path, "--tag", tag, "--trust", cluster.keys / "root.pub"
    )
    return result.stdout if result.returncode == 0 else None


def start_mount(cluster, name="mnt", options=()):
    return Mount(cluster, name, [cluster.origin.url], options).start()


def list_user_attributes(path):
    names = os.listxattr(path, follow_symlinks=False)
    return {
        name: os.getxattr(path, name, follow_symlinks=False)
        for name in names
        if name.startswith("user.")
    }


class Registry(http.server.ThreadingHTTPServer):
    """A read-only registry on loopback. self.tags maps a tag to a descriptor of self.layout.
    self.before_first_blob runs once, when the next blob is requested. Call start_servers first."""

    def __init__(self, cluster):
        super().__init__(("127.0.0.1", 0), RegistryHandler)
        self.layout, self.tags = Layout(cluster.root / "registry"), {}
        self.before_first_blob = None
        self.host = f"127.0.0.1:{self.server_port}"
        self.configuration_directory = Path(os.environ["HOME"]) / ".config/containers"
        write_files(
            self.configuration_directory,
            {"registries.conf": f'[[registry]]\nlocation = "{self.host}"\ninsecure = true\n'},
        )
        threading.Thread(target=self.serve_forever, daemon=True).start()

    def push_image(self, tag, files):
        architecture = {"x86_64": "amd64", "aarch64": "arm64"}[os.uname().machine]
        entries = {name: (0o644, content.encode()) for name, content in files.items()}
        self.tags[tag] = self.layout.add_image(entries, f"linux/{architecture}")
        return f"docker://{self.host}/app:{tag}"


class RegistryHandler(http.server.BaseHTTPRequestHandler):
    def do_GET(self):
        if "/blobs/" in self.path and (callback := self.server.before_first_blob):
            self.server.before_first_blob = None
            callback()
        name = self.path.rpartition("/")[2]
        path = self.server.layout.directory / self.server.layout.get_blob_path(
            self.server.tags.get(name, {"digest": name})
        )
        if name and not path.is_file():
            return self.send_error(404)
        body = path.read_bytes() if name else b"{}"
        self.send_response(200)
        if "/manifests/" in self.path:
            manifest = json.loads(body)
            kind = "index" if "manifests" in manifest else "manifest"
            default_type = f"application/vnd.oci.image.{kind}.v1+json"
            self.send_header("Content-Type", manifest.get("mediaType", default_type))
        self.send_header("Content-Length", len(body))
        self.end_headers()
        self.wfile.write(body)

    def log_message(self, *arguments):
        pass
