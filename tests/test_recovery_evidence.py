"""A recovery, a vote and a mirror's start rest on evidence, and a status names what is missing."""

import contextlib
import random
import re
import shutil
import subprocess

import pytest

from harness import Server, find_free_port, run_zenith, wait_until
from harness.fault_relay import FaultRelay
from harness.replication import (
    assert_converges, assert_publish_is_refused, create_origin, publish, start_group,
)
from harness.repositories import (
    destroy_disk, get_status, list_objects, mount_small_disk, wait_for_problem, wait_for_voters,
)
from test_standby import (  # noqa: F401 (fixture)
    LONG_TIMEOUT_OPTION, SHORT_TIMEOUT_OPTION, shorten_timeout, start_standby, wait_for_standby,
)


@pytest.mark.parametrize("remedy", ["successor", "promotion"])
def test_former_origin_does_not_recover_without_voters(
        cluster, start_standby, remedy):  # noqa: F811
    replicas = start_group(cluster)
    former_origin, successor = cluster.origin, start_standby()
    wait_for_standby(successor, publish(cluster, "first"))
    former_origin.kill()
    shorten_timeout(successor)
    cluster.origin = successor
    replicas[2].wait_for_revision(publish(cluster, "second"))
    replicas[2].kill()
    publish(cluster, "third")
    successor.kill()
    for replica in replicas[:2]:
        destroy_disk(replica)
    for replica in replicas:
        replica.start()
    wait_until(lambda: all(get_status(replica)["origin_silence_ms"] > 1500 for replica in replicas))
    former_origin.arguments.remove(LONG_TIMEOUT_OPTION)
    former_origin.arguments.append(SHORT_TIMEOUT_OPTION)

    def waits_for_promotion():
        with contextlib.suppress(OSError):  # A demoted origin closes its port for a moment.
            return "restart this one with --promote" in get_status(former_origin)["problem"]

    for _ in range(2):
        former_origin.restart()
        wait_until(waits_for_promotion)
    if remedy == "successor":
        former_origin.stop()
        successor.start()
    else:
        former_origin.arguments.append("--promote")
        cluster.origin = former_origin.restart()
    publish(cluster, "fourth")
    assert_converges(cluster, ["first", "second", "fourth", *["third"] * (remedy == "successor")])


@pytest.mark.parametrize("cause", ["signature", "name"])
def test_forced_recovery_waits_for_a_replica_whose_status_it_rejects(cluster, tmp_path, cause):
    (replica,) = start_group(cluster, 1)
    origin = cluster.origin
    publish(cluster, "first")
    origin.stop()
    shutil.copytree(origin.directory, tmp_path / "copy")
    origin.start()
    publish(cluster, "second")
    origin.stop()
    # The directory stays intact, as after the rollback of its block device.
    shutil.copyfile(tmp_path / "copy/manifest", origin.directory / "manifest")
    (origin.directory / "state/manifest-identity").unlink()
    if cause == "signature":
        (cluster.keys / "replica.pub").rename(tmp_path / "replica.pub")
    else:
        replica.arguments.append("--url=http://other-name")
        replica.restart()
    origin.arguments.append("--force-recovery")
    wait_for_problem(origin.start(), f"{replica.url} has answered")
    replica.stop()
    assert_publish_is_refused(cluster)
    if cause == "signature":
        origin.arguments += ["--replica-key", str(tmp_path / "replica.pub")]
    else:
        replica.arguments.pop()
    replica.start()
    origin.restart()
    publish(cluster, "third")
    assert_converges(cluster, ["first", "second", "third"])


@pytest.mark.parametrize("status_code", [200, 401])
def test_forced_recovery_ignores_a_web_server_at_the_url_of_a_removed_replica(cluster, status_code):
    port = find_free_port()
    with FaultRelay(port) as relay:
        origin = cluster.origin = create_origin(cluster, [relay.url]).start()
        cluster.start_replica(port=port)
        publish(cluster, "first")
        relay.rewrite = lambda path, status, body: (status_code, b"<html>".ljust(len(body)))
        origin.arguments[-2:] = ["--allow-replica-removal", "--force-recovery"]
        origin.restart()
        publish(cluster, "second")


def test_mirror_follows_a_mirror_of_an_origin_without_a_quorum_while_a_replica_answers(cluster):
    replicas = start_group(cluster)
    upstream = cluster.start_replica()
    revision = publish(cluster, "first")
    upstream.wait_for_revision(revision)
    mirror = cluster.start_replica(upstreams=[upstream])
    mirror.wait_for_revision(revision)
    wait_until(lambda: replicas[0].url in (mirror.directory / "state/epoch").read_text())
    for replica in replicas[1:]:
        replica.stop()
    assert wait_until(mirror.restart().get_revision) == revision


def test_replica_checks_what_a_repaired_catalog_reaches_before_it_votes(cluster):
    (replica,) = start_group(cluster, 1)
    origin = cluster.origin
    cluster.publish({f"notes{index}": random.randbytes(20) for index in range(3000)}, "app")
    earlier_files = set(list_objects(replica.directory))
    cluster.publish({f"file{index}": random.randbytes(500) for index in range(3000)}, "app/v1")
    # The size excludes the root catalog and the revision index.
    lost_files = [file for file in set(list_objects(replica.directory)) - earlier_files
                  if file.stat().st_size > 2000]
    cluster.publish({"file": "content"}, "app/v2")
    for server in (origin, replica):
        server.stop()
    for file in lost_files:
        file.unlink()
    replica.start()
    wait_until(lambda: re.search(r", [1-9]\d* still corrupt", replica.read_log()), "the check")
    log = replica.read_log()  # After the first copy, it also names the pack.
    for file in lost_files:
        if file.name in log:
            shutil.copy(origin.directory / file.relative_to(replica.directory), file)
    assert not all(file.exists() for file in lost_files)
    origin.start()
    wait_for_voters([replica])
    assert all(file.exists() for file in lost_files)


@pytest.mark.parametrize("topology", ["cycle", "chain"])
def test_restarted_mirror_takes_no_isolated_upstream_for_current(cluster, topology):
    (replica,) = start_group(cluster, 1)
    with FaultRelay(cluster.origin.port) as relay:
        port = find_free_port()
        if topology == "cycle":
            sources = [relay.url, f"http://127.0.0.1:{port}"]
        else:
            sources = [cluster.start_replica("--sync-interval=1s", upstreams=[relay.url])]
        upstream = cluster.start_replica("--sync-interval=1s", upstreams=sources, port=port)
        old_revision = publish(cluster, "first")
        upstream.wait_for_revision(old_revision)
        wait_until(lambda: get_status(upstream)["replica_urls"], "the list of replicas")
        mirror = cluster.start_replica("--sync-interval=1s", upstreams=[upstream])
        mirror.wait_for_revision(old_revision)
        wait_until(lambda: replica.url in (mirror.directory / "state/epoch").read_text())
        mirror.stop()
        relay.is_cut = True
        revision = publish(cluster, "second")
        replica.stop()
        wait_for_problem(mirror.start(), "--allow-old-manifest")
        assert mirror.get_revision() is None
        replica.start()
        assert wait_until(mirror.get_revision) == revision


def test_empty_mirror_behind_a_firewall_serves_once_the_origin_has_vouched_for_it(cluster):
    port = find_free_port()
    with FaultRelay(port) as firewall:
        # Only the origin sends heartbeats.
        firewall.rewrite = lambda path, status, body: (
            403 if has_firewall and "heartbeat" not in path else status, body)
        has_firewall = False
        cluster.origin = create_origin(cluster, [firewall.url]).start()
        replica = cluster.start_replica("--sync-interval=1s", port=port)
        revision = publish(cluster, "first")
        has_firewall = True
        mirror = cluster.start_replica("--sync-interval=1s", upstreams=[replica])
        assert wait_until(mirror.get_revision) == revision


@pytest.mark.parametrize("old_binary", ["0.3.0"], indirect=True)
def test_origin_on_the_moved_directory_of_an_old_mirror_needs_the_next_revision(
        cluster, old_binary):
    origin = cluster.start_origin()
    mirror = Server("replica", cluster.directory / "mirror",
                    ["--trust", cluster.trust_key, "--upstream", origin.url])
    mirror.binary = old_binary
    try:
        mirror.start().wait_for_revision(publish(cluster, "first"))
    finally:
        mirror.stop()
    destroy_disk(origin)
    mirror.directory.rename(origin.directory)
    for _ in range(2):  # The first start creates an index.
        assert "--next-revision" in get_status(origin.restart())["problem"]


def test_status_warns_of_an_origin_with_a_full_disk(cluster):
    with mount_small_disk(cluster.directory / "origin", "16m") as disk:
        origin = cluster.start_origin()
        subprocess.run(["dd", "if=/dev/zero", f"of={disk}/filler", "bs=1M"], capture_output=True)
        wait_until(lambda: "no space left" in get_status(origin).get("warning", ""), "the warning")
        (disk / "filler").unlink()
        wait_until(lambda: "warning" not in get_status(origin), "the end of the warning")
        origin.stop()


def test_status_names_the_replicas_that_keep_the_origin_from_confirming(cluster):
    replicas = start_group(cluster)
    origin = cluster.origin
    publish(cluster, "first")
    for replica in replicas[:2]:
        replica.stop()
    wait_until(lambda: all(replica.url in get_status(origin).get("warning", "")
                           for replica in replicas[:2]), "the warning")
    assert run_zenith("status", origin.url).stdout.startswith("WARNING")
    table = run_zenith("status", origin.url, replicas[2].url).stdout
    assert "no publish is confirmed" in table and replicas[0].url not in table
    replicas[0].start()
    wait_until(lambda: "warning" not in get_status(origin), "the end of the warning")
    origin.stop()
    wait_until(lambda: "cannot sync" in get_status(replicas[2]).get("warning", ""), "the warning")
