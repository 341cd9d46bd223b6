"""--backup-proxy: unused while a primary works, takes over, and is left again.

RouteBackupTest checks the takeover time on a simulated clock.
"""

import contextlib
import itertools
import random
import signal
import threading
import time

import pytest

from harness import find_free_port, run_zenith, wait_until
from harness.cluster import repeat_option
from harness.third_party import run_squid
from history.relay import Relay

FILE_COUNT = 40
FILE_BYTES = 20_000
OBJECT_REQUESTS = "zenith_proxy_object_requests_total"


def make_content(index):
    return random.Random(index).randbytes(FILE_BYTES)


class Site:
    """Each read_new_file needs an object that no cache has."""

    def __init__(self, cluster, primary_count):
        cluster.start_origin()
        cluster.start_replica()
        self.cluster = cluster
        self.primaries = [cluster.start_proxy() for _ in range(primary_count)]
        self.backup = cluster.start_proxy()
        for index in range(FILE_COUNT):
            cluster.publish({"file": make_content(index)}, f"/{index}")
        self._indexes = itertools.count()

    def start_mount(self, proxies=None, backup=None, sources=None):
        self.mount = self.cluster.start_mount(
            "--no-prefetch", *repeat_option("--backup-proxy", [backup or self.backup]),
            sources=sources or [self.cluster.replicas[0], self.cluster.origin],
            proxies=proxies or self.primaries)

    def read_new_files(self, count=4):
        start = time.monotonic()
        for index in itertools.islice(self._indexes, count):
            assert (self.mount.path / f"{index}/file").read_bytes() == make_content(index)
        print(f"{count} reads took {time.monotonic() - start:.2f} s")

    def count_backup_requests(self, count=8):
        """Returns how many content requests the backup gets during `count` reads."""
        before = self.backup.get_metric(OBJECT_REQUESTS)
        self.read_new_files(count)
        return self.backup.get_metric(OBJECT_REQUESTS) - before

    def wait_for_primaries(self):
        wait_until(lambda: all(proxy["healthy"] for proxy in self.mount.get_status()["proxies"]))


@contextlib.contextmanager
def kill_proxies(proxies, links):
    for proxy in proxies:
        proxy.kill()
    yield
    for proxy in proxies:
        proxy.start()


@contextlib.contextmanager
def pause_proxies(proxies, links):
    for proxy in proxies:
        proxy.send_signal(signal.SIGSTOP)
    yield
    for proxy in proxies:
        proxy.send_signal(signal.SIGCONT)


@contextlib.contextmanager
def drop_requests(proxies, links):
    has_ended = threading.Event()

    def drop_request(exchange):
        has_ended.wait()
        raise ConnectionResetError

    for link in links:
        link.request_filters.append(drop_request)
    yield
    for link in links:
        link.request_filters.clear()
    has_ended.set()


@pytest.mark.parametrize("primary_count", [1, 3])
@pytest.mark.parametrize("fault", [kill_proxies, pause_proxies, drop_requests])
@pytest.mark.real_time
def test_backup_serves_only_while_every_primary_fails(cluster, fault, primary_count):
    site = Site(cluster, primary_count)
    with contextlib.ExitStack() as stack:
        links = [stack.enter_context(contextlib.closing(
            Relay([], "proxy", lambda port=proxy.port: port))) for proxy in site.primaries]
        site.start_mount(links if fault is drop_requests else None)
        site.read_new_files()
        assert site.backup.get_metric(OBJECT_REQUESTS) == 0
        if primary_count > 1:
            with fault(site.primaries[1:], links[1:]):
                assert site.count_backup_requests() == 0
            site.wait_for_primaries()
        with fault(site.primaries, links):
            assert site.count_backup_requests() >= 8
            site.mount.wait_for_revision(cluster.publish({"a": b"a"}, "/new")["revision"])
        site.wait_for_primaries()
        assert site.count_backup_requests() == 0


@pytest.mark.parametrize("fault", [kill_proxies, pause_proxies])
def test_mount_starts_through_the_backup(cluster, fault):
    site = Site(cluster, 3)
    with fault(site.primaries, []):
        start = time.monotonic()
        site.start_mount()
        print(f"the mount took {time.monotonic() - start:.2f} s")
        assert site.count_backup_requests() >= 8
        assert run_zenith("cat", site.mount.path, "/39/file", text=False).stdout == make_content(39)
    assert [proxy.get("backup") for proxy in site.mount.get_status()["proxies"]] == [
        None, None, None, True]


def test_dead_replica_does_not_move_requests_to_the_backup(cluster):
    site = Site(cluster, 1)
    site.start_mount()
    site.read_new_files()
    cluster.replicas[0].kill()
    assert site.count_backup_requests() == 0


def test_primary_that_reaches_only_the_second_replica_stays_in_use(cluster):
    site = Site(cluster, 0)
    with contextlib.closing(Relay([], "origin", lambda: cluster.origin.port, 0.1)) as distant:
        primary = cluster.start_proxy(allowed=[distant])
        site.backup = cluster.start_proxy(allowed=[cluster.replicas[0], distant])
        site.start_mount([primary], sources=[cluster.replicas[0], distant])
        site.read_new_files()
        assert site.backup.get_metric(OBJECT_REQUESTS) == 0
        with kill_proxies([primary], []):
            assert site.count_backup_requests() >= 8
            wait_until(lambda: site.mount.get_status()["preferred_replica"] != distant.url)
        site.wait_for_primaries()
        assert site.count_backup_requests() == 0


def test_revision_that_only_the_backup_reaches_is_adopted(cluster):
    cluster.start_origin("--lifetime", "4s")
    with contextlib.closing(Relay([], "origin", lambda: cluster.origin.port)) as link:
        replica = cluster.start_replica(upstreams=[link])
        cluster.publish({"file": "1"}, "/app")
        primary, backup = cluster.start_proxy(allowed=[replica]), cluster.start_proxy()
        mount = cluster.start_mount("--backup-proxy", backup.url,
                                    sources=[replica, cluster.origin], proxies=[primary])
        with drop_requests([], [link]):
            mount.wait_for_revision(cluster.publish({"file": "2"}, "/app", wait=False)["revision"])
            assert (mount.path / "app/file").read_text() == "2"


def test_squid_can_be_the_backup(cluster, tmp_path):
    site = Site(cluster, 1)
    port = find_free_port()
    with run_squid([cluster.origin.port, cluster.replicas[0].port], tmp_path / "squid", port):
        site.start_mount(backup=f"http://127.0.0.1:{port}")
        site.read_new_files()
        site.primaries[0].kill()
        site.read_new_files()


def test_backup_needs_a_primary(cluster):
    result = run_zenith("ls", "http://127.0.0.1:1", "--trust", cluster.trust_key,
                        "--backup-proxy", "http://127.0.0.1:2", expected_exit_code=None)
    assert result.returncode != 0 and "--backup-proxy needs --proxy" in result.stderr
