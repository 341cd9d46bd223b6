"""With `zenith mount --tag`, the live tree and new jobs follow a tag, and never go back."""

import contextlib
import os
import shutil
import signal

import pytest

from harness import ZENITH_BINARY, run_zenith, wait_until
from harness.cluster import Cluster, Mount
from harness.fault_relay import FaultRelay
from harness.system_mount import SystemMount


@pytest.fixture(autouse=True)
def publish_revisions(cluster):
    """Revisions 1 to 3 have their number in app/file. Revision 2 has the tag "production"."""
    cluster.start_origin()
    for options in ([], ["--tag", "production"], []):
        cluster.publish({"file": str(cluster.origin.get_revision() + 1)}, "app", *options)


def change_tag(cluster, mount, *arguments):
    cluster.run_publisher_command("tag", "production", *arguments)
    revision = cluster.origin.get_revision()
    wait_until(lambda: mount.get_status()["adopted_revision"] == revision)


def run_job(mount, *options, **run_options):
    return run_zenith("run", mount.path, *options, "--", "cat", mount.path / "app/file",
                      **run_options)


def assert_revision(mount, revision, is_withdrawn=False):
    status = mount.get_status()
    assert (status["revision"], status["job_revision"]) == (revision, revision)
    assert (mount.path / "app/file").read_text() == str(revision)
    job = run_job(mount, expected_exit_code=int(is_withdrawn))
    assert job.stdout == ("" if is_withdrawn else str(revision))


def restart_daemon(mount):
    status = mount.get_status()
    os.kill(status["worker_pid"], signal.SIGKILL)
    wait_until(lambda: mount.get_status()["restart_count"] > status["restart_count"])


@pytest.mark.sanitizers
def test_tree_and_jobs_follow_the_tag_also_offline(cluster):
    mount = cluster.start_mount("--tag", "production")
    assert_revision(mount, 2)
    assert run_job(mount, "--revision=3").stdout == "3"
    assert run_zenith("switch", mount.path).stdout == "already at revision 2\n"
    change_tag(cluster, mount, 3, "--force")
    mount.wait_for_revision(3)
    assert_revision(mount, 3)
    cluster.origin.stop()
    mount.restart()
    assert_revision(mount, 3)
    assert run_zenith("probe", mount.path).stdout == "OK: revision 3\n"


@pytest.mark.parametrize("arguments, cause", [([1, "--move-back"], "never goes back from 2"),
                                              (["--delete"], "no tag")])
def test_mount_keeps_its_revision_and_is_unhealthy_until_the_tag_advances(
        cluster, arguments, cause):
    mount = cluster.start_mount("--tag", "production")
    change_tag(cluster, mount, *arguments)
    is_withdrawn = "--move-back" in arguments

    def restart_without_content():
        mount.stop()
        shutil.rmtree(mount.cache_directory / "data-0")
        mount.start()

    for restart in (lambda: restart_daemon(mount), mount.restart, restart_without_content):
        restart()
        wait_until(lambda: cause in mount.get_status()["problem"])
        assert_revision(mount, 2, is_withdrawn)
        assert cause in run_job(mount, expected_exit_code=None).stderr
        assert run_job(mount, "--revision=1").stdout == "1"
    probe = run_zenith("probe", mount.path, expected_exit_code=int(is_withdrawn))
    assert cause in (probe.stderr if is_withdrawn else probe.stdout)
    assert cause in run_zenith("switch", mount.path, expected_exit_code=1).stderr
    change_tag(cluster, mount, 3, "--force")
    mount.wait_for_revision(3)
    run_zenith("probe", mount.path)


def test_manual_mount_skips_a_revision_that_the_tag_left_before_the_switch(cluster):
    mount = cluster.start_mount("--tag", "production", "--switch", "manual")
    change_tag(cluster, mount, cluster.publish({"file": "4"}, "app")["revision"], "--force")
    restart_daemon(mount)
    assert_revision(mount, 2)
    change_tag(cluster, mount, 3, "--move-back")
    assert run_zenith("switch", mount.path).stdout == "switched from revision 2 to revision 3\n"
    assert_revision(mount, 3)


def test_tag_of_a_reload_does_not_move_the_mount_back(cluster):
    mount = cluster.start_mount()
    for tag, cause in (("absent", "no tag"), ("production", "never goes back from 3")):
        run_zenith("reload", mount.path, f"--set=tag={tag}", expected_exit_code=1)
        assert cause in mount.read_log() and mount.get_status()["tag"] == ""
        assert_revision(mount, 3)


def test_tag_in_fstab_options_or_configuration_file_must_exist(cluster, tmp_path):
    mount = SystemMount(cluster, tmp_path)
    assert "no tag" in mount.run_helper("tag=absent", expected_exit_code=32)
    assert not os.path.ismount(mount.path)
    (tmp_path / "mount.toml").write_text('tag = "production"\n')
    for options in ("tag=production", f"config={tmp_path}/mount.toml"):
        mount.run_helper(options)
        try:
            assert mount.get_status()["tag"] == "production"
            assert_revision(mount, 2)
        finally:
            mount.unmount("--lazy")


def erase_cache(mount):
    mount.stop()
    shutil.rmtree(mount.cache_directory)


def assert_mount_is_refused(mount, revision):
    error = run_zenith(*mount.arguments, expected_exit_code=1, timeout=60).stderr
    assert f"used revision {revision} before it lost its cache" in error
    return error


def test_mount_that_lost_its_cache_does_not_follow_its_tag_back(cluster):
    mount = cluster.start_mount("--tag", "production")
    change_tag(cluster, mount, 1, "--move-back")
    erase_cache(mount)
    for _ in range(2):
        assert_mount_is_refused(mount, 2)
    cluster.run_publisher_command("tag", "production", 3, "--force")
    assert_revision(mount.start(), 3)


def test_mount_that_lost_its_cache_does_not_start_on_a_lagging_mirror(cluster):
    with FaultRelay(cluster.origin.port) as relay:
        mirror = cluster.start_replica(upstreams=[relay])
        mirror.wait_for_revision(3)
        mount = cluster.start_mount(sources=[cluster.origin, mirror])
        relay.is_cut = True
        mount.wait_for_revision(cluster.publish({"file": "4"}, "app", wait=False)["revision"])
        cluster.origin.stop()
        erase_cache(mount)
        os.unlink(assert_mount_is_refused(mount, 4).split('"')[-2])
        assert_revision(mount.start(), 3)


def test_mount_whose_cache_returns_to_a_snapshot_does_not_go_back(cluster):
    mount = cluster.start_mount()
    assert_revision(mount, 3)
    mount.stop()
    own_cache = mount.cache_directory.rename(cluster.directory / "own-cache")
    cluster.publish({"file": "4"}, "app")
    assert_revision(mount.start(), 4)
    erase_cache(mount)
    own_cache.rename(mount.cache_directory)
    cluster.origin.stop()
    assert_mount_is_refused(mount, 4)


def replace_option(mount, name, value):
    mount.arguments[mount.arguments.index(name) + 1] = value


@pytest.mark.parametrize("options", [[], ["--tag", "production"]])
@pytest.mark.parametrize("changed_option", ["--trust", "--cache"])
def test_mount_does_not_go_back_with_a_rotated_key_or_another_cache(
        cluster, tmp_path, options, changed_option):
    rotation_revision = cluster.rotate_root_key(tmp_path / "root2.key")
    with FaultRelay(cluster.origin.port) as relay:
        mirror = cluster.start_replica(upstreams=[relay])
        mirror.wait_for_revision(rotation_revision)
        relay.is_cut = True
        revision = cluster.publish({"file": "new"}, "app", "--tag", "production", "--move-tag",
                                   wait=False)["revision"]
        mount = cluster.start_mount(*options, sources=[cluster.origin, mirror])
        mount.wait_for_revision(revision)
        cluster.origin.stop()
        erase_cache(mount)
        values = {"--trust": tmp_path / "root2.pub", "--cache": tmp_path / "replacement"}
        replace_option(mount, changed_option, values[changed_option])
        for _ in range(2):
            error = assert_mount_is_refused(mount, revision)
        os.unlink(error.split('"')[-2])
        assert mount.start().get_revision() < revision


@pytest.fixture
def lagging_mirror(cluster):
    """A mirror that stays at revision 3, while the origin has revision 4."""
    with FaultRelay(cluster.origin.port) as relay:
        mirror = cluster.start_replica(upstreams=[relay])
        mirror.wait_for_revision(3)
        relay.is_cut = True
        cluster.publish({"file": "4"}, "app", wait=False)
        yield mirror


@pytest.mark.skipif(os.geteuid() != 0, reason="needs root for a UTS namespace")
def test_renamed_host_does_not_go_back_after_losing_its_cache(cluster, lagging_mirror):
    mount = cluster.start_mount(sources=[cluster.origin])
    erase_cache(mount)
    mount.arguments[1] = lagging_mirror.url
    rename_host = ["--uts", "sh", "-ec", 'hostname renamed; exec "$0" "$@"', ZENITH_BINARY]
    result = run_zenith(*rename_host, *mount.arguments, executable="unshare", expected_exit_code=1,
                        timeout=60)
    assert "used revision 4 before it lost its cache" in result.stderr


def test_mount_point_does_not_go_back_after_another_repository(cluster, lagging_mirror, tmp_path):
    mount = cluster.start_mount(sources=[cluster.origin])
    erase_cache(mount)
    with contextlib.closing(Cluster(tmp_path / "other")) as other:
        mount.arguments[1] = other.start_origin().url
        other.publish({"file": ""}, "app")
        replace_option(mount, "--trust", other.trust_key)
        mount.start().stop()
    mount.arguments[1] = lagging_mirror.url
    replace_option(mount, "--trust", cluster.trust_key)
    replace_option(mount, "--cache", tmp_path / "replacement")
    assert_mount_is_refused(mount, 4)


@pytest.mark.parametrize("old_binary", ["0.4.0"], indirect=True)
def test_floor_of_a_released_mount_applies_to_another_cache(
        cluster, lagging_mirror, old_binary, tmp_path):
    mount = Mount(tmp_path / "mount", [cluster.origin.url], ["--trust", cluster.trust_key])
    cluster.mounts.append(mount)
    mount.binary = old_binary
    mount.start().stop()
    mount.arguments[1] = lagging_mirror.url
    replace_option(mount, "--cache", tmp_path / "replacement")
    assert_mount_is_refused(mount, 4)


def test_other_repository_of_the_same_name_starts_on_a_used_mount_point(cluster, tmp_path):
    mount = cluster.start_mount()
    assert_revision(mount, 3)
    erase_cache(mount)
    with contextlib.closing(Cluster(tmp_path / "other")) as other:
        mount.arguments[1] = other.start_origin().url
        replace_option(mount, "--trust", other.trust_key)
        assert mount.start().get_revision() == other.origin.get_revision() < 3


def test_remount_drops_a_tag_that_the_configuration_file_has_lost(cluster, tmp_path):
    mount, config_path = SystemMount(cluster, tmp_path), tmp_path / "mount.toml"
    config_path.write_text('tag = "production"\n')
    mount.run_helper(f"config={config_path}")
    try:
        assert_revision(mount, 2)
        config_path.write_text("")
        mount.run_helper("remount")
        wait_until(lambda: (mount.path / "app/file").read_text() == "3")
        assert_revision(mount, 3)
    finally:
        mount.unmount("--lazy")


def test_pilots_with_the_same_mount_point_have_separate_floors(cluster, tmp_path):
    pilot = cluster.start_mount()
    pilot.stop()
    pilot.binary = "unshare"
    pilot.arguments[:0] = ["--map-root-user", "--mount", ZENITH_BINARY]

    def run_pilot(cache_name):
        replace_option(pilot, "--cache", tmp_path / cache_name)
        pilot.start().stop()

    run_pilot("first")
    cluster.publish({"file": "new"}, "app")
    run_pilot("second")
    cluster.origin.stop()
    run_pilot("first")
