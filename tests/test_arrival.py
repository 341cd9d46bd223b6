"""`zenith status --wait`."""

import json
import random
import subprocess

import pytest

from harness import ZENITH_BINARY, Cluster
from harness.fault_relay import FaultRelay
from harness.processes import find_free_port, run_zenith
from harness.third_party import run_squid
from harness.traces import wait_for_push


def wait_for_arrival(*arguments):
    return json.loads(run_zenith("status", "--wait", "--json", *arguments).stdout)


def list_lagging_urls(*arguments):
    """Returns the URLs that lag after a short timeout, and checks that the error names them."""
    options = ["--wait", "--json", "--timeout=1s"]
    result = run_zenith("status", *options, *arguments, expected_exit_code=1)
    servers = json.loads(result.stdout)["servers"]
    for server in servers:
        assert (f"{server['url']} (" in result.stderr) != server["arrived"]
    return [server["url"] for server in servers if not server["arrived"]]


def test_wait_returns_once_replicas_and_proxies_serve_a_later_tag(cluster, tmp_path):
    # Each revision arrives at Squid only after the lifetime of the manifest.
    cluster.start_origin("--lifetime=3s", replica_count=1)
    cluster.replicas[0].wait_for_revision(0)
    cluster.start_proxy()
    replica, port = cluster.replicas[0], find_free_port()
    urls = [cluster.origin.url, replica.url, cluster.proxies[0].url, f"http://127.0.0.1:{port}"]
    with run_squid([replica.port], tmp_path / "squid", port):
        assert list_lagging_urls("--tag=v1", *urls) == urls
        command = [ZENITH_BINARY, "status", "--wait", "--tag=v1", *urls]
        with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as process:
            cluster.publish({"file": "1"}, "v1", "--tag=v1", wait=False)
            rows = process.communicate()[0].splitlines()
        assert process.returncode == 0
        assert [row.split() for row in rows if "http" in row] == [["1", "yes", url] for url in urls]
        cluster.publish({"file": "2"}, "v2", wait=False)
        report = wait_for_arrival(*urls[:3], "--proxy", urls[3])
        assert [server["revision"] for server in report["servers"]] == [2] * 4


@pytest.mark.real_time
def test_timeout_names_only_the_servers_that_lag(cluster):
    origin = cluster.start_origin()
    upstream = cluster.start_replica()
    stale = cluster.start_replica(upstreams=[upstream])
    cluster.publish({"file": "1"}, "v1", "--tag=stable")
    upstream.stop()
    cluster.publish({"file": "2"}, "v2", "--tag=stable", "--move-tag", wait=False)
    cluster.run_publisher_command("tag", "late", "1")
    stale_proxy, proxy = cluster.start_proxy(allowed=[stale]), cluster.start_proxy()
    lagging_urls = [upstream.url, stale.url, stale_proxy.url]
    for target in ([], ["--revision=2"], ["--tag=stable"], ["--tag=late"]):
        assert list_lagging_urls(*target, origin.url, proxy.url, *lagging_urls) == lagging_urls
    assert wait_for_arrival("--revision=1", origin.url, stale.url, stale_proxy.url)["arrived"]


@pytest.mark.real_time
def test_server_that_answers_late_raises_the_target(cluster):
    origin, stale = cluster.start_origin(), cluster.start_replica()
    cluster.publish({"file": "1"}, "app")
    stale.stop()
    cluster.publish({"file": "2"}, "app")
    stale.arguments[stale.arguments.index(origin.url)] = "http://127.0.0.1:1"
    stale.start().wait_for_revision(1)
    with FaultRelay(origin.port) as relay:
        relay.rewrite = lambda _, status, body: (503 if len(relay.paths) == 1 else status, body)
        arguments = ["status", "--wait", "--json", "--timeout=3s", relay.url, stale.url]
        report = json.loads(run_zenith(*arguments, expected_exit_code=1).stdout)
    assert report["revision"] == 2 and not report["servers"][1]["arrived"]


def test_server_of_another_repository_is_refused(cluster, tmp_path):
    other = Cluster(tmp_path / "other")
    try:
        urls = [cluster.start_origin().url, other.start_origin().url]
        result = run_zenith("status", "--wait", *urls, expected_exit_code=1)
        assert "different repositories" in result.stderr
    finally:
        other.close()


def test_output_shows_what_a_proxy_has_prefetched(running_cluster):
    cluster, proxy = running_cluster, running_cluster.proxies[0]
    generator = random.Random(1)
    contents = {f"lib/{index}.so": generator.randbytes(300_000) for index in range(12)}
    cluster.publish(contents, "app/v1")
    mount = cluster.start_mount()
    subprocess.check_output(["cat", *contents], cwd=mount.path / "app/v1", start_new_session=True)
    mount.stop()
    push = wait_for_push(cluster, proxy, "/app/v1")
    urls = [cluster.replicas[0].url, proxy.url]
    assert wait_for_arrival(*urls, "--path=app")["servers"][1]["prefetch"] == [push]
    assert wait_for_arrival(*urls, "--path=app/v2")["servers"][1]["prefetch"] == []
    size = f"{push['total_bytes'] / (1 << 20):.1f} MiB"
    output = run_zenith("status", "--wait", *urls).stdout
    assert f"prefetched {size} of {size} for /app/v1 (complete)" in output
