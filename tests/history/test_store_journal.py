"""An audit gives the same result however late it runs."""

import subprocess
import sys
from pathlib import Path

import pytest

from harness import Server, wait_until

from .events import get_time
from .host_faults import build_preload_library
from .repository import Repository
from .signed_format import parse_manifest
from .store_journal import JournaledRepository

SERVER_GRACE_S = 1


def start_journaled_replica(cluster, grace_s):
    """Returns the replica and its repository, whose audits require a grace period of `grace_s`."""
    replica = Server("replica", cluster.directory / "replica0", [
        "--trust", cluster.trust_key, "--upstream", cluster.origin.url, "--sync-interval", "1s",
        "--gc-interval", "1s", "--gc-grace", f"{SERVER_GRACE_S}s"])
    repository = JournaledRepository(replica.directory, cluster.directory / "journal", grace_s)
    repository.extend_environment(
        build_preload_library("store_journal.c", cluster.directory), replica.environment)
    cluster.replicas.append(replica)
    return replica.start(), repository


def fetch_manifest(server):
    """Returns the manifest, and the times of the request and the reply."""
    start = get_time()
    return parse_manifest(server.fetch("manifest")), start, get_time()


@pytest.mark.parametrize("required_grace_s", [SERVER_GRACE_S, 3600])
def test_collected_object_is_missing_only_if_it_was_removed_within_the_grace_period(
        cluster, required_grace_s):
    cluster.start_origin()
    replica, repository = start_journaled_replica(cluster, required_grace_s)
    cluster.publish({"file": "first"}, "/app")
    manifest, start, end = fetch_manifest(replica)
    cluster.publish({"file": "second"}, "/app")
    index_hash = manifest.get_reference("revision-index").hash
    wait_until(lambda: index_hash in Repository(replica.directory).list_missing_objects(manifest))

    missing = repository.audit_objects(manifest, set(), start, end)
    assert index_hash in missing if required_grace_s > SERVER_GRACE_S else missing == []
    assert any(data.startswith(manifest.signed_bytes) for data in repository.list_manifests())


def test_object_that_arrived_after_the_manifest_was_served_is_missing(cluster):
    cluster.start_origin()
    replica, repository = start_journaled_replica(cluster, SERVER_GRACE_S)
    replica.wait_for_revision(0)
    replica.stop()
    revision = cluster.publish({"file": "first"}, "/app")["revision"]
    # The origin's reply stands for that of a replica that serves the manifest before it syncs.
    manifest, start, end = fetch_manifest(cluster.origin)
    replica.start().wait_for_revision(revision)

    assert Repository(replica.directory).list_missing_objects(manifest) == []
    missing = repository.audit_objects(manifest, set(), start, end)
    assert manifest.get_reference("root").hash in missing
    manifest, start, end = fetch_manifest(replica)
    assert repository.audit_objects(manifest, set(), start, end) == []


@pytest.mark.parametrize("damage", [Path.unlink, lambda path: path.write_bytes(b"damaged")],
                         ids=["removed", "overwritten"])
def test_journal_copy_does_not_hide_a_damaged_object(cluster, damage):
    cluster.start_origin()
    replica, repository = start_journaled_replica(cluster, SERVER_GRACE_S)
    cluster.publish({"file": "first"}, "/app")
    manifest, start, end = fetch_manifest(replica)
    replica.stop()
    root_hash = manifest.get_reference("root").hash
    damage(Path(repository.get_object_path(root_hash)))
    assert repository.audit_objects(manifest, set(), start, end) == [root_hash]


def test_manifest_whose_rename_failed_is_not_stored(tmp_path):
    repository = JournaledRepository(tmp_path / "absent", tmp_path / "journal", SERVER_GRACE_S)
    environment = {}
    repository.extend_environment(build_preload_library("store_journal.c", tmp_path), environment)
    (tmp_path / "staged").write_text("manifest")
    program = "import os; os.rename('staged', 'absent/manifest')"
    result = subprocess.run([sys.executable, "-c", program], cwd=tmp_path, env=environment,
                            capture_output=True)
    assert b"FileNotFoundError" in result.stderr
    assert repository.list_manifests() == []
