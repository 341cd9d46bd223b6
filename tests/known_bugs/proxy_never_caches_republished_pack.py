"""A proxy must fetch each pack of the current revision once, however many workers read it. That
includes a file that was purged by mistake and published again while one of the proxy's three
replicas is down. With the argument `control`, that replica stays up."""
import os

from _common import IS_CONTROL, get_metric, require_change
from cluster_harness import Mount, Server, run_scenario, wait_until

FILE_BYTES, WORKER_COUNT = 8 << 20, 4


def check_proxy(cluster):
    cluster.start_servers(3)
    urls = [replica.url for replica in cluster.replicas]
    proxy = Server(
        cluster, "proxy", "proxy", [word for url in urls for word in ("--allow", url)]
    ).start()

    def list_purge_revisions():
        return [upstream.get("purge_revision", 0) for upstream in proxy.get_status()["upstreams"]]

    content = os.urandom(FILE_BYTES)
    source = cluster.write_tree({"model.bin": content, "README": "text"})
    cluster.publish_directory("app", source)
    require_change(cluster, "purge", "app/model.bin", "--server", proxy.url)
    assert wait_until(lambda: list_purge_revisions() == [2, 2, 2])
    if not IS_CONTROL:
        cluster.replicas[2].stop()
    revision = cluster.publish_directory("app", source)
    assert wait_until(lambda: list_purge_revisions().count(revision) == (3 if IS_CONTROL else 2))

    def count_served_bytes():
        return sum(get_metric(replica, "zenith_served_bytes_total") for replica in cluster.replicas)

    initial_bytes = count_served_bytes()
    for index in range(WORKER_COUNT):
        mount = Mount(cluster, f"mount{index}", urls, ["--proxy", proxy.url]).start()
        assert (mount.path / "app/model.bin").read_bytes() == content
        mount.stop()
    copy_count = (count_served_bytes() - initial_bytes) / FILE_BYTES
    print(f"for {WORKER_COUNT} workers, the replicas sent the file {copy_count:.1f} times")
    return "copies beyond two that crossed the WAN", max(0, round(copy_count) - 2)


run_scenario(check_proxy)
