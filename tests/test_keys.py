"""`zenith key`, while a client stays mounted."""

import hashlib
import json
import shutil

import pytest

from harness import run_zenith, wait_until, write_tree
from harness.browsing import run_reader_command
from harness.fault_relay import FaultRelay
from harness.keys import change_keys, generate_key, list_keys
from harness.replication import assert_converges, publish, publish_unconfirmed, start_group
from harness.repositories import destroy_disk, get_status, save_disk, wait_for_voters


def expect_publish_reaches_mount(cluster, mount, content):
    mount.wait_for_revision(cluster.publish({"file": content}, "/app")["revision"])
    assert (mount.path / "app/file").read_text() == content


@pytest.mark.sanitizers
def test_a_publisher_key_works_within_its_prefixes_until_it_is_revoked(cluster, tmp_path):
    cluster.start_origin()
    source = write_tree(tmp_path / "source", {"file": "1"})

    def try_publish(key, path):
        arguments = ["publish", cluster.origin.url, source, "--path", path, "--key", key]
        return run_zenith(*arguments, expected_exit_code=None).returncode == 0

    first_key, first_public_key = generate_key(cluster, "first")
    assert not try_publish(first_key, "/gcc")
    prefixes = ["--prefix", "/gcc", "--prefix", "tools/clang/"]
    change_keys(cluster, "add", first_public_key, "--publisher", "alice", *prefixes)
    assert list_keys(cluster)[-1]["prefixes"] == ["/gcc", "/tools/clang"]
    assert try_publish(first_key, "/gcc/14") and try_publish(first_key, "/tools/clang")
    assert not any(try_publish(first_key, path) for path in ("/gcc14", "/tools", "/"))

    second_key, second_public_key = generate_key(cluster, "second")
    change_keys(cluster, "rotate", "alice", second_public_key)
    assert try_publish(second_key, "/gcc") and not try_publish(first_key, "/gcc")
    change_keys(cluster, "revoke", "alice")
    assert not try_publish(second_key, "/gcc")


def test_only_the_root_key_changes_keys(cluster):
    cluster.start_origin()
    _, public_key = generate_key(cluster, "new")
    for name in ("publisher", "signing", "new"):
        change_keys(cluster, "add", public_key, "--signing", root=name, expected_exit_code=1)
    assert cluster.origin.get_revision() == 0


@pytest.mark.parametrize("role", ["publisher", "signing", "root"])
def test_an_unconfirmed_rotation_is_confirmed_by_repeating_it(cluster, role):
    cluster.start_origin(replica_count=1)
    cluster.publish({"file": "the origin has recovered"}, "/a")
    new_key, _ = generate_key(cluster, "new")
    if role == "signing":
        shutil.copy(new_key, cluster.keys / "signing.key")
    rotation = ["rotate", cluster.keys / f"{role}.pub", new_key, "--json", "--publish-id"]
    cluster.replicas[0].stop()
    first = change_keys(cluster, *rotation, "id", "--confirm-timeout=1s", expected_exit_code=3)
    cluster.replicas[0].start()
    second = json.loads(change_keys(cluster, *rotation, "id").stdout)
    assert second["already_applied"] and second["revision"] == json.loads(first.stdout)["revision"]
    change_keys(cluster, *rotation, "another-id", expected_exit_code=1)
    assert cluster.origin.get_revision() == second["revision"]


def test_signing_and_root_keys_rotate_under_a_mount(running_cluster):
    cluster = running_cluster
    mount = cluster.start_mount()
    expect_publish_reaches_mount(cluster, mount, "before")

    next_key, next_public_key = generate_key(cluster, "next")
    rotation = ["rotate", cluster.keys / "signing.pub", next_public_key]
    assert "--key" in change_keys(cluster, *rotation, expected_exit_code=1).stderr
    next_key.replace(cluster.keys / "signing.key")
    change_keys(cluster, *rotation)
    expect_publish_reaches_mount(cluster, mount, "new signing key")

    new_root_key, new_root_public_key = generate_key(cluster, "root2")
    change_keys(cluster, "rotate", cluster.trust_key, new_root_key)
    expect_publish_reaches_mount(cluster, mount, "new root key")
    _, spare_key = generate_key(cluster, "spare")
    change_keys(cluster, "add", spare_key, "--signing", expected_exit_code=1)
    change_keys(cluster, "add", spare_key, "--signing", root="root2")

    cluster.origin.restart()
    expect_publish_reaches_mount(cluster, mount, "after a restart")
    for trusted_key in (cluster.trust_key, new_root_public_key):
        result = run_zenith("cat", cluster.replicas[0].url, "/app/file", "--trust", trusted_key)
        assert result.stdout == "after a restart"
    assert [key["role"] for key in list_keys(cluster)].count("revoked") == 1


def test_a_former_key_does_not_become_the_root_key(cluster):
    cluster.start_origin()
    for old_name, new_name in (("root", "second"), ("second", "third")):
        new_key, _ = generate_key(cluster, new_name)
        change_keys(cluster, "rotate", cluster.keys / f"{old_name}.pub", new_key, root=old_name)
    change_keys(cluster, "revoke", cluster.publisher_key, root="third")
    for name in ("root", "second", "publisher"):
        rotation = ["rotate", cluster.keys / "third.pub", cluster.keys / f"{name}.key"]
        result = change_keys(cluster, *rotation, root="third", expected_exit_code=1)
        assert "was used in this repository before" in result.stderr
    assert cluster.origin.get_revision() == 3


def test_an_origin_that_lost_its_disk_recovers_after_a_rotation(cluster):
    cluster.start_origin(replica_count=1)
    next_key, next_public_key = generate_key(cluster, "next")
    cluster.publish({"file": "kept"}, "/a")
    next_key.replace(cluster.keys / "signing.key")
    change_keys(cluster, "rotate", cluster.keys / "signing.pub", next_public_key)
    cluster.origin.kill()
    shutil.rmtree(cluster.origin.directory)
    cluster.origin.start()
    cluster.publish({"file": "new"}, "/b")
    result = run_reader_command(cluster, "cat", "/a/file")
    assert result.stdout == "kept"


def test_a_lost_signing_key_is_replaced_with_the_root_key(cluster):
    next_key, next_public_key = generate_key(cluster, "next")
    next_key.replace(cluster.keys / "signing.key")
    cluster.start_origin("--allow-unlisted-key")
    change_keys(cluster, "rotate", cluster.keys / "signing.pub", next_public_key)
    cluster.publish({"file": "new"}, "/a")
    result = run_reader_command(cluster, "cat", "/a/file")
    assert result.stdout == "new"


def add_large_publisher_keys(cluster, root):
    """Adds key lists of 600 kB, which together exceed the size of a request."""
    _, public_key = generate_key(cluster, "large")
    prefixes = [f"--prefix=/{index}/{'/'.join(['x' * 200] * 10)}" for index in range(300)]
    for index in range(8):
        change_keys(cluster, "add", public_key, "--publisher", f"n{index}", *prefixes, root=root)


@pytest.mark.parametrize("root", ["root", "root2"])
def test_servers_restart_after_a_long_history_of_key_lists(cluster, root, old_binary):
    old_replica, *_ = start_group(cluster, 2)
    if root == "root2":
        change_keys(cluster, "rotate", cluster.trust_key, generate_key(cluster, root)[0])
    add_large_publisher_keys(cluster, root)
    # A replica of an earlier release loads no key list of an offer from its own disk.
    if root == "root":
        old_replica.binary = old_binary
        cluster.origin.arguments.append("--allow-unverified-replicas")
    for server in (*cluster.replicas, cluster.origin):
        server.restart()
    cluster.publish({"file": "confirmed"}, "/app")
    wait_for_voters(cluster.replicas)


def test_servers_start_from_backups_that_predate_the_trusted_root_key(cluster):
    replica, *_ = start_group(cluster)
    cluster.publish({"file": "old"}, "/a")
    restore_functions = {server: save_disk(server) for server in (replica, cluster.origin)}
    new_key, new_public_key = generate_key(cluster, "root2")
    change_keys(cluster, "rotate", cluster.trust_key, new_key)
    revision = cluster.publish({"file": "new"}, "/b")["revision"]
    shutil.copy(new_public_key, cluster.trust_key)
    cluster.origin.arguments += ["--trust", str(cluster.trust_key)]
    for server, restore_disk in restore_functions.items():
        restore_disk()
        assert wait_until(server.start().get_revision) >= revision
        wait_for_voters(cluster.replicas)
    cluster.publish({"file": "later"}, "/c")
    assert_converges(cluster, ["a", "b", "c"])


def test_new_trusted_key_does_not_revert_a_replica_to_a_lost_rotation(cluster):
    (replica,) = start_group(cluster, 1)
    mirror = cluster.start_replica()
    cluster.publish({"file": "old"}, "/a")
    replica.stop()
    new_key, new_public_key = generate_key(cluster, "root2")
    change_keys(cluster, "rotate", cluster.trust_key, new_key, "--confirm-timeout", "100ms",
                expected_exit_code=3)
    mirror.wait_for_revision(2)
    destroy_disk(cluster.origin)
    mirror.stop()
    replica.start()
    cluster.origin.start()
    revision = publish(cluster, "confirmed")
    cluster.origin.stop()
    shutil.copy(new_public_key, cluster.trust_key)
    replica.stop()
    mirror.arguments.append("--allow-old-manifest")
    mirror.start().wait_for_revision(2)
    replica.arguments += ["--upstream", mirror.url]
    replica.start()
    wait_until(lambda: "repeat its rotation" in str(get_status(replica))
               or get_status(replica)["revision"] != revision)
    assert get_status(replica)["revision"] == revision


def test_replacing_a_lost_signing_key_spares_the_mount_of_a_lost_revision(cluster):
    (replica,) = start_group(cluster, 1)
    cluster.publish({"file": "confirmed"}, "/app")
    replica.stop()
    lost_revision = publish_unconfirmed(cluster, "lost")
    mount = cluster.start_mount(sources=[cluster.origin])
    assert mount.get_revision() == lost_revision
    destroy_disk(cluster.origin)
    replica.start()
    new_key, new_public_key = generate_key(cluster, "new")
    new_key.replace(cluster.keys / "signing.key")
    cluster.origin.arguments += [
        "--trust", str(cluster.trust_key), "--allow-unlisted-key", "--force-recovery"]
    cluster.origin.start()
    change_keys(cluster, "rotate", cluster.keys / "signing.pub", new_public_key)
    revision = cluster.publish({"file": "new"}, "/app")["revision"]
    wait_until(lambda: mount.get_revision() >= revision or mount.get_status()["voided"])
    assert (mount.path / "app/file").read_text() == "new"
    run_zenith("probe", mount.path)


def test_a_forged_status_cannot_keep_a_revoked_key_valid(cluster):
    cluster.start_origin()
    new_key, new_public_key = generate_key(cluster, "new")
    new_key.replace(cluster.keys / "signing.key")

    def raise_first_revision(path, status, body):
        if not path.startswith("/status?nonce="):
            return status, body
        fields = json.loads(body)
        del fields["checksum"]
        fields["epoch"] = {"id": 1, "first_revision": 5000, "limit": 6000,
                           "replaceable_limit": 6000, "last_revision": None}
        text = json.dumps(fields, separators=(",", ":"), sort_keys=True)
        fields["checksum"] = hashlib.sha256(f"{path.split('=')[1]}\n{text}".encode()).hexdigest()
        return status, json.dumps(fields).encode()

    with FaultRelay(cluster.origin.port) as relay:
        relay.rewrite = raise_first_revision
        keys = [cluster.keys / "signing.pub", new_public_key, "--key", cluster.keys / "root.key"]
        result = run_zenith("key", "rotate", relay.url, *keys, expected_exit_code=1)
    assert "after revision 4999 would keep it valid" in result.stderr
    assert cluster.origin.get_revision() == 0
