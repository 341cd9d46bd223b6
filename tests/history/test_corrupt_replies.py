"""A read outlasts a period in which every reply is corrupt."""

import pytest

from harness import run_zenith

from .scenario import generate_files, invert_bytes

# A fetch fails after at most four corrupt replies, and the kernel repeats a failed read once.
CORRUPT_REPLY_COUNT = 10


@pytest.mark.parametrize("uses_proxy", [False, True])
@pytest.mark.parametrize("is_catalog_cached", [False, True])
@pytest.mark.parametrize("is_pinned", [False, True])
def test_read_outlasts_corrupt_replies(cluster, start_relay, uses_proxy, is_catalog_cached,
                                       is_pinned):
    origin = cluster.start_origin()
    # The other files give the directory a catalog of its own.
    cluster.publish({"data": "content", **generate_files(seed=1, file_count=2000, file_size=10)},
                    "release")
    relay = start_relay(cluster.start_proxy() if uses_proxy else origin)
    route = {"proxies": [relay]} if uses_proxy else {"sources": [relay]}
    mount = cluster.start_mount("--no-prefetch", **route)
    path = mount.path / "release/data"
    if is_catalog_cached:
        path.stat()
    corrupt_replies = []

    def corrupt_reply(exchange):
        if exchange.is_object_request() and len(corrupt_replies) < CORRUPT_REPLY_COUNT:
            exchange.reply_body = invert_bytes(exchange.reply_body)
            corrupt_replies.append(exchange)

    relay.reply_filters.append(corrupt_reply)
    if is_pinned:
        assert run_zenith("run", mount.path, "--", "cat", path).stdout == "content"
    else:
        assert path.read_text() == "content"
    assert len(corrupt_replies) >= CORRUPT_REPLY_COUNT
