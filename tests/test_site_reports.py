"""zenith sites and zenith usage."""

import contextlib
import json
import os
import re
import signal
import struct
import subprocess
import threading

import pytest

from harness import Cluster, find_free_port, run_zenith, wait_until
from harness.fault_relay import FaultRelay
from harness.keys import change_keys, generate_key
from harness.processes import TIMEOUT_SECONDS, ZENITH_BINARY
from harness.replication import start_group
from harness.repositories import (
    destroy_disk, find_largest_object, generate_release, wait_until_ready,
)
from harness.site_reports import post_site_report
from harness.traces import list_reads, post_report
from harness.trees import write_tree
from history.nodes import build_clock_library, make_clock_environment
from test_standby import shorten_timeout, start_standby  # noqa: F401 (fixture)

RELEASE = {"bin/tool": "tool", "lib/core": "core"}
HOSTILE_NAME = "<script>alert(\"Zürich\")</script> & '\\"
WATCH_COUNT = 8000


def start_site(cluster, name, **options):
    return cluster.start_proxy("--site", name, "--report-interval=50ms", **options)


def run_sites(cluster, *options, server=None, **run_options):
    url = (server or cluster.origin).url
    return run_zenith("sites", url, "--trust", cluster.trust_key, *options, **run_options)


def wait_for_site(cluster, name, condition=bool, server=None):
    def find_site():
        result = run_sites(cluster, "--json", server=server, expected_exit_code=None)
        sites = json.loads(result.stdout or "{}").get("sites", [])
        return next((site for site in sites if site["name"] == name and condition(site)), None)

    return wait_until(find_site, f"a report of {name}")


def get_usage(cluster, *options):
    """Returns None if the command fails."""
    result = run_zenith("usage", cluster.origin.url, "--trust", cluster.trust_key, "--json",
                        *options, expected_exit_code=None)
    return json.loads(result.stdout or "null")


def list_unused_paths(cluster):
    """Includes the releases that are newer than the period. Returns None if the command fails."""
    usage = get_usage(cluster, "--unused=180d")
    return usage and sorted(item["path"] for item in usage["releases"] + usage["new_releases"])


@contextlib.contextmanager
def set_back_origin_clock(cluster, day_count):
    clock_path = cluster.directory / "clock"
    clock_path.write_bytes(struct.pack("q", -day_count * 86_400))
    environment = cluster.origin.environment
    library = build_clock_library(cluster.directory)
    cluster.origin.environment = make_clock_environment(library, clock_path)
    wait_until_ready(cluster.origin.restart())
    yield
    cluster.origin.environment = environment
    wait_until_ready(cluster.origin.restart())


def wait_for_unused(cluster, expected_paths, action=lambda: None):
    def has_expected_paths():
        action()
        return list_unused_paths(cluster) == expected_paths

    wait_until(has_expected_paths, f"the unused releases {expected_paths}")


def publish_releases(cluster, count):
    for index in range(1, count + 1):
        cluster.publish({name: f"{text} {index}" for name, text in RELEASE.items()},
                        f"app/v{index}")


@pytest.mark.sanitizers
def test_sites_lists_workers_errors_pushes_and_job_starts(cluster):
    cluster.start_origin(replica_count=1)
    publish_releases(cluster, 2)
    proxies = [start_site(cluster, HOSTILE_NAME, allowed=cluster.replicas) for _ in range(2)]
    cluster.start_proxy()
    mounts = [cluster.start_mount("--no-prefetch", proxies=proxies) for _ in range(2)]
    for proxy in proxies:
        post_report(cluster.replicas[0], list_reads("app/v1", {"bin/tool": b"tool 1"}), proxy)
    run_sites(cluster, "--wait", "--pushed=/app/v1/", "--site", HOSTILE_NAME)
    site = wait_for_site(cluster, HOSTILE_NAME, lambda site: site["workers"] == 2
                         and len(site["proxies"]) == 2, server=cluster.replicas[0])
    assert (site["revision"], site["min_job_revision"], site["io_errors"]) == (2, 2, 0)
    assert "/app/v1" in [push["release"] for push in site["pushes"]]
    output = run_zenith("sites", mounts[0].path).stdout
    assert "/app/v" in output and len([line for line in output.splitlines() if line[0] != " "]) == 2

    mounts[0].wait_for_revision(cluster.publish(generate_release(1), "lost")["revision"])
    for server in (cluster.origin, *cluster.replicas):
        find_largest_object(server).unlink()
    for proxy in proxies:
        proxy.send_signal(signal.SIGSTOP)
    with subprocess.Popen("cat $(find lost -type f) >/dev/null", shell=True,
                          cwd=mounts[0].path) as job:
        wait_until(lambda: mounts[0].get_metric("zenith_mount_job_wait_seconds_total") > 0)
        for proxy in proxies:
            proxy.send_signal(signal.SIGCONT)
    assert job.returncode == 1
    wait_for_site(cluster, HOSTILE_NAME,
                  lambda site: site["io_errors"] > 0 and site["job_starts"]["count"] > 0)


def test_wait_ends_only_once_every_site_has_the_tag(cluster):
    cluster.start_origin()
    publish_releases(cluster, 1)

    def wait_for_timeout(expected, *options):
        """The short timeout also limits each request, whose failure gives another error."""
        return wait_until(lambda: expected in (error := run_sites(
            cluster, "--wait", "--timeout=1s", *options, expected_exit_code=1).stderr) and error)

    wait_for_timeout("no site reports")
    start_site(cluster, "fast")
    slow_proxy = start_site(cluster, "slow")
    wait_for_site(cluster, "slow")
    slow_proxy.stop()
    assert "slow" in run_sites(cluster, "--proxy", slow_proxy.url, "--allow-direct").stdout
    cluster.run_publisher_command("tag", "stable", "1")
    run_sites(cluster, "--wait", "--tag=stable", "--site=fast")
    assert '"fast"' not in wait_for_timeout('"slow" has revision 1', "--tag=stable")
    command = [ZENITH_BINARY, "sites", cluster.origin.url, "--trust", cluster.trust_key, "--wait",
               "--tag=later", "--json"]
    with subprocess.Popen(command, stdout=subprocess.PIPE) as waiter:
        cluster.publish(RELEASE, "app/v2", "--tag=later")
        slow_proxy.start()
        result = json.loads(waiter.communicate(timeout=TIMEOUT_SECONDS)[0])
    assert result["arrived"] and [site["revision"] for site in result["sites"]] == [3, 3]


def wait_for_refusal(cluster, expected, *options, server=None):
    """Every wait must fail. The short timeout also limits each request, with other errors."""
    wait_until(lambda: expected in run_sites(cluster, "--wait", "--timeout=1s", *options,
                                             server=server, expected_exit_code=1).stderr)


def test_wait_reads_no_tag_from_a_replica_that_lags(cluster):
    cluster.start_origin()
    cluster.publish(RELEASE, "app/v1", "--tag=production")
    with FaultRelay(cluster.origin.port) as relay:
        mirror = cluster.start_replica(upstreams=[relay.url])
        start_site(cluster, "site", allowed=[mirror])
        run_sites(cluster, "--wait", "--tag=production", "--site=site", server=mirror)
        forward = relay.rewrite
        relay.rewrite = lambda path, status, body: (503 if "/objects/" in path else status, body)
        cluster.publish(generate_release(2), "app/v2", "--tag=production", "--move-tag", wait=False)
        wait_for_refusal(cluster, "have only 1", "--tag=production", server=mirror)
        relay.rewrite = forward
        result = run_sites(cluster, "--wait", "--tag=production", "--json", server=mirror)
        assert json.loads(result.stdout)["awaited_revision"] == 2


def test_wait_accepts_no_push_of_an_earlier_release_at_the_path(cluster):
    cluster.start_origin()
    publish_releases(cluster, 1)
    with FaultRelay(cluster.origin.port) as relay:
        proxy = start_site(cluster, "site", allowed=[relay.url])
        post_report(relay, list_reads("app/v1", {"bin/tool": b"tool 1"}), proxy)
        run_sites(cluster, "--wait", "--pushed=app/v1", "--site=site")
        forward = relay.rewrite
        relay.rewrite = lambda path, status, body: (503 if "/traces" in path else status, body)
        cluster.publish({**RELEASE, "bin/tool": "rebuilt"}, "app/v1", wait=False)
        wait_for_refusal(cluster, "in the state fetching", "--pushed=app/v1", "--site=site")
        relay.rewrite = forward
        run_sites(cluster, "--wait", "--pushed=app/v1", "--site=site")


def test_replica_that_has_missed_a_key_change_causes_no_second_report(cluster):
    def count_reports():
        return cluster.origin.get_metric("zenith_origin_site_reports_total")

    cluster.start_origin()
    with FaultRelay(cluster.origin.port) as relay:
        mirror = cluster.start_replica(upstreams=[relay.url])
        mirror.wait_for_revision(0)
        relay.rewrite = lambda path, status, body: (503 if "/objects/" in path else status, body)
        change_keys(cluster, "add", generate_key(cluster, "other")[1], "--publisher=other",
                    "--prefix=/other")
        start_site(cluster, "site", allowed=[cluster.origin, mirror])
        wait_until(lambda: count_reports() > 20)
        relay.paths.clear()
        count = count_reports()
        wait_until(lambda: count_reports() > count + 5)
        assert "/sites" not in relay.paths
        assert wait_for_site(cluster, "site")["state"] == "current"


def test_sites_asks_each_url_of_a_list(cluster):
    cluster.start_origin()
    start_site(cluster, "site")
    urls = f"http://127.0.0.1:{find_free_port()},{cluster.origin.url}"
    wait_until(lambda: "current" in run_zenith("sites", urls, "--timeout=1s",
                                               expected_exit_code=None).stdout)


@pytest.mark.sanitizers
def test_usage_has_cold_reads_short_mounts_and_traces(cluster):
    cluster.start_origin()
    publish_releases(cluster, 5)
    assert get_usage(cluster) is None
    proxy = start_site(cluster, "site")
    mount = cluster.start_mount("--no-prefetch")  # A preloaded file counts as used.
    silent_mount = cluster.start_mount("--no-trace-reports")
    (silent_mount.path / "app/v4/bin/tool").read_text()
    subprocess.check_output(["find", mount.path / "app", "-ls"])
    (mount.path / "app/v1/bin/tool").read_text()
    post_report(cluster.origin, list_reads("app/v2", {"bin/tool": b"tool 2"}), proxy)
    wait_for_unused(cluster, ["/app/v3", "/app/v4", "/app/v5"])
    slow_proxy = cluster.start_proxy("--site=other", "--report-interval=10m")
    short_mount = cluster.start_mount("--no-prefetch", proxies=[slow_proxy])
    (short_mount.path / "app/v3/lib/core").read_text()
    short_mount.stop()
    # Each revision makes the proxy report.
    wait_for_unused(cluster, ["/app/v4", "/app/v5"], action=lambda: cluster.run_publisher_command(
        "tag", f"after-{cluster.origin.get_revision()}"))

    wait_until(lambda: get_usage(cluster)["coverage"][1]["from"])
    usage = get_usage(cluster, "app", "--unused=180d")
    assert [(site["site"], site["covers_period"]) for site in usage["coverage"]] == [
        ("other", False), ("site", False)]
    assert [release["last_site"] for release in get_usage(cluster)["releases"]] == [
        "site", "site", "other", None, None]
    output = run_zenith("usage", mount.path, "--unused=180d").stdout
    assert "newer than the period: 2" in output and "0 of 2 sites cover" in output


def test_usage_lists_no_release_as_unused_that_is_newer_than_the_period(cluster, tmp_path):
    def publish_release(version, mtime=None):
        source = write_tree(tmp_path / version, RELEASE)
        if mtime is not None:
            os.utime(source, (mtime, mtime))
        cluster.publish(source, f"app/{version}")

    def get_ages():
        usage = wait_until(lambda: get_usage(cluster, "--unused=180d"), "the usage")
        page = cluster.origin.fetch("sites?days=180").decode()
        listed = {release["path"]: release["may_be_new"] for release in usage["releases"]}
        assert re.findall(r"/app/v\d", page) == list(listed)
        assert ("dated only by their mtime" in page) == any(listed.values())
        return listed, [release["path"] for release in usage["new_releases"]]

    cluster.start_origin()
    with set_back_origin_clock(cluster, 200):
        publish_release("v1")
        cluster.run_publisher_command("tag", "old")
    publish_release("v2", mtime=1000)
    publish_release("v3")
    start_site(cluster, "site")
    assert get_ages() == ({"/app/v1": False}, ["/app/v2", "/app/v3"])
    cluster.run_publisher_command("gc", "--keep=0")
    publish_release("v4", mtime=1000)
    assert get_ages() == ({"/app/v1": False, "/app/v2": True}, ["/app/v3", "/app/v4"])
    output = run_zenith("usage", cluster.origin.url, "--trust", cluster.trust_key, "--unused=180d")
    assert "/app/v1\n" in output.stdout and "/app/v2 (published by " in output.stdout


def test_usage_has_the_reads_before_a_reload(cluster):
    cluster.start_origin()
    publish_releases(cluster, 2)
    proxy = cluster.start_proxy()
    mount = cluster.start_mount("--no-prefetch")
    (mount.path / "app/v1/bin/tool").read_text()
    run_zenith("reload", mount.path)
    proxy.arguments += ["--site=site", "--report-interval=50ms"]
    proxy.restart()
    wait_for_unused(cluster, ["/app/v2"])


@pytest.mark.parametrize("outage", ["stopped", "paused"])
def test_usage_has_the_reads_of_a_mount_that_ends_in_an_outage(cluster, outage):
    cluster.start_origin()
    cluster.publish(RELEASE, "app/v1")
    cluster.run_publisher_command("cp", "app/v1", "app/v2")
    proxy = start_site(cluster, "site")
    mount = cluster.start_mount("--no-prefetch")
    # With equal content, the read of v2 is cached, and needs no proxy.
    (mount.path / "app/v1/bin/tool").read_text()
    (mount.path / "app/v2/bin/tool").stat()
    wait_for_unused(cluster, ["/app/v2"])
    if outage == "paused":
        proxy.send_signal(signal.SIGSTOP)
    else:
        proxy.stop()
    (mount.path / "app/v2/bin/tool").read_text()
    mount.stop()
    if outage == "paused":
        proxy.kill()
    proxy.start()
    assert list_unused_paths(cluster) == ["/app/v2"]
    mount.start()
    wait_for_unused(cluster, [])
    wait_until(lambda: not list(mount.cache_directory.rglob("unsent-uses/*")), "their removal")


def test_mount_whose_last_report_is_accepted_writes_no_uses_to_its_cache(cluster):
    cluster.start_origin()
    cluster.publish(RELEASE, "app/v1")
    cluster.start_proxy("--site=site", "--report-interval=1m")
    mounts = [cluster.start_mount("--no-prefetch") for _ in range(3)]
    for mount in mounts:
        (mount.path / "app/v1/bin/tool").read_text()
        mount.stop()
    # A mount also saves its uses if the proxy's answer is late.
    assert not all(list(mount.cache_directory.rglob("unsent-uses")) for mount in mounts)


@pytest.mark.parametrize("larger_file_count", [0, WATCH_COUNT])
def test_usage_has_reads_that_the_page_cache_answers(cluster, larger_file_count):
    cluster.start_origin()
    publish_releases(cluster, 2)
    larger_files = {f"lib/{index}": f"{index:5000}" for index in range(larger_file_count)}
    cluster.publish({**larger_files, **RELEASE}, "app/v2")
    proxy = start_site(cluster, "site")
    mount = cluster.start_mount("--no-prefetch")

    def read_pinned(version):
        run_zenith("run", mount.path, "--", "cat", mount.path / f"app/v{version}/lib/core")

    for name in larger_files:
        (mount.path / "app/v2" / name).read_text()
    read_pinned(1)
    read_pinned(2)
    watch_count = min(2 + larger_file_count, WATCH_COUNT)
    wait_until(lambda: mount.get_metric("zenith_mount_usage_watches") == watch_count)

    def forget_uses():
        for server in (proxy, cluster.origin):
            server.stop()
        (proxy.directory / "site-reports").unlink()
        (cluster.origin.directory / "state/sites").unlink(missing_ok=True)
        for server in (cluster.origin, proxy):
            server.start()
        wait_for_site(cluster, "site", lambda site: site["workers"] == 1)
        return len(list_unused_paths(cluster)) == 2

    wait_until(forget_uses)
    read_count = mount.get_metric('zenith_mount_requests_total{operation="read"}')
    wait_until(lambda: read_pinned(2) or "/app/v2" not in list_unused_paths(cluster))
    assert mount.get_metric('zenith_mount_requests_total{operation="read"}') == read_count


def read_through_overlay(lower_directory, target, command):
    """Runs `command` in an overlay, as in a container whose image is `lower_directory`."""
    script = f"""mount -t tmpfs tmpfs {target}; mkdir {target}/empty {target}/root
        mount -t overlay overlay -o lowerdir={lower_directory}:{target}/empty {target}/root
        cd {target}/root; {command}"""
    subprocess.run(["unshare", "--mount", "sh", "-ec", script], check=True)


@pytest.mark.skipif(os.geteuid() != 0, reason="needs root to mount an overlay")
def test_usage_has_the_lower_directory_of_an_overlay(cluster, tmp_path):
    cluster.start_origin()
    publish_releases(cluster, 2)
    start_site(cluster, "site")
    mount = cluster.start_mount("--no-prefetch")
    os.statvfs(mount.path / "app")
    (tmp_path / "overlay").mkdir()
    # Before Linux 6.5, a read of cached files leaves no more evidence than this.
    read_through_overlay(mount.path / "app/v1", tmp_path / "overlay", "true")
    wait_for_unused(cluster, ["/app/v2"])


def test_reports_survive_restarts_and_refill_a_recovered_origin(cluster):
    replicas = start_group(cluster, 2)
    publish_releases(cluster, 2)
    mirror = cluster.start_replica(upstreams=replicas)
    proxy = start_site(cluster, "site", allowed=[mirror])
    mount = cluster.start_mount("--no-prefetch", sources=[mirror])
    (mount.path / "app/v1/bin/tool").read_text()
    wait_for_unused(cluster, ["/app/v2"])
    mount.stop()
    proxy.stop()
    cluster.origin.restart()
    wait_for_unused(cluster, ["/app/v2"])
    destroy_disk(cluster.origin)
    assert "reaches no origin" in run_sites(cluster, server=mirror, expected_exit_code=1).stderr
    proxy.start()
    wait_until_ready(cluster.origin.start())
    wait_for_unused(cluster, ["/app/v2"])


def test_reports_reach_a_standby_that_has_taken_over(cluster, start_standby):  # noqa: F811
    replicas = start_group(cluster)
    standby = start_standby()
    publish_releases(cluster, 2)
    start_site(cluster, "site", allowed=replicas)
    mount = cluster.start_mount("--no-prefetch")
    (mount.path / "app/v1/bin/tool").read_text()
    wait_for_unused(cluster, ["/app/v2"])
    mount.stop()
    cluster.origin.kill()
    shorten_timeout(standby)
    cluster.origin = standby
    wait_for_unused(cluster, ["/app/v2"])
    wait_for_site(cluster, "site", server=replicas[0])


def test_each_repository_of_a_proxy_gets_only_its_own_reports(cluster, tmp_path):
    with contextlib.closing(Cluster(tmp_path / "other")) as other:
        for repository in (cluster, other):
            repository.start_origin()
            publish_releases(repository, 2)
        proxy = start_site(cluster, "site", allowed=[cluster.origin, other.origin])
        for repository, version in ((cluster, "v1"), (other, "v2")):
            mount = repository.start_mount("--no-prefetch", proxies=[proxy])
            (mount.path / "app" / version / "bin/tool").read_text()
        wait_for_unused(cluster, ["/app/v2"])
        wait_for_unused(other, ["/app/v1"])


def test_stalled_reports_of_one_repository_do_not_delay_those_of_another(cluster, tmp_path):
    def hold_report(path, status, body):
        if path == "/sites":
            test_ended.wait()
        return status, body

    test_ended = threading.Event()
    with contextlib.ExitStack() as stack:
        other = stack.enter_context(contextlib.closing(Cluster(tmp_path / "other")))
        stalled, working = [stack.enter_context(FaultRelay(repository.start_origin().port))
                            for repository in (cluster, other)]
        stack.callback(test_ended.set)
        stalled.rewrite = hold_report
        start_site(cluster, "site", allowed=[stalled.url, working.url])
        wait_until(lambda: "/sites" in stalled.paths, "the stalled report")
        working.paths.clear()
        wait_until(lambda: working.paths.count("/sites") >= stalled.paths.count("/sites") + 5,
                   "the reports of the other repository")


def test_bad_input_is_refused(cluster):
    cluster.start_origin(replica_count=1)
    for server in (cluster.origin, *cluster.replicas):
        assert post_site_report(server, b"x" * (2 << 20))[0] == 413
        wait_until(lambda: post_site_report(server, b"ZGS1 junk")[0] == 400)
    for name in ("", "a\nb", "x" * 129):
        run_zenith("proxy", cluster.directory / "cache", "--allow", cluster.origin.url,
                   f"--site={name}", expected_exit_code=2)
    assert "need --wait" in run_sites(cluster, "--tag=v1", expected_exit_code=2).stderr
    assert "has not reported" in run_sites(cluster, "--site=typo", expected_exit_code=1).stderr
    assert "is no directory" in run_zenith("usage", cluster.origin.url, "absent", "--trust",
                                           cluster.trust_key, expected_exit_code=1).stderr


def test_workers_report_to_the_proxy_that_takes_reports(cluster):
    cluster.start_origin()
    proxies = [start_site(cluster, "site"), *(cluster.start_proxy() for _ in range(2))]
    for _ in range(4):
        cluster.start_mount("--no-prefetch", proxies=proxies)
    wait_for_site(cluster, "site", lambda site: site["workers"] == 4)
