"""A purge that overtakes a download which a sibling then asks for."""

import contextlib
import threading
from concurrent.futures import ThreadPoolExecutor, wait

from harness import wait_until, write_tree
from harness.repositories import list_objects
from harness.siblings import list_sibling_errors
from test_purge import assert_no_copies, purge
from test_purge_remnants import expire_secret
from test_siblings import CONTENTS, send_request, start_site


def test_a_download_from_before_a_purge_reaches_no_sibling_that_asks_after_it(
        cluster, start_relay, tmp_path):
    """Each proxy outranks the other for some of the packs, and so gets its forwarded requests."""
    def slow_down_packs(exchange):
        if exchange.is_object_request() and len(exchange.reply_body) >= 1_000_000:
            exchange.throttle = lambda _: is_released.wait(0.1)
            is_requested.set()

    def request_packs(proxy):
        return [executor.submit(send_request, proxy, url) for url in urls]

    origin, is_requested, is_released = cluster.start_origin(), threading.Event(), threading.Event()
    cluster.publish(CONTENTS, "app")
    wan = start_relay(origin)
    wan.reply_filters.append(slow_down_packs)
    first, second = start_site(cluster, wan, 2)
    urls = [f"{wan.url}/{path.relative_to(origin.directory)}"
            for path in list_objects(origin.directory) if path.stat().st_size >= 1_000_000]
    with ThreadPoolExecutor(2 * len(urls)) as executor, contextlib.ExitStack() as stack:
        stack.callback(is_released.set)
        request_packs(first)
        wait_until(is_requested.is_set, "a download")
        source = write_tree(tmp_path / "secret", {"etc/licence": CONTENTS["lib/00"]})
        purge(cluster, *expire_secret(cluster, source), "--timeout=2m")
        wait_until(lambda: not list_sibling_errors(second), "the sibling's purge")
        wait(request_packs(second), timeout=1)  # Requests that join a download get no reply yet.
    assert_no_copies(cluster.proxies, *(content[1000:1064] for content in CONTENTS.values()))
