"""`--proxy auto`, with proxies on loopback."""

import json

import pytest

from harness import find_free_port, run_zenith, wait_until
from harness.fault_relay import FaultRelay


@pytest.fixture
def proxies(cluster, monkeypatch):
    for name in ("http_proxy", "no_proxy", "NO_PROXY"):
        monkeypatch.delenv(name, raising=False)
    cluster.start_origin()
    cluster.publish({"file": "content"}, "app")
    return [cluster.start_proxy().url for _ in range(2)]


def publish_table(cluster, *sites):
    cluster.publish({"proxies.json": json.dumps({"sites": sites})}, ".zenith-sites")


def start_mount(cluster):
    return cluster.start_mount("--proxy=auto", proxies=[])


def list_proxies(mount):
    return [proxy["url"] for proxy in mount.get_status()["proxies"]]


def run_cat(cluster, *options, **run_options):
    return run_zenith("cat", cluster.origin.url, "app/file", "--trust", cluster.trust_key,
                      "--proxy=auto", *options, **run_options)


def test_environment_precedes_the_table_unless_it_excludes_the_replicas(
        cluster, proxies, monkeypatch):
    publish_table(cluster, {"proxy": proxies[0]})
    monkeypatch.setenv("http_proxy", proxies[1] + "/")
    assert list_proxies(start_mount(cluster)) == proxies[1:]
    monkeypatch.setenv("no_proxy", "10.0.0.0/8")
    assert list_proxies(start_mount(cluster)) == proxies[1:]
    for exclusions in ("example.org, 127.0.0.1", "127.0.0.0/8"):
        monkeypatch.setenv("no_proxy", exclusions)
        assert list_proxies(start_mount(cluster)) == proxies[:1]


def test_mount_follows_the_table_at_each_reload_and_goes_direct_without_its_proxy(cluster, proxies):
    mount = start_mount(cluster)
    assert list_proxies(mount) == []
    publish_table(cluster, {"domain": "other.invalid", "proxy": proxies[0]},
                  {"network": "127.0.0.0/8", "proxy": proxies[1]})
    run_zenith("reload", mount.path)
    assert list_proxies(mount) == proxies[1:]
    cluster.proxies[1].stop()
    assert (mount.path / "app/file").read_text() == "content"
    publish_table(cluster, {"proxy": proxies[0], "backup-proxy": proxies[1]})
    run_zenith("reload", mount.path)
    assert list_proxies(mount) == proxies


def test_last_table_serves_after_a_malformed_one_and_in_an_outage(cluster, proxies):
    publish_table(cluster, {"proxy": proxies[0]})
    mount = start_mount(cluster)
    run_zenith("prefetch", mount.path / "app")
    publish_table(cluster, {"proxies": proxies[1]})
    assert list_proxies(mount.restart()) == proxies[:1]
    assert 'site 1: unknown key "proxies"' in mount.read_log()
    run_zenith("prefetch", mount.path / "app")
    for server in (cluster.origin, *cluster.proxies):
        server.stop()
    assert list_proxies(mount.restart()) == proxies[:1]
    assert (mount.path / "app/file").read_text() == "content"


def test_lagging_replica_does_not_replace_the_table_of_a_newer_revision(cluster, proxies):
    proxy_url = f"http://127.0.0.1:{find_free_port()}"  # No proxy, so none has a newer manifest.
    with FaultRelay(cluster.origin.port) as relay:
        replica = cluster.start_replica(upstreams=[relay])
        replica.wait_for_revision(1)
        relay.is_cut = True
        table = json.dumps({"sites": [{"proxy": proxy_url}]})
        cluster.publish({"proxies.json": table}, ".zenith-sites", wait=False)
        mount = cluster.start_mount("--proxy=auto", sources=[cluster.origin, replica], proxies=[])
        mount.wait_for_revision(2)
        wait_until(lambda: list_proxies(mount.restart()) == [proxy_url], "the first table")
        cluster.origin.stop()
        assert replica.get_revision() == 1
        assert list_proxies(mount.restart()) == [proxy_url]


def test_an_empty_table_is_malformed_and_a_removed_one_selects_no_proxy(cluster, proxies):
    # A start keeps the last table if the next takes over 3 s, or if its proxy lags.
    def restart_and_find_warning():
        assert list_proxies(mount.restart()) == proxies[:1]
        return "its last version applies: it is empty" in mount.read_log()

    publish_table(cluster, {"proxy": proxies[0]})
    mount = start_mount(cluster)
    wait_until(lambda: list_proxies(mount.restart()) == proxies[:1], "the first table")
    cluster.publish({"proxies.json": ""}, ".zenith-sites")
    wait_until(restart_and_find_warning, "the refusal of the empty table")
    cluster.publish({"README": "no table"}, ".zenith-sites")
    wait_until(lambda: list_proxies(mount.restart()) == [], "the removal of the table")


def test_commands_find_the_proxy_and_refuse_conflicting_options(cluster, proxies, monkeypatch):
    publish_table(cluster, {"proxy": proxies[0]})
    monkeypatch.setenv("http_proxy", proxies[1].replace("//", "//user:secret@"))
    result = run_cat(cluster, env={"SPDLOG_LEVEL": "debug"})
    assert result.stdout == "content" and "using the 1 proxies" in result.stderr
    errors = run_cat(cluster).stderr
    assert "$http_proxy is ignored" in errors and "secret" not in errors
    for option in ("--proxy", "--backup-proxy"):
        assert "excludes" in run_cat(cluster, option, proxies[1], expected_exit_code=1).stderr
