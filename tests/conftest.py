import os
import shutil
from pathlib import Path

import pytest

from harness import Cluster
from harness.processes import PROJECT_ROOT
from harness.revision_witnesses import remove_revision_witnesses_on_exit
from harness.worker_node import start_worker_node  # noqa: F401 (a fixture)

pytest_plugins = ["harness.determinism_plugin", "harness.scheduling_plugin"]

HAS_FAILED = pytest.StashKey[bool]()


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


@pytest.fixture(autouse=True)
def isolate_mount_state(tmp_path_factory, monkeypatch):
    """Keeps the revisions that mounts record outside their caches out of /var/lib."""
    monkeypatch.setenv("XDG_STATE_HOME", str(tmp_path_factory.mktemp("state")))


@pytest.fixture(autouse=True, scope="module")
def remove_witnesses_of_module():
    with remove_revision_witnesses_on_exit():
        yield


@pytest.fixture(autouse=True)
def remove_witnesses_of_test():
    with remove_revision_witnesses_on_exit():
        yield


@pytest.fixture
def cluster(tmp_path, request):
    """A new repository with no node started. For a test with old_binary, it has format 1."""
    options = ["--format-version=1"] if "old_binary" in request.fixturenames else []
    created = Cluster(tmp_path / "cluster", *options)
    yield created
    created.close()


@pytest.fixture
def running_cluster(cluster):
    """An origin, one replica that confirms publishes, and one proxy."""
    cluster.start_origin(replica_count=1)
    cluster.replicas[0].wait_for_revision(0)
    cluster.start_proxy()
    return cluster


def get_downloaded_directory(name):
    directory = PROJECT_ROOT / "build" / name
    assert (directory / ".installed").exists(), f"run scripts/download-test-programs {name}"
    return directory


@pytest.fixture
def htcondor_root():
    if os.geteuid() != 0:
        pytest.skip("needs root")
    return get_downloaded_directory("htcondor")


@pytest.fixture
def apptainer():
    if not shutil.which("micromamba"):
        pytest.skip("installing Apptainer needs micromamba")
    return get_downloaded_directory("apptainer")


@pytest.fixture(params=["0.1.0", "0.2.0", "0.3.0", "0.4.0", "0.5.0"])
def old_binary(request):
    """The program of each earlier release."""
    path = PROJECT_ROOT / "build/old-versions" / request.param / "zenith"
    if path.with_name("commit-is-absent").exists():
        pytest.skip("the git history lacks the earlier release")
    if not path.exists():
        pytest.skip("needs scripts/build-old-versions")
    return path
