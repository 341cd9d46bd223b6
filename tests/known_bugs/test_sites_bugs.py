"""The open bugs of site caches, failover and prefetching."""

import contextlib
import http.client
import http.server
import socket
import subprocess
import threading
import time
import types

from harness import find_free_port, run_zenith, wait_until
from harness.repositories import find_largest_object
from harness.third_party import run_nginx
from harness.traces import list_reads, post_report
from history.conftest import start_relay  # noqa: F401
from history.test_freshness import short_lifetime_cluster  # noqa: F401
from test_nginx_lock import run_nginx_route
from test_purge_at_sites import CONTENT
from test_site_caches import https_replica  # noqa: F401
from test_site_reports import run_sites, start_site, wait_for_site
from test_task_limits import restart_in_cgroup


def test_short_lifetime_bounds_the_adoption_while_replicas_stall(
        short_lifetime_cluster, start_relay):  # noqa: F811
    cluster = short_lifetime_cluster
    *stalling, distant = relays = [start_relay(cluster.origin) for _ in range(4)]
    distant.round_trip_s = 0.2
    mount = cluster.start_mount(sources=relays)
    for relay in stalling:
        relay.request_filters.append(
            lambda exchange: exchange.is_object_request() and time.sleep(10))
    revision = cluster.publish({"file": "new"}, "release")["revision"]
    # The lifetime plus a sync interval of 1 s.
    wait_until(lambda: mount.get_revision() == revision, "the adoption", timeout=2)


def test_read_behind_nginx_times_out_if_the_replica_answers_only_probes(cluster, tmp_path):
    origin, port = cluster.start_origin(), find_free_port()
    cluster.publish({"file": CONTENT}, "release")
    pack_path = find_largest_object(origin).relative_to(origin.directory)
    replica = types.SimpleNamespace(port=port, url=f"http://127.0.0.1:{port}")
    with contextlib.ExitStack() as stack:
        silent_port = stack.enter_context(socket.create_server(("127.0.0.1", 0))).getsockname()[1]
        stack.enter_context(run_nginx(
            f"server {{ listen 127.0.0.1:{port}; location / {{ proxy_pass {origin.url}; }}"
            f" location = /{pack_path} {{ proxy_pass {origin.url};"
            f" if ($request_method = GET) {{ proxy_pass http://127.0.0.1:{silent_port}; }} }} }}",
            tmp_path / "replica", port))
        route = stack.enter_context(run_nginx_route(replica, tmp_path / "cache"))
        path = cluster.start_mount("--timeout", "4s", **route).path / "release/file"
        assert path.exists()
        for _ in range(3):  # Under load, late answers to probes can let one read time out.
            reader = stack.enter_context(subprocess.Popen(["cat", path], stdout=subprocess.DEVNULL))
            stack.callback(reader.kill)
            assert reader.wait(timeout=20) == 1


class SlowReplicaHandler(http.server.BaseHTTPRequestHandler):
    """Sends every object at 6 kB/s."""

    def do_GET(self):
        if not self.path.startswith("/objects/"):
            return self.send_error(404)
        self.send_response(200)
        self.send_header("Content-Length", 1 << 20)
        self.end_headers()
        with contextlib.suppress(OSError):
            for _ in range(1 << 14):
                self.wfile.write(bytes(64))
                time.sleep(0.01)


def test_misses_on_a_slow_wan_leave_a_connection_for_hits(cluster):
    def send_request(url, headers=""):
        connection = stack.enter_context(socket.create_connection(("127.0.0.1", proxy.port), 10))
        connection.sendall(f"GET {url} HTTP/1.1\r\nHost: replica\r\n{headers}\r\n".encode())
        return connection

    def read_cached_object():
        with send_request(cached_url) as connection:
            assert connection.recv(4096).startswith(b"HTTP/1.1 200")

    connection_count, origin = 4, cluster.start_origin()
    cached_url = f"{origin.url}/{find_largest_object(origin).relative_to(origin.directory)}"
    with contextlib.ExitStack() as stack:
        replica = stack.enter_context(
            http.server.ThreadingHTTPServer(("127.0.0.1", 0), SlowReplicaHandler))
        threading.Thread(target=replica.serve_forever, daemon=True).start()
        stack.callback(replica.shutdown)
        slow_url = f"http://127.0.0.1:{replica.server_port}"
        proxy = cluster.start_proxy(f"--max-connections={connection_count}",
                                    allowed=[origin, slow_url])
        read_cached_object()
        for _ in range(10):  # Under load, one report can have the rate 0, which frees a connection.
            for _ in range(connection_count):
                send_request(f"{slow_url}/objects/00/{'0' * 62}", "Connection: Zenith-Progress\r\n")
            read_cached_object()


def test_proxy_at_its_task_limit_resolves_the_name_of_a_new_replica(cluster, tmp_path):
    def fetch_status(url):
        with contextlib.closing(http.client.HTTPConnection("127.0.0.1", proxy.port)) as connection:
            connection.request("GET", f"{url}/manifest")
            return connection.getresponse().status

    origin = cluster.start_origin()
    proxy = cluster.start_proxy("--trust", cluster.trust_key)
    with restart_in_cgroup(proxy, tmp_path) as task_limit:
        task_limit.write_text("0")
        named_url = f"http://localhost:{origin.port}"
        run_zenith("replicas", "change", origin.url, "--add", named_url,
                   "--key", cluster.trust_key.with_suffix(".key"))
        wait_until(lambda: fetch_status(named_url) != 403, "the new list of replicas")
        assert fetch_status(named_url) == 200


def test_wait_accepts_a_push_that_precedes_the_latest_32(cluster):
    def push_releases(releases):
        for release in releases:
            post_report(cluster.origin, list_reads(release, {"bin/tool": release}), proxy)
        wait_for_site(cluster, "site", lambda site: set(releases) <= {
            push["release"] for push in site["pushes"] if push["state"] == "complete"})

    cluster.start_origin()
    first_release, *later_releases = [f"/app{index}/1.0" for index in range(33)]
    for release in (first_release, *later_releases):
        cluster.publish({"bin/tool": release}, release)
    proxy = start_site(cluster, "site")
    push_releases([first_release])
    run_sites(cluster, "--wait", f"--pushed={first_release}")
    push_releases(later_releases)
    run_sites(cluster, "--wait", f"--pushed={first_release}", "--timeout=3s")


def test_automatic_proxy_uses_https_proxy_for_an_https_replica(
        cluster, https_replica, monkeypatch):  # noqa: F811
    for name in ("http_proxy", "no_proxy", "NO_PROXY"):
        monkeypatch.delenv(name, raising=False)
    proxy = cluster.start_proxy(allowed=[https_replica])
    monkeypatch.setenv("https_proxy", proxy.url)
    monkeypatch.setenv("SSL_CERT_FILE", str(https_replica.certificate))
    mount = cluster.start_mount("--proxy=auto", sources=[https_replica], proxies=[])
    assert [item["url"] for item in mount.get_status()["proxies"]] == [proxy.url]
