"""A second origin with a copy of the signing key delivers a revision by an epoch offer."""

import shutil

import pytest

from harness import run_zenith
from harness.keys import change_keys, generate_key
from harness.replication import create_origin, publish, start_group
from harness.repositories import destroy_disk, wait_until_ready
from test_standby import (  # noqa: F401
    SHORT_TIMEOUT_OPTION, publish_to_origins, run_on_origins, shorten_timeout, start_standby,
    wait_for_standby,
)


def start_thief(cluster):
    thief = create_origin(cluster, cluster.replicas, "thief")
    thief.arguments += ["--standby", SHORT_TIMEOUT_OPTION]
    return thief.start()


def rotate_signing_key(cluster, *options, **run_options):
    cluster.origin.arguments += ["--key", str(cluster.keys / "next.key"), *options]
    wait_until_ready(cluster.origin.restart())
    return change_keys(cluster, "rotate", cluster.keys / "signing.pub", cluster.keys / "next.pub",
                       **run_options)


@pytest.mark.parametrize("successor", ["standby", "emptied origin"])
@pytest.mark.parametrize("is_stolen", [False, True])
def test_only_a_revision_of_an_unknown_origin_needs_a_review(
        cluster, start_standby, successor, is_stolen):  # noqa: F811
    start_group(cluster)
    generate_key(cluster, "next")
    standby = start_standby()
    wait_for_standby(standby, publish(cluster, "first"))
    destroy_disk(cluster.origin)
    if is_stolen:
        thief = start_thief(cluster)
        try:
            revision, _ = publish_to_origins(cluster, [thief], "forged", {"file": "forged"})
        finally:
            thief.stop()
    if successor == "standby":
        cluster.origin = standby
        shorten_timeout(standby)
    else:
        standby.stop()
        cluster.origin.arguments[-1] = SHORT_TIMEOUT_OPTION
        cluster.origin.start()
    publish_to_origins(cluster, [cluster.origin], "later", {"file": "later"})
    if is_stolen:
        message = rotate_signing_key(cluster, expected_exit_code=1).stderr
        assert f"--accept-recovered {revision}" in message
        rotate_signing_key(cluster, "--accept-recovered", str(revision))
    else:
        rotate_signing_key(cluster)


@pytest.mark.parametrize("change", ["format version", "purge list"])
def test_review_names_what_a_rollback_keeps(cluster, start_standby, change):  # noqa: F811
    for name in ("keys", "origin"):
        shutil.rmtree(cluster.directory / name)
    run_zenith("init", cluster.directory / "origin", "--name=test", "--keys", cluster.keys,
               "--format-version=1")
    start_group(cluster)
    generate_key(cluster, "next")
    standby = start_standby()
    wait_for_standby(standby, publish(cluster, "first"))
    cluster.origin.kill()
    thief = start_thief(cluster)
    try:
        wait_until_ready(thief)
        if change == "purge list":
            run_on_origins(cluster, [thief], "purge", "first/data", "--timeout=2m")
        else:
            run_on_origins(cluster, [thief], "upgrade-format", "--yes")
    finally:
        thief.stop()
    cluster.origin = standby
    shorten_timeout(standby)
    wait_until_ready(standby)
    message = rotate_signing_key(cluster, expected_exit_code=1).stderr
    assert f"changed the {change}, which a rollback keeps" in message


@pytest.mark.parametrize("has_upstream", [False, True])
def test_takeovers_between_two_standbys_need_no_review(
        cluster, start_standby, has_upstream):  # noqa: F811
    start_group(cluster)
    generate_key(cluster, "next")
    origin, standby = cluster.origin, start_standby()
    origin.arguments += ["--standby", *["--upstream", standby.url] * has_upstream]
    origin.kill()
    shorten_timeout(standby)
    revision, _ = publish_to_origins(cluster, [standby], "first", {"file": "first"})
    wait_for_standby(origin.start(), revision)
    standby.kill()
    shorten_timeout(origin)
    wait_until_ready(origin)
    rotate_signing_key(cluster)


@pytest.mark.parametrize("seconds, expected_seconds", [(17, 17), (300, 60)])
def test_takeover_with_a_review_keeps_the_shorter_lifetime_and_warns(
        cluster, start_standby, seconds, expected_seconds):  # noqa: F811
    """The --upstream of the first server is another spelling of the second one's --url."""
    start_group(cluster)
    origin, standby = cluster.origin, start_standby()
    origin.arguments += ["--standby", "--upstream", f"http://localhost:{standby.port}"]
    origin.kill()
    standby.arguments.append(f"--lifetime={seconds}s")
    shorten_timeout(standby)
    revision, _ = publish_to_origins(cluster, [standby], "first", {"file": "first"})
    wait_for_standby(origin.start(), revision)
    standby.kill()
    shorten_timeout(origin)
    publish_to_origins(cluster, [origin], "second", {"file": "second"})
    assert f"\nlifetime {expected_seconds}\n".encode() in origin.fetch("manifest")
    assert f"changed the manifest lifetime from 60 s to {seconds} s" in origin.read_log()
