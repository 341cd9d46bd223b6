"""The harness removes the revision witnesses of a test's origins from /dev/shm."""

import contextlib
import os
import random
from pathlib import Path

from harness import Cluster, run_zenith
from harness.revision_witnesses import remove_revision_witnesses_on_exit


def list_witnesses(revision):
    paths = []
    for path in Path("/dev/shm").glob("zenith-revision-*"):
        with contextlib.suppress(OSError):  # Another test has removed it.
            paths += [path] * (os.readlink(path) == str(revision))
    return paths


def publish_unique_revision(cluster):
    """Returns a revision number that identifies the witness among those of other tests."""
    revision = random.SystemRandom().randrange(1 << 30, 1 << 40)
    run_zenith("origin", cluster.directory / "origin", "--key", cluster.keys / "signing.key",
               "--listen=127.0.0.1:0", f"--next-revision={revision}")
    cluster.start_origin()
    return cluster.publish({"file": "content"}, "app")["revision"]


def test_only_the_witnesses_of_the_scope_s_origins_are_removed(cluster, tmp_path):
    outer_revision = publish_unique_revision(cluster)
    with remove_revision_witnesses_on_exit(), contextlib.closing(Cluster(tmp_path / "b")) as inner:
        inner_revision = publish_unique_revision(inner)
        assert len(list_witnesses(inner_revision)) == 1
    assert list_witnesses(inner_revision) == []
    assert len(list_witnesses(outer_revision)) == 1
