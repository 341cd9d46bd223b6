"""Measures a replica's first sync over a WAN, and then the confirmation of small publishes."""

import argparse
import shutil
import time
from pathlib import Path

from . import cvmfs, trees, workspace
from .network import PROXY_WAN_ADDRESS as ORIGIN_ADDRESS
from .network import SERVER_ADDRESS as REPLICA_ADDRESS
from .network import Link, Network
from .processes import ProcessGroup, run_checked, wait_until
from .publishing import Repository, get_directory_bytes, measure_one_file, print_measurement
from .trees import Tree
from .workspace import Workspace


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("tree", choices=("corpus", "generated"))
    parser.add_argument("--binary", type=Path, default=workspace.BUILD_DIRECTORY / "zenith")
    parser.add_argument("--cvmfs", action="store_true", help="also replicate with CernVM-FS")
    parser.add_argument("--wan-rtt-ms", type=float, default=100)
    parser.add_argument("--wan-mbit", type=float, default=1000)
    parser.add_argument("--parallel-requests", type=int, action="append", metavar="COUNT",
                        help="values to alternate between (default: the replica's own)")
    parser.add_argument("--repeats", type=int, default=1)
    parser.set_defaults(publish_option=[])
    trees.add_arguments(parser)
    workspace.add_arguments(parser)


def print_sync(system: str, seconds: float, stored_bytes: int, link: Link,
               **details: float) -> None:
    link_share = stored_bytes * 8 / 1e6 / seconds / link.mbit_per_s
    print_measurement(system, "first sync", {"seconds": seconds, "stored_bytes": stored_bytes,
                                             "link_share": link_share, **details})


def measure_zenith(paths: Workspace, group: ProcessGroup, network: Network, link: Link, tree: Tree,
                   arguments: argparse.Namespace) -> None:
    repository = Repository(paths, group, arguments, f"{ORIGIN_ADDRESS}:8001")
    repository.publish_source(tree.directory, "/")
    directory = paths.make_directory("replica")
    command = network.servers.wrap_command([
        repository.binary, "replica", directory, "--listen", f"{REPLICA_ADDRESS}:8000",
        "--trust", repository.directory / "keys/root.pub", "--upstream", repository.url])
    for index, count in enumerate((arguments.parallel_requests or [0]) * arguments.repeats):
        shutil.rmtree(directory)
        role, start = f"replica-{index}", time.monotonic()
        options = [f"--parallel-requests={count}"] if count else []
        replica = group.start_server(role, [*command, *options])
        wait_until((directory / "manifest").exists, "the first sync", 3600)
        print_sync("zenith", time.monotonic() - start, get_directory_bytes(directory / "objects"),
                   link, parallel_requests=count, cpu_s=group.get_cpu_seconds()[role],
                   memory_mb=group.get_peak_memory_bytes()[role] / 2**20)
        replica.terminate()
        replica.wait()

    repository.origin.terminate()
    repository.origin.wait()
    (group.log_directory / "origin.log").unlink()
    group.start_server("replica", command)
    group.start_server("origin", [*repository.origin_command, "--replica",
                                  f"http://{REPLICA_ADDRESS}:8000"], "recovered at")
    for path in ("/", f"/{tree.releases[0]}/lib"):
        measure_one_file(paths, repository, path)
    shutil.rmtree(directory)


def measure_peer(paths: Workspace, group: ProcessGroup, network: Network, link: Link,
                 tree: Tree) -> None:
    """Runs what `cvmfs_server snapshot` runs, with its defaults."""
    source = paths.get_cached(f"repositories/{tree.name}-cvmfs",
                              lambda path: cvmfs.create_repository(tree, path))
    (source / "storage/.cvmfs_master_replica").touch()
    directory = paths.make_directory("cvmfs")
    for name in ("txn", *(f"{index:02x}" for index in range(256))):
        (directory / "storage/data" / name).mkdir(parents=True)
    (directory / "nginx.conf").write_text(cvmfs.NGINX_CONFIGURATION.format(
        directory=directory, address=ORIGIN_ADDRESS, storage=source / "storage"))
    group.start_server("nginx", ["nginx", "-e", "stderr", "-c", directory / "nginx.conf"],
                       "getrlimit")
    temporary, start = directory / "storage/data/txn", time.monotonic()
    run_checked(network.servers.wrap_command([
        "cvmfs_swissknife", "pull", "-m", cvmfs.REPOSITORY_NAME, "-k", source / "master.pub",
        "-u", f"http://{ORIGIN_ADDRESS}:8000", "-w", f"file://{directory / 'storage'}",
        "-r", f"local,{temporary},{directory / 'storage'}", "-x", temporary,
        "-n", "16", "-t", "10", "-a", "3", "-i", "-R", directory / "reflog.chksum"]))
    print_sync("cvmfs", time.monotonic() - start, get_directory_bytes(directory / "storage"), link)


def run_command(arguments: argparse.Namespace) -> None:
    paths = workspace.isolate_run(arguments)
    is_corpus = arguments.tree == "corpus"
    tree = trees.open_corpus(paths) if is_corpus else trees.open_generated_tree(paths, arguments)
    link = Link(arguments.wan_rtt_ms, arguments.wan_mbit)
    with ProcessGroup(paths.log_directory) as group:
        network = Network(group, paths.tool, link, None)
        if arguments.cvmfs:
            measure_peer(paths, group, network, link, tree)
        if arguments.repeats > 0:
            measure_zenith(paths, group, network, link, tree, arguments)
