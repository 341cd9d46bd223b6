"""Faults that take away every source that a mount was started with. No read may fail."""

import contextlib
import json
from typing import Iterator

from harness import wait_until

from .administrator import Administrator
from .commands import require_success, try_zenith
from .deployment import WAN_ROUND_TRIP_S, Deployment
from .events import Fault, get_time
from .nodes import Node


def _list_replica_urls(mount: Node) -> list[str]:
    status = json.loads(try_zenith("status", mount.mountpoint, "--json").stdout)
    return [replica["url"] for replica in status["replicas"] if not replica.get("removed")]


@contextlib.contextmanager
def move_replicas(deployment: Deployment, administrator: Administrator) -> Iterator[None]:
    """Publishes a new URL for every replica, and disconnects those that the sites have configured.

    The proxies must have --trust.
    """
    start = get_time()
    names = [node.name for node in deployment.list_nodes("proxy", "mount")]
    old_links = [link for link in deployment.links
                 if link.callers[0] in names and link.callee not in names]
    new_links = deployment.add_links(names, deployment.list_nodes("replica"), WAN_ROUND_TRIP_S)
    new_urls = [link.url for link in new_links]
    administrator.replace_replicas([link.url for link in old_links], new_urls)
    for mount in deployment.list_nodes("mount"):
        wait_until(lambda: _list_replica_urls(mount) == new_urls, f"new replicas on {mount.name}")
    # A proxy fetches the list by itself, possibly after its mounts.
    for proxy in deployment.list_nodes("proxy"):
        wait_until(lambda: all(f"allowing the published replica {url}" in proxy.read_log()
                               for url in new_urls), f"new replicas on {proxy.name}")
    for link in old_links:
        link.set_target(None)
    yield
    # A node that loses its cache needs a configured URL.
    for link in old_links:
        link.set_target(link.callee)
    # It names no node, so that it excuses nothing.
    deployment.log.append(Fault("links", "replica_move", start, get_time()))


@contextlib.contextmanager
def pause_primary_proxies(deployment: Deployment) -> Iterator[None]:
    """Pauses the proxies of the first site, whose mounts get another site's proxy as a backup."""
    primary_names = deployment.routes[0].proxies
    backup = deployment.list_nodes("proxy")[-1]
    for route in deployment.routes:
        if route.proxies == primary_names:
            (link,) = deployment.add_links([route.mount], [backup], WAN_ROUND_TRIP_S)
            require_success(try_zenith("reload", deployment.nodes[route.mount].mountpoint,
                                       "--set", f"backup-proxy={link.url}"))
    start = get_time()
    with contextlib.ExitStack() as stack:
        for name in primary_names:
            stack.enter_context(deployment.nodes[name].pause())
        yield
    for name in primary_names:
        deployment.log.append(Fault(name, "site_proxy_loss", start, get_time()))
