"""An origin counts only the statuses that its replicas have signed."""

import contextlib
import hashlib
import json
import shutil

import pytest

from harness import Server, find_free_port, run_zenith, wait_until
from harness.fault_relay import FaultRelay
from harness.keys import generate_key
from harness.processes import ZENITH_BINARY
from harness.replication import (
    assert_converges, assert_publish_is_refused, create_origin, publish, publish_unconfirmed,
    start_group, start_relayed_group,
)
from harness.repositories import (
    destroy_disk, get_status, save_disk, wait_for_problem, wait_for_voters, wait_until_ready,
)
from history.commands import require_success, try_zenith
from test_origin_signatures import Response

UNSIGNED_PROBLEM = "the status is not signed"


def wait_for_replica_problem(origin, text):
    wait_until(lambda: text in str(get_status(origin)["replicas"]), repr(text))


def encode_with_checksum(status, path):
    nonce = path.partition("nonce=")[2].partition("&")[0]
    status = {key: value for key, value in status.items() if key != "checksum"}
    text = json.dumps(status, sort_keys=True, separators=(",", ":"))
    checksum = hashlib.sha256(f"{nonce}\n{text}".encode()).hexdigest()
    return json.dumps({**status, "checksum": checksum}).encode()


def test_forged_status_confirms_nothing(cluster):
    def claim_current_manifest(path, status_code, body):
        status = {**json.loads(body), "manifest": cluster.origin.fetch("manifest").decode()}
        return status_code, encode_with_checksum(status, path).ljust(len(body))

    with start_relayed_group(cluster) as relay, FaultRelay(cluster.origin.port) as upstream:
        (replica,) = cluster.replicas
        replica.arguments[replica.arguments.index("--upstream") + 1] = upstream.url
        wait_for_voters([replica.restart()])
        upstream.is_cut = True
        relay.rewrite = claim_current_manifest
        wait_for_replica_problem(cluster.origin, UNSIGNED_PROBLEM)
        publish_unconfirmed(cluster, "first")
        wait_until(lambda: UNSIGNED_PROBLEM in cluster.origin.read_log())


def test_signature_of_an_earlier_request_is_refused(cluster):
    responses = []

    def replay_first_response(_request, forward):
        if not responses:
            response = forward()
            responses.append((response.status, dict(response.getheaders()), response.read()))
        status_code, headers, body = responses[0]
        return Response(status_code, headers,
                        encode_with_checksum(json.loads(body), relay.paths[-1]))

    with start_relayed_group(cluster) as relay:
        publish(cluster, "first")
        relay.intercept = replay_first_response
        wait_for_replica_problem(cluster.origin, UNSIGNED_PROBLEM)


def test_one_replica_cannot_answer_for_another(cluster):
    ports = [find_free_port() for _ in range(3)]
    with FaultRelay(ports[0]) as relay:
        urls = [relay.url, *(f"http://127.0.0.1:{port}" for port in ports[1:])]
        origin = cluster.origin = create_origin(cluster, urls).start()
        *stopped_replicas, running_replica = (cluster.start_replica(port=port) for port in ports)
        wait_for_voters(cluster.replicas)
        relay.target_port = running_replica.port
        for replica in stopped_replicas:
            replica.kill()
        revision = publish_unconfirmed(cluster, "first")
        wait_until(lambda: [peer["revision"] for peer in get_status(origin)["replicas"]]
                   == [None, None, revision])
        assert origin.get_metric("zenith_origin_confirmed_revision") < revision


@pytest.mark.parametrize("restarts_origin", [False, True])
def test_mirror_with_the_replica_key_confirms_only_with_the_url_option(cluster, restarts_origin):
    with start_relayed_group(cluster) as relay:
        mirror = cluster.start_replica()
        mirror.wait_for_revision(publish(cluster, "first"))
        relay.target_port = mirror.port
        cluster.replicas[0].kill()
        if restarts_origin:
            wait_for_problem(cluster.origin.restart(), f"--url {relay.url}")
            assert_publish_is_refused(cluster)
        else:
            wait_for_replica_problem(cluster.origin, f"--url {relay.url}")
            publish_unconfirmed(cluster, "second")
        mirror.arguments += ["--url", relay.url + "/"]
        mirror.restart()
        wait_until(lambda: get_status(mirror)["epoch"], "the origin's offer")
        cluster.origin.restart()
        publish(cluster, "second")


def test_origin_that_lost_its_disk_recovers_from_no_mirror_at_the_url_of_a_replica(cluster):
    ports = [find_free_port() for _ in range(2)]
    with FaultRelay(ports[0]) as relay:
        origin = cluster.origin = create_origin(
            cluster, [relay.url, f"http://127.0.0.1:{ports[1]}"]).start()
        holder, lagging_replica = (cluster.start_replica(port=port) for port in ports)
        wait_for_voters(cluster.replicas)
        wait_until(lambda: relay.url in get_status(lagging_replica)["replica_names"])
        mirror = cluster.start_replica()
        mirror.wait_for_revision(publish(cluster, "first"))
        for server in (mirror, lagging_replica):
            server.kill()
        publish(cluster, "second")
        destroy_disk(origin)
        holder.kill()
        relay.target_port = mirror.port
        for server in (mirror, lagging_replica, origin):
            server.start()
        wait_for_problem(origin, f"--url {relay.url}")
        assert_publish_is_refused(cluster)
        relay.target_port = holder.start().port
        publish(cluster, "third")
        assert_converges(cluster, ["first", "second", "third"])


def test_replica_that_keeps_its_directory_may_change_its_address(cluster):
    with start_relayed_group(cluster) as relay:
        (replica,) = cluster.replicas
        replica.stop()
        cluster.replicas[0] = Server("replica", replica.directory, [
            "--trust", cluster.trust_key, "--upstream", cluster.origin.url]).start()
        relay.target_port = cluster.replicas[0].port
        publish(cluster, "first")


@pytest.mark.parametrize("disk", ["old", "empty"])
@pytest.mark.parametrize("remedy", ["--replica-key", "--allow-unverified-replicas"])
def test_origin_that_lost_its_disk_and_the_replica_key_requires_signatures(cluster, disk, remedy):
    start_group(cluster, 1)
    origin = cluster.origin
    publish(cluster, "first")
    origin.stop()
    save_disk(origin)() if disk == "old" else destroy_disk(origin)
    key_path = (cluster.keys / "replica.pub").rename(cluster.directory / "replica.pub")
    for _ in range(2):
        wait_for_problem(origin.restart(), "has no key")
        assert_publish_is_refused(cluster)
    origin.arguments.append(f"{remedy}={key_path}" if remedy == "--replica-key" else remedy)
    origin.restart()
    publish(cluster, "second")


@pytest.mark.parametrize("file_name, problem",
                         [("replica.key", UNSIGNED_PROBLEM), ("replica.pub", "has no key")])
def test_new_repository_needs_both_key_files(cluster, file_name, problem):
    key_path = (cluster.keys / file_name).rename(cluster.directory / file_name)
    port = find_free_port()
    origin = cluster.start_origin("--replica", f"http://127.0.0.1:{port}")
    cluster.start_replica(port=port)
    wait_for_problem(origin, problem)
    wait_until(lambda: problem in origin.read_log())
    assert_publish_is_refused(cluster)
    server = origin if file_name == "replica.pub" else cluster.replicas[0]
    server.arguments += ["--replica-key", key_path]
    server.restart()
    publish(cluster, "first")


@pytest.mark.parametrize("remedy", ["--replica-key", "--allow-unverified-replicas"])
def test_replica_with_another_key_needs_an_option_of_the_origin(cluster, remedy):
    (replica,) = start_group(cluster, 1)
    origin = cluster.origin
    run_zenith("key", "generate", cluster.keys / "next.key")
    replica.arguments += ["--replica-key", cluster.keys / "next.key"]
    replica.restart()
    wait_for_replica_problem(origin, UNSIGNED_PROBLEM)
    publish_unconfirmed(cluster, "first")
    key_options = [f"{remedy}={cluster.keys / name}" for name in ("replica.pub", "next.pub")]
    origin.arguments += key_options if remedy == "--replica-key" else [remedy]
    origin.restart()
    publish(cluster, "second")
    assert ("warning" in get_status(origin)) == (remedy != "--replica-key")


def test_replica_refuses_a_key_inside_its_directory(cluster):
    result = run_zenith("replica", cluster.keys, "--listen=127.0.0.1:0", "--trust",
                        cluster.trust_key, "--upstream", cluster.start_origin().url,
                        expected_exit_code=1)
    assert "inside the repository directory" in result.stderr


@pytest.mark.parametrize("old_binary", ["0.4.0"], indirect=True)
@pytest.mark.parametrize("disk, is_origin_first",
                         [("intact", True), ("old", True), ("empty", False)])
def test_rolling_upgrade_confirms_throughout_and_then_requires_signatures(
        cluster, old_binary, disk, is_origin_first):
    for name in ("keys", "origin"):
        shutil.rmtree(cluster.directory / name)
    require_success(try_zenith("init", cluster.directory / "origin", "--name=test", "--keys",
                               cluster.keys, binary=old_binary))
    ports = [find_free_port() for _ in range(2)]
    origin = cluster.origin = create_origin(cluster, [f"http://127.0.0.1:{port}" for port in ports])
    options = ["--trust", cluster.trust_key, "--upstream", origin.url]
    cluster.replicas = replicas = [
        Server("replica", cluster.directory / f"replica{port}", options, port) for port in ports]
    servers = [origin, *replicas] if is_origin_first else [*replicas, origin]
    for server in servers:
        server.binary = old_binary
        server.start()
    wait_for_voters(replicas)
    restore_disk = save_disk(origin)

    run_zenith("key", "generate", cluster.keys / "replica.key")
    for index, server in enumerate(servers):
        server.binary = ZENITH_BINARY
        server.restart()
        publish(cluster, str(index))
        if origin.binary == ZENITH_BINARY and replicas[-1].binary == old_binary:
            warning = f"{replicas[-1].url} can be forged"
            wait_until(lambda: replicas[-1].url in get_status(origin).get("warning", ""), warning)
            wait_until(lambda: "can be forged" in origin.read_log())
            assert run_zenith("status", origin.url).stdout.startswith("WARNING")
    wait_until(lambda: "must sign their statuses" in origin.read_log())
    assert "warning" not in get_status(origin)
    assert_converges(cluster, ["0", "1", "2"])

    origin.stop()
    for replica in replicas:
        replica.binary = old_binary
        replica.restart()
    if disk != "intact":
        restore_disk() if disk == "old" else destroy_disk(origin)
    wait_for_problem(origin.start(), UNSIGNED_PROBLEM)
    assert_publish_is_refused(cluster)


@pytest.mark.parametrize("forged_role", ["origin", "replica"])
def test_starting_replica_serves_no_old_manifest_after_forged_statuses(cluster, forged_role):
    def replay_status(relay, server):
        status = get_status(server)
        return relay, lambda path, _, body: (
            (200, encode_with_checksum(status, path).ljust(len(body)))
            if path.startswith("/status") else (404, body))

    ports = [find_free_port() for _ in range(3)]
    with contextlib.ExitStack() as stack:
        relays = [stack.enter_context(FaultRelay(port)) for port in ports[1:]]
        origin = cluster.origin = create_origin(cluster, [f"http://127.0.0.1:{ports[0]}", *relays])
        upstream = stack.enter_context(FaultRelay(origin.start().port))
        stale = cluster.start_replica(upstreams=[upstream], port=ports[0])
        siblings = [cluster.start_replica(port=port) for port in ports[1:]]
        wait_for_voters(cluster.replicas)
        cluster.publish({"file": "old"}, "app")
        forgeries = ([replay_status(upstream, origin)] if forged_role == "origin"
                     else list(map(replay_status, relays, siblings)))
        stale.kill()
        revision = publish(cluster, "confirmed")
        for relay, rewrite in forgeries:
            relay.rewrite = rewrite
        if forged_role == "origin":
            # The stale replica's own epoch and one sibling's are a quorum for that status.
            relays[0].rewrite = lambda path, code, body: (
                code if path.startswith("/status") else 404, body)
            relays[1].is_cut = True
        else:
            origin.kill()
        stale.start()
        wait_until(lambda: stale.get_revision() or "waiting for" in get_status(stale)["problem"],
                   "an attempt to catch up")
        assert stale.get_revision() in (None, revision)
        for relay in (upstream, *relays):
            relay.rewrite, relay.is_cut = lambda _, code, body: (code, body), False
        stale.wait_for_revision(revision)


def replace_key_while_a_replica_is_down(cluster):
    """Returns the stopped replica, which keeps the former key, and a revision that it lacks."""
    absent, *siblings = start_group(cluster)
    absent.stop()
    private_key, public_key = generate_key(cluster, "next-replica")
    origin = cluster.origin
    origin.arguments += ["--replica-key", str(public_key),
                         "--replica-key", str(cluster.keys / "replica.pub")]
    wait_until_ready(origin.restart())
    for sibling in siblings:
        sibling.arguments += ["--replica-key", str(private_key)]
        wait_for_voters([sibling.restart()])
    del origin.arguments[-2:]
    wait_until_ready(origin.restart())
    return absent, publish(cluster, "later")


def test_replica_that_has_missed_a_replacement_of_the_key_serves_but_does_not_vote(cluster):
    replica, revision = replace_key_while_a_replica_is_down(cluster)
    replica.start().wait_for_revision(revision)
    assert not get_status(replica)["voter"]
