"""The proxies of a site keep two copies of what it uses, and fill each other over the LAN."""

import contextlib
import itertools
import os
import random
import shutil
import subprocess
import signal
import urllib.error
import urllib.request

import pytest

from harness import wait_until
from harness.fault_relay import FaultRelay
from harness.siblings import is_cached, link_siblings, list_sibling_errors
from harness.stored_copies import list_copies
from harness.traces import wait_for_push
from test_purge import SECRET, assert_no_copies, purge
from test_purge_remnants import expire_secret, publish_secret

CONTENTS = {f"lib/{index:02}": random.Random(index).randbytes(1_000_000) for index in range(24)}


@pytest.fixture
def wan(cluster):
    """A relay to an origin that has published CONTENTS."""
    with FaultRelay(cluster.start_origin().port) as relay:
        cluster.publish(CONTENTS, "app/v1")
        yield relay


def start_site(cluster, wan, proxy_count):
    return link_siblings([cluster.start_proxy(allowed=[wan]) for _ in range(proxy_count)])


def run_job(cluster, wan, options=("--no-trace-reports",)):
    mount = cluster.start_mount(*options, sources=[wan])
    assert {name: (mount.path / "app/v1" / name).read_bytes() for name in CONTENTS} == CONTENTS
    mount.stop()


def list_fetched_packs(cluster, wan):
    directory = cluster.origin.directory
    pack_paths = {f"/{path.relative_to(directory)}" for path in directory.glob("objects/*/*")
                  if path.stat().st_size >= 1_000_000}
    return [path for path in wan.paths if path in pack_paths]


def has_pack(cluster, proxy, path):
    return is_cached(proxy, path, (cluster.origin.directory / path[1:]).read_bytes())


def wait_for_copies(cluster, wan, pack_paths):
    for path in set(pack_paths):
        wait_until(lambda: sum(has_pack(cluster, proxy, path) for proxy in cluster.proxies) >= 2,
                   f"two copies of {path}")
    assert len(set(pack_paths)) >= 8
    wan.paths.clear()


@pytest.mark.sanitizers
@pytest.mark.parametrize("fault", [signal.SIGKILL, signal.SIGSTOP], ids=["killed", "paused"])
def test_the_loss_of_a_proxy_costs_no_wan_fetch_of_a_shared_pack(cluster, wan, fault):
    proxies = start_site(cluster, wan, 2)
    for _ in range(2):
        run_job(cluster, wan)
    wait_for_copies(cluster, wan, list_fetched_packs(cluster, wan))
    proxies[0].send_signal(fault)
    run_job(cluster, wan)
    assert list_fetched_packs(cluster, wan) == []


def test_a_push_reaches_two_of_three_proxies_before_any_job(cluster, wan):
    proxies = start_site(cluster, wan, 3)
    run_job(cluster, wan, options=())
    for proxy in proxies:
        wait_for_push(cluster, proxy, "/app/v1")
    wan.paths.clear()
    cluster.publish({name: content[::-1] for name, content in CONTENTS.items()}, "app/v2")
    for proxy in proxies:
        wait_for_push(cluster, proxy, "/app/v2")
    wait_for_copies(cluster, wan, list_fetched_packs(cluster, wan))


def test_an_emptied_and_an_added_proxy_fill_from_their_siblings(cluster, wan):
    proxies = start_site(cluster, wan, 2)
    for _ in range(2):
        run_job(cluster, wan)
    pack_paths = list_fetched_packs(cluster, wan)
    wait_for_copies(cluster, wan, pack_paths)
    # After a failover, the two workers may have asked different proxies for a pack.
    for path, proxy, worker_id in itertools.product(set(pack_paths), proxies, (1, 2)):
        size = (cluster.origin.directory / path[1:]).stat().st_size
        send_request(proxy, f"{wan.url}/prefetch", f"{path[9:].replace('/', '')} {size}".encode(),
                     {"Zenith-Fetch": f"worker={worker_id}"})
    for proxy in proxies:
        proxy.stop()
        shutil.rmtree(proxy.directory)
        proxy.start()
        wait_until(lambda: all(has_pack(cluster, proxy, path) for path in pack_paths),
                   "the copies")
    added = cluster.start_proxy(*(f"--sibling={proxy.url}" for proxy in proxies), allowed=[wan])
    wait_until(lambda: all(has_pack(cluster, added, path) for path in pack_paths), "the copies")
    assert list_fetched_packs(cluster, wan) == []


def send_request(proxy, url, body=None, headers=None):
    request = urllib.request.Request(url, body, headers or {})
    request.set_proxy(f"127.0.0.1:{proxy.port}", "http")
    with contextlib.suppress(urllib.error.HTTPError):
        return urllib.request.build_opener().open(request).read()


def test_a_proxy_that_has_purged_takes_nothing_from_a_sibling_that_has_not(cluster, tmp_path):
    origin, source, pack = publish_secret(cluster, tmp_path)
    path = f"/{pack.relative_to(origin.directory)}"
    with FaultRelay(origin.port) as relay:
        current, lagging = link_siblings([cluster.start_proxy(allowed=[upstream])
                                          for upstream in (origin, relay)])
        assert send_request(lagging, relay.url + path)
        relay.is_cut = True
        arguments = expire_secret(cluster, source)
        cluster.run_publisher_command("purge", *arguments, "--server", current.url, "--timeout=2m")
        for _ in range(2):
            assert send_request(current, origin.url + path) is None
            wait_until(lambda: "same purges" in "".join(list_sibling_errors(current)))
            current.restart()
        assert list_copies(lagging.directory, SECRET)
        assert_no_copies([current], SECRET)
        relay.is_cut = False
        wait_until(lambda: not list_sibling_errors(current), "the sibling's purge")
        assert_no_copies(cluster.proxies, SECRET)


def test_a_purge_erases_both_copies(cluster):
    cluster.start_origin()
    cluster.publish({"licence": SECRET}, "app")
    proxies = link_siblings([cluster.start_proxy() for _ in range(2)])
    for _ in range(2):
        assert (cluster.start_mount().path / "app/licence").read_bytes() == SECRET
    wait_until(lambda: all(list_copies(proxy.directory, SECRET) for proxy in proxies), "two copies")
    purge(cluster, "app/licence", "--timeout=2m")
    assert_no_copies(proxies, SECRET)


def test_sibling_that_answers_during_a_slow_start_causes_no_crash(cluster, wan):
    proxies = start_site(cluster, wan, 2)
    for _ in range(2):
        run_job(cluster, wan)
    wait_for_copies(cluster, wan, list_fetched_packs(cluster, wan))
    proxies[0].stop()
    # The proxy's start blocks until this FIFO has a writer.
    list_path = proxies[0].directory / "repositories"
    list_path.unlink(missing_ok=True)
    os.mkfifo(list_path)
    with subprocess.Popen(["sh", "-c", 'sleep 1; : >"$0"', list_path]) as writer:
        try:
            proxies[0].start()
        finally:
            writer.kill()
    run_job(cluster, wan)
    assert proxies[0].is_running()
