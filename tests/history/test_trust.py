"""What the signatures promise: revocation of a stolen key, and rejection of replays and forks."""

import contextlib
import hashlib
import http.client

import pytest
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from cryptography.hazmat.primitives.serialization import Encoding, PublicFormat

from harness import run_zenith, wait_until
from harness.repositories import wait_until_ready

from .relay import LOOPBACK_HOST
from .signed_format import parse_key_list, parse_manifest

FORGED_REVISION = 1_000_000


def append_signature(body, key_path):
    key = Ed25519PrivateKey.from_private_bytes(bytes.fromhex(key_path.read_text().split()[1]))
    signer = key.public_key().public_bytes(Encoding.Raw, PublicFormat.Raw).hex()
    return body + f"signature {signer} {key.sign(body).hex()}\n".encode()


def sign_as_revision(data, revision, key_path):
    """Returns the manifest `data` with the number `revision`, signed by the key in `key_path`."""
    manifest = parse_manifest(data)
    body = manifest.signed_bytes.replace(
        b"\nrevision %d\n" % manifest.get_number("revision"), b"\nrevision %d\n" % revision)
    return append_signature(body, key_path)


def substitute_manifest(relay, data):
    """Makes `relay` answer manifest requests with `data`. Returns the list of those requests."""
    exchanges = []

    def answer_request(exchange):
        if exchange.is_manifest_request():
            exchange.status, exchange.reply_body = 200, data
            exchanges.append(exchange)

    def replace_reply(exchange):
        if exchange.is_manifest_request():
            exchange.status, exchange.reply_body = 200, data

    relay.request_filters[:], relay.reply_filters[:] = [answer_request], [replace_reply]
    return exchanges


def restore_manifest(relay):
    relay.request_filters.clear()
    relay.reply_filters.clear()


def rotate_signing_key(cluster):
    keys = cluster.keys
    run_zenith("key", "generate", keys / "next.key")
    (keys / "next.key").replace(keys / "signing.key")
    run_zenith("key", "rotate", cluster.origin.url, keys / "signing.pub", keys / "next.pub",
               "--key", keys / "root.key")


def publish_two_releases(cluster):
    """Returns the manifest of the first release. The second is current."""
    cluster.publish({"file": "withdrawn"}, "release")
    manifest = cluster.origin.fetch("manifest")
    cluster.publish({"file": "current"}, "release")
    return manifest


def forge_higher_revision(cluster):
    """Returns a manifest that restores a withdrawn tree, signed by the current signing key."""
    return sign_as_revision(
        publish_two_releases(cluster), FORGED_REVISION, cluster.keys / "signing.key")


def test_revocation_voids_the_forged_revision_of_a_mount(cluster, start_relay):
    relay = start_relay(cluster.start_origin())
    forged_manifest = forge_higher_revision(cluster)
    substitute_manifest(relay, forged_manifest)
    mount = cluster.start_mount(sources=[relay])
    assert mount.get_revision() == FORGED_REVISION

    rotate_signing_key(cluster)
    revision = cluster.publish({"file": "after the revocation"}, "release")["revision"]
    restore_manifest(relay)
    wait_until(lambda: mount.get_status()["voided"], "the report of the voided revision")
    assert "void" in run_zenith("probe", mount.path, expected_exit_code=1).stderr
    assert mount.get_revision() == FORGED_REVISION  # A revision number never decreases.
    assert "void" in run_zenith("run", mount.path, "--", "true", expected_exit_code=1).stderr

    substitute_manifest(relay, forged_manifest)
    mount.restart()
    restore_manifest(relay)
    assert mount.get_revision() <= revision
    mount.wait_for_revision(revision)
    assert (mount.path / "release/file").read_text() == "after the revocation"


def test_revocation_voids_a_tagged_revision_that_a_forged_manifest_named(cluster, start_relay):
    relay = start_relay(cluster.start_origin())
    revision = cluster.publish({"file": "tagged"}, "app", "--tag", "production")["revision"]
    substitute_manifest(relay, forge_higher_revision(cluster))
    mount = cluster.start_mount("--tag", "production", sources=[relay])
    rotate_signing_key(cluster)
    restore_manifest(relay)
    wait_until(lambda: mount.get_status()["voided"], "the report of the voided revision")
    run_zenith("reload", mount.path)
    assert "void" in run_zenith("run", mount.path, "--", "true", expected_exit_code=1).stderr
    assert mount.restart().get_revision() == revision
    run_zenith("probe", mount.path)


def test_mount_that_knows_the_revocation_rejects_the_stolen_key(cluster, start_relay):
    relay = start_relay(cluster.start_origin())
    forged_manifest = forge_higher_revision(cluster)
    rotate_signing_key(cluster)
    mount = cluster.start_mount(sources=[relay])
    revision = mount.get_revision()
    mount.kill()
    requests = substitute_manifest(relay, forged_manifest)
    mount.start()
    wait_until(lambda: len(requests) >= 2, "two polls")
    assert mount.get_revision() == revision
    assert (mount.path / "release/file").read_text() == "current"


def test_replica_and_proxy_drop_a_forged_revision_after_the_revocation(cluster, start_relay):
    relay = start_relay(cluster.start_origin())
    forged_manifest = forge_higher_revision(cluster)
    substitute_manifest(relay, forged_manifest)
    replica = cluster.start_replica("--sync-interval", "1s", upstreams=[relay])
    replica.wait_for_revision(FORGED_REVISION)
    cluster.start_proxy()
    mount = cluster.start_mount()
    assert mount.get_revision() == FORGED_REVISION

    rotate_signing_key(cluster)
    revision = cluster.origin.get_revision()
    restore_manifest(relay)
    wait_until(lambda: replica.get_revision() == revision, f"revision {revision} at the replica")
    wait_until(lambda: mount.get_status()["voided"], "the report of the voided revision")
    requests = substitute_manifest(relay, forged_manifest)
    replica.restart()
    wait_until(lambda: len(requests) >= 3, "three polls")
    assert replica.get_revision() in (None, revision)
    restore_manifest(relay)
    replica.wait_for_revision(revision)
    assert (cluster.start_mount().path / "release/file").read_text() == "current"


def forge_second_key_list(cluster, data):
    """Stores a successor of key list 1 at the origin, signed by the first root key.

    Returns the manifest `data`, which names key list 1, as FORGED_REVISION under that successor.
    """
    manifest = parse_manifest(data)
    first_hash, first_size = manifest.get_values("key-list")
    objects = cluster.origin.directory / "objects"
    body = parse_key_list((objects / first_hash[:2] / first_hash[2:]).read_bytes()).signed_bytes
    key_list = append_signature(
        body.replace(b"\nnumber 1\n", f"\nnumber 2\nprevious {first_hash} {first_size}\n".encode()),
        cluster.keys / "root.key")
    second_hash = hashlib.sha256(key_list).hexdigest()
    (objects / second_hash[:2]).mkdir(exist_ok=True)
    (objects / second_hash[:2] / second_hash[2:]).write_bytes(key_list)
    data = data.replace(b"\nkey-list-number 1\n", b"\nkey-list-number 2\n").replace(
        f"{first_hash} {first_size}".encode(), f"{second_hash} {len(key_list)}".encode())
    return sign_as_revision(data, FORGED_REVISION, cluster.keys / "signing.key")


@pytest.mark.parametrize("is_rotation_lost", [False, True])
def test_replica_rejects_a_key_list_of_a_retired_root_key(cluster, start_relay, is_rotation_lost):
    relay = start_relay(cluster.start_origin())
    first_manifest = cluster.origin.fetch("manifest")
    run_zenith("key", "generate", cluster.keys / "next.key")
    run_zenith("key", "rotate", cluster.origin.url, cluster.trust_key, cluster.keys / "next.key",
               "--key", cluster.keys / "root.key")
    revision = cluster.origin.get_revision()
    replica = cluster.start_replica("--sync-interval", "1s", upstreams=[relay])
    replica.wait_for_revision(revision)
    if is_rotation_lost:
        substitute_manifest(
            relay, sign_as_revision(first_manifest, revision + 1, cluster.keys / "signing.key"))
        replica.wait_for_revision(revision + 1)
    replica.stop()
    expected_manifest = (replica.directory / "manifest").read_bytes()
    substitute_manifest(relay, forge_second_key_list(cluster, first_manifest))
    replica.start()
    wait_until(lambda: "retired root key" in replica.read_log(), "the refusal")
    assert (replica.directory / "manifest").read_bytes() == expected_manifest

    restore_manifest(relay)
    publish_two_releases(cluster)
    replica.wait_for_revision(revision + 2)
    wait_until(lambda: not (replica.directory / "state/lost-rotation").exists(),
               "the removal of the record")


def test_second_tree_under_an_adopted_revision_number_is_rejected(cluster, start_relay):
    relay = start_relay(cluster.start_origin())
    old_manifest = publish_two_releases(cluster)
    revision, manifest = cluster.origin.get_revision(), cluster.origin.fetch("manifest")
    replica = cluster.start_replica("--sync-interval", "1s", upstreams=[relay])
    replica.wait_for_revision(revision)
    mount = cluster.start_mount(sources=[relay])
    for node in (replica, mount):
        node.stop()
    for node in (replica, mount):
        requests = substitute_manifest(
            relay, sign_as_revision(old_manifest, revision, cluster.keys / "signing.key"))
        node.start()
        wait_until(lambda: len(requests) >= 2, "two polls")
        if node is replica:
            replica.stop()
    assert (replica.directory / "manifest").read_bytes() == manifest
    assert (mount.path / "release/file").read_text() == "current"


def test_replayed_publish_requests_change_nothing(cluster, start_relay):
    origin = cluster.start_origin()
    relay = start_relay(origin)
    cluster.publish({"file": "first"}, "release")
    requests = []
    relay.request_filters.append(requests.append)
    run_zenith("rm", relay.url, "release", "--key", cluster.publisher_key)
    # Expiring the revision of the `rm` also expires its publish id.
    cluster.publish({"file": "second"}, "release")
    cluster.run_publisher_command("gc", "--keep", "0", "--grace", "0")
    manifest = origin.fetch("manifest")
    bodies = [exchange.request_body for exchange in requests if exchange.method == "POST"]
    assert len(bodies) >= 2
    for _ in ("before a restart", "after a restart"):
        for body in bodies:
            with contextlib.closing(http.client.HTTPConnection(LOOPBACK_HOST, origin.port)) as link:
                link.request("POST", "/publish", body)
                status = link.getresponse().status
        assert status != 200
        assert origin.fetch("manifest") == manifest
        wait_until_ready(origin.restart())
