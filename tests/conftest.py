import shutil
from pathlib import Path

import pytest

from harness import Cluster
from harness.worker_node import start_worker_node  # noqa: F401 (a fixture)

HAS_FAILED = pytest.StashKey[bool]()


def pytest_collection_modifyitems(items):
    """Starts the longest test first, so that it overlaps the others."""
    items.sort(key=lambda item: item.path.name != "test_faults.py")


@pytest.hookimpl(hookwrapper=True)
def pytest_runtest_makereport(item):
    """Empties the tmp_path of a test that has passed. All of them would take over 10 GB."""
    report = (yield).get_result()
    item.stash[HAS_FAILED] = item.stash.get(HAS_FAILED, False) or report.failed
    directory = (item.funcargs or {}).get("tmp_path")
    if report.when != "teardown" or item.stash[HAS_FAILED] or directory is None:
        return
    if f" {directory}" not in Path("/proc/self/mountinfo").read_text(errors="replace"):
        shutil.rmtree(directory, ignore_errors=True)
        directory.mkdir(exist_ok=True)  # No later test gets the same path.


@pytest.fixture
def cluster(tmp_path):
    """A new repository with no node started."""
    created = Cluster(tmp_path / "cluster")
    yield created
    created.close()


@pytest.fixture
def running_cluster(cluster):
    """An origin, one replica that confirms publishes, and one proxy."""
    cluster.start_origin(replica_count=1)
    cluster.replicas[0].wait_for_revision(0)
    cluster.start_proxy()
    return cluster
