"""The open bugs in which a node trusts without evidence. Each test states the correct behaviour."""

import contextlib
import json
import shutil
import time

import pytest

from harness import find_free_port, run_zenith
from harness.cluster import Cluster
from harness.fault_relay import FaultRelay
from harness.replication import create_origin, publish, start_group, start_relayed_group
from harness.repositories import (
    destroy_disk, find_largest_object, generate_release, get_status, save_disk, wait_for_voters,
)
from history.commands import require_success, try_zenith
from history.test_forged_recovery import restart_with_forged_revision
from test_origin_signatures import Response
from test_purge_at_proxies import fetch_through
from test_replica_signatures import encode_with_checksum, replace_key_while_a_replica_is_down


def poll_until(predicate, timeout=15):
    """Returns the first true result of `predicate`, or None after `timeout` seconds."""
    deadline = time.monotonic() + timeout
    while time.monotonic() < deadline:
        if result := predicate():
            return result
        time.sleep(0.1)
    return None


def try_publish(cluster):
    """Returns the revision of a new publish, or None if it is refused or unconfirmed."""
    result = cluster.run_publisher_command(
        "publish", "--symlink=link=/usr", "--json", "--confirm-timeout=15s", "--retry-timeout=5s",
        expected_exit_code=None)
    return json.loads(result.stdout)["revision"] if result.returncode == 0 else None


def test_restored_origin_without_replicas_reuses_no_revision_number(cluster):
    """The backup predates the origin's first start. Another path has the effect of a reboot."""
    origin = cluster.origin = create_origin(cluster, [])
    restore_disk = save_disk(origin)
    origin.start()
    used_revision = publish(cluster, "first")
    restore_disk()
    origin.directory.rename(cluster.directory / "moved")
    cluster.origin = create_origin(cluster, [], "moved").start()
    revision = try_publish(cluster)
    assert revision is None or revision > used_revision


@pytest.mark.parametrize("old_binary", ["0.4.0"], indirect=True)
def test_forged_status_confirms_nothing_in_a_repository_without_a_replica_key(cluster, old_binary):
    def claim_current_manifest(path, status_code, body):
        if not path.startswith("/status"):
            return status_code, body
        status = {**json.loads(body), "manifest": cluster.origin.fetch("manifest").decode()}
        return status_code, encode_with_checksum(status, path).ljust(len(body))

    for name in ("keys", "origin"):
        shutil.rmtree(cluster.directory / name)
    require_success(try_zenith("init", cluster.directory / "origin", "--name=test", "--keys",
                               cluster.keys, binary=old_binary))
    with start_relayed_group(cluster) as relay, FaultRelay(cluster.origin.port) as upstream:
        (replica,) = cluster.replicas
        replica.arguments[replica.arguments.index("--upstream") + 1] = upstream.url
        wait_for_voters([replica.restart()])
        upstream.is_cut = True
        relay.rewrite = claim_current_manifest
        revision = try_publish(cluster)
        assert revision is None or get_status(replica)["revision"] >= revision


def test_mirror_confirms_nothing_at_the_redirected_url_of_a_new_replica(cluster):
    mirror_port = find_free_port()
    with FaultRelay(mirror_port) as relay:
        cluster.origin = create_origin(cluster, [relay.url]).start()
        cluster.start_replica("--url", relay.url).stop()
        cluster.start_replica(port=mirror_port)
        assert try_publish(cluster) is None


def test_emptied_origin_demands_a_review_of_a_forged_revision_before_a_key_change(cluster):
    restart_with_forged_revision(cluster, destroy_disk, revision=5, holder_count=3)
    keys, origin = cluster.keys, cluster.origin
    run_zenith("key", "generate", keys / "next.key")
    origin.arguments += ["--key", str(keys / "next.key")]
    origin.restart()
    result = run_zenith("key", "rotate", origin.url, keys / "signing.pub", keys / "next.pub",
                        "--key", keys / "root.key", expected_exit_code=None)
    assert result.returncode != 0 and "--accept-recovered" in result.stderr


def test_proxy_without_a_trust_key_evicts_nothing_for_the_purge_of_another_repository(cluster):
    with contextlib.closing(Cluster(cluster.directory / "other", name="other")) as other:
        for repository in (cluster, other):
            repository.start_origin()
            repository.publish(generate_release("shared"), "app")
        pack = find_largest_object(cluster.origin)
        pack_url = f"{cluster.origin.url}/{pack.relative_to(cluster.origin.directory)}"
        proxy = cluster.start_proxy(allowed=[cluster.origin, other.origin])
        fetch_through(proxy, pack_url)
        fetch_through(proxy, f"{other.origin.url}/manifest")
        other.run_publisher_command("purge", "app/data")
        fetch_through(proxy, f"{other.origin.url}/manifest")
        poll_until(lambda: any(item.get("purge_revision")
                               for item in get_status(proxy)["upstreams"]))
        cluster.origin.stop()
        content = None
        with contextlib.suppress(OSError):
            content = fetch_through(proxy, pack_url)
        is_cached = content == pack.read_bytes()
        assert is_cached


def test_replica_without_a_record_serves_no_old_manifest_after_forged_statuses(cluster):
    ports = [find_free_port() for _ in range(3)]
    with FaultRelay(ports[1]) as first_relay, FaultRelay(ports[2]) as second_relay:
        relays = [first_relay, second_relay]
        cluster.origin = create_origin(cluster, [f"http://127.0.0.1:{ports[0]}", *relays]).start()
        stale, *siblings = (cluster.start_replica(port=port) for port in ports)
        wait_for_voters(cluster.replicas)
        old_revision = cluster.publish({"file": "old"}, "app")["revision"]
        old_statuses = [get_status(sibling) for sibling in siblings]
        stale.kill()
        (stale.directory / "state" / "epoch").unlink()
        stale.arguments += ["--upstream", first_relay.url]
        publish(cluster, "confirmed")
        cluster.origin.kill()
        for relay, status in zip(relays, old_statuses):
            relay.rewrite = lambda path, _, body, status=status: (
                (200, encode_with_checksum(status, path).ljust(len(body)))
                if path.startswith("/status") else (404, body))
        assert poll_until(stale.start().get_revision) != old_revision


def test_restarted_mirror_of_an_origin_without_replicas_serves_no_old_manifest(cluster):
    cluster.start_origin()
    mirror = cluster.start_replica()
    old_revision = cluster.publish({"file": "old"}, "app")["revision"]
    mirror.stop()
    publish(cluster, "confirmed")
    cluster.origin.stop()
    assert poll_until(mirror.start().get_revision) != old_revision


def test_gc_refuses_a_replayed_report_of_a_replica(cluster):
    responses = []

    def replay_first_report(request_body, forward):
        if not request_body:
            return forward()
        if not responses:
            response = forward()
            responses.append((response.status, dict(response.getheaders()), response.read()))
        return Response(*responses[0])

    cluster.start_origin()
    mirror = cluster.start_replica()
    cluster.publish({"file": "content"}, "app")
    with FaultRelay(mirror.port) as relay:
        relay.intercept = replay_first_report
        command = ["gc", relay.url, "--key", cluster.publisher_key]
        run_zenith(*command)
        assert run_zenith(*command, expected_exit_code=None).returncode != 0


def test_replica_that_has_missed_a_replacement_of_the_key_serves_without_the_origin(cluster):
    replica, revision = replace_key_while_a_replica_is_down(cluster)
    cluster.origin.stop()
    replica.start()
    assert poll_until(lambda: replica.get_revision() == revision)


def test_restored_origin_with_its_first_replica_reuses_no_revision_number(cluster):
    origin = cluster.origin = create_origin(cluster, [])
    restore_disk = save_disk(origin)
    origin.start()
    used_revision = publish(cluster, "first")
    restore_disk()
    start_group(cluster, 1)
    assert publish(cluster, "second") > used_revision
