"""Dropping an ACL lets nobody read an entry who could not read it in the source."""

import contextlib
import os
import struct
import subprocess
import tarfile

import pytest

from harness.fuse_mock import mount_fuse_mock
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


def encode_nfs4_acl(text):
    """Converts the text form that bsdtar stores to the value of system.nfs4_acl."""
    entries = [entry.split(":") for entry in text.split(",")]
    value = struct.pack(">I", len(entries))
    for *principal, permissions, flags, kind in entries:
        name = principal[-1].upper().encode()
        mask = sum({"r": 1, "w": 2, "x": 32}[letter] for letter in permissions)
        value += struct.pack(">4I", kind == "deny", 8 * ("i" in flags), mask, len(name))
        value += name + bytes(-len(name) % 4)
    return value


def write_archive(path, pax_headers):
    with tarfile.open(path, "w", format=tarfile.PAX_FORMAT) as archive:
        member = tarfile.TarInfo("tool")
        member.mode, member.pax_headers = 0o755, pax_headers
        archive.addfile(member)
    return path


@pytest.fixture(params=["mount", "gnu_tar", "bsdtar"])
def make_nfs4_source(request, tmp_path):
    """Returns a function that makes a source whose file "tool" has mode 0755 and an NFSv4 ACL."""
    with contextlib.ExitStack() as stack:

        def make_source(text):
            value = encode_nfs4_acl(text)
            if request.param == "mount":
                return stack.enter_context(mount_fuse_mock(tmp_path, "nfs4", MOCK_ACL=value.hex()))
            headers = {"SCHILY.acl.ace": text} if request.param == "bsdtar" else {
                "SCHILY.xattr.system.nfs4_acl": value.decode()}
            return write_archive(tmp_path / "source.tar", headers)

        yield make_source


@pytest.mark.parametrize("text, expected_mode", [
    ("owner@:rwx::allow,user:7:r::deny,everyone@:rx::allow", 0o700),
    ("owner@:rwx::allow,group:7:rx::allow", 0o700),
    ("owner@:rwx::allow,group@:rx::deny,everyone@:rx::allow", 0o705),
    ("owner@:rwx::allow,user:7:w::deny,user:8:r:fi:deny,everyone@:rx::allow", 0o755),
])
def test_nfs4_acl_restricts_the_mode(cluster, make_nfs4_source, text, expected_mode):
    source = make_nfs4_source(text)
    if expected_mode == 0o700:
        assert 'cannot read "/app/tool":' in get_refusal(cluster, "publish", source, "--path=app")
    cluster.publish(source, "app", "--keep-modes")
    assert get_modes(cluster, "app")["./tool"] == expected_mode


def test_truncated_nfs4_acl_is_refused(cluster, tmp_path):
    value = encode_nfs4_acl("everyone@:rx::allow")[:-4]
    headers = {"SCHILY.xattr.system.nfs4_acl": value.decode()}
    source = write_archive(tmp_path / "source.tar", headers)
    assert '"tool": its NFSv4 ACL is truncated' in get_refusal(
        cluster, "publish", source, "--path=app")


@pytest.mark.parametrize("kind", ["mount", "listed", "archive"])
def test_acl_in_a_vendor_format_is_refused(cluster, tmp_path, kind):
    with contextlib.ExitStack() as stack:
        if kind == "mount":
            source = stack.enter_context(
                mount_fuse_mock(tmp_path, "nfs4", MOCK_ACL="01", MOCK_NAME="system.cifs_acl"))
        elif kind == "listed":
            source = write_tree(tmp_path / "source", {"tool": "1"})
            os.setxattr(source / "tool", "security.NTACL", b"1")
        else:
            source = write_archive(tmp_path / "source.tar", {"SCHILY.xattr.security.NTACL": "1"})
        message = get_refusal(cluster, "publish", source, "--path=app")
        assert '"/app/tool" has an ACL' in message and "--allow unknown-acl" in message
        for option in ("--allow=unknown-acl", "--world-readable"):
            cluster.publish(source, "app", option)


def test_vendor_acl_of_the_top_directory_of_an_archive_is_refused(cluster, tmp_path):
    source = write_tree(tmp_path / "source", {"tool": "1"})
    os.setxattr(source, "security.NTACL", b"1")
    archive = tmp_path / "source.tar"
    subprocess.check_call(["tar", "--xattrs", "-cf", archive, "-C", source, "."])
    assert '"/app" has an ACL' in get_refusal(cluster, "publish", archive, "--path=app")
