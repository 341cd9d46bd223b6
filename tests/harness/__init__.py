"""Helpers for tests that drive real zenith processes."""

from harness.cluster import Cluster, Mount, Server
from harness.processes import ZENITH_BINARY, find_free_port, run_zenith, wait_until
from harness.trees import describe_tree, write_tree

__all__ = [
    "Cluster",
    "Mount",
    "Server",
    "ZENITH_BINARY",
    "describe_tree",
    "find_free_port",
    "run_zenith",
    "wait_until",
    "write_tree",
]
