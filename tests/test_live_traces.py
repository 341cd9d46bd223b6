"""A job that no trace predicts replays what another job of its site has just read."""

import hashlib
import http.client
import os
import random

import pytest
import zstandard

from harness import wait_until
from harness.processes import TIMEOUT_SECONDS
from harness.traces import READ, encode_report, list_releases, post_report

KIB = 1 << 10
FILE_COUNT, READ_COUNT, START_COUNT, GROUP_SIZE = 1200, 240, 64, 16
MISSES = "zenith_client_read_misses_total"
LIVE_STEPS = "zenith_client_live_steps_total"
NAMES = [f"lib/package{index}/module" for index in range(FILE_COUNT)]
PROGRAM = random.Random(1).sample(NAMES, READ_COUNT)


def generate_content(name):
    return random.Random(name).randbytes(40 * KIB)


def send_request(cluster, method, query, body=None, proxy=None):
    """Returns the response and its body."""
    port = (proxy or cluster.proxies[0]).port
    connection = http.client.HTTPConnection("127.0.0.1", port, TIMEOUT_SECONDS)
    try:
        connection.request(method, f"{cluster.replicas[0].url}/live-traces?{query}", body)
        response = connection.getresponse()
        return response, response.read()
    finally:
        connection.close()


def query_segments(cluster, names, cursor=0, proxy=None):
    digests = [hashlib.sha256(f"app/{name}".encode()).digest() for name in names]
    hashes = ",".join(str(int.from_bytes(digest[:5], "big")) for digest in digests)
    return send_request(cluster, "GET", f"job=0&cursor={cursor}&files={hashes}", proxy=proxy)


def upload_reads(cluster, job_id, names):
    body = encode_report([(f"app/{name}", READ, 40 * KIB) for name in names])
    return send_request(cluster, "POST", f"job={job_id}&cursor=0&files=", body)[0].status


def check_files(mount, names):
    for name in names:
        assert (mount.path / "app" / name).read_bytes() == generate_content(name)


@pytest.fixture
def site(cluster):
    """A proxy and a replica. The origin is down, so nothing is learned."""
    cluster.start_origin(replica_count=1)
    cluster.start_proxy()
    cluster.publish({name: generate_content(name) for name in NAMES}, "app", "--block-size=16KiB")
    cluster.origin.stop()
    return cluster


def wait_during_job(mount, predicate, description):
    """An exchange that a slow proxy has interrupted continues at the job's next request."""
    def look_up_and_check():
        assert not os.path.exists(mount.path / f"app/lib/private-{random.getrandbits(64)}")
        return predicate()

    wait_until(look_up_and_check, description)


def test_a_job_replays_the_trace_of_a_running_job_without_the_origin(site):
    first_mount = site.start_mount()
    for name in ("module.gch", "patient-4711"):
        assert not os.path.exists(first_mount.path / "app/lib" / name)
    check_files(first_mount, PROGRAM)
    wait_during_job(first_mount, lambda: query_segments(site, PROGRAM[-8:])[1], "the last segment")
    body = query_segments(site, PROGRAM[:8])[1]
    first_segment = zstandard.ZstdDecompressor().decompressobj().decompress(
        body[body.index(zstandard.FRAME_HEADER):])
    assert b"module.gch" in first_segment and b"patient" not in first_segment

    mount = site.start_mount()
    check_files(mount, PROGRAM[:START_COUNT])
    wait_during_job(mount, lambda: mount.get_metric(LIVE_STEPS) > READ_COUNT / 2, "the live trace")
    miss_count = mount.get_metric(MISSES)
    # Each group is within the lookahead of a mount that takes its link for slow.
    for index in range(START_COUNT, READ_COUNT, GROUP_SIZE):
        wait_until(lambda: mount.get_metric("zenith_client_prefetch_operations") == 0)
        check_files(mount, PROGRAM[index:index + GROUP_SIZE])
    assert first_mount.get_metric(MISSES) > READ_COUNT / 2
    assert mount.get_metric(MISSES) - miss_count < READ_COUNT / 10


def test_a_live_trace_reaches_every_proxy_of_the_site(site):
    # A worker sends nothing to a proxy that was slow to respond, so this may take several jobs.
    def run_job_and_find_uploads():
        mount = site.start_mount()
        program = random.sample(NAMES, READ_COUNT)
        check_files(mount, program)

        def find_traces():
            return [query_segments(site, program[-8:], proxy=proxy)[1] for proxy in site.proxies]

        wait_during_job(mount, lambda: any(find_traces()), "the last segment")
        mount.stop()
        return all(find_traces())

    site.start_proxy()
    wait_until(run_job_and_find_uploads, "one job's trace at both proxies")


def test_a_mount_without_reports_neither_sends_nor_receives(site):
    assert upload_reads(site, 1, PROGRAM) == 202
    mount = site.start_mount("--no-trace-reports")
    check_files(mount, PROGRAM)
    mount.stop()
    assert site.proxies[0].get_metric("zenith_proxy_live_uploads_total") == 1
    assert site.proxies[0].get_metric("zenith_proxy_live_segments_total") == 0


def test_a_job_gets_only_the_new_segments_of_a_trace_with_its_order(site):
    names = [f"file{index}" for index in range(15_000)]
    for begin in (0, 5000):
        assert upload_reads(site, 1, names[begin:begin + 5000]) == 202
    sample = names[:9000:300]
    for other_sample in (sample[::-1], names[5000::400]):
        response, body = query_segments(site, other_sample)
        assert (body, response.getheader("Zenith-Live-Upload")) == (b"", "1")
    response, body = query_segments(site, sample)
    assert (body.count(b"ZTRR"), response.getheader("Zenith-Live-Upload")) == (1, None)
    cursor = response.getheader("Zenith-Live-Cursor")
    assert query_segments(site, sample, cursor)[1] == b""
    assert upload_reads(site, 1, names[10_000:]) == 202
    assert query_segments(site, [], cursor)[1].count(b"ZTRR") == 1


def test_a_job_loses_a_source_that_turns_out_to_have_another_order(site):
    names = [f"file{index}" for index in range(10_000)]
    assert upload_reads(site, 1, names) == 202
    sample = names[::320]
    cursor = query_segments(site, sample[:8])[0].getheader("Zenith-Live-Cursor")
    assert cursor != "0"
    assert upload_reads(site, 1, ["last"]) == 202
    response, body = query_segments(site, sample[:27] + sample[:26:-1], cursor)
    assert (body, response.getheader("Zenith-Live-Cursor")) == (b"", "0")
    assert response.getheader("Zenith-Live-Upload") == "1"


def test_a_job_that_follows_a_learned_trace_uses_no_live_trace(site):
    site.origin.start()
    post_report(site.origin, [(f"app/{name}", READ, 40 * KIB) for name in PROGRAM])
    wait_until(lambda: list_releases(site, site.replicas[0]), "the learned trace")
    assert upload_reads(site, 1, PROGRAM) == 202

    def start_job_with_trace():
        mount = site.start_mount()
        check_files(mount, PROGRAM[:2])
        wait_until(lambda: mount.get_metric("zenith_client_prefetch_operations") == 0)
        return "learned traces" in mount.read_log() and mount

    mount = wait_until(start_job_with_trace, "the trace at the proxy")
    check_files(mount, PROGRAM[:START_COUNT])
    for index in range(1000):
        assert not os.path.exists(mount.path / f"app/lib/absent{index}")
    # A query would have started during the lookups, and counts as an operation until its response.
    check_files(mount, PROGRAM)
    wait_until(lambda: mount.get_metric("zenith_client_prefetch_operations") == 0)
    assert mount.get_metric(LIVE_STEPS) == 0


def test_malformed_requests_are_refused(site):
    assert send_request(site, "POST", "job=1&cursor=0&files=", b"ZTRR")[0].status == 400
    for query in ("", "job=1&cursor=-1", "job=1&cursor=0&files=1,,2",
                  "job=1&cursor=0&files=" + ",".join("1" * 33)):
        assert send_request(site, "GET", query)[0].status == 400


@pytest.mark.parametrize("old_binary", ["0.4.0"], indirect=True)
def test_a_job_runs_behind_a_released_proxy(site, old_binary):
    site.proxies[0].binary = old_binary
    site.proxies[0].restart()
    mount = site.start_mount()
    check_files(mount, PROGRAM)
    assert (mount.get_status()["problem"], mount.get_metric(LIVE_STEPS)) == ("", 0)
