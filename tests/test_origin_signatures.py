"""A command that changes the repository accepts only responses that the origin has signed."""

import hashlib
import io
import os
import shutil
from pathlib import Path

import pytest

from harness import run_zenith
from harness.cluster import Cluster, Server
from harness.fault_relay import COMMIT_REQUEST_TYPE, REQUEST_TYPE_OFFSET, FaultRelay
from harness.keys import change_keys, generate_key
from harness.replication import assert_converges, publish, start_group
from harness.repositories import destroy_disk, wait_until_ready

CONFIRMATION = bytes([4, 2, 1, 0])  # Confirmed, revision 2, tree changed, not already applied.
SIGNATURE_HEADER = "Zenith-Signature"


class Response(io.BytesIO):
    def __init__(self, status, headers, body):
        super().__init__(body)
        self.status = status
        self.getheaders = {**headers, "Content-Length": len(body)}.items


def is_commit(request):
    return request[REQUEST_TYPE_OFFSET:][:1] == bytes([COMMIT_REQUEST_TYPE])


def strip_signature(_request, forward):
    response = forward()
    headers = {name: value for name, value in response.getheaders() if name != SIGNATURE_HEADER}
    return Response(response.status, headers, response.read())


def forge_confirmations(relay):
    """Answers each commit with a valid checksum, and the signature of the preceding response."""
    signature = ""

    def intercept(request, forward):
        nonlocal signature
        if is_commit(request):
            checksum = hashlib.sha256(b"\x80\x01" + request[:128] + b"\0" + CONFIRMATION)
            headers = {"Zenith-Checksum": checksum.hexdigest(), SIGNATURE_HEADER: signature}
            return Response(200, headers, CONFIRMATION)
        response = forward()
        signature = response.getheader(SIGNATURE_HEADER, signature)
        return response

    relay.intercept = intercept


@pytest.fixture
def relay(cluster):
    with FaultRelay(cluster.start_origin().port) as started:
        yield started


@pytest.fixture
def publish_link(cluster, relay):
    """Returns a function that publishes through the relay, and returns standard error."""
    def run_publish(*options, expected_exit_code=0):
        retry_options = ["--retry-timeout", "0"] if expected_exit_code else []
        return run_zenith("publish", relay.url, "--symlink", "link=/usr", *options, *retry_options,
                          "--key", cluster.publisher_key,
                          expected_exit_code=expected_exit_code).stderr

    return run_publish


def rotate_signing_key(cluster):
    private_key, public_key = generate_key(cluster, "next")
    private_key.replace(cluster.keys / "signing.key")
    change_keys(cluster, "rotate", cluster.keys / "signing.pub", public_key)


def test_forged_confirmation_is_refused(relay, publish_link):
    forge_confirmations(relay)
    message = publish_link(expected_exit_code=1)
    assert "lacks the origin's signature" in message and "may or may not" in message


def test_unsigned_refusal_leaves_the_outcome_unknown(cluster, relay, publish_link):
    def refuse_after_commit(forward):
        forward().read()
        return Response(413, {}, b"")

    relay.intercept_once(COMMIT_REQUEST_TYPE, refuse_after_commit)
    message = publish_link(expected_exit_code=1)
    assert "HTTP 413" in message and "may or may not" in message


def test_unsigned_origin_is_accepted_only_with_the_option(cluster, relay, publish_link):
    forward_unchanged, relay.intercept = relay.intercept, strip_signature
    assert "not signed" in publish_link("--trust", cluster.trust_key, expected_exit_code=1)
    assert "not signed" in publish_link(expected_exit_code=1)
    relay.intercept = forward_unchanged
    assert "warning" not in publish_link()
    relay.intercept = strip_signature
    assert "--allow-unverified-origin" in publish_link(expected_exit_code=1)
    result = run_zenith("key", "revoke", relay.url, "publisher", "--key", cluster.keys / "root.key",
                        "--retry-timeout", "0", expected_exit_code=1)
    assert "not signed" in result.stderr
    publish_link("--allow-unverified-origin")


def move_trust_key(cluster):
    cluster.trust_key = cluster.trust_key.rename(cluster.directory / "root.pub")


@pytest.mark.parametrize("has_default_root", [False, True])
def test_first_publish_is_not_confirmed_by_another_repository(
        cluster, relay, publish_link, tmp_path, has_default_root):
    if not has_default_root:
        move_trust_key(cluster)
    other = Cluster(tmp_path / "other")
    try:
        relay.target_port = other.start_origin().port
        change_keys(other, "add", cluster.publisher_key, "--publisher=alice", "--prefix=/")
        assert "root.pub as --trust" in publish_link(expected_exit_code=1)
    finally:
        other.close()


def test_first_publish_needs_a_root_key_or_the_option(cluster, publish_link):
    move_trust_key(cluster)
    publish_link("--allow-unverified-origin")
    assert "root.pub as --trust" in publish_link(expected_exit_code=1)
    publish_link("--trust", cluster.trust_key)
    publish_link()


def test_root_key_verifies_the_origin_by_itself(cluster):
    move_trust_key(cluster)
    cluster.start_origin()
    change_keys(cluster, "revoke", "publisher")


def test_other_repository_at_the_url_needs_its_root_key(cluster, relay, publish_link, tmp_path):
    publish_link()
    other = Cluster(tmp_path / "other")
    try:
        relay.target_port = other.start_origin().port
        run_zenith("tag", relay.url, "stable", "--key", other.publisher_key)
        change_keys(other, "add", cluster.publisher_key, "--publisher", "alice", "--prefix", "/")
        assert os.environ["XDG_STATE_HOME"] in publish_link(expected_exit_code=1)
        assert "trusted root" in publish_link("--trust", cluster.trust_key, expected_exit_code=1)
        publish_link("--trust", other.trust_key)
        publish_link()
    finally:
        other.close()


@pytest.fixture(params=["signing", "root"])
def outdated_origin(request, cluster, publish_link, tmp_path):
    """Returns a copy of the origin from before a rotation, which is not started."""
    publish_link()
    cluster.origin.stop()
    copy = shutil.copytree(cluster.directory, tmp_path / "copy")
    cluster.origin.start()
    if request.param == "signing":
        rotate_signing_key(cluster)
    else:
        change_keys(cluster, "rotate", cluster.trust_key, generate_key(cluster, "next")[0])
    outdated = Server("origin", copy / "origin", ["--key", copy / "keys/signing.key"],
                      cluster.origin.port)
    run_zenith(*outdated.arguments, "--next-revision", 100000)
    yield outdated
    outdated.stop()


def test_record_follows_a_rotation(cluster, publish_link, outdated_origin):
    publish_link()
    publish_link("--trust", cluster.trust_key)
    cluster.origin.stop()
    outdated_origin.start()
    for options in ([], ["--trust", cluster.trust_key]):
        assert "lost a key change" in publish_link(*options, expected_exit_code=1)


@pytest.mark.parametrize("outdated_origin", ["signing"], indirect=True)
def test_confirmed_rotation_is_recorded_at_once(cluster, outdated_origin):
    cluster.origin.stop()
    outdated_origin.start()
    result = change_keys(cluster, "revoke", "publisher", "--retry-timeout=0", expected_exit_code=1)
    assert "lost a key change" in result.stderr


def test_publish_continues_across_a_restart_with_a_new_signing_key(cluster, relay, publish_link):
    def rotate_and_restart(forward):
        rotate_signing_key(cluster)
        cluster.origin.restart()
        return forward()

    was_intercepted = relay.intercept_once(COMMIT_REQUEST_TYPE, rotate_and_restart)
    publish_link()
    assert was_intercepted()


def test_unwritable_state_directory_does_not_prevent_a_publish(cluster, publish_link, monkeypatch):
    monkeypatch.setenv("XDG_STATE_HOME", str(cluster.trust_key / "below-a-file"))
    assert "warning" not in publish_link()
    assert "warning" not in publish_link("--trust", cluster.trust_key)


def test_corrupt_record_is_not_taken_for_first_use(publish_link):
    publish_link()
    for path in Path(os.environ["XDG_STATE_HOME"]).glob("zenith-publisher/*"):
        path.write_bytes(b"")
    assert "is corrupt; delete it" in publish_link(expected_exit_code=1)


def test_lost_rotation_is_repeated_despite_its_record(cluster):
    replicas = start_group(cluster)
    publish(cluster, "before")
    assert_converges(cluster, ["before"])
    key_path = cluster.keys / "signing.key"
    old_key = key_path.read_bytes()
    private_key, public_key = generate_key(cluster, "next")
    rotation = ["rotate", cluster.keys / "signing.pub", public_key, "--publish-id", "rotation"]
    for replica in replicas:
        replica.stop()
    shutil.copy(private_key, key_path)
    for _ in range(2):  # The second run records the unconfirmed key list.
        change_keys(cluster, *rotation, "--confirm-timeout", "0", expected_exit_code=3)
    destroy_disk(cluster.origin)

    key_path.write_bytes(old_key)
    for server in (*replicas, cluster.origin):
        server.start()
    wait_until_ready(cluster.origin)
    shutil.copy(private_key, key_path)
    change_keys(cluster, *rotation)
    publish(cluster, "after")
    assert_converges(cluster, ["after", "before"])
