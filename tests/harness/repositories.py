"""Inspects and damages the directories and servers of origins and replicas."""

import contextlib
import hashlib
import json
import random
import shutil
import socket
import subprocess
from pathlib import Path

import pytest

from harness.processes import run_zenith, wait_until


def generate_release(seed, size=100_000):
    """Returns the contents of a release that shares nothing with any other seed's."""
    return {"data": random.Random(seed).randbytes(size), "name": f"release {seed}"}


def list_objects(directory):
    return sorted(directory.glob("objects/*/*"))


def find_largest_object(server):
    return max(list_objects(server.directory), key=lambda file: file.stat().st_size)


def measure_stored_bytes(server):
    return sum(file.stat().st_size for file in list_objects(server.directory))


def get_status(server):
    return json.loads(server.fetch("status"))


def wait_for_problem(server, text):
    wait_until(lambda: text in get_status(server)["problem"], f"{text!r} at {server.url}")


def wait_until_ready(origin):
    wait_until(lambda: get_status(origin)["problem"] == "", "the origin's recovery")


def wait_for_voters(replicas):
    wait_until(lambda: all(get_status(replica)["voter"] for replica in replicas), "voters")


def check_directory(cluster, server, *options, **run_options):
    arguments = [server.directory, "--trust", cluster.trust_key, "--json", *options]
    return json.loads(run_zenith("check", *arguments, **run_options).stdout)


def list_root(cluster, server):
    return run_zenith("ls", server.url, "--trust", cluster.trust_key).stdout.split()


def destroy_disk(server):
    server.kill()
    shutil.rmtree(server.directory)


def copy_live_directory(source, destination, **options):
    """Copies a running server's directory, whose temporary files may vanish meanwhile."""
    def copy_file(source_file, destination_file):
        try:
            shutil.copy2(source_file, destination_file)
        except FileNotFoundError:
            pass

    return shutil.copytree(source, destination, copy_function=copy_file, **options)


def save_disk(server, name="backup"):
    """Copies the directory, and returns a function that kills the server and restores the copy."""
    backup = server.directory.with_suffix(f".{name}")
    copy_live_directory(server.directory, backup)

    def restore_disk():
        destroy_disk(server)
        shutil.copytree(backup, server.directory)

    return restore_disk


def take_snapshot(server):
    """Restarts the server on a copy of its directory, and keeps the original for roll_back_disk."""
    server.stop()
    snapshot = server.directory.rename(server.directory.with_suffix(".snapshot"))
    shutil.copytree(snapshot, server.directory)
    server.start()


def roll_back_disk(server):
    """Like the rollback of a block device, this leaves no sign in the directory."""
    destroy_disk(server)
    server.directory.with_suffix(".snapshot").rename(server.directory)


@contextlib.contextmanager
def mount_small_disk(directory, size):
    """Mounts a tmpfs of `size`, such as "4m", that starts with the content of `directory`."""
    directory.mkdir(exist_ok=True)
    content = directory.rename(directory.with_suffix(".content"))
    directory.mkdir()
    if subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={size}", "none", directory]).returncode:
        pytest.skip("mounting a tmpfs needs root")
    try:
        shutil.copytree(content, directory, dirs_exist_ok=True)
        yield directory
    finally:
        subprocess.run(["umount", "--lazy", directory])


def remove_witness(port_or_directory):
    """Removes the symlinks that a stopped replica leaves. With port 0, its directory names them."""
    digest = hashlib.sha256(f"{socket.gethostname()}:{port_or_directory}".encode()).hexdigest()
    for path in Path("/dev/shm").glob(f"zenith-epoch-{digest}*"):
        path.unlink(missing_ok=True)
