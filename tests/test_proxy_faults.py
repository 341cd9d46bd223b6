"""A proxy serves and follows its servers while its disk, tasks or descriptors fail."""

import os
import random

from harness import wait_until
from history.conftest import start_relay  # noqa: F401 (fixture)
from history.test_slow_sources import restart_with_host_faults
from test_published_replicas import (  # noqa: F401 (fixture)
    assert_new_release_arrives, change_replicas, get_proxy_status_code, replicas,
)
from test_site_reports import wait_for_site
from test_task_limits import restart_in_cgroup


def start_trusting_proxy(cluster, upstream):
    return cluster.start_proxy("--trust", cluster.trust_key, allowed=[upstream])


def wait_until_allowed(proxy, replica):
    wait_until(lambda: get_proxy_status_code(proxy, f"{replica.url}/manifest") == 200)


def test_proxy_at_its_task_limit_follows_a_new_replica(cluster, replicas, tmp_path):  # noqa: F811
    old, new = replicas
    proxy = start_trusting_proxy(cluster, old)
    with restart_in_cgroup(proxy, tmp_path) as task_limit:
        mount = cluster.start_mount(sources=[old], proxies=[proxy])
        task_limit.write_text("0")
        change_replicas(cluster, add=[new])
        wait_until_allowed(proxy, new)
        assert_new_release_arrives(cluster, [mount])


def test_proxy_with_a_hung_disk_follows_a_new_replica(cluster, replicas, tmp_path):  # noqa: F811
    old, new = replicas
    proxy = start_trusting_proxy(cluster, old)
    with restart_with_host_faults(proxy, tmp_path).hang_disk("node", proxy.directory):
        change_replicas(cluster, add=[new])
        wait_until_allowed(proxy, new)


def test_proxy_records_the_replicas_once_it_can_write_again(cluster, replicas):  # noqa: F811
    old, new = replicas
    change_replicas(cluster, add=[new])
    proxy = cluster.start_proxy(allowed=[old])
    proxy.stop()
    (proxy.directory / "trust").write_text("a file in place of the directory")
    proxy.arguments += ["--trust", cluster.trust_key]
    proxy.start()
    wait_until(lambda: "cannot record the published replicas" in proxy.read_log())
    (proxy.directory / "trust").unlink()
    wait_until(lambda: len(list(proxy.directory.glob("trust/*.replicas"))) == 2)
    old.stop()
    proxy.restart()
    wait_until_allowed(proxy, new)


def test_proxy_with_a_hung_disk_reports_its_site(cluster, tmp_path):
    origin = cluster.start_origin()
    proxy = cluster.start_proxy("--site", "site", "--report-interval=10m")
    origin.stop()  # The first manifest causes the first report, and then the first write.
    with restart_with_host_faults(proxy, tmp_path).hang_disk("node", proxy.directory):
        origin.start()
        wait_for_site(cluster, "site")
        revision = cluster.publish({"file": "new"}, "/new")["revision"]
        wait_for_site(cluster, "site", lambda site: site["proxies"][0]["revision"] == revision)


def test_connections_to_many_upstreams_leave_descriptors_to_workers(
        cluster, start_relay, tmp_path):  # noqa: F811
    content = random.Random(0).randbytes(100_000)
    origin = cluster.start_origin()
    cluster.publish({"file": content}, "/release")
    relays = [start_relay(origin) for _ in range(8)]
    proxy = cluster.start_proxy("--no-warm-up", "--threads=2", allowed=relays)
    proxy.stop()
    exchanges = []
    for relay in relays:
        relay.round_trip_s = 0.02  # The proxy keeps connections only to distant upstreams.
        relay.reply_filters.append(exchanges.append)
    wrapper = tmp_path / "limited-zenith"
    wrapper.write_text(f'#!/bin/sh\nulimit -n 256\nexec {proxy.binary} "$@"\n')
    wrapper.chmod(0o755)
    proxy.binary = wrapper
    proxy.start()
    wait_until(lambda: sum("padding" in exchange.target for exchange in exchanges) >= 64)
    mount = cluster.start_mount(sources=relays[:1], proxies=[proxy])
    assert (mount.path / "release/file").read_bytes() == content
    assert len(os.listdir(f"/proc/{proxy.process.pid}/fd")) < 192
