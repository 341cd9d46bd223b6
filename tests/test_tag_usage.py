"""The bytes that `zenith gc --dry-run` attributes to each tag."""

import json
import random

import pytest

MIB = 1 << 20


def run_gc(cluster, *options):
    return json.loads(cluster.run_publisher_command("gc", "--json", *options).stdout)


def test_exclusive_bytes_are_what_removing_the_tag_frees(cluster):
    generator = random.Random(1)
    cluster.start_origin()
    cluster.publish({"file": generator.randbytes(MIB)}, "kept")
    cluster.publish({"file": generator.randbytes(MIB)}, "shared")
    cluster.publish({"file": generator.randbytes(2 * MIB)}, "nightly", "--tag=a")
    cluster.publish({"file": generator.randbytes(4 * MIB)}, "nightly", "--tag=b", "--tag=c")
    cluster.run_publisher_command("publish", "--remove=nightly", "--remove=shared", "--tag=d")
    usages = run_gc(cluster, "--dry-run")["tagged_revisions"]
    assert [usage["tags"] for usage in usages] == [["a"], ["b", "c"], ["d"]]
    assert [usage["retained_bytes"] // MIB for usage in usages] == [3, 5, 0]
    assert [usage["exclusive_bytes"] // MIB for usage in usages] == [2, 4, 0]
    assert "MiB  b, c\n" in cluster.run_publisher_command("gc", "--dry-run").stdout

    run_gc(cluster, "--keep=0", "--grace=0")
    cluster.run_publisher_command("tag", "--delete", "a")
    removed_bytes = run_gc(cluster, "--keep=0", "--grace=0")["removed_bytes"]
    assert removed_bytes == pytest.approx(usages[0]["exclusive_bytes"], rel=0.01)
