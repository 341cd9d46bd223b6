"""A proxy near its descriptor limit must close idle connections, so that new workers are served.
Promises: docs/sites.md ("A proxy closes idle ones near --max-connections or its descriptor limit").

The proxy has a descriptor limit of 1,024, and 16 distant upstream URLs, as for four repositories on
four replicas. Other workers have left 300 idle connections, which is less than the 512 that the
proxy admits at that limit. Expected: a new mount starts and reads a file, or the proxy refuses to
start with that limit. `control` allows only one of the URLs."""
import os
import resource
import socket
import time

from _site import IS_CONTROL, create_proxies, get_process_usage, time_read
from cluster_harness import Mount, Relay, read_text, run_scenario

DESCRIPTOR_LIMIT, IDLE_CONNECTION_COUNT = 1024, 300


def exhaust_descriptors(cluster):
    resource.setrlimit(resource.RLIMIT_NOFILE, (8192, 8192))
    cluster.start_servers(0)
    content = os.urandom(1_000_000)
    cluster.publish_tree("/release", {"file": content})
    relays = [Relay(cluster.origin.port) for _ in range(1 if IS_CONTROL else 16)]
    for relay in relays:
        relay.delay = 0.02
    [proxy] = create_proxies(cluster, 1, [relay.url for relay in relays], ["--no-warm-up"])
    proxy.start(is_required=IS_CONTROL, command_prefix=["prlimit", f"--nofile={DESCRIPTOR_LIMIT}"])
    if proxy.process.poll() is not None:
        message = read_text(f"{proxy.directory}.log").strip()
        assert "descriptor" in message, message
        print("the proxy refuses to start:", message)
        return "failed mounts and reads", 0
    time.sleep(3)
    print("descriptors of the proxy without any worker:", get_process_usage(proxy.process.pid)[1])
    connections = [
        socket.create_connection(("127.0.0.1", proxy.port)) for _ in range(IDLE_CONNECTION_COUNT)
    ]
    for connection in connections:
        connection.sendall(b"GET /health HTTP/1.1\r\nHost: proxy\r\n\r\n")
    time.sleep(10)
    print("descriptors after 10 idle seconds:", get_process_usage(proxy.process.pid)[1])
    mount = Mount(cluster, "mount", [relays[0].url], ["--proxy", proxy.url]).start(
        is_required=False
    )
    error, _ = time_read(mount.path / "release/file", content)
    print(
        f"the read: {error or 'correct'}; the mount's last message:"
        f" {read_text(f'{mount.path}.log').strip().splitlines()[-1][:300]}"
    )
    print(
        f"the proxy answers /health: {proxy.is_healthy()}; its log has"
        f" {read_text(f'{proxy.directory}.log').count('warning')} warnings"
    )
    return "failed mounts and reads", int(error is not None)


run_scenario(exhaust_descriptors)
