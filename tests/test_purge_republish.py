"""A publish of a purged file breaks no older tree, and leaves nothing if it is refused."""

import contextlib
import io
import os
import random
import tarfile

import pytest

from harness import write_tree
from harness.browsing import run_reader_command
from harness.fault_relay import QUERY_REQUEST_TYPE, FaultRelay
from harness.stored_copies import list_copies
from harness.transactions import EXIT_CONFLICT
from test_purge import collect_garbage, purge
from test_purge_attributes import NAME, TOKENS, source  # noqa: F401 (fixture)
from test_purge_overlap import run_around

BEGIN_REQUEST_TYPE = 1


def check_mount_after_second_publish(cluster, source, kind, is_purged_again):  # noqa: F811
    generator = random.Random(4)
    files = {f"data/file0-{index}": generator.randbytes(100) for index in range(8)}
    if kind == "pack":
        source = cluster.directory / "plain"  # noqa: F811
        files["data/file0"] = generator.randbytes(500_000)
    write_tree(source, files)
    files.pop("data/file0", None)
    if kind == "catalog":
        cluster.publish(source, "app", "--exclude=file0")
    cluster.publish(source, "app", "--tag=production")
    mount = cluster.start_mount("--no-prefetch", "--tag=production")
    purge(cluster, "app/data/file0", "--timeout=2m")
    cluster.publish(source, "nightly")
    cluster.run_publisher_command("rm", "nightly")
    if is_purged_again:
        cluster.run_publisher_command("gc", "--keep=0")
        purge(cluster, "--content", source / "data/file0", "--timeout=2m")
    collect_garbage(cluster, "--keep=0")
    assert {name: (mount.path / "app" / name).read_bytes() for name in files} == files


@pytest.mark.parametrize("kind, is_purged_again",
                         [("pack", False), ("pack", True), ("catalog", True)])
def test_mount_on_a_tag_outlasts_a_second_publish_of_a_purged_object(
        running_cluster, source, kind, is_purged_again):  # noqa: F811
    check_mount_after_second_publish(running_cluster, source, kind, is_purged_again)


def test_false_404_hides_no_attribute_of_a_file_that_is_published_again(
        cluster, source):  # noqa: F811
    origin = cluster.start_origin()
    cluster.publish(source, "app", "--exclude=file0")
    cluster.publish(source, "app")
    purge(cluster, "app/data/file0", "--timeout=2m")
    cluster.publish(source, "nightly")
    [(catalog_path, _)] = list_copies(origin.directory, TOKENS[0])
    with FaultRelay(origin.port) as relay:
        relay.rewrite = lambda path, status, body: (
            404 if path.endswith(catalog_path.name) else status, body)
        mount = cluster.start_mount("--no-prefetch", sources=[relay])
        names = None
        with contextlib.suppress(OSError):
            names = os.listxattr(mount.path / "nightly/data/file0")
        assert names is None or NAME in names


def run_around_purge(cluster, request_type, *arguments, **options):
    def purge_after_reply(forward):
        response = forward()
        purge(cluster, "app/data/file0", "--timeout=2m")
        return response

    run_around(cluster, request_type, purge_after_reply, "publish", *arguments, **options)


def test_overlapping_publish_stores_no_purged_attribute(cluster, source):  # noqa: F811
    cluster.start_origin()
    cluster.publish(source, "app")
    write_tree(source, {"data/file0-new": "new"})
    run_around_purge(cluster, QUERY_REQUEST_TYPE, source, "--path=next",
                     expected_exit_code=EXIT_CONFLICT)
    assert list_copies(cluster.origin.directory, TOKENS[0]) == []


def test_overlay_beside_a_purged_file_outlasts_the_purge(cluster, source):  # noqa: F811
    cluster.start_origin()
    cluster.publish(source, "app")
    archive = io.BytesIO()
    with tarfile.open(fileobj=archive, mode="w") as writer:
        member = tarfile.TarInfo("data/file0-new")
        member.size = 3
        writer.addfile(member, io.BytesIO(b"new"))
    run_around_purge(cluster, BEGIN_REQUEST_TYPE, "-", "--path=app", "--overlay",
                     input=archive.getvalue(), text=False)
    assert run_reader_command(cluster, "cat", "app/data/file0-new").stdout == "new"
