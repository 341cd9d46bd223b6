"""A job that starts right after a publish has traces before the origin has inherited them."""

import contextlib
import hashlib
import os
import random
import subprocess
import time

import pytest

from harness import find_free_port, wait_until
from harness.fault_relay import FaultRelay
from harness.third_party import run_squid
from harness.traces import (
    list_pushes,
    list_reads,
    list_releases,
    post_report,
    wait_for_push,
    wait_for_release,
)
from test_site_reports import run_sites, start_site, wait_for_site

PUSHED_BYTES = "zenith_proxy_pushed_bytes_total"
REPLAYS = "zenith_client_profile_replays_total"
# With these random names, a bundle exceeds kMinProvisionalBundleBytes.
JOB_FILES = [f"{'abcdefghij'[index % 10]}lib2/{random.Random(index).randbytes(60).hex()}"
             for index in range(1500)]
MAX_PAGE_RELEASES = 128
PUSH_ENTRY = ".zenith-push"


def make_release(seed):
    return {name: f"{seed} {name}" for name in JOB_FILES}


@pytest.fixture
def site(running_cluster):
    running_cluster.publish(make_release(1), "/app/v1")
    running_cluster.replicas[0].wait_for_revision(running_cluster.origin.get_revision())
    post_report(running_cluster.replicas[0], list_reads("app/v1", make_release(1)),
                running_cluster.proxies[0])
    wait_for_push(running_cluster, running_cluster.proxies[0], "/app/v1")
    return running_cluster


@contextlib.contextmanager
def stall_inheritance(origin, release=b"app/v1"):
    """Inheritance from `release` opens this file, which blocks like a disk that does not answer."""
    path = origin.directory / "state/traces/predicted-files" / hashlib.sha256(release).hexdigest()
    path.parent.mkdir(exist_ok=True)
    os.mkfifo(path)
    try:
        yield
    finally:
        descriptor = os.open(path, os.O_RDWR)
        path.unlink()
        os.close(descriptor)


@contextlib.contextmanager
def start_job(mount, release):
    """Yields a function that makes one job read a list of files."""
    script = 'while read -r name; do cat "$name" > /dev/null; echo; done'
    with subprocess.Popen(["sh", "-c", script], cwd=mount.path / release, text=True, bufsize=1,
                          stdin=subprocess.PIPE, stdout=subprocess.PIPE,
                          start_new_session=True) as job:
        def read_files(names):
            for name in names:
                print(name, file=job.stdin)
                job.stdout.readline()

        yield read_files


def check_replay(mount, release):
    with start_job(mount, release) as read_files:
        read_files(JOB_FILES[:2])
        wait_until(lambda: f'learned traces of "/{release}"' in mount.read_log(), "the traces")
        read_files(JOB_FILES[1000:1010])
        wait_until(lambda: mount.get_metric(REPLAYS) == 1, "the replay")


def publish_successor(site, release):
    site.replicas[0].wait_for_revision(site.publish(make_release(2), f"/{release}")["revision"])
    wait_for_release(site, f"/{release}/{PUSH_ENTRY}", server=site.replicas[0])
    return list_releases(site, site.replicas[0])[f"/{release}"]


@pytest.mark.sanitizers
@pytest.mark.parametrize("release", ["app/v2", "app/renamed"])
def test_a_job_replays_the_predecessor_until_the_inheritance_ends(site, release):
    with stall_inheritance(site.origin):
        entry = publish_successor(site, release)
        assert entry["bundle"] == list_releases(site)["/app/v1"]["bundle"]
        check_replay(site.start_mount("--no-trace-reports"), release)
    inherited = wait_for_release(site, f"/{release}", lambda item: item["predecessor"])
    assert inherited["bundle"] != entry["bundle"]
    assert wait_for_push(site, site.proxies[0], f"/{release}")["bundle"] == inherited["bundle"]


def test_a_release_in_a_crowded_directory_has_traces_at_once(site):
    contents = {f"tool{index}/1.0/bin/{name}": name
                for index in range(MAX_PAGE_RELEASES + 1) for name in "ab"}
    site.publish(contents, "/app", "--overlay")
    post_report(site.origin, list_reads("app", contents))
    wait_until(lambda: len(list_releases(site)) > MAX_PAGE_RELEASES + 1, "the other releases")
    with stall_inheritance(site.origin):
        publish_successor(site, "app/v2")
        check_replay(site.start_mount("--no-trace-reports"), "app/v2")


def test_unrelated_software_gets_no_entry(site):
    with stall_inheritance(site.origin):
        site.publish({"bin/gcc": "gcc", "lib/libgcc.so": "library"}, "/app/v3")
        publish_successor(site, "app/v2")
        assert set(list_releases(site)) == {"/app/v1", "/app/v2", f"/app/v2/{PUSH_ENTRY}"}
    wait_until(lambda: set(list_releases(site, site.replicas[0])) == {"/app/v1", "/app/v2"})


@pytest.mark.parametrize("release", ["app/v2", "app/v1"])
def test_a_site_fetches_the_new_content_before_the_inheritance_ends(site, release):
    proxy = site.proxies[0]
    # The directories are renamed, and the files have another size.
    contents = {name.replace("lib2", "lib3"): f"rebuilt {name}" for name in JOB_FILES}
    with stall_inheritance(site.origin):
        site.publish(contents, f"/{release}", "--force")
        push = wait_for_push(site, proxy, f"/{release}/{PUSH_ENTRY}")
        assert set(list_pushes(proxy)) == {"/app/v1", f"/{release}/{PUSH_ENTRY}"}
        pushed_bytes = proxy.get_metric(PUSHED_BYTES)
    wait_for_release(site, f"/{release}", lambda item: item["predecessor"])
    assert wait_for_push(site, proxy, f"/{release}")["total_bytes"] == push["total_bytes"] > 0
    assert proxy.get_metric(PUSHED_BYTES) == pushed_bytes


def test_the_first_job_of_another_site_starts_the_push_of_the_new_content(site):
    with stall_inheritance(site.origin):
        publish_successor(site, "app/v2")
        proxy = site.start_proxy()
        check_replay(site.start_mount("--no-trace-reports", proxies=[proxy]), "app/v2")
        wait_for_push(site, proxy, f"/app/v2/{PUSH_ENTRY}")
        assert set(list_pushes(proxy)) == {f"/app/v2/{PUSH_ENTRY}"}


def test_an_origin_that_is_killed_during_the_inheritance_repeats_it(site):
    site.origin.restart()  # Saves the revision that the traces follow.
    with stall_inheritance(site.origin):
        publish_successor(site, "app/v2")
        site.origin.kill()
    site.origin.start()
    entry = wait_for_release(site, "/app/v2", lambda item: item["predecessor"], site.replicas[0])
    assert entry["predecessor"] == "/app/v1"


@pytest.mark.parametrize("old_binary", ["0.5.0"], indirect=True)
def test_released_servers_pass_the_entries_on_and_push(site, old_binary):
    for server in (site.replicas[0], site.proxies[0]):
        server.binary = old_binary
        server.restart()
    with stall_inheritance(site.origin):
        publish_successor(site, "app/v2")
        wait_for_push(site, site.proxies[0], f"/app/v2/{PUSH_ENTRY}")
        check_replay(site.start_mount("--no-trace-reports"), "app/v2")
    wait_for_release(site, "/app/v2", lambda item: item["predecessor"])
    wait_for_push(site, site.proxies[0], "/app/v2")


@pytest.mark.parametrize("has_squid", [False, True])
def test_a_running_job_gets_traces_that_arrive_late(site, has_squid, tmp_path):
    contents = {name: "other" for name in ("bin/a", "bin/b", "bin/c", "bin/d")}
    site.replicas[0].wait_for_revision(site.publish(contents, "/tool/v1")["revision"])
    with contextlib.ExitStack() as stack:
        sources = {}
        if has_squid:
            port = find_free_port()
            stack.enter_context(run_squid([site.replicas[0].port], tmp_path / "cache", port))
            sources = {"proxies": [f"http://127.0.0.1:{port}"]}
        mount = site.start_mount("--no-trace-reports", **sources)
        stack.enter_context(start_job(mount, "tool/v1"))(["bin/a", "bin/b"])
        post_report(site.origin, list_reads("tool/v1", contents))
        wait_until(lambda: 'learned traces of "/tool/v1"' in mount.read_log(), "the traces")


def test_a_job_of_the_predecessor_starts_no_push_for_another_architecture(running_cluster):
    cluster, proxy = running_cluster, running_cluster.proxies[0]
    cluster.publish(make_release(1), "/app/x86_64/v1")
    post_report(cluster.replicas[0], list_reads("app/x86_64/v1", make_release(1)), proxy)
    wait_for_push(cluster, proxy, "/app/x86_64/v1")
    with stall_inheritance(cluster.origin, b"app/x86_64/v1"):
        cluster.publish(make_release(2), "/app/aarch64/v1")
        wait_for_release(cluster, f"/app/aarch64/v1/{PUSH_ENTRY}", server=cluster.replicas[0])
        check_replay(cluster.start_mount("--no-trace-reports"), "app/x86_64/v1")
        assert set(list_pushes(proxy)) == {"/app/x86_64/v1"}


@pytest.mark.parametrize("old_binary", ["0.5.0"], indirect=True)
def test_wait_accepts_no_push_of_the_predecessor_by_a_released_proxy(site, old_binary):
    def get_reported_state():
        pushes = wait_for_site(site, "old")["pushes"]
        return {push["release"]: push["state"] for push in pushes}.get("/app/v2")

    proxy = start_site(site, "old")
    proxy.binary = old_binary
    proxy.restart()
    post_report(site.replicas[0], list_reads("app/v1", make_release(1)), proxy)
    wait_for_push(site, proxy, "/app/v1")
    with stall_inheritance(site.origin):
        publish_successor(site, "app/v2")
        wait_for_push(site, proxy, f"/app/v2/{PUSH_ENTRY}")
        check_replay(site.start_mount("--no-trace-reports", proxies=[proxy]), "app/v1")
        wait_for_push(site, proxy, "/app/v2")  # It has the objects of /app/v1.
        wait_until(get_reported_state, "a report of the push")
        run_sites(site, "--wait", "--pushed=/app/v2", "--site=old", "--timeout=2s",
                  expected_exit_code=1)
        assert get_reported_state() == "fetching"
    run_sites(site, "--wait", "--pushed=/app/v2", "--site=old")


def test_jobs_without_traces_share_their_requests_for_a_page(site):
    job_count, requests_per_second = 40, 4
    site.publish({f"{index}/{name}": name for index in range(job_count) for name in "ab"}, "/data")
    with FaultRelay(site.origin.port) as relay:
        mount = site.start_mount("--no-trace-reports", sources=[relay.url], proxies=[])
        start_time = time.monotonic()
        for index in range(job_count):
            subprocess.run(["cat", "a", "b"], cwd=mount.path / f"data/{index}", check=True,
                           stdout=subprocess.DEVNULL, start_new_session=True)
        wait_until(lambda: sum("&revision=" in path for path in relay.paths) >= 4, "the requests")
        request_count = sum("&revision=" in path for path in relay.paths)
        # One more request can start at once, and one can be repeated after a timeout.
        assert request_count <= 2 + requests_per_second * (time.monotonic() - start_time)
