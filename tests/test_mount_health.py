"""`status`, `probe`, /health and `prefetch` tell the truth, and a mount leaks nothing."""

import contextlib
import json
import os
import random
import shutil
import signal
import struct
import subprocess
import urllib.error
import urllib.request

import pytest

from harness import ZENITH_BINARY, Cluster, find_free_port, run_zenith, wait_until
from harness.fault_relay import FaultRelay
from harness.static_server import serve_directory
from harness.third_party import run_squid
from history.nodes import build_clock_library, make_clock_environment

needs_root = pytest.mark.skipif(os.geteuid() != 0, reason="acting as another user needs root")


def get_health_code(mount):
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    try:
        return opener.open(mount.get_status()["metrics_url"] + "/health", timeout=60).status
    except urllib.error.HTTPError as error:
        return error.code


def run_probe(mount, *options):
    command = [ZENITH_BINARY, "probe", mount.path, *options]
    return subprocess.run(command, capture_output=True, text=True, timeout=60)


def deny_objects(path, status, body):
    return (404 if "/objects/" in path else status), body


def test_timestamps_reveal_a_cut_off_replica_on_every_route(tmp_path):
    with contextlib.ExitStack() as stack:
        cluster = Cluster(tmp_path / "cluster", "--lifetime", "2s")
        stack.callback(cluster.close)
        relay = stack.enter_context(FaultRelay(cluster.start_origin().port))
        replica = cluster.start_replica(upstreams=[relay])
        static_url = stack.enter_context(serve_directory(replica.directory)).rstrip("/")
        mirror = cluster.start_replica("--sync-interval", "1s", upstreams=[static_url])
        cluster.publish({"file": "content"}, "app")
        proxy = cluster.start_proxy(allowed=[replica, static_url])
        squid_port, static_port = find_free_port(), static_url.rpartition(":")[2]
        stack.enter_context(run_squid([replica.port, static_port], tmp_path, squid_port))
        mounts = [cluster.start_mount(sources=[source], proxies=proxies)
                  for source in (replica, static_url)
                  for proxies in ([proxy], [f"http://127.0.0.1:{squid_port}"])]
        mounts.append(cluster.start_mount(sources=[mirror], proxies=[]))

        relay.is_cut = True
        for mount in mounts:
            wait_until(lambda: "not vouched" in run_probe(mount, "--max-age", "6s").stderr)
            assert (mount.path / "app/file").read_text() == "content"
            assert run_probe(mount).returncode == 0
        replica.restart()
        replica.wait_for_revision(1)
        new_mount = cluster.start_mount(sources=[replica], proxies=[])
        assert "not vouched" in run_probe(new_mount, "--max-age", "5s").stderr

        relay.is_cut = False
        for mount in mounts:
            wait_until(lambda: run_probe(mount, "--max-age", "6s").returncode == 0)


def restart_with_clock_offset(mount, directory, offset_seconds):
    (directory / "clock").write_bytes(struct.pack("q", offset_seconds))
    mount.environment = make_clock_environment(build_clock_library(directory), directory / "clock")
    mount.restart()


def test_timestamp_from_the_future_counts_only_while_it_advances(cluster, tmp_path):
    with FaultRelay(cluster.start_origin().port) as relay:
        replica = cluster.start_replica(upstreams=[relay])
        cluster.publish({"file": "content"}, "app")
        mount = cluster.start_mount()
        relay.is_cut = True
        restart_with_clock_offset(mount, tmp_path, -86_400)
        assert "ahead of this worker's clock" in run_probe(mount, "--max-age", "1h").stderr
        assert not mount.get_status()["fresh"] and "origin_age_seconds" not in mount.get_status()
        relay.is_cut = False
        replica.wait_for_revision(cluster.publish({"file": "new"}, "app")["revision"])
        wait_until(lambda: run_probe(mount, "--max-age", "1h").returncode == 0)


def test_probe_does_not_accept_an_old_publish_in_place_of_a_timestamp(cluster, tmp_path):
    with FaultRelay(cluster.start_origin().port) as relay:
        relay.drops_zenith_headers = True
        relay.rewrite = lambda path, status, body: (404 if "timestamp" in path else status, body)
        mount = cluster.start_mount(sources=[relay])
        restart_with_clock_offset(mount, tmp_path, 86_400)
        assert "no source offers its timestamp" in run_probe(mount, "--max-age", "1h").stderr
        assert run_probe(mount, "--max-age", "2d").returncode == 0


def test_replaced_daemon_gets_a_manifest_before_its_first_long_poll(cluster):
    """`probe --max-age` fails until a replica answers, which a long poll would delay."""
    with FaultRelay(cluster.start_origin().port) as relay:
        mount = cluster.start_mount("--no-prefetch", sources=[relay])
        daemon_pid = mount.get_status()["worker_pid"]

        def list_polls():
            return [path for path in relay.paths if "/manifest" in path]

        relay.paths.clear()
        wait_until(lambda: any("wait=" in path for path in list_polls()))
        old_daemon_poll_count = len(list_polls())
        os.kill(daemon_pid, signal.SIGKILL)
        wait_until(lambda: len(list_polls()) > old_daemon_poll_count)
        assert "wait=" not in list_polls()[old_daemon_poll_count]
        wait_until(lambda: run_probe(mount, "--max-age", "1h").returncode == 0)


def test_health_fails_while_reads_fail_and_recovers_without_a_read(cluster):
    with FaultRelay(cluster.start_origin().port) as relay:
        cluster.publish({"file": random.randbytes(100_000)}, "app")
        mount = cluster.start_mount("--metrics-listen", "127.0.0.1:0", "--no-prefetch",
                                    sources=[relay])
        os.stat(mount.path / "app/file")
        assert get_health_code(mount) == 200
        forward_reply, relay.rewrite = relay.rewrite, deny_objects
        with pytest.raises(OSError):
            (mount.path / "app/file").read_bytes()
        assert get_health_code(mount) == 503
        assert "reads fail" in run_zenith("probe", mount.path, expected_exit_code=1).stderr
        assert "zenith_mount_healthy 0" in run_zenith("status", mount.path, "--metrics").stdout
        relay.rewrite = forward_reply
        wait_until(lambda: get_health_code(mount) == 200)
        run_zenith("probe", mount.path)


def test_health_fails_while_a_revision_cannot_be_adopted(cluster):
    with FaultRelay(cluster.start_origin().port) as relay:
        mount = cluster.start_mount("--metrics-listen", "127.0.0.1:0", sources=[relay])
        forward_reply, relay.rewrite = relay.rewrite, deny_objects
        cluster.publish({"file": "content"}, "app")
        wait_until(lambda: get_health_code(mount) == 503)
        assert "cannot adopt revision 1" in run_probe(mount).stderr
        relay.rewrite = forward_reply
        mount.wait_for_revision(1)
        assert get_health_code(mount) == 200


@needs_root
def test_status_shows_a_failed_path_only_to_its_reader_and_root(cluster):
    cluster.start_origin()
    cluster.publish({"private-name": random.randbytes(100_000)}, "app")
    mount = cluster.start_mount("--no-prefetch")
    os.stat(mount.path / "app/private-name")
    cluster.origin.stop()

    def run_as(user_id, program, *arguments):
        # Other users cannot enter the ancestors of the mount point or of the binary.
        with open(program, "rb") as file:
            return subprocess.run(
                [program, *arguments], executable=f"/proc/self/fd/{file.fileno()}", cwd=mount.path,
                pass_fds=[file.fileno()], user=user_id, capture_output=True, text=True, timeout=60)

    assert "Input/output error" in run_as(2002, shutil.which("cat"), "app/private-name").stderr
    for user_id, is_shown in ((0, True), (2002, True), (2003, False)):
        output = run_as(user_id, ZENITH_BINARY, "status", ".", "--json").stdout
        assert json.loads(output)["io_errors"] > 0
        assert ("private-name" in output) == is_shown


@pytest.mark.parametrize("other_name", ["test", "other"])
def test_status_compares_only_servers_of_one_repository(running_cluster, tmp_path, other_name):
    cluster = running_cluster
    with contextlib.closing(Cluster(tmp_path / "other")) as other:
        shutil.rmtree(other.directory)
        run_zenith("init", other.directory / "origin", "--name", other_name, "--keys", other.keys)
        other.start_origin()
        old_copy = shutil.copytree(cluster.origin.directory, tmp_path / "copy",
                                   ignore=shutil.ignore_patterns("state", "timestamp*"))
        cluster.publish({"file": "content"}, "app")
        run_zenith("key", "generate", tmp_path / "team.key")
        run_zenith("key", "add", cluster.origin.url, tmp_path / "team.pub", "--publisher", "team",
                   "--prefix", "/team", "--key", cluster.keys / "root.key")
        with serve_directory(old_copy) as url:
            result = run_zenith("status", cluster.origin.url, url, other.origin.url, "--json")
    status = json.loads(result.stdout)
    assert [server["lag"] for server in status["servers"]] == [0, 2, 0]
    assert status["revision"] is None


@pytest.mark.parametrize("small_cache", ["mount", "proxy"])
def test_prefetch_refuses_more_than_a_cache_holds(cluster, small_cache):
    cluster.start_origin()
    cluster.publish({"file": random.randbytes(24 << 20)}, "large")
    cluster.publish({"file": b"compressible" * (2 << 20)}, "small")
    options = {"mount": [], "proxy": [], small_cache: ["--cache-size", "16M"]}
    cluster.start_proxy(*options["proxy"])
    mount = cluster.start_mount(*options["mount"])
    error = run_zenith("prefetch", mount.path / "large", expected_exit_code=1).stderr
    assert "does not fit" in error and f" {small_cache} " in error
    run_zenith("prefetch", mount.path / "small")


def test_prefetch_restores_what_only_the_page_cache_still_holds(cluster):
    cluster.start_origin()
    contents = {name: random.randbytes(40 << 20) for name in ("first", "second")}
    cluster.publish(contents, "app")
    mount = cluster.start_mount("--cache-size", "64M", "--timeout", "5s")
    (mount.path / "app/first").read_bytes()
    for name in ("second", "first"):
        run_zenith("prefetch", mount.path / "app" / name)
    cluster.origin.stop()
    mount.restart()
    assert (mount.path / "app/first").read_bytes() == contents["first"]


@pytest.mark.parametrize("create_link", [os.symlink, os.link])
def test_mount_writes_through_no_link_in_its_cache(cluster, tmp_path, create_link):
    cluster.start_origin()
    mount = cluster.start_mount()
    mount.stop()
    cache, target = mount.cache_directory, tmp_path / "target"
    target.write_text("original")
    paths = [path for path in cache.rglob("*") if path.is_file()] + [cache / "mount.log"]
    assert len(paths) > 4
    for path in paths:
        shutil.rmtree(cache)
        path.parent.mkdir(parents=True)
        create_link(target, path)
        try:
            result = run_zenith("mount", cluster.origin.url, mount.path, "--trust",
                                cluster.trust_key, "--cache", cache, expected_exit_code=None)
        finally:
            subprocess.run(["fusermount3", "-uz", mount.path], capture_output=True)
        assert result.returncode == 0 or path.name in result.stderr
        assert target.read_text() == "original", path


def test_probe_reads_a_path_through_a_link_to_the_mount_point(cluster, tmp_path):
    cluster.start_origin()
    cluster.publish({"file": "content"}, "app")
    mount, link = cluster.start_mount(), tmp_path / "link"
    link.symlink_to(mount.path)
    for mount_point in (link, mount.path):
        for path in (link / "app/file", mount.path / "app/file", "app/file", "/app/file"):
            run_zenith("probe", mount_point, "--read", path)
    run_zenith("probe", link, "--read", "/etc/passwd", expected_exit_code=1)


def test_probe_waits_for_the_first_contact_after_a_reload(cluster):
    cluster.start_origin()
    mount = cluster.start_mount()
    cluster.origin.send_signal(signal.SIGSTOP)
    try:
        run_zenith("reload", mount.path)
        probe = subprocess.Popen([ZENITH_BINARY, "probe", mount.path, "--max-age", "1h"])
        with contextlib.suppress(subprocess.TimeoutExpired):
            probe.wait(timeout=0.3)
    finally:
        cluster.origin.send_signal(signal.SIGCONT)
    assert probe.wait() == 0


def test_own_lookups_in_an_expired_revision_are_no_io_errors(cluster):
    def publish_and_run_job(path, content):
        revision = cluster.publish({"file": content}, path)["revision"]
        mount.wait_for_revision(cluster.publish({"file": str(revision)}, "other")["revision"])
        run_zenith("run", mount.path, "--revision", revision, "--",
                   "cksum", mount.path / path / "file")

    cluster.start_origin()
    mount = cluster.start_mount("--cache-size", "64M")
    publish_and_run_job("old", random.randbytes(1 << 20))
    # These evict its catalog from the disk cache, and each reload empties the daemon's memory.
    for index in range(3):
        publish_and_run_job(f"large{index}", random.randbytes(80 << 20))
        run_zenith("reload", mount.path)
    cluster.run_publisher_command("gc", "--keep", "0", "--grace", "0")
    # The mount then drops the unused trees, and first opens their cached files.
    for index in range(45):
        publish_and_run_job("nightly", str(index))
    run_zenith("probe", mount.path)
    assert mount.get_status()["io_errors"] == 0
