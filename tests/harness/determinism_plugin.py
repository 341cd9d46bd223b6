"""A pytest plugin that seeds each test, and isolates or injects scheduling delays."""

import os
import random
import subprocess
import tempfile

import pytest

from harness.cluster import Server
from harness.stall_injector import StallInjector


def pytest_addoption(parser):
    parser.addoption("--inject-stalls", action="store_true",
                     help="pause random servers of each test that is not marked real_time")
    parser.addoption("--exclusive", action="store_true",
                     help="give each xdist worker its own CPUs and, as root, a tmpfs")


def pytest_configure(config):
    worker = getattr(config, "workerinput", None)
    if worker is None or not config.getoption("exclusive"):
        return
    cpus = sorted(os.sched_getaffinity(0))
    index, count = int(worker["workerid"].removeprefix("gw")), worker["workercount"]
    os.sched_setaffinity(0, cpus[index * len(cpus) // count:(index + 1) * len(cpus) // count])


@pytest.fixture(scope="session", autouse=True)
def mount_exclusive_tmpfs(request, tmp_path_factory):
    """The mount ends with the mount namespace that scripts/test-cluster gives this worker."""
    if request.config.getoption("exclusive") and os.geteuid() == 0:
        subprocess.check_call(["mount", "-t", "tmpfs", "-o", "mode=0700", "tmpfs",
                               tmp_path_factory.getbasetemp()])


def pytest_exception_interact(node):
    """Saves a failed test's logs and histories from the tmpfs."""
    directory = getattr(node, "funcargs", {}).get("tmp_path")
    if directory and node.config.getoption("exclusive"):
        copy_directory = tempfile.mkdtemp(prefix=f"{directory.name}-")
        subprocess.call(["find", ".", "-xdev", "-regex", r".*\.\(log\|jsonl\)", "-exec", "cp",
                         "--parents", "-t", copy_directory, "{}", "+"], cwd=directory)


def pytest_collectstart(collector):
    """Seeds the constants of each module."""
    random.seed(collector.nodeid)


@pytest.hookimpl(tryfirst=True)
def pytest_runtest_setup(item):
    random.seed(item.nodeid)


@pytest.fixture(autouse=True)
def inject_stalls(request):
    if request.config.getoption("inject_stalls"):
        if not request.node.get_closest_marker("real_time"):
            Server.stall_injector = StallInjector(request.node.nodeid)
    yield
    if injector := Server.stall_injector:
        Server.stall_injector = None
        injector.close()
