"""The reader written from docs/format.md decodes what the product stores, and finds damage."""

import os
import random

import pytest

from harness import write_tree

from . import model, publisher
from .catalog_format import PAGED_FILE, FormatError
from .repository import Repository
from .scenario import MIB, list_missing_objects, list_object_paths, load_stored_manifest
from .signed_format import forge_manifest, parse_manifest, read_public_key, verify_manifest


def load_current_entry(directory, path):
    repository = Repository(directory)
    root = repository.load_root(load_stored_manifest(directory).get_reference("root"))
    return repository, repository.find_entry(root, path)


def test_decodes_a_sharded_tree(cluster, tmp_path):
    origin = cluster.start_origin()
    publisher.write_tree(tmp_path / "source", {}, model.build_tree(model.BULK_AREA, 7))
    cluster.publish(tmp_path / "source", "area")
    repository, area = load_current_entry(origin.directory, "area")
    assert len(repository.find_entry(area, "bulk").listing.shards) > 1
    assert (model.describe_collection(repository.describe_tree(area))
            == model.get_expected_result(model.BULK_AREA, 7, "tree", ""))


def test_decodes_extent_pages_and_zero_runs(cluster, tmp_path):
    origin = cluster.start_origin()
    content = random.Random(1).randbytes(20 * MIB) + bytes(5 * MIB) + b"end"
    source = write_tree(tmp_path / "source", {"file": content})
    os.utime(source / "file", ns=(0, -1_500_000_000))
    cluster.publish(source, "release")
    repository, file = load_current_entry(origin.directory, "release/file")
    assert (file.kind, file.mtime_ns) == (PAGED_FILE, -1_500_000_000)
    assert repository.read_file(file) == content


def test_replica_stores_exactly_what_its_manifest_reaches(cluster):
    cluster.start_origin()
    revisions = [cluster.publish({"file": str(index) * 999}, "release")["revision"]
                 for index in range(3)]
    replica = cluster.start_replica()
    replica.wait_for_revision(revisions[-1])
    replica.stop()
    manifest = load_stored_manifest(replica.directory)
    assert set(Repository(replica.directory).list_revisions(manifest)) >= set(revisions)
    assert list_missing_objects(replica.directory) == []
    for path in list_object_paths(replica.directory):
        hidden_path = path.rename(replica.directory / "hidden")
        assert list_missing_objects(replica.directory) == [path.parent.name + path.name]
        hidden_path.rename(path)


def test_verifies_the_genuine_manifest_and_rejects_forgeries(cluster):
    directory = cluster.directory / "origin"
    data, key = (directory / "manifest").read_bytes(), read_public_key(cluster.trust_key)
    load_object = Repository(directory).load_object
    verify_manifest(parse_manifest(data), key, load_object)
    for seed in range(8):
        with pytest.raises(FormatError):
            forged = forge_manifest(data, random.Random(seed))
            verify_manifest(parse_manifest(forged), key, load_object)
