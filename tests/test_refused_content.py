"""The content of a publish that was never committed does not reach the replicas."""

import random
import shutil

import pytest

from harness import wait_until, write_tree
from harness.fault_relay import COMMIT_REQUEST_TYPE
from harness.repositories import wait_until_ready
from harness.stored_copies import list_copies
from test_purge_overlap import run_around

SECRET = random.Random(0).randbytes(40).hex()
TOOLS = {f"bin/tool{seed}": random.Random(seed).randbytes(6000).hex() for seed in range(1, 21)}


def restart_origin(cluster, keeps_index=True):
    cluster.origin.stop()
    if not keeps_index:
        shutil.rmtree(cluster.origin.directory / "state/index")
    cluster.origin.start()
    wait_until_ready(cluster.origin)


@pytest.mark.parametrize("restarts_origin", [False, True])
def test_repeated_publish_does_not_serve_the_excluded_file(cluster, tmp_path, restarts_origin):
    cluster.start_origin(replica_count=1)
    source = write_tree(tmp_path / "source", {**TOOLS, "etc/deploy.env": SECRET})

    def take_tag(forward):
        cluster.run_publisher_command("tag", "v1")
        return forward()

    # A tag that exists at the start would be refused before the upload.
    result = run_around(cluster, COMMIT_REQUEST_TYPE, take_tag, "publish", source, "--path=app",
                        "--tag=v1", expected_exit_code=4)
    assert '"v1"' in result.stderr
    # A search can miss an object that the origin moves out of its staging directory meanwhile.
    wait_until(lambda: list_copies(cluster.origin.directory, SECRET.encode()), "the uploaded file")
    if restarts_origin:
        restart_origin(cluster)
    cluster.publish(source, "app", "--exclude", "deploy.env")
    assert list_copies(cluster.replicas[0].directory, SECRET.encode()) == []


@pytest.mark.parametrize("index_state", ["current", "reopened", "rebuilt"])
def test_committed_content_is_reused(cluster, index_state):
    cluster.start_origin()
    cluster.publish(TOOLS, "app/v1")
    if index_state != "current":
        restart_origin(cluster, keeps_index=index_state == "reopened")
    assert cluster.publish({**TOOLS, "VERSION": "2"}, "app/v2")["new_bytes"] == 1
