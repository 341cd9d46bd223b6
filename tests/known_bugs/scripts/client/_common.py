"""Common code of the scripts in this directory."""
import os
import sys

from cluster_harness import Mount, Server, run_zenith, wait_until

IS_CONTROL = sys.argv[1:] == ["control"]
MIB = 1 << 20
JOB_STRIDE_BYTES = MIB // 2
# Python code that reads a program of the release in argv[1], and then scattered pages of its
# library through a mapping.
JOB = f"""
import hashlib, mmap, sys, time
open(sys.argv[1] + "/bin/program").read()
time.sleep(0.5)
with open(sys.argv[1] + "/lib/library.so", "rb") as file:
    mapping = mmap.mmap(file.fileno(), 0, prot=mmap.PROT_READ)
offsets = range(0, len(mapping), {JOB_STRIDE_BYTES})
print(hashlib.md5(bytes(mapping[offset] for offset in offsets)).hexdigest())
"""


def start_origin(cluster, lifetime="60s"):
    """Start an origin without replicas, and keep the mounts' second records in the temporary
    directory."""
    os.environ["XDG_STATE_HOME"] = str(cluster.root / "state")
    cluster.start_servers(0, lifetime=lifetime)
    return cluster.origin


class Repository:
    """A further repository with its own keys and origin."""

    def __init__(self, cluster, name):
        self.cluster, self.keys = cluster, cluster.root / f"{name}.keys"
        self.origin = Server(cluster, "origin", name, ["--key", self.keys / "signing.key"])
        run_zenith("init", self.origin.directory, "--name", name, "--keys", self.keys, check=True)
        self.origin.start()
        assert wait_until(self.origin.is_healthy), f"origin {name} did not become healthy"

    def publish_tree(self, path, files):
        run_zenith(
            "publish",
            self.origin.url,
            self.cluster.write_tree(files),
            "--path",
            path,
            "--key",
            self.keys / "publisher.key",
            "--quiet",
            check=True,
        )


def create_mount(cluster, name, options=(), cache_directory=None, repository=None, urls=None):
    """Return a Mount that is not started. `repository` defaults to that of `cluster`."""
    repository = repository or cluster
    mount = Mount(cluster, name, urls or [repository.origin.url], options)
    mount.command[mount.command.index("--trust") + 1] = repository.keys / "root.pub"
    if cache_directory:
        mount.cache_directory = mount.command[mount.command.index("--cache") + 1] = cache_directory
    return mount


def publish_release(cluster, library, path="app/1.0"):
    """Publish a release for JOB whose library has the content `library`."""
    source = cluster.write_tree(
        {"bin/program": "#!/bin/sh\n", "lib/library.so": library}
        | create_random_files(100, 20_000, "lib/unused")
    )
    (source / "bin/program").chmod(0o755)
    return cluster.publish_directory(path, source)


def repack_release(cluster):
    """Run `zenith repack` on app/1.0 with JOB as its test."""
    mount = create_mount(cluster, "publisher").start()
    old_revision = cluster.origin.get_revision()
    run_zenith(
        "repack",
        cluster.origin.url,
        "app/1.0",
        *cluster.publisher_key,
        "--mount",
        mount.path,
        "--",
        sys.executable,
        "-c",
        JOB,
        mount.path / "app/1.0",
        check=True,
    )
    mount.stop()
    assert cluster.origin.get_revision() > old_revision, "the repack has changed nothing"


def create_random_files(file_count, file_size, prefix="file"):
    return {f"{prefix}{index:04}": os.urandom(file_size) for index in range(file_count)}


def list_unreadable_files(directory, files):
    """Return the names in `files` (name to content) whose read below `directory` fails or
    differs."""
    names = []
    for name, content in files.items():
        try:
            if (directory / name).read_bytes() != content:
                names.append(name)
        except OSError:
            names.append(name)
    return names


def get_cache_bytes(cache_directory):
    byte_count = 0
    for path in cache_directory.glob("data-*/*.cache-data"):
        try:
            byte_count += path.stat().st_size
        except FileNotFoundError:
            pass
    return byte_count
