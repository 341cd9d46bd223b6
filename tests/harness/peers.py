"""Mounts with peer exchange."""

import urllib.request

from harness.cluster import sum_metric
from harness.processes import find_free_port, wait_until


def start_introduced_mount(cluster, path, listen_address="127.0.0.1:0", **options):
    """Returns a mount that has read the first byte of `path`, and has heard from a peer."""
    def count_inventories():
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        with opener.open(f"http://{metrics_address}/metrics", timeout=60) as response:
            return sum_metric(response.read().decode(), "zenith_peer_inventories_total")

    metrics_address = f"127.0.0.1:{find_free_port()}"
    mount = cluster.start_mount("--peer-listen", listen_address,
                                "--metrics-listen", metrics_address, **options)
    with open(mount.path / path, "rb", buffering=0) as file:
        file.read(1)
    wait_until(count_inventories, "a peer's inventory")
    return mount
