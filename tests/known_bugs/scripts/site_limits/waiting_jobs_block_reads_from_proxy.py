"""In a WAN outage, jobs that wait for uncached data must not keep a worker from reading what its
proxy has cached. Promise: docs/failures.md ("A read succeeds as long as some source, which is a
proxy or a replica, can deliver its data").

The proxy has cached one release. The replica is then cut off. 300 threads of a pinned job each wait
for a file of another release, which nobody has cached. For 45 s, a reader of the live tree starts
one read of the cached release per 0.5 s. Expected: each of those reads succeeds within 10 s.
`control` has 8 waiting threads."""
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from _site import IS_CONTROL, create_proxies, generate_files, read_release, time_read
from cluster_harness import ZENITH, Mount, Relay, run_scenario

WAITING_JOB = """
import os, sys, threading
descriptors = [os.open(path, os.O_RDONLY) for path in sys.argv[1:]]
print(flush=True)
sys.stdin.readline()
for descriptor in descriptors:
    threading.Thread(target=os.read, args=(descriptor, 4096)).start()
"""


def read_beside_waiting_job(cluster):
    cluster.start_servers(1)
    cached_files, uncached_files = generate_files(90, 150_000), generate_files(
        8 if IS_CONTROL else 300, 150_000
    )
    cluster.publish_tree("/cached", cached_files)
    cluster.publish_tree("/uncached", uncached_files)
    relay = Relay(cluster.replicas[0].port)
    [proxy] = create_proxies(cluster, 1, [relay.url])
    proxy.start()
    read_release(cluster, "earlier", [relay.url], [proxy], "cached", cached_files)
    mount = Mount(cluster, "mount", [relay.url], ["--proxy", proxy.url, "--no-prefetch"]).start()
    waiting_job = subprocess.Popen(
        [
            ZENITH,
            "run",
            mount.path,
            "--",
            sys.executable,
            "-c",
            WAITING_JOB,
            *(mount.path / "uncached" / name for name in uncached_files),
        ],
        stdin=subprocess.PIPE,
        stdout=subprocess.PIPE,
        stderr=subprocess.DEVNULL,
    )
    assert waiting_job.stdout.readline(), "the job did not start"
    for name in cached_files:
        (mount.path / "cached" / name).stat()
    relay.is_partitioned = True
    waiting_job.stdin.close()
    reads = []
    with ThreadPoolExecutor(len(cached_files)) as executor:
        for name, content in cached_files.items():
            time.sleep(0.5)
            reads.append(executor.submit(time_read, mount.path / "cached" / name, content))
    relay.is_partitioned = False
    results = [read.result() for read in reads]
    failure_count, slow_count = sum(error is not None for error, _ in results), sum(
        seconds > 10 for _, seconds in results
    )
    print(
        f"of {len(results)} reads from the proxy's cache, {failure_count} failed and"
        f" {slow_count} took over 10 s; the longest took"
        f" {max(seconds for _, seconds in results):.1f} s"
    )
    return "failed or slow reads", sum(
        error is not None or seconds > 10 for error, seconds in results
    )


run_scenario(read_beside_waiting_job)
