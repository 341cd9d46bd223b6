"""A Kubernetes node has one pod with a volume, which reads nothing. All servers fail, and an
unpinned program of the host reads an uncached file of the live tree. Expected (bounded failure;
docs/failures.md: after 20 s "a read of the live tree fails with EIO"): the read has ended after 60
s. With the argument `control`, the node has no volume. Needs zenith-csi (see _csi.py)."""
import os
import subprocess
import time

from _common import IS_CONTROL, start_cluster
from _csi import Plugin
from cluster_harness import Mount, run_scenario, wait_until


def check_read(cluster):
    start_cluster(cluster)
    cluster.publish_tree("app", {"file": os.urandom(1_000_000)})
    mount = Mount(cluster, "sw", [cluster.url], ["--no-prefetch"]).start()
    plugin = Plugin(cluster)
    assert IS_CONTROL or plugin.publish_volume("volume", repository="sw") == "OK"
    assert (mount.path / "app/file").stat().st_size == 1_000_000
    for server in (cluster.origin, *cluster.replicas):
        server.stop()
    start_time = time.monotonic()
    reader = subprocess.Popen(["cat", mount.path / "app/file"], stdout=subprocess.DEVNULL)
    has_ended = wait_until(lambda: reader.poll() is not None, 60)
    print(f"after {time.monotonic() - start_time:.0f} s, the reader's exit code is {reader.poll()}")
    reader.kill()
    return "unpinned reads that still wait after 60 s", int(not has_ended)


run_scenario(check_read)
