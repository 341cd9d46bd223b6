"""What the trace index and the bundles cost a job in a tree with many packages, in counts."""

import contextlib
import http.client
import random
import re
import subprocess
import threading
import time

import pytest

from harness import find_free_port, wait_until
from harness.cluster import sum_metric
from harness.fault_relay import FaultRelay
from harness.shell import Shell
from harness.third_party import run_squid
from harness.traces import (
    encode_report,
    list_reads,
    list_releases,
    list_trace_paths,
    post_report,
    wait_for_release,
)

TREE = "spack/gcc-12.2.0"
PAGE_LIFETIME_SECONDS = 2


def make_packages(count, version=1, file_names=("lib/main.so",), file_bytes=100):
    """Returns the files in the order of a job that enters every package once for each name."""
    generator = random.Random(1)
    names = ["".join(generator.choices("ghijklmnopqrstuvwxyz", k=8)) for _ in range(count)]
    return {
        f"{name}-1.{version}/{file_name}": random.randbytes(file_bytes + index)
        for file_name in file_names for index, name in enumerate(names)
    }


def learn_packages(cluster, contents):
    cluster.publish(contents, f"/{TREE}")
    steps = list_reads(TREE, contents)
    for index in range(0, len(steps), 500):
        assert post_report(cluster.origin, steps[index:index + 500])[0] == 202
    package_count = len({name.split("/")[0] for name in contents})
    wait_until(lambda: len(list_releases(cluster)) == package_count + 1)


def get_metric(port, name):
    return sum_metric(send_request(port, "GET", "/metrics")[1].decode(), name)


def send_request(port, method, url, body=None, headers=None):
    with contextlib.closing(http.client.HTTPConnection("127.0.0.1", port, timeout=60)) as client:
        client.request(method, url, body, headers or {})
        response = client.getresponse()
        return response, response.read()


def list_loaded_releases(mount):
    return re.findall(r'learned traces of "/(.*)"', mount.read_log())


def run_job(mount, names, tree=TREE):
    subprocess.run(["cat", *names], cwd=mount.path / tree, stdout=subprocess.DEVNULL, check=True,
                   start_new_session=True)


def test_a_job_fetches_only_the_index_pages_and_the_bundle_of_its_package(cluster):
    cluster.start_origin()
    contents = make_packages(1000)
    learn_packages(cluster, contents)
    index_bytes = len(send_request(cluster.origin.port, "GET", "/traces")[1])
    proxy = cluster.start_proxy()
    mount = cluster.start_mount("--no-trace-reports")
    name = next(iter(contents))
    wait_until(lambda: run_job(mount, [name]) or list_loaded_releases(mount))
    assert list_loaded_releases(mount) == [f"{TREE}/{name.split('/')[0]}"]

    time.sleep(PAGE_LIFETIME_SECONDS)
    sent_bytes = proxy.get_metric("zenith_http_response_bytes_total")
    with subprocess.Popen(["cat", f"{name}.absent"], cwd=mount.path / TREE, start_new_session=True):
        time.sleep(1)
    assert proxy.get_metric("zenith_http_response_bytes_total") - sent_bytes < index_bytes / 2


@pytest.mark.parametrize("tree, version", [(TREE, 1), (TREE, 2), ("spack/gcc-13.1.0", 2)],
                         ids=["same", "successors-beside", "successor-tree"])
def test_a_job_that_spans_many_packages_is_replayed_as_a_whole(cluster, tree, version):
    cluster.start_origin()
    file_names = ("lib/main.so", "lib/python/module.py")
    contents = make_packages(150, 1, file_names, 20_000)
    learn_packages(cluster, contents)
    if version > 1:
        old_bundle = wait_for_release(cluster, f"/{TREE}")["bundle"]
        contents = make_packages(150, version, file_names, 21_000)
        cluster.publish(contents, f"/{tree}", "--overlay")
        wait_for_release(cluster, f"/{tree}", lambda item: item["bundle"] != old_bundle)
    cluster.start_proxy()
    port = find_free_port()
    mount = cluster.start_mount("--no-trace-reports", "--metrics-listen", f"127.0.0.1:{port}")

    # The job pauses in its third package, so that the counts do not depend on its speed.
    with Shell("setsid", cwd=mount.path / tree) as job:
        names = list(contents)
        job.run(f"cat {' '.join(names[:2])} > /dev/null")
        wait_until(lambda: tree in list_loaded_releases(mount))
        job.run(f"cat {names[2]} > /dev/null")
        min_bytes = 0.8 * sum(map(len, contents.values()))
        wait_until(lambda: get_metric(port, "zenith_client_prefetched_bytes_total") > min_bytes)
        job.run(f"cat {' '.join(names)} > /dev/null")
    assert len(list_loaded_releases(mount)) <= 3
    assert get_metric(port, "zenith_client_read_misses_total") < len(contents) / 10


@pytest.mark.real_time
@pytest.mark.parametrize("uses_proxy", [False, True])
def test_a_job_gets_its_traces_although_the_index_is_delayed(cluster, uses_proxy):
    origin = cluster.start_origin()
    contents = make_packages(20)
    learn_packages(cluster, contents)
    name = next(iter(contents))
    first_request_lock = threading.Lock()

    def delay_first_index(path, status, body):
        if path.startswith("/traces") and first_request_lock.acquire(blocking=False):
            time.sleep(2.5)  # Longer than the timeout of a mount's first request.
        return status, body

    with FaultRelay(origin.port) as relay:
        relay.rewrite = delay_first_index
        if uses_proxy:
            cluster.start_proxy(allowed=[relay])
        mount = cluster.start_mount("--no-trace-reports", sources=[relay])
        with Shell("setsid", cwd=mount.path / TREE) as job:
            job.run(f"cat {name} > /dev/null")
            releases = wait_until(lambda: list_loaded_releases(mount), "the job's traces")
        assert releases == [f"{TREE}/{name.split('/')[0]}"]


@pytest.mark.parametrize("uses_proxy", [False, True])
def test_a_job_gets_its_traces_after_its_first_index_request_has_failed(cluster, uses_proxy):
    origin = cluster.start_origin()
    contents = make_packages(20)
    learn_packages(cluster, contents)
    name = next(iter(contents))

    with FaultRelay(origin.port) as relay:
        forward_response = relay.rewrite
        relay.rewrite = lambda path, status, body: (
            (503, b"") if path.startswith("/traces") else (status, body))
        if uses_proxy:
            cluster.start_proxy(allowed=[relay])
        mount = cluster.start_mount("--no-trace-reports", sources=[relay])
        with Shell("setsid", cwd=mount.path / TREE) as job:
            job.run(f"cat {name} > /dev/null")
            wait_until(lambda: mount.get_metric("zenith_client_trace_index_failures_total"))
            relay.rewrite = forward_response
            releases = wait_until(lambda: list_loaded_releases(mount), "the job's traces")
        assert releases == [f"{TREE}/{name.split('/')[0]}"]


def publish_successor(cluster, name, version):
    """Publishes `version` of the package of the file `name`. Returns the new name of that file."""
    new_name = re.sub(r"-1\.\d+/", f"-1.{version}/", name)
    commit_count = cluster.origin.get_metric("zenith_trace_inheritance_seconds_count")
    cluster.publish({new_name: random.randbytes(1000)}, f"/{TREE}", "--overlay")
    wait_until(
        lambda: cluster.origin.get_metric("zenith_trace_inheritance_seconds_count") > commit_count)
    return new_name


def test_the_jobs_of_a_tree_follow_packages_that_are_rebuilt_one_at_a_time(cluster):
    cluster.start_origin()
    contents = make_packages(20)
    learn_packages(cluster, contents)
    names = list(contents)
    for version, index in enumerate([0, 1, 0, 0, *range(2, 10)], 2):
        names[index] = publish_successor(cluster, names[index], version)
    assert list_trace_paths(cluster, f"/{TREE}") == names
    assert len(wait_for_release(cluster, f"/{TREE}")["traces"]) == 1


def test_a_report_that_a_publish_has_overtaken_does_not_undo_the_upgrade(cluster):
    cluster.start_origin()
    contents = make_packages(20)
    learn_packages(cluster, contents)
    mount = cluster.start_mount()
    names = list(contents)
    old_tree = f".zenith/revisions/{mount.get_revision()}/{TREE}"
    new_name = publish_successor(cluster, names[5], 2)
    run_job(mount, names, old_tree)
    release = wait_for_release(
        cluster, f"/{TREE}", lambda item: sum(trace["reports"] for trace in item["traces"]) > 1)
    assert len(release["traces"]) == 1
    assert new_name in list_trace_paths(cluster, f"/{TREE}")


def test_a_publish_lets_a_tree_learn_again_after_many_changes(cluster):
    cluster.start_origin()
    contents = make_packages(100)
    learn_packages(cluster, contents)
    generator = random.Random(1)

    def report_new_job():
        """Returns the job's files."""
        names = generator.sample(list(contents), generator.randrange(10, 60))
        steps = list_reads(TREE, contents, names)
        post_report(cluster.origin, encode_report(steps, is_exact=False))
        return names

    wait_until(lambda: report_new_job() and cluster.origin.get_metric(
        'zenith_trace_learned_reports_total{result="stored"}') >= 101 + 63)
    for _ in range(5):
        report_new_job()
    publish_successor(cluster, "unrelated-1.0/lib/main.so", 1)
    names = report_new_job()
    wait_until(lambda: any(
        list_trace_paths(cluster, f"/{TREE}", number) == names for number, trace in
        enumerate(wait_for_release(cluster, f"/{TREE}")["traces"], 1)
        if trace["files"] == len(names)), "the job's trace")


def test_an_unrelated_new_package_does_not_change_the_jobs_of_its_tree(cluster):
    cluster.start_origin()
    contents = make_packages(20)
    learn_packages(cluster, contents)
    publish_successor(cluster, "unrelated-1.0/lib/main.so", 1)
    assert list_trace_paths(cluster, f"/{TREE}") == list(contents)


@pytest.mark.parametrize("query", ["", "?path=/spack"], ids=["whole", "page"])
def test_reports_do_not_purge_the_index_from_squid(cluster, tmp_path, query):
    cluster.start_origin()
    port = find_free_port()
    url = f"{cluster.origin.url}/traces"
    with run_squid([cluster.origin.port], tmp_path / "cache", port):
        def is_cached_across_a_report():
            send_request(port, "GET", url + query)
            send_request(port, "POST", url, encode_report(list_reads("", {"a": "a"})))
            return send_request(port, "GET", url + query)[0].getheader("Age") is not None

        assert any(is_cached_across_a_report() for _ in range(10))
        assert send_request(port, "POST", f"{cluster.origin.url}/x?/traces", b"")[0].status == 403


def test_a_local_web_server_names_the_address_whose_reports_are_limited(cluster):
    cluster.start_origin()
    replica = cluster.start_replica()

    def count_refusals(get_address):
        # The sizes differ, because each size class has a limit too.
        return sum(
            send_request(replica.port, "POST", "/traces", bytes(int(100 * 1.05 ** (index % 60))),
                         {"X-Real-IP": get_address(index)})[0].status == 429
            for index in range(600)
        )

    assert count_refusals(lambda index: f"192.0.2.{index % 100}") == 0
    assert count_refusals(lambda _: "192.0.2.200") > 0
