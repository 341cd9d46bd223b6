"""A mount that has relied on a voided manifest stays voided under each of its daemons."""

import os
import shutil
import signal

from harness import ZENITH_BINARY, run_zenith, wait_until

from .test_trust import (FORGED_REVISION, forge_higher_revision, restore_manifest,
                         rotate_signing_key, sign_as_revision, substitute_manifest)


def revoke_signing_key(cluster, relay, mount):
    rotate_signing_key(cluster)
    restore_manifest(relay)
    wait_until(lambda: mount.get_status()["voided"], "the report of the voided revision")


def assert_job_is_refused(mount, *options):
    job = run_zenith("run", mount.path, *options, "--", "true", expected_exit_code=1)
    assert "voided" in job.stderr


def test_mount_stays_voided_after_a_reload_and_a_crash(cluster, start_relay):
    relay = start_relay(cluster.start_origin())
    substitute_manifest(relay, forge_higher_revision(cluster))
    mount = cluster.start_mount(sources=[relay])
    revoke_signing_key(cluster, relay, mount)
    run_zenith("reload", mount.path)
    assert_job_is_refused(mount)
    os.kill(mount.get_status()["worker_pid"], signal.SIGKILL)
    assert_job_is_refused(mount)
    assert "void" in run_zenith("probe", mount.path, expected_exit_code=1).stderr
    run_zenith("probe", mount.restart().path)


def test_job_never_gets_the_forged_tree_of_a_number_that_the_origin_issues(cluster, start_relay):
    relay = start_relay(cluster.start_origin())
    cluster.publish({"file": "withdrawn"}, "release")
    withdrawn_manifest = cluster.origin.fetch("manifest")
    revision = cluster.publish({"file": "current"}, "release")["revision"]
    mount = cluster.start_mount("--switch", "manual", sources=[relay])
    substitute_manifest(
        relay, sign_as_revision(withdrawn_manifest, revision + 1, cluster.keys / "signing.key"))
    command = ["--", "cat", mount.path / "release/file"]
    assert run_zenith("run", mount.path, "--revision", revision + 1, *command).stdout == "withdrawn"
    with open(mount.path / f".zenith/revisions/{revision + 1}/release/file"):
        revoke_signing_key(cluster, relay, mount)
        assert cluster.origin.get_revision() == revision + 1
        assert_job_is_refused(mount, "--revision", revision + 1)
    assert run_zenith("run", mount.path, "--revision", revision, *command).stdout == "current"


def test_mount_that_an_earlier_release_has_voided_stays_voided(
        cluster, start_relay, old_binary, tmp_path):
    relay = start_relay(cluster.start_origin())
    substitute_manifest(relay, forge_higher_revision(cluster))
    mount = cluster.start_mount(sources=[relay])
    mount.stop()
    mount.binary = shutil.copy(old_binary, tmp_path / "zenith")
    assert mount.start().get_revision() == FORGED_REVISION
    rotate_signing_key(cluster)
    restore_manifest(relay)
    wait_until(lambda: mount.get_status()["adopted_revision"] < FORGED_REVISION, "the revocation")
    os.unlink(mount.binary)
    shutil.copy(ZENITH_BINARY, mount.binary)
    for _ in range(2):
        run_zenith("reload", mount.path)
        assert_job_is_refused(mount)
