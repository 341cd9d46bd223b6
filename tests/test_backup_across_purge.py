"""A backup of a running origin without replicas overlaps a purge."""

import os
import shutil

import pytest

from harness import run_zenith
from harness.browsing import run_reader_command
from harness.repositories import destroy_disk, wait_until_ready


def get_revision(manifest_path):
    return int(manifest_path.read_text().partition("\nrevision ")[2].split()[0])


@pytest.mark.parametrize("repeats_copy", [False, True])
def test_backup_that_overlaps_a_purge_keeps_the_other_files(cluster, tmp_path, repeats_copy):
    origin, backup = cluster.start_origin(), tmp_path / "backup"
    cluster.publish({"secret": os.urandom(50), "library": "library"}, "app")
    backup.mkdir()
    shutil.copy(origin.directory / "manifest", backup)
    cluster.run_publisher_command("purge", "app/secret")
    if repeats_copy:
        assert "\npurge-revision " in (origin.directory / "manifest").read_text()
        shutil.copy(origin.directory / "manifest", backup)
    for name in ("objects", "state"):
        shutil.copytree(origin.directory / name, backup / name)
    destroy_disk(origin)
    shutil.copytree(backup, origin.directory, dirs_exist_ok=True)
    arguments = [*origin.arguments, "--next-revision=100"]
    if not repeats_copy:
        assert "is incomplete" in run_zenith(*arguments, expected_exit_code=1).stderr
        newest_manifest = max(origin.directory.glob("state/retired/*"), key=get_revision)
        shutil.copy(newest_manifest, origin.directory / "manifest")
    run_zenith(*arguments)
    wait_until_ready(origin.start())
    assert run_reader_command(cluster, "cat", "app/library").stdout == "library"
