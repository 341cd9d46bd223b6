"""A manifest that fails verification is a failure of its route, and shows in the status."""

import contextlib
import http.server
import os
import threading

import pytest

from harness import Cluster, run_zenith, wait_until
from test_lost_key_changes import lose_rotation

LOGIN_PAGE = b"<html>Please log in</html>"


@contextlib.contextmanager
def replace_proxy(proxy, body):
    """Answers every request at the port of `proxy` with status 200 and `body`."""
    class Handler(http.server.BaseHTTPRequestHandler):
        def do_GET(self):
            self.send_response(200)
            self.send_header("Content-Length", str(len(body)))
            self.end_headers()
            self.wfile.write(body)

    proxy.stop()
    with http.server.ThreadingHTTPServer(("127.0.0.1", proxy.port), Handler) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        try:
            yield
        finally:
            server.shutdown()


@pytest.fixture
def cluster(tmp_path):
    with contextlib.closing(Cluster(tmp_path / "cluster", "--lifetime=3s")) as created:
        yield created


@pytest.fixture(params=["page", "other_repository"])
def bad_manifest(request, tmp_path):
    if request.param == "page":
        return LOGIN_PAGE
    with contextlib.closing(Cluster(tmp_path / "other")) as other:
        return other.start_origin().fetch("manifest")


@pytest.mark.parametrize("route", ["direct", "backup"])
def test_other_route_replaces_a_proxy_that_sends_a_bad_manifest(cluster, bad_manifest, route):
    cluster.start_origin()
    proxy = cluster.start_proxy()
    options = ["--allow-direct"] if route == "direct" else [
        "--backup-proxy", cluster.start_proxy().url]
    running = cluster.start_mount(*options, proxies=[proxy])
    with replace_proxy(proxy, bad_manifest):
        running.wait_for_revision(cluster.publish({"file": "new"}, "app")["revision"])
        for mount in (running, cluster.start_mount(*options, proxies=[proxy])):
            assert (mount.path / "app/file").read_text() == "new"
            assert mount.get_status()["proxies"][0]["last_error"]


def test_mount_without_another_route_is_unhealthy_until_its_proxy_works(cluster, bad_manifest):
    cluster.start_origin()
    cluster.publish({"file": ""}, "app")
    proxy = cluster.start_proxy()
    mount = cluster.start_mount()
    with replace_proxy(proxy, bad_manifest):
        wait_until(lambda: "/manifest" in mount.get_status()["problem"])
    proxy.start()
    wait_until(lambda: not mount.get_status()["problem"])


@pytest.mark.skipif(os.geteuid() != 0, reason="needs root for namespaces")
def test_pilot_without_another_route_warns_of_its_recorded_revision(cluster):
    cluster.start_origin()
    proxy = cluster.start_proxy()
    command = ["exec", cluster.origin.url, "--trust", cluster.trust_key, "--proxy", proxy.url,
               "--cache", cluster.directory / "cache", "--at=/mnt", "--", "true"]
    run_zenith(*command)
    with replace_proxy(proxy, LOGIN_PAGE):
        assert "revision 0 may not be the newest" in run_zenith(*command).stderr


def test_mount_that_has_seen_a_lost_rotation_reports_that_it_adopts_nothing(cluster):
    _, _, revision = lose_rotation(cluster)
    mount = cluster.start_mount()
    wait_until(lambda: f"cannot adopt revision {revision}" in mount.get_status()["problem"])
    switch = run_zenith("switch", mount.path, expected_exit_code=None)
    assert "lost that key change" in switch.stderr
    urls = ",".join(replica.url for replica in cluster.replicas)
    wait_until(lambda: "may not be the newest" in run_zenith(
        "ls", urls, "/", "--trust", cluster.trust_key).stderr)
