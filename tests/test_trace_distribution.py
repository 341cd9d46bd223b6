"""Traces on their way from a job to the origin, and back to the proxies of every site."""

import contextlib
import hashlib
import http.client
import random
import re
import shutil
import subprocess
import urllib.request
from pathlib import Path

import pytest

from harness import Cluster, find_free_port, run_zenith, wait_until
from harness.keys import change_keys, generate_key
from harness.replication import start_group
from harness.repositories import destroy_disk, get_status, save_disk
from harness.third_party import run_nginx_cache, run_squid
from harness.traces import (
    encode_report,
    list_pushes,
    list_reads,
    list_releases,
    post_report,
    wait_for_push,
    wait_for_release,
)
from harness.transactions import run_transaction

ACCEPTED_REPORTS = 'zenith_trace_reports_total{result="accepted"}'
PUSHED_READ_BYTES = "zenith_proxy_pushed_read_bytes_total"
SENT_REPORTS = "zenith_client_trace_reports_total"
JOB_FILES = [f"lib/{letter}.so" for letter in "abcdefghijkl"]


def make_release(seed, file_bytes=300_000):
    generator = random.Random(seed)
    contents = {name: generator.randbytes(file_bytes + seed) for name in JOB_FILES}
    return {**contents, "share/unused": generator.randbytes(8_000_000)}


@pytest.fixture
def site(running_cluster):
    running_cluster.publish(make_release(1), "/app/v1")
    return running_cluster


def read_files(mount, release):
    subprocess.run(["cat", *JOB_FILES], cwd=mount.path / release, stdout=subprocess.DEVNULL,
                   check=True, start_new_session=True)


def run_job(cluster, release, *options, **sources):
    """Runs the job on a new worker, which reports when it unmounts. Returns the worker's log."""
    mount = cluster.start_mount(*options, **sources)
    read_files(mount, release)
    mount.stop()
    return mount.read_log()


def report_job(cluster, proxy):
    """Like a job on /app/v1, which may however send a further report for each pause."""
    post_report(cluster.replicas[0], list_reads("app/v1", make_release(1), JOB_FILES), proxy)
    wait_for_push(cluster, proxy, "/app/v1")


def request_path(cluster, proxy, path, headers=None):
    with contextlib.closing(http.client.HTTPConnection("127.0.0.1", proxy.port)) as connection:
        connection.request("GET", cluster.replicas[0].url + path, headers=headers or {})
        return connection.getresponse().read()


def request_bundle(cluster, proxy, bundle, headers=None):
    request_path(cluster, proxy, f"/objects/{bundle[:2]}/{bundle[2:]}", headers)


def wait_for_loaded_traces(mount, release):
    """A short job may end before its traces have arrived."""
    wait_until(lambda: f'learned traces of "{release}"' in mount.read_log(), "the loaded traces")


@pytest.mark.sanitizers
def test_a_site_fetches_the_successor_of_what_it_ran_also_after_restarts(site):
    proxy, idle_proxy = site.proxies[0], site.start_proxy()
    run_job(site, "app/v1", proxies=[proxy])
    wait_for_push(site, proxy, "/app/v1")
    for server in (site.origin, site.replicas[0], proxy):
        server.restart()
    site.publish(make_release(2), "/app/v2")
    push = wait_for_push(site, proxy, "/app/v2")
    (trace,) = list_releases(site)["/app/v2"]["traces"]
    assert 0 < trace["bytes"] <= push["total_bytes"] == push["cached_bytes"] < 8_000_000
    assert proxy.get_metric("zenith_proxy_pushed_bytes_total") == push["total_bytes"]
    assert proxy.get_metric(PUSHED_READ_BYTES) == 0
    assert list_pushes(idle_proxy) == {}

    mount = site.start_mount(proxies=[proxy])
    site.origin.stop()
    site.replicas[0].stop()
    read_files(mount, "app/v2")
    wait_for_loaded_traces(mount, "/app/v2")
    assert proxy.get_metric(PUSHED_READ_BYTES) == push["total_bytes"]


def test_inspecting_traces_starts_no_push(site):
    other_proxy = site.start_proxy()
    report_job(site, site.proxies[0])
    other_proxy.restart()
    mount = site.start_mount("--no-prefetch", proxies=[other_proxy])
    wait_until(lambda: "/app/v1" in run_zenith("profile", "list", mount.path).stdout)
    assert list_pushes(other_proxy) == {}


def test_an_evicted_push_is_not_complete_until_a_job_has_repeated_it(site):
    proxy = site.start_proxy("--cache-size=32M", "--push-budget=1G")
    report_job(site, proxy)
    filler = {f"file{index}": random.Random(index).randbytes(4 << 20) for index in range(24)}
    site.publish(filler, "/filler")
    mount = site.start_mount("--no-trace-reports", "--no-prefetch", proxies=[proxy])
    assert all((mount.path / "filler" / name).read_bytes() == filler[name] for name in filler)
    wait_until(lambda: list_pushes(proxy)["/app/v1"]["state"] == "evicted", "the eviction")
    bundle = list_pushes(proxy)["/app/v1"]["bundle"]

    def request_traces():
        """Like a job. A push is repeated only 2 s after its start."""
        request_bundle(site, proxy, bundle)
        return list_pushes(proxy)["/app/v1"]["state"] == "complete"

    wait_until(request_traces, "the repeated push")


def test_a_proxy_pushes_the_same_path_in_two_repositories(site, tmp_path):
    with contextlib.closing(Cluster(tmp_path / "other")) as other:
        other.start_origin()
        other.publish(make_release(2), "/app/v1")
        proxy = site.start_proxy(allowed=[site.origin, other.origin])

        def wait_for_bundle(cluster, release):
            wait_until(lambda: (wait_for_release(cluster, release)["bundle"], "complete") in [
                (push["bundle"], push["state"]) for push in get_status(proxy)["prefetch"]])

        for cluster in (site, other):
            run_job(cluster, "app/v1", sources=[cluster.origin], proxies=[proxy])
            wait_for_bundle(cluster, "/app/v1")
        proxy.restart()
        for seed, cluster in enumerate((site, other), 3):
            cluster.publish(make_release(seed), "/app/v2")
        for cluster in (site, other):
            wait_for_bundle(cluster, "/app/v2")


def test_pushes_fail_over_to_a_replica_first_seen_after_a_key_change(cluster):
    cluster.start_origin()
    first, second = cluster.start_replica(), cluster.start_replica()
    second.stop()
    first.wait_for_revision(cluster.publish(make_release(1), "/app/v1")["revision"])
    proxy = cluster.start_proxy(allowed=[first, second])
    run_job(cluster, "app/v1", sources=[first])
    wait_for_push(cluster, proxy, "/app/v1")
    first.stop()
    change_keys(cluster, "add", generate_key(cluster, "new")[1], "--publisher", "new",
                "--prefix", "/other")
    second.start()
    expected = (second.url, cluster.origin.get_revision())
    wait_until(lambda: any((item["url"], item.get("revision")) == expected
                           for item in get_status(proxy)["upstreams"]), "the new key list")
    cluster.publish(make_release(2), "/app/v2")
    wait_for_push(cluster, proxy, "/app/v2")


def test_another_site_fetches_a_release_at_the_first_request_for_its_traces(site):
    other_proxy = site.start_proxy()
    report_job(site, site.proxies[0])
    site.origin.stop()
    other_proxy.restart()
    mount = site.start_mount(proxies=[other_proxy])
    (mount.path / "app/v1/lib/a.so").stat()
    wait_until(lambda: list_pushes(other_proxy).get("/app/v1", {}).get("state") == "complete")
    assert other_proxy.get_metric("zenith_proxy_pushed_bytes_total") > 3_600_000
    output = run_zenith("profile", "show", mount.path / "app/v1/lib").stdout
    assert output.startswith("/app/v1: 1 trace in ") and output.endswith(" lib/a.so\n")
    assert run_zenith("profile", "list", mount.path).stdout == output.splitlines(True)[0]


def test_each_proxy_of_a_site_fetches_only_what_it_owns(site):
    # A worker sends nothing to a proxy that was slow to respond, so it may take several jobs until
    # every proxy has had a report, and the requests for its own objects. FetcherTest checks that
    # each report goes to all healthy proxies.
    def run_job_and_find_pushes():
        mounts.append(site.start_mount())
        read_files(mounts[-1], "app/v1")
        wait_until(lambda: mounts[-1].get_metric(SENT_REPORTS) > 0, "the job's report")
        return all("/app/v1" in list_pushes(proxy) and proxy.get_metric(ACCEPTED_REPORTS) > 0
                   for proxy in site.proxies)

    def run_job_and_check_reads():
        run_job(site, "app/v2", "--no-trace-reports")
        shutil.rmtree(site.mounts[-1].cache_directory)
        return all(proxy.get_metric(PUSHED_READ_BYTES) == earlier + push["total_bytes"]
                   for proxy, earlier, push in zip(site.proxies, earlier_bytes, pushes))

    mounts = []
    site.start_proxy()
    site.start_proxy()
    post_report(site.origin, list_reads("app/v1", make_release(1), JOB_FILES))
    wait_for_release(site, "/app/v1", server=site.replicas[0])
    wait_until(run_job_and_find_pushes, "a report at every proxy")
    site.publish(make_release(2, file_bytes=2_000_000), "/app/v2")
    pushes = [wait_for_push(site, proxy, "/app/v2") for proxy in site.proxies]
    expected_bytes = list_releases(site)["/app/v2"]["object_bytes"]
    assert sum(push["total_bytes"] for push in pushes) == expected_bytes
    earlier_bytes = [proxy.get_metric(PUSHED_READ_BYTES) for proxy in site.proxies]
    wait_until(run_job_and_check_reads, "a read of every pushed object at its proxy")
    wait_until(lambda: site.replicas[0].get_metric("zenith_trace_reports_total")
               == sum(mount.get_metric(SENT_REPORTS) for mount in mounts),
               "only one proxy to forward each report")


@pytest.mark.parametrize("client", ["mount", "bundle request only"])
def test_siblings_start_at_the_first_request_for_a_bundle(site, client):
    site.start_proxy()
    post_report(site.origin, list_reads("app/v1", make_release(1), JOB_FILES))
    release = wait_for_release(site, "/app/v1", server=site.replicas[0])
    for proxy in site.proxies:
        proxy.arguments += [f"--sibling={sibling.url}" for sibling in site.proxies]
        proxy.restart()
    if client == "mount":
        (site.start_mount().path / "app/v1/lib/a.so").stat()
    else:
        # The request has overtaken those with which a mount tells each proxy its shard.
        seeds = [int.from_bytes(hashlib.sha256(proxy.url.encode()).digest()[:8], "little")
                 for proxy in site.proxies]
        with urllib.request.urlopen(f"{site.replicas[0].url}/traces") as response:
            index = response.read()
        for proxy in site.proxies:
            wait_until(lambda: request_path(site, proxy, "/traces") == index, "the proxy's index")
        request_bundle(site, site.proxies[0], release["bundle"],
                       {"Zenith-Shard": ",".join(map(str, seeds))})
    pushes = [wait_for_push(site, proxy, "/app/v1") for proxy in site.proxies]
    assert sum(push["total_bytes"] for push in pushes) == release["object_bytes"]


def test_a_repack_keeps_the_traces_exact_and_is_pushed(site):
    proxy = site.proxies[0]
    post_report(site.replicas[0], list_reads("app/v1", make_release(1), JOB_FILES[::4]), proxy)
    old_push = wait_for_push(site, proxy, "/app/v1")
    site.run_publisher_command("repack", "/app/v1")
    release = wait_for_release(site, "/app/v1", lambda item: item["bundle"] != old_push["bundle"])
    assert release["traces"][0]["exact"]
    traced_bytes = sum(len(make_release(1)[name]) for name in JOB_FILES[::4])
    assert wait_for_push(site, proxy, "/app/v1")["total_bytes"] == traced_bytes
    assert old_push["total_bytes"] == traced_bytes
    assert proxy.get_metric("zenith_proxy_pushed_bytes_total") == 2 * traced_bytes


def test_the_reads_of_a_transaction_are_not_reported(site, tmp_path, monkeypatch):
    monkeypatch.setenv("TMPDIR", str(tmp_path))
    mount = site.start_mount()
    run_transaction(site, mount.path / "app/v1", "cat lib/*.so share/unused | cksum > index")
    mount.stop()
    run_job(site, "app/v1")
    (trace,) = wait_for_release(site, "/app/v1")["traces"]
    assert trace["files"] <= len(JOB_FILES)
    assert trace["reports"] == 1


def test_a_report_with_millions_of_directories_takes_little_memory(site):
    proxy = site.proxies[0]
    site.origin.stop()
    contents = {f"{index}{'/a' * 2040}": b"1" for index in range(7900)}
    assert post_report(site.replicas[0], list_reads("", contents), proxy)[0] == 202
    wait_until(lambda: site.replicas[0].get_metric(ACCEPTED_REPORTS) == 1)
    status = Path(f"/proc/{proxy.process.pid}/status").read_text()
    assert int(re.search(r"VmHWM:\s*(\d+) kB", status)[1]) < 400_000


def test_the_daily_budget_holds_across_a_restart(site):
    proxy = site.start_proxy("--push-budget", "5M")
    run_job(site, "app/v1", "--no-trace-reports", proxies=[proxy])
    report_job(site, proxy)
    site.publish(make_release(2, file_bytes=2_000_000), "/app/v2")
    push = wait_for_push(site, proxy, "/app/v2", "over-budget")
    assert 0 < push["cached_bytes"] <= 5 << 20
    proxy.restart()
    assert wait_for_push(site, proxy, "/app/v2", "over-budget") == push


@pytest.mark.parametrize("run_cache", [run_squid, run_nginx_cache], ids=["squid", "nginx"])
def test_traces_pass_through_a_plain_http_cache(site, run_cache, tmp_path):
    port = find_free_port()
    replica = site.replicas[0]
    with run_cache([replica.port, site.origin.port], tmp_path / "cache", port):
        run_job(site, "app/v1", proxies=[f"http://127.0.0.1:{port}"])
        site.publish(make_release(2), "/app/v2")
        wait_for_release(site, "/app/v2", server=replica)
        mount = site.start_mount(proxies=[f"http://127.0.0.1:{port}"])
        wait_until(lambda: "/app/v2" in run_zenith("profile", "list", mount.path).stdout)
        # The cache may still hold the previous page of the index.
        wait_until(lambda: 'learned traces of "/app/v2"' in run_job(
            site, "app/v2", "--no-trace-reports", proxies=[f"http://127.0.0.1:{port}"]))


def test_a_worker_can_use_traces_without_reporting(site):
    report_job(site, site.proxies[0])
    mount = site.start_mount("--no-trace-reports")
    read_files(mount, "app/v1")
    wait_for_loaded_traces(mount, "/app/v1")
    mount.stop()
    assert site.proxies[0].get_metric("zenith_trace_reports_total") == 1


def test_a_chained_replica_forwards_reports_and_keeps_traces_on_its_disk(site):
    replica = site.start_replica(upstreams=site.replicas[:1])
    replica.wait_for_revision(1)
    post_report(replica, list_reads("app/v1", make_release(1), JOB_FILES))
    bundle = wait_for_release(site, "/app/v1", server=replica)["bundle"]
    index = replica.fetch("traces")
    path = f"objects/{bundle[:2]}/{bundle[2:]}"
    expected = replica.fetch(path)

    run_zenith("gc", replica.url, "--key", site.publisher_key, "--grace", 0)
    site.run_publisher_command("gc", "--keep", 0, "--grace", 0)
    for server in (replica, site.origin):
        run_zenith("check", server.url, "--trust", site.trust_key)
        assert server.fetch(path) == expected and not (server.directory / path).exists()
    for server in (site.origin, *site.replicas):
        server.kill()
    replica.start()
    assert (replica.fetch("traces"), replica.fetch(path)) == (index, expected)


def test_every_server_refuses_bad_reports(site):
    report = encode_report(list_reads("app/v1", make_release(1)))
    replica = site.replicas[0]
    for server, proxy in ((site.origin, None), (replica, None), (replica, site.proxies[0])):
        for body, message in (
            (b"", "not a trace report"),
            (report[:-5], "truncated or corrupt"),
            (b"ZTRR\x01\xff\xff\xff\xff\x7f" + report[7:], "exceeds"),
        ):
            status, text = post_report(server, body, proxy)
            assert status == 400 and message in text
        assert post_report(server, bytes((8 << 20) + 1), proxy)[0] == 413
    assert site.origin.get_metric(ACCEPTED_REPORTS) == 0


def test_a_storm_of_one_program_does_not_starve_a_rare_one(site):
    proxy, replica = site.proxies[0], site.replicas[0]
    steps = list_reads("app/v1", make_release(1))
    statuses = {post_report(replica, steps[:-1], proxy)[0] for _ in range(1000)}
    assert statuses == {202, 429}
    assert post_report(replica, steps[-1:], proxy)[0] == 202
    wait_for_release(site, "/app/v1", lambda item: len(item["traces"]) == 2)
    assert replica.get_metric("zenith_trace_reports_total") < 10


@pytest.mark.parametrize("disk", ["empty", "old"])
def test_origin_recovers_the_traces_from_its_replicas(cluster, disk):
    (replica,) = start_group(cluster, 1)

    def learn_trace(name):
        files = {f"{name}{index}": random.randbytes(20_000) for index in range(40)}
        cluster.publish(files, f"/{name}/v1")
        post_report(cluster.origin, list_reads(f"{name}/v1", files))
        wait_for_release(cluster, f"/{name}/v1", server=replica)

    learn_trace("first")
    restore_disk = save_disk(cluster.origin)
    learn_trace("second")
    restore_disk() if disk == "old" else destroy_disk(cluster.origin)
    cluster.origin.start()
    learn_trace("third")
    for server in (cluster.origin, replica):
        assert sorted(list_releases(cluster, server)) == ["/first/v1", "/second/v1", "/third/v1"]
