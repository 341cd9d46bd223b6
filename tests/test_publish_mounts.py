"""Publishes whose source or path lies in a mount of CernVM-FS or Zenith."""

import contextlib
import os
from pathlib import Path

import pytest

from harness import Cluster
from harness.browsing import describe_published_tree
from harness.fuse_mock import mount_fuse_mock
from harness.trees import write_tree
from test_publish_guards import RELEASE, get_refusal, list_names


@pytest.fixture(autouse=True)
def start_origin(cluster):
    cluster.start_origin()


def mount_cvmfs_mock(parent_directory, attribute_names):
    return mount_fuse_mock(parent_directory, "cvmfs", MOCK_ATTRIBUTES=attribute_names)


def get_symlink_targets(cluster, path):
    tree = describe_published_tree(cluster, path)
    return {name.decode(): os.fsdecode(fields[5]) for name, fields in tree.items() if name != b"."}


def test_variant_symlinks_of_cvmfs_keep_their_raw_targets(cluster, tmp_path):
    with mount_cvmfs_mock(tmp_path, "user.fqrn xfsroot.rawlink") as source:
        cluster.publish(source, "gcc")
    assert get_symlink_targets(cluster, "gcc") == {
        "./bin": "$(ARCH:-x86_64)/bin", "./plain": "bin", "./siteconf": "$(LOCAL_SITE)"}
    mount = cluster.start_mount("--variant=ARCH=aarch64")
    assert os.readlink(mount.path / "gcc/bin") == "aarch64/bin"


def test_cvmfs_mount_that_withholds_raw_targets_is_refused(cluster, tmp_path):
    with mount_cvmfs_mock(tmp_path, "user.fqrn") as source:
        message = get_refusal(cluster, "publish", source, "--path=gcc")
    assert f'"{source}/bin"' in message and "xfsroot.rawlink" in message


def test_empty_symlink_target_is_refused_by_path(cluster, tmp_path):
    with mount_cvmfs_mock(tmp_path, "") as source:
        message = get_refusal(cluster, "publish", source, "--path=gcc")
        assert f'"{source}/siteconf"' in message and "0 bytes" in message
        cluster.publish(source, "gcc", "--exclude=siteconf")
    assert get_symlink_targets(cluster, "gcc") == {"./bin": "x86_64/bin", "./plain": "bin"}


def test_source_in_a_mount_that_expands_variants_is_refused(cluster):
    cluster.publish({"bin": Path("$(ARCH:-x86_64)/bin")}, "gcc")
    source = cluster.start_mount("--variant-symlinks").path / "gcc"
    assert "expands variant symlinks" in get_refusal(cluster, "publish", source, "--path=copy")
    cluster.publish(cluster.start_mount().path / "gcc", "copy")
    assert get_symlink_targets(cluster, "copy") == {"./bin": "$(ARCH:-x86_64)/bin"}


def test_path_that_starts_with_the_mount_point_is_refused(cluster, tmp_path):
    source = write_tree(tmp_path / "source", RELEASE)
    cluster.publish(source, "app/v1")
    mount_point = cluster.start_mount().path
    (tmp_path / "link").symlink_to(mount_point / "app")
    for path in (mount_point / "app/v2", tmp_path / "link/v2"):
        for arguments in (["publish", source, "--path", path], ["cp", "app/v1", path],
                          ["publish", f"--add={path}={source}"],
                          ["publish", f"--symlink={path}=v1"]):
            assert 'write "/app/v2"' in get_refusal(cluster, *arguments, "--force")
    assert 'write "/"' in get_refusal(cluster, "publish", source, "--path", mount_point)


def test_repository_may_have_a_directory_with_the_path_of_its_mount_point(cluster):
    mount_point = cluster.start_mount().path
    cluster.publish(RELEASE, mount_point.relative_to("/") / "app/v1")
    cluster.publish(RELEASE, mount_point / "app/v2")
    assert list_names(cluster, mount_point / "app") == ["v1", "v2"]
    cluster.publish(RELEASE, "app/v1")
    assert 'write "/app/v1"' in get_refusal(cluster, "rm", mount_point / "app/v1")


def test_path_may_start_with_the_mount_point_of_another_repository(cluster, tmp_path):
    path = cluster.start_mount().path / "app"
    with contextlib.closing(Cluster(tmp_path / "other", name="other")) as other:
        other.start_origin()
        other.publish(RELEASE, path)
        assert list_names(other, path) == ["bin", "lib"]
