"""A mount reads through nginx with the example nginx-cache.conf from two complete replicas. The
preferred replica is paused (SIGSTOP); the other one stays healthy. Expected (docs/sites.md: "Every
guarantee holds"; docs/failures.md: "A read succeeds as long as some source can deliver its data"):
a cold read succeeds from the other replica, without EIO. `control` pauses the replica that is not
preferred. SITE_CACHE=squid or zenith selects another cache. Needs nginx."""
import os
import random
import signal

from _site_caches import IS_CONTROL, start_site_cache, time_read
from cluster_harness import Mount, run_scenario, wait_until


def run_failover(cluster):
    cluster.start_servers(2)
    content = random.randbytes(300_000)
    revision = cluster.publish_tree("/release", {"data": content})
    assert wait_until(
        lambda: all(replica.get_revision() == revision for replica in cluster.replicas)
    )
    cache = start_site_cache(
        cluster, os.environ.get("SITE_CACHE", "nginx"), [node.port for node in cluster.replicas]
    )
    mount = Mount(
        cluster, "mount", [node.url for node in cluster.replicas], ["--proxy", cache.url]
    ).start()
    os.listdir(mount.path / "release")
    paused, healthy = reversed(cluster.replicas) if IS_CONTROL else cluster.replicas
    paused.process.send_signal(signal.SIGSTOP)
    error, seconds = time_read(mount.path / "release/data", content)
    assert healthy.is_healthy()
    print(f"read with one of two replicas paused: {error or 'correct'} after {seconds:.1f} s")
    return "failed reads", int(error is not None)


run_scenario(run_failover)
