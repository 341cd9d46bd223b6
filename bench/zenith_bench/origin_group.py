"""An origin, a standby and three replicas, each on its own side of limited links."""

import argparse
import json
import os
import shutil
import signal
from pathlib import Path
from typing import Any

from .network import Link, Namespace, connect_namespaces, create_namespace
from .processes import BenchmarkError, Command, ProcessGroup, run_checked, wait_until
from .workspace import Workspace

ORIGINS = ("origin-0", "origin-1")
REPLICAS = ("replica-0", "replica-1", "replica-2")
PUBLISHER = "publisher"
# From the range that RFC 5737 reserves for documentation. The namespaces have no other routes.
ADDRESSES = {name: f"192.0.2.{index}"
             for index, name in enumerate((PUBLISHER, *ORIGINS, *REPLICAS), 1)}
TIMEOUT_S = 3600


def get_url(name: str) -> str:
    return f"http://{ADDRESSES[name]}:8000"


class OriginGroup:
    """The calling process is on the publishers' side. A name is also its process's role."""

    def __init__(self, paths: Workspace, group: ProcessGroup,
                 arguments: argparse.Namespace) -> None:
        self.group = group
        self.binary = paths.copy_binary(arguments.binary)
        self._directory = paths.make_directory("servers")
        self._second_directory: Path = (arguments.second_directory or self._directory).resolve()
        self.keys = self._directory / "keys"
        self._namespaces = {name: create_namespace(group, name) for name in (*ORIGINS, *REPLICAS)}
        self._namespaces[PUBLISHER] = Namespace(os.getpid())
        wan = Link(arguments.wan_rtt_ms, arguments.wan_mbit)
        lan = Link(arguments.lan_rtt_ms, arguments.lan_mbit)
        self._links = [(PUBLISHER, origin, lan) for origin in ORIGINS] + [
            (caller, replica, wan) for index, replica in enumerate(REPLICAS)
            for caller in (PUBLISHER, *ORIGINS, *REPLICAS[:index])]
        for index, (first, second, link) in enumerate(self._links):
            connect_namespaces(group, paths.tool, f"link{index}", link, *(
                (self._namespaces[name], ADDRESSES[name]) for name in (first, second)))
        run_checked([self.binary, "init", self.get_directory(ORIGINS[0]), "--name", "bench",
                     "--keys", self.keys])

    def get_directory(self, name: str) -> Path:
        is_moved = name in (ORIGINS[1], REPLICAS[2])
        return (self._second_directory if is_moved else self._directory) / name

    def start_server(self, name: str) -> None:
        options: Command = ["replica", "--upstream", get_url(ORIGINS[0])] if name in REPLICAS else [
            "origin", "--key", self.keys / "signing.key",
            *(f"--replica={get_url(replica)}" for replica in REPLICAS),
            *(["--standby"] if name == ORIGINS[1] else [])]
        (self.group.log_directory / f"{name}.log").unlink(missing_ok=True)
        self.group.start_server(name, self._namespaces[name].wrap_command([
            self.binary, *options, self.get_directory(name), "--listen", f"{ADDRESSES[name]}:8000",
            "--trust", self.keys / "root.pub"]))

    def kill_server(self, name: str, erases_disk: bool = False) -> None:
        wait_until(lambda: self.group.send_signal(name, signal.SIGKILL) == 0, f"{name} to exit")
        if erases_disk:
            shutil.rmtree(self.get_directory(name))

    def signal_links(self, name: str, signal_number: int) -> None:
        for index, link in enumerate(self._links):
            if name in link:
                self.group.send_signal(f"network-link{index}", signal_number)

    def fetch_text(self, name: str, path: str) -> str:
        return self._namespaces[name].fetch_text(f"{get_url(name)}/{path}")

    def get_status(self, name: str) -> dict[str, Any]:
        try:
            return dict(json.loads(self.fetch_text(name, "status")))
        except BenchmarkError:
            return {"role": "", "problem": "no answer", "voter": False}

    def get_metric(self, name: str, metric: str) -> float:
        samples = (line.split() for line in self.fetch_text(name, "metrics").splitlines())
        return sum(float(sample[1]) for sample in samples if sample[:1] == [metric])

    def wait_for_origin(self, name: str) -> None:
        wait_until(lambda: not self.get_status(name)["problem"], f"{name} to recover", TIMEOUT_S)

    def wait_for_standby(self, name: str) -> None:
        wait_until(lambda: "takes over once" in self.get_status(name)["problem"],
                   f"{name} to follow", TIMEOUT_S)

    def wait_for_voter(self, name: str) -> None:
        wait_until(lambda: bool(self.get_status(name)["voter"]), f"{name} to vote", TIMEOUT_S)

    def build_command(self, name: str, *arguments: str) -> Command:
        return [self.binary, name, ",".join(map(get_url, ORIGINS)), *arguments,
                "--key", self.keys / "publisher.key"]
