"""The package's script that keeps updatedb out of mounts."""

import subprocess

import pytest

from harness.processes import PROJECT_ROOT


def configure_updatedb(action, directory):
    subprocess.check_call([PROJECT_ROOT / "packaging/configure-updatedb", action, directory])


@pytest.mark.parametrize(
    "before, after",
    [
        ('PRUNEFS="NFS afs"\n', 'PRUNEFS="fuse.zenith NFS afs"\n'),
        ('PRUNEFS = "9p"\nPRUNENAMES = "a"\n', 'PRUNEFS = "fuse.zenith 9p"\nPRUNENAMES = "a"\n'),
        ('# PRUNEFS="afs"', '# PRUNEFS="afs"\nPRUNEFS="fuse.zenith "\n'),
    ],
)
def test_file_system_type_is_added_once_and_removed(tmp_path, before, after):
    path = tmp_path / "updatedb.conf"
    path.write_text(before)
    for _ in range(2):
        configure_updatedb("enable", tmp_path)
    assert path.read_text() == after
    configure_updatedb("disable", tmp_path)
    assert path.read_text() == after.replace("fuse.zenith ", "")


def test_host_without_updatedb_gets_no_configuration(tmp_path):
    configure_updatedb("enable", tmp_path)
    configure_updatedb("disable", tmp_path)
    assert list(tmp_path.iterdir()) == []
