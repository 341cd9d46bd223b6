"""Proxies that are each other's siblings."""

import urllib.error

from harness.processes import wait_until
from harness.repositories import get_status


def link_siblings(proxies, *options):
    """Restarts `proxies` as siblings, and returns once each can use all the others."""
    for proxy in proxies:
        proxy.arguments += [*options, *(f"--sibling={sibling.url}" for sibling in proxies)]
        proxy.restart()
    for proxy in proxies:
        wait_until(lambda: not list_sibling_errors(proxy), f"the siblings of {proxy.url}")
    return proxies


def list_sibling_errors(proxy):
    return [sibling["error"] for sibling in get_status(proxy)["siblings"] if "error" in sibling]


def is_cached(proxy, object_path, content):
    """True if `proxy` has all of an object, as ranges or whole. Asserts that it is `content`.

    `object_path` starts with "/objects/". Starts no fetch.
    """
    try:
        assert proxy.fetch(f"sibling{object_path}?ranges=0-{len(content) - 1}") == content
        return True
    except urllib.error.HTTPError as error:
        assert error.code == 404
        return False
