"""Dropping an ACL lets nobody read an entry who could not read it in the source."""

import os
import struct
import subprocess

import pytest

from harness.trees import write_tree
from test_publish_guards import get_modes, get_refusal

OWNER, NAMED_USER, OWNING_GROUP, NAMED_GROUP, MASK, OTHER = 1, 2, 4, 8, 16, 32


@pytest.fixture(autouse=True)
def start_origin(cluster):
    cluster.start_origin()


@pytest.fixture(params=[None, "--acls", "--xattrs"])
def convert_source(request, tmp_path):
    """Returns a function that returns a directory itself, or an archive of it."""

    def convert(directory):
        if request.param is None:
            return directory
        archive = tmp_path / "source.tar"
        subprocess.check_call(["tar", request.param, "-cf", archive, "-C", directory, "."])
        return archive

    return convert


def set_acl(path, permissions_by_tag):
    entries = sorted({OWNER: 7, MASK: 7, **permissions_by_tag}.items())
    value = b"".join(struct.pack("<HHI", tag, bits, os.geteuid()) for tag, bits in entries)
    os.setxattr(path, "system.posix_acl_access", struct.pack("<I", 2) + value)


def test_mask_does_not_widen_the_permissions_of_the_group(cluster, tmp_path, convert_source):
    source = write_tree(tmp_path / "source", {"licensed": "1", "lib/tool": "2"})
    set_acl(source / "licensed", {NAMED_GROUP: 5, OWNING_GROUP: 0, OTHER: 0})
    for name, user_bits in ((".", 7), ("lib", 7), ("lib/tool", 6)):
        set_acl(source / name, {NAMED_USER: user_bits, OWNING_GROUP: 5, OTHER: 5})
    cluster.publish(convert_source(source), "app", "--keep-modes")
    cluster.publish(source / "licensed", "app/single", "--keep-modes")
    assert get_modes(cluster, "app") == {
        ".": 0o755, "./lib": 0o755, "./lib/tool": 0o755, "./licensed": 0o700, "./single": 0o700}


@pytest.mark.parametrize("name, tag, expected_mode",
                         [("lib/tool", NAMED_USER, 0o700), ("lib", NAMED_GROUP, 0o750)])
def test_entry_that_an_acl_denies_to_somebody_is_private(
        cluster, tmp_path, convert_source, name, tag, expected_mode):
    directory = write_tree(tmp_path / "source", {"lib/tool": "1"})
    set_acl(directory / name, {tag: 0, OWNING_GROUP: 5, OTHER: 5})
    source = convert_source(directory)
    assert f'cannot read "/app/{name}":' in get_refusal(cluster, "publish", source, "--path=app")
    cluster.publish(source, "app", "--keep-modes")
    assert get_modes(cluster, "app")[f"./{name}"] == expected_mode
