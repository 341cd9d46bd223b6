"""Stock Squid and nginx between Zenith's parts, configured by the shipped examples."""

import concurrent.futures
import contextlib
import http.client
import json
import os
import random
import shutil
import ssl
import subprocess
import sys
import time
import types

import pytest

from harness import (
    ZENITH_BINARY,
    Cluster,
    describe_tree,
    find_free_port,
    run_zenith,
    wait_until,
    write_tree,
)
from harness.counting_server import CountingServer
from harness.repositories import find_largest_object, save_disk
from harness.third_party import load_example, run_nginx, run_nginx_cache, run_server, run_squid
from harness.traces import list_reads, post_report
from history.relay import Relay

CONTENTS = {f"lib/{index}": random.Random(index).randbytes(300_000) for index in range(30)}


@pytest.fixture(params=[run_squid, run_nginx_cache], ids=["squid", "nginx"])
def site(request, cluster, tmp_path):
    cluster.start_origin()
    source = write_tree(tmp_path / "source", CONTENTS)
    cluster.publish(source, "/release")
    port = find_free_port()
    with CountingServer(cluster.origin.directory) as upstream:
        with request.param([upstream.port, cluster.origin.port], tmp_path / "cache", port):
            yield types.SimpleNamespace(
                upstream=upstream,
                port=port,
                expected=describe_tree(source),
                start_mount=lambda replica=upstream: cluster.start_mount(
                    sources=[replica], proxies=[f"http://127.0.0.1:{port}"]
                ),
            )


def test_concurrent_mounts_fetch_each_object_once(site):
    site.upstream.object_delay_seconds = 0.2
    mounts = [site.start_mount() for _ in range(6)]
    with concurrent.futures.ThreadPoolExecutor(len(mounts)) as executor:
        trees = list(executor.map(lambda mount: describe_tree(mount.path / "release"), mounts))
    assert trees == [site.expected] * len(mounts)
    assert set(site.upstream.get_object_request_counts().values()) == {1}


def test_a_mount_adopts_new_revisions(site, cluster):
    mount = site.start_mount()
    for content in (b"first", b"second"):
        mount.wait_for_revision(cluster.publish({"file": content}, "/next")["revision"])
        assert (mount.path / "next/file").read_bytes() == content


def test_a_damaged_copy_in_the_cache_is_replaced(site, cluster):
    objects = cluster.origin.directory.glob("objects/*/*")
    paths = {f"/objects/{path.parent.name}/{path.name}" for path in objects}
    site.upstream.paths_to_corrupt_once |= paths
    assert describe_tree(site.start_mount().path / "release") == site.expected
    counts = site.upstream.get_object_request_counts()
    assert min(counts.values()) >= 2
    assert describe_tree(site.start_mount().path / "release") == site.expected
    assert site.upstream.get_object_request_counts() == counts


def test_the_cache_stores_what_a_zenith_server_sends(site, cluster):
    assert describe_tree(site.start_mount(cluster.origin).path / "release") == site.expected
    sent_bytes = cluster.origin.get_metric("zenith_http_response_bytes_total")
    assert describe_tree(site.start_mount(cluster.origin).path / "release") == site.expected
    assert cluster.origin.get_metric("zenith_http_response_bytes_total") < sent_bytes + 1_000_000


def test_the_cache_is_no_open_relay(site, cluster):
    with CountingServer(cluster.origin.directory) as unlisted:
        connection = http.client.HTTPConnection("127.0.0.1", site.port, timeout=60)
        connection.request("GET", f"{unlisted.url}/manifest")
        assert connection.getresponse().status == 403
        assert not unlisted.request_counts


def test_a_stalled_replica_does_not_hold_the_cache_lock_of_nginx(cluster, tmp_path):
    origin, port, content = cluster.start_origin(), find_free_port(), CONTENTS["lib/0"]
    cluster.publish({"file": content}, "/release")
    with (CountingServer(origin.directory) as first, CountingServer(origin.directory) as second,
          run_nginx_cache([first.port, second.port], tmp_path / "cache", port)):
        mounts = [cluster.start_mount(sources=[first, second], proxies=[f"http://127.0.0.1:{port}"])
                  for _ in range(6)]
        paths = [mount.path / "release/file" for mount in mounts]
        assert all(path.exists() for path in paths)
        pack = f"/{find_largest_object(origin).relative_to(origin.directory)}"
        with concurrent.futures.ThreadPoolExecutor(len(paths)) as executor:
            # Whichever replica is asked first stalls.
            first.object_delay_seconds = second.object_delay_seconds = 600
            reads = [executor.submit(path.read_bytes) for path in paths]
            wait_until(lambda: first.request_counts[pack] + second.request_counts[pack])
            healthy = second if first.request_counts[pack] else first
            healthy.object_delay_seconds = 0
            assert [read.result() == content for read in reads] == [True] * len(paths)
        assert healthy.request_counts[pack] <= len(paths) / 2


def test_nginx_waits_for_a_replica_that_is_slower_than_its_read_timeout(cluster, tmp_path):
    origin, port, content = cluster.start_origin(), find_free_port(), CONTENTS["lib/0"]
    cluster.publish({"file": content}, "/release")
    with (CountingServer(origin.directory) as replica,
          run_nginx_cache([replica.port, find_free_port()], tmp_path / "cache", port)):
        path = cluster.start_mount("--timeout", "180s", sources=[replica],
                                   proxies=[f"http://127.0.0.1:{port}"]).path / "release/file"
        assert path.exists()
        replica.object_delay_seconds = 9
        assert path.read_bytes() == content


def test_squid_caches_what_a_zenith_parent_sends(cluster, tmp_path):
    cluster.start_origin()
    source = write_tree(tmp_path / "source", CONTENTS)
    cluster.publish(source, "/release")
    parent, port = cluster.start_proxy(), find_free_port()
    settings = (
        f"cache_peer 127.0.0.1 parent {parent.port} 0 no-query no-digest\nnever_direct allow all\n"
    )
    sent_bytes = []
    with run_squid([cluster.origin.port], tmp_path / "cache", port, settings):
        for _ in range(2):
            mount = cluster.start_mount(proxies=[f"http://127.0.0.1:{port}"])
            assert describe_tree(mount.path / "release") == describe_tree(source)
            sent_bytes.append(parent.get_metric("zenith_http_response_bytes_total"))
    assert 9_000_000 < sent_bytes[0] <= sent_bytes[1] < sent_bytes[0] + 1_000_000


@pytest.mark.real_time
def test_mounts_behind_squid_agree_on_the_nearest_replica(cluster, tmp_path):
    origin, port = cluster.start_origin(), find_free_port()
    cluster.publish(CONTENTS, "/release")
    far, near = (Relay([], "origin", lambda: origin.port, delay) for delay in (0.8, 0.0))
    far_targets = []
    far.request_filters.append(lambda exchange: far_targets.append(exchange.target))
    with contextlib.closing(far), contextlib.closing(near):
        with run_squid([far.server_port, near.server_port], tmp_path / "cache", port):
            for _ in range(4):
                mount = cluster.start_mount(
                    sources=[far, near], proxies=[f"http://127.0.0.1:{port}"]
                )
                assert (mount.path / "release/lib/0").read_bytes() == CONTENTS["lib/0"]
    assert far_targets and not any("/objects/" in target for target in far_targets)


@pytest.fixture
def https_replica(cluster, tmp_path):
    """nginx in front of a replica's directory, with a self-signed certificate."""
    cluster.start_origin(replica_count=1)
    cluster.replicas[0].wait_for_revision(0)
    cluster.publish({"file": b"first"}, "/release")
    certificate, key, port = tmp_path / "server.pem", tmp_path / "server.key", find_free_port()
    command = "openssl req -x509 -newkey ed25519 -nodes -subj /CN=test"
    options = ["-addext", "subjectAltName=IP:127.0.0.1", "-out", certificate, "-keyout", key]
    subprocess.run([*command.split(), *options], check=True, capture_output=True)
    replacements = {
        "0.0.0.0:443": f"127.0.0.1:{port}",
        "/etc/ssl/certs/zenith-replica.pem": certificate,
        "/etc/ssl/private/zenith-replica.key": key,
        "/var/lib/zenith/replica": cluster.replicas[0].directory,
        "http://127.0.0.1:8000": cluster.replicas[0].url,
    }
    with run_nginx(load_example("nginx-replica.conf", replacements), tmp_path / "nginx", port):
        yield types.SimpleNamespace(url=f"https://127.0.0.1:{port}", certificate=certificate)


def test_a_static_https_replica_serves_traces(cluster, https_replica):
    post_report(cluster.origin, list_reads("release", {"file": b"first"}))
    proxy = cluster.start_proxy("--ca-file", https_replica.certificate, allowed=[https_replica])
    options = [https_replica.url, "--proxy", proxy.url, "--trust", cluster.trust_key]
    wait_until(lambda: "/release: 1 trace" in run_zenith("profile", "list", *options).stdout)


def test_a_proxy_follows_a_static_https_replica(cluster, https_replica):
    proxy = cluster.start_proxy("--ca-file", https_replica.certificate, allowed=[https_replica])
    mount = cluster.start_mount(sources=[https_replica])
    assert (mount.path / "release/file").read_bytes() == b"first"
    mount.wait_for_revision(cluster.publish({"file": b"second"}, "/release")["revision"])
    assert (mount.path / "release/file").read_bytes() == b"second"
    assert proxy.get_metric("zenith_proxy_upstream_fetches_total") > 0


def test_nginx_serves_no_manifest_of_a_replica_that_has_not_caught_up(cluster, https_replica):
    cluster.origin.stop()
    save_disk(cluster.replicas[0])()
    cluster.replicas[0].start()
    context = ssl.create_default_context(cafile=https_replica.certificate)
    connection = http.client.HTTPSConnection(https_replica.url.split("/")[2], context=context)
    with contextlib.closing(connection):
        connection.request("GET", "/manifest")
        assert connection.getresponse().status == 503


def test_nginx_passes_on_the_reports_of_sites_and_the_status(cluster, https_replica, monkeypatch):
    monkeypatch.setenv("SSL_CERT_FILE", str(https_replica.certificate))
    cluster.start_proxy("--site=site", "--report-interval=50ms", allowed=[https_replica])
    run_zenith("sites", https_replica.url, "--wait", "--site=site", "--timeout=60s")
    assert "replica" == json.loads(run_zenith("status", https_replica.url, "--json").stdout)["role"]


def test_https_needs_a_trusted_certificate(cluster, https_replica, monkeypatch):
    command = ["cat", https_replica.url, "/release/file", "--trust", cluster.trust_key]
    assert "certificate" in run_zenith(*command, expected_exit_code=1).stderr
    monkeypatch.setenv("SSL_CERT_FILE", str(https_replica.certificate))
    assert run_zenith(*command).stdout == "first"
    follower = cluster.start_replica(upstreams=[https_replica])
    wait_until(lambda: follower.get_revision() == 1, "the replica that follows over HTTPS")


def test_mount_accepts_a_relative_certificate_path(cluster, https_replica, monkeypatch):
    monkeypatch.chdir(https_replica.certificate.parent)
    monkeypatch.setenv("SSL_CERT_FILE", https_replica.certificate.name)
    mount = cluster.start_mount(sources=[https_replica])
    assert (mount.path / "release/file").read_text() == "first"


def test_ca_file_replaces_the_certificates_of_the_system(cluster, https_replica, tmp_path):
    system_directory, other_certificate = tmp_path / "certs", tmp_path / "other.pem"
    system_directory.mkdir()
    shutil.copy(https_replica.certificate, system_directory / "ca-certificates.crt")
    subprocess.run(["openssl", "rehash", system_directory], check=True)
    command = "openssl req -x509 -newkey ed25519 -nodes -subj /CN=other -keyout /dev/null -out"
    subprocess.run([*command.split(), other_certificate], check=True, capture_output=True)

    def read_file(*environment):
        script = 'mount --bind "$0" /etc/ssl/certs && exec env -u SSL_CERT_FILE "$@"'
        command = ["unshare", "-rm", "sh", "-c", script, system_directory, *environment]
        command += [ZENITH_BINARY, "cat", https_replica.url, "/release/file"]
        return subprocess.run([*command, "--trust", cluster.trust_key], capture_output=True)

    assert read_file().stdout == b"first"
    assert b"certificate" in read_file(f"SSL_CERT_FILE={other_certificate}").stderr


def test_squid_in_front_of_a_server_that_sends_no_lifetime(tmp_path):
    """Squid then derives a lifetime from Last-Modified, and revalidates by it."""
    replica_port, squid_port = find_free_port(), find_free_port()
    route = {
        "sources": [f"http://127.0.0.1:{replica_port}"],
        "proxies": [f"http://127.0.0.1:{squid_port}"],
    }
    with contextlib.ExitStack() as stack:
        cluster = Cluster(tmp_path / "cluster", "--lifetime", "2s")
        stack.callback(cluster.close)
        directory = cluster.start_origin().directory
        os.utime(directory / "manifest", (time.time() - 86400,) * 2)
        command = [sys.executable, "-m", "http.server", "-b", "127.0.0.1", "-d", directory]
        stack.enter_context(run_server([*command, str(replica_port)], replica_port))
        stack.enter_context(run_squid([replica_port], tmp_path / "cache", squid_port))
        cluster.start_mount(**route).stop()
        revision = cluster.publish({"file": "new"}, "/release")["revision"]
        time.sleep(3)  # Squid's copy of the manifest is now older than its lifetime.
        assert cluster.start_mount("--switch", "manual", **route).get_revision() == revision
        mount = cluster.start_mount(**route)
        for index in range(6):  # Several of these fall in one second.
            cluster.publish({"file": str(index)}, "/release")
            run_zenith("switch", mount.path)
        mount.wait_for_revision(cluster.publish({"file": "last"}, "/release")["revision"])
