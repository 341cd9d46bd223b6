"""A standby takes over from a lost origin, and publishers and replicas follow it."""

import concurrent.futures
import contextlib
import json

import pytest

from harness import find_free_port, run_zenith, wait_until, write_tree
from harness.fault_relay import FaultRelay
from harness.replication import (
    assert_converges, create_origin, pause, publish, publish_unconfirmed, start_group,
)
from harness.repositories import (
    destroy_disk, generate_release, get_status, wait_for_problem, wait_for_voters,
    wait_until_ready,
)
from harness.static_server import serve_directory
from harness.stored_copies import list_copies

# No delay of a test causes a takeover, until the test restarts the standby with a short timeout.
LONG_TIMEOUT_OPTION = "--takeover-timeout=1h"
SHORT_TIMEOUT_OPTION = "--takeover-timeout=3s"
CLIENT_TIMEOUT_OPTIONS = ["--retry-timeout=10m", "--confirm-timeout=10m"]


@pytest.fixture
def start_standby(cluster):
    """The test's teardown stops both servers, whichever is `cluster.origin` then."""
    with contextlib.ExitStack() as stack:
        def start():
            origin = cluster.origin
            stack.callback(origin.stop)
            origin.arguments.append(LONG_TIMEOUT_OPTION)
            wait_for_voters(cluster.replicas)
            wait_until_ready(origin.restart())
            standby = create_origin(cluster, cluster.replicas, "standby")
            stack.callback(standby.stop)
            standby.arguments += ["--standby", "--upstream", origin.url, LONG_TIMEOUT_OPTION]
            wait_for_standby(standby.start(), 0)
            return standby

        yield start


def wait_for_standby(server, revision):
    def has_followed():
        with contextlib.suppress(OSError):  # A demoted origin closes its port for a moment.
            status = get_status(server)
            return "takes over once" in status["problem"] and status["revision"] >= revision

    wait_until(has_followed, f"revision {revision} at the standby {server.url}")
    assert get_status(server)["role"] == "standby"


def shorten_timeout(standby):
    standby.arguments[standby.arguments.index(LONG_TIMEOUT_OPTION)] = SHORT_TIMEOUT_OPTION
    standby.restart()


def run_on_origins(cluster, origins, command, *arguments, key="publisher.key"):
    urls = ",".join(getattr(origin, "url", origin) for origin in origins)
    return run_zenith(*command.split(), urls, *arguments, "--key", cluster.keys / key)


def publish_to_origins(cluster, origins, name, content):
    source = write_tree(cluster.directory / f"source-{name}", content)
    result = run_on_origins(cluster, origins, "publish", source, "--path", name, "--publish-id",
                            name, "--json", *CLIENT_TIMEOUT_OPTIONS)
    return json.loads(result.stdout)["revision"], result.stderr


def list_publish_ids(cluster):
    log = run_zenith("log", cluster.origin.url, "--trust", cluster.trust_key, "--json").stdout
    return sorted(record["publish_id"] for record in json.loads(log) if record["publish_id"])


@pytest.mark.sanitizers
@pytest.mark.parametrize("fault", ["killed", "paused", "emptied"])
def test_standby_takes_over_and_the_origin_returns_as_a_standby(cluster, start_standby, fault):
    start_group(cluster)
    origin, standby = cluster.origin, start_standby()
    wait_for_standby(standby, publish(cluster, "first"))
    wait_until(lambda: standby.get_metric("zenith_origin_index_keys") > 0, "the index")
    publish(cluster, "second")
    if fault != "paused":
        origin.kill() if fault == "killed" else destroy_disk(origin)
    with pause(origin):
        shorten_timeout(standby)
        revision, _ = publish_to_origins(cluster, [origin, standby], "third", {"file": "third"})
    cluster.origin = standby
    wait_for_standby(origin if fault == "paused" else origin.start(), revision)
    assert origin.get_revision() is None
    assert_converges(cluster, ["first", "second", "third"])

    standby.restart()
    publish(cluster, "fourth")
    standby.kill()
    shorten_timeout(origin)
    cluster.origin = origin
    revision, _ = publish_to_origins(cluster, [standby, origin], "fifth", {"file": "fifth"})
    wait_for_standby(standby.start(), revision)
    standby.stop()


@pytest.mark.parametrize("size", [100, 1_500_000])
def test_publish_that_a_cut_off_origin_has_committed_applies_once(cluster, start_standby, size):
    """Its base revision is lost too. The larger content needs another upload."""
    ports = [find_free_port() for _ in range(3)]
    origin = cluster.origin = create_origin(cluster, [f"127.0.0.1:{port}" for port in ports])
    with FaultRelay(origin.start().port) as upstream:
        for port in ports:
            cluster.start_replica(upstreams=[upstream], port=port)
        standby = start_standby()
        publish(cluster, "first")
        # The replicas still get the origin's heartbeats.
        upstream.is_cut = True
        lost_revision = publish_unconfirmed(cluster, "lost")
        with concurrent.futures.ThreadPoolExecutor() as executor:
            future = executor.submit(publish_to_origins, cluster, [origin, standby], "second",
                                     generate_release("second", size))
            origin.wait_for_revision(lost_revision + 1)
            shorten_timeout(standby)
            revision, messages = future.result()
        assert "starting over" in messages
        cluster.origin = standby
        wait_for_standby(origin, revision)
        assert_converges(cluster, ["first", "second"])
        assert list_publish_ids(cluster) == ["first", "second"]


def test_standby_needs_a_majority_of_voters(cluster, start_standby):
    replicas = start_group(cluster)
    standby = start_standby()
    wait_for_standby(standby, publish(cluster, "first"))
    cluster.origin.kill()
    for replica in replicas[:2]:
        replica.restart()
    shorten_timeout(standby)
    wait_until(lambda: get_status(replicas[1])["origin_silence_ms"] > 5000, "the timeout")
    wait_for_problem(standby, "restart this one without --standby")
    standby.arguments.remove("--standby")
    for replica in replicas:
        replica.arguments += ["--upstream", standby.url]
        replica.restart()
    cluster.origin = standby.restart()
    publish(cluster, "second")
    assert_converges(cluster, ["first", "second"])


def test_standby_with_other_replicas_does_not_take_over(cluster, start_standby):
    start_group(cluster, 1)
    standby = start_standby()
    standby.arguments += ["--replica", f"http://127.0.0.1:{find_free_port()}"]
    wait_for_problem(standby.restart(), "its --replica options differ")
    assert standby.get_metric("zenith_origin_standby") == 0


def test_every_command_finds_the_origin_and_the_standby_follows(cluster, start_standby):
    start_group(cluster, 1)
    standby = start_standby()
    origins = [f"127.0.0.1:{find_free_port()}", standby, cluster.origin]
    secret = generate_release("secret")
    wait_for_standby(standby, publish_to_origins(cluster, origins, "app", secret)[0])
    assert list_copies(standby.directory, secret["data"][:100])
    run_on_origins(cluster, origins, "cp", "app", "copy")
    run_on_origins(cluster, origins, "tag", "stable")
    run_on_origins(cluster, origins, "rm", "copy", "--force")
    run_on_origins(cluster, origins[1:], "purge", "app/data")
    assert not list_copies(standby.directory, secret["data"][:100])
    run_on_origins(cluster, origins, "gc", "--keep=0", "--grace=0")
    run_zenith("key", "generate", cluster.keys / "next.key")
    key_option = ["--key", str(cluster.keys / "next.key")]
    cluster.origin.arguments += key_option
    cluster.origin.restart()
    run_on_origins(cluster, origins, "key rotate", cluster.keys / "signing.pub",
                   cluster.keys / "next.pub", key="root.key")
    wait_for_problem(standby, "cannot take over: no --key is a signing key")
    standby.arguments += key_option
    standby.restart()
    wait_for_standby(standby, cluster.origin.get_revision())
    result = run_on_origins(cluster, [standby], "gc", "--grace=0", "--json")
    assert json.loads(result.stdout)["removed_objects"] > 0
    cluster.origin.kill()
    shorten_timeout(standby)
    cluster.origin = standby
    publish_to_origins(cluster, origins, "last", {"file": "last"})
    assert_converges(cluster, ["app", "last"])


@pytest.mark.parametrize("options, message", [
    ([], "--standby needs the origin's --replica options"),
    (["--replica={url}", "--force-recovery"], "never forces a recovery"),
    (["--replica={url}", "--takeover-timeout=1s"], "must be from 3s"),
])
def test_invalid_options_are_refused(cluster, options, message):
    directory = cluster.directory / "standby"
    options = [option.format(url=f"127.0.0.1:{find_free_port()}") for option in options]
    result = run_zenith("origin", directory, "--listen=127.0.0.1:0", "--standby", "--key",
                        cluster.keys / "signing.key", *options, expected_exit_code=1)
    assert message in result.stderr
    assert not directory.exists()


def test_standby_takes_over_despite_forged_heartbeats(cluster, start_standby):
    """The replicas' upstream is a web server, which still delivers the lost origin's manifest."""
    ports = [find_free_port() for _ in range(3)]
    origin = cluster.origin = create_origin(cluster, [f"http://127.0.0.1:{port}" for port in ports])
    with serve_directory(origin.start().directory) as url:
        replicas = [cluster.start_replica(upstreams=[url], port=port) for port in ports]
        standby = start_standby()
        publish(cluster, "first")
        epoch_id = get_status(origin)["epoch"]["id"]
        origin.kill()

        def forge_heartbeats_and_check_takeover():
            for replica in replicas:
                replica.fetch(f"status?heartbeat={epoch_id}")
            return get_status(standby)["role"] == "origin"

        forge_heartbeats_and_check_takeover()
        shorten_timeout(standby)
        wait_until(forge_heartbeats_and_check_takeover, "the takeover")
