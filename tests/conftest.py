import pytest

from harness import Cluster
from harness.worker_node import start_worker_node  # noqa: F401 (a fixture)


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
