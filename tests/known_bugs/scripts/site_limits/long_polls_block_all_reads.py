"""Idle mounts must not take all connections of a proxy for good. Promises: docs/failures.md ("A
read succeeds as long as some source ... can deliver its data, however slowly"), docs/sites.md ("A
proxy closes idle ones near --max-connections or its descriptor limit").

A proxy has --max-connections 12, and 12 idle mounts. Each holds one connection with a long poll for
the manifest. Expected: a read on one mount succeeds, since the proxy and the replica have nothing
else to do. `control` starts 8 mounts."""
import os
import time

from _site import IS_CONTROL, create_proxies, time_read
from cluster_harness import Mount, read_text, run_scenario

MAX_CONNECTIONS = 12


def fill_connections_with_long_polls(cluster):
    cluster.start_servers(0)
    content = os.urandom(100_000)
    cluster.publish_tree("/release", {"file": content})
    [proxy] = create_proxies(
        cluster, 1, [cluster.origin.url], ["--max-connections", str(MAX_CONNECTIONS)]
    )
    proxy.start()
    mounts = [
        Mount(cluster, f"mount{index}", [cluster.origin.url], ["--proxy", proxy.url]).start()
        for index in range(8 if IS_CONTROL else MAX_CONNECTIONS)
    ]
    time.sleep(5)
    results = [time_read(mount.path / "release/file", content) for mount in mounts[:3]]
    for error, seconds in results:
        print(f"a read: {error or 'correct'} after {seconds:.1f} s")
    print(
        f"the proxy answers /health: {proxy.is_healthy()}; its log has"
        f" {read_text(f'{proxy.directory}.log').count('warning')} warnings"
    )
    return "failed reads", sum(error is not None for error, _ in results)


run_scenario(fill_connections_with_long_polls)
