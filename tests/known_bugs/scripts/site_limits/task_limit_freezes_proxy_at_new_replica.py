"""A proxy that cannot start a thread must keep serving when a replica is published. The manual
says: "No read fails when the published replicas move", "bounded failure" (no server ends because it
cannot start a thread), docs/failures.md ("A read succeeds as long as some source ... can deliver
its data").

The proxy is at its task limit, and serves reads. The operator publishes a second replica; the first
keeps running. Expected: the proxy answers /health, and a mount reads a new release through it.
`control` publishes no replica."""
import os
import time

from _site import IS_CONTROL, create_proxies, exhaust_task_limit, time_read
from cluster_harness import Mount, fetch_text, run_scenario, run_setup_change, wait_until


def publish_replica_at_task_limit(cluster):
    cluster.start_servers(1, lifetime="10s")
    urls = [cluster.replicas[0].url]
    mirror = cluster.add_replica("mirror", cluster.origin)
    files = {name: os.urandom(1_000_000) for name in ("before", "after")}
    cluster.publish_tree("/before", {"file": files["before"]})
    [proxy] = create_proxies(cluster, 1, urls, ["--trust", cluster.keys / "root.pub"])
    proxy.start()
    mount = Mount(cluster, "mount", urls, ["--proxy", proxy.url]).start()
    with exhaust_task_limit(proxy.process.pid):
        assert (
            time_read(mount.path / "before/file", files["before"])[0] is None
        ), "the read at the task limit failed"
        if not IS_CONTROL:
            run_setup_change(
                "replicas",
                "change",
                cluster.origin.url,
                "--add",
                urls[0],
                "--add",
                mirror.url,
                "--key",
                cluster.keys / "root.key",
            )
        time.sleep(2)
        revision = cluster.publish_tree("/after", {"file": files["after"]})
        has_adopted = wait_until(lambda: mount.get_revision() >= revision, 20)
        error, seconds = time_read(mount.path / "after/file", files["after"])
        health_count = sum(
            fetch_text(proxy.url + "/health", timeout=2) is not None for _ in range(4)
        )
        print(
            f"the replica serves revision {revision}, and the mount has"
            f" {mount.get_revision()} after 20 s at most"
        )
        print(
            f"the read: {error or 'correct'} after {seconds:.1f} s; the proxy answered"
            f" {health_count} of 4 requests for /health"
        )
    return "violations", (not has_adopted) + (error is not None) + (health_count < 4)


run_scenario(publish_replica_at_task_limit)
