import os
import subprocess

import pytest

from .relay import Relay


@pytest.fixture
def start_relay():
    """Returns a function that puts a relay in front of a server of the test harness."""
    relays = []

    def start(server):
        relays.append(Relay([], server.url, lambda: server.port))
        return relays[-1]

    yield start
    for relay in relays:
        relay.close()


@pytest.fixture
def mount_small_disk():
    """Returns a function that mounts a tmpfs of a given size on a directory, or resizes it."""
    if os.geteuid() != 0:
        pytest.skip("mounting a tmpfs needs root")
    directories = set()

    def mount(directory, size):
        directory.mkdir(parents=True, exist_ok=True)
        options = f"remount,size={size}" if directory in directories else f"size={size}"
        subprocess.run(["mount", "-t", "tmpfs", "-o", options, "tmpfs", directory], check=True)
        directories.add(directory)

    yield mount
    for directory in directories:
        subprocess.run(["umount", "--lazy", directory], check=True)
