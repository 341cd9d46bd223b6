"""Hung disks and changes of address, which host_faults.c applies inside a process."""

import contextlib
import os
import struct
from pathlib import Path
from typing import Iterator, Union

from . import commands
from .relay import LOOPBACK_HOSTS, Relay
from .relay_process import Link

PORT_COUNT = 1 << 16


def build_preload_library(source_name: str, output_directory: Path) -> Path:
    library = (output_directory / source_name).with_suffix(".so")
    commands.require_success(commands.run_command(
        ["cc", "-O2", "-shared", "-fPIC", "-o", str(library),
         str(Path(__file__).with_name(source_name))]))
    return library


def add_preload_library(library: Path, environment: dict[str, str]) -> None:
    environment.update(
        LD_PRELOAD=f"{environment.get('LD_PRELOAD', '')} {library}".strip(),
        ASAN_OPTIONS=os.environ.get("ASAN_OPTIONS", "") + ":verify_asan_link_order=0")


def _write_in_place(path: Path, offset: int, content: bytes) -> None:
    with path.open("r+b", buffering=0) as file:
        os.pwrite(file.fileno(), content, offset)


class HostFaults:
    """The library and its control files, in `directory`."""

    def __init__(self, directory: Path) -> None:
        self._directory = directory
        self._library = build_preload_library("host_faults.c", directory)
        self._address_path = directory / "addresses"
        self._address_path.write_bytes(bytes(PORT_COUNT))

    def extend_environment(self, node_name: str, environment: dict[str, str]) -> None:
        """Makes the faults apply to the process that is started with `environment`."""
        self._get_device_path(node_name).write_bytes(bytes(8))
        add_preload_library(self._library, environment)
        environment.update(HISTORY_HUNG_DEVICE_FILE=str(self._get_device_path(node_name)),
                           HISTORY_ADDRESS_FILE=str(self._address_path))

    @contextlib.contextmanager
    def hang_disk(self, node_name: str, directory: Path) -> Iterator[None]:
        """Blocks the node's file I/O on the filesystem of `directory`."""
        path = self._get_device_path(node_name)
        _write_in_place(path, 0, struct.pack("Q", directory.stat().st_dev))
        try:
            yield
        finally:
            _write_in_place(path, 0, bytes(8))

    def change_address(self, link: Union[Link, Relay]) -> None:
        """Moves a link that has a host name to its other address. The old one stops working."""
        index = 1 - LOOPBACK_HOSTS.index(link.current_address)
        link.set_address(LOOPBACK_HOSTS[index])
        _write_in_place(self._address_path, link.server_port, bytes([index]))

    def _get_device_path(self, node_name: str) -> Path:
        return self._directory / f"{node_name}.hung-device"
