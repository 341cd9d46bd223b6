"""Symlinks whose targets refer to variables of the mount."""

import os
import subprocess
from pathlib import Path

import pytest

from harness import ZENITH_BINARY
from harness.browsing import describe_published_tree
from harness.processes import run_zenith

TARGET = "$(ARCH:-x86)/bin"
LONG_NAME = "a-name-that-is-longer-than-the-published-target"
RELEASE = {
    "bin": Path(TARGET),
    "driver": Path("$(DRIVER)/lib"),
    "both": Path("$(ARCH:-x86)-$(DRIVER:-/no/ne)-$(unclosed"),
    **{f"{name}/bin/tool": name for name in ("x86", "arm", LONG_NAME)},
}


@pytest.fixture(autouse=True)
def publish_release(cluster):
    cluster.start_origin()
    cluster.publish(RELEASE, "sw/v1")


def read_targets(directory):
    links = [entry for entry in os.scandir(directory) if entry.is_symlink()]
    for link in links:
        assert len(os.readlink(link)) == os.lstat(link).st_size
        assert link.inode() == os.lstat(link).st_ino
    return [os.readlink(link) for link in links]


def assert_variant(directory, name):
    assert (directory / "bin/tool").read_text() == name
    assert read_targets(directory)[0] == f"{name}/bin"


@pytest.mark.parametrize(
    "options, expected_targets",
    [
        ([], [TARGET, str(RELEASE["both"]), "$(DRIVER)/lib"]),
        (["--variant-symlinks"], ["x86/bin", "x86-/no/ne-$(unclosed", "$(DRIVER)/lib"]),
        (["--variant=ARCH=arm", "--variant=DRIVER=/d"], ["arm/bin", "arm-/d-$(unclosed", "/d/lib"]),
        (["--variant=ARCH=", "--variant=DRIVER="], [TARGET, "--$(unclosed", "$(DRIVER)/lib"]),
    ],
)
def test_targets_follow_only_the_mount_options(cluster, monkeypatch, options, expected_targets):
    monkeypatch.setenv("ARCH", "environment")
    assert read_targets(cluster.start_mount(*options).path / "sw/v1") == expected_targets


@pytest.mark.parametrize("next_config", ["", 'variant = ["ARCH=x86"]'])
def test_reload_that_changes_a_variant_is_refused_under_a_job(cluster, tmp_path, next_config):
    config = tmp_path / "mount.toml"
    config.write_text(f'variant = ["ARCH={LONG_NAME}"]')
    mount = cluster.start_mount("--config", config)
    tool = mount.path / "sw/v1/bin/tool"
    script = f"cat {tool}; echo; read line; cat {tool}"
    command = [ZENITH_BINARY, "run", mount.path, "--", "sh", "-c", script]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True) as job:
        assert job.stdout.readline() == LONG_NAME + "\n"
        run_zenith("reload", mount.path)
        run_zenith("reload", mount.path, "--set", "variant=ARCH=arm", expected_exit_code=1)
        config.write_text(next_config)
        run_zenith("reload", mount.path, expected_exit_code=1)
        assert mount.read_log().count("--variant of a running mount cannot change") == 2
        assert job.communicate("\n")[0] == LONG_NAME
    for tree in (".", ".zenith/revisions/1"):
        assert_variant(mount.path / tree / "sw/v1", LONG_NAME)
    run_zenith("reload", mount.path, "--set", "variant=ARCH", expected_exit_code=2)


def test_switch_replaces_a_variant_link(cluster):
    mount = cluster.start_mount("--variant=ARCH=arm")
    assert_variant(mount.path / "sw/v1", "arm")
    result = cluster.publish({"bin": Path("$(OTHER:-x86)/bin")}, "sw/v1", "--overlay")
    mount.wait_for_revision(result["revision"])
    assert_variant(mount.path / "sw/v1", "x86")


def test_transaction_follows_variant_links_and_publishes_them_unexpanded(cluster, tmp_path):
    cluster.publish(RELEASE, "other/v2")
    root = cluster.start_mount("--variant=ARCH=arm").path
    script = f"""cd {root}/other/v2; test "$(cat bin/tool)" = arm; mv bin moved; touch -h driver
        cp -a {root}/sw/v1 copy; test "$(realpath copy/bin)" = "$PWD/copy/arm/bin"
        test "$(cat {root}/.zenith/revision)" = 2"""
    arguments = [cluster.origin.url, root / "other/v2", "--key", cluster.publisher_key]
    environment = {**os.environ, "TMPDIR": str(tmp_path)}
    run_zenith("transaction", *arguments, "--", "sh", "-ec", script, env=environment)
    tree = describe_published_tree(cluster, "other/v2")
    assert tree[b"./moved"][-1] == tree[b"./copy/bin"][-1] == TARGET.encode()
    assert tree[b"./driver"][-1] == b"$(DRIVER)/lib"
    assert not any(b"$" in path for path in tree)


def test_cat_through_a_mount_point_resolves_links_as_the_mount_does(cluster):
    mount = cluster.start_mount("--variant=ARCH=arm")
    links = {"inside": mount.path / "sw/v1/bin", "outside": Path(f"{mount.path}sw/v1/bin")}
    cluster.publish(links, "links")
    for path in ("sw/v1/bin/tool", "links/inside/tool", "links/inside/../../arm/bin/tool"):
        assert run_zenith("cat", mount.path, path).stdout == "arm"
    result = run_zenith("cat", mount.path, "links/outside/tool", expected_exit_code=1)
    assert "leads out of the repository" in result.stderr
