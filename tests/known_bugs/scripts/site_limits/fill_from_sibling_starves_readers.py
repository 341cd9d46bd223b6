"""A proxy that fills from a sibling must serve waiting readers first, and must not buffer the whole
fill in memory. The manual says: "A proxy serves waiting readers before hints and background fetches
... never queues catalogs behind packs".

An added proxy fills with 500 MB from its sibling. Its disk takes 10 MB/s, so the LAN is faster (a
synchronous mount and an I/O limit in a private cgroup; every write completes). A worker reads a
small file of a new release through it. Expected: the read takes less than 10 s, and the proxy uses
less than 300 MiB. `control` makes the proxy prefetch the same 500 MB from the replica instead, onto
the same disk."""
import os
import signal
import subprocess
import time

from _site import (
    IS_CONTROL,
    LoopDisk,
    create_proxies,
    generate_files,
    get_process_usage,
    limit_disk_rate,
    time_read,
)
from cluster_harness import ZENITH, Mount, run_scenario


def fill_slow_disk(cluster):
    def start_prefetch(proxy):
        return subprocess.Popen(
            [
                ZENITH,
                "prefetch",
                urls[0],
                "--path",
                "release",
                "--trust",
                cluster.keys / "root.pub",
                "--proxy",
                proxy.url,
            ],
            stdout=subprocess.DEVNULL,
            stderr=subprocess.DEVNULL,
        )

    cluster.start_servers(0)
    urls, content = [cluster.origin.url], os.urandom(10_000)
    cluster.publish_tree("/release", generate_files(125, 4_000_000))
    cluster.publish_tree("/new", {"file": content})
    sibling, added = create_proxies(cluster, 2, urls, has_siblings=not IS_CONTROL)
    disk = LoopDisk(cluster, "disk", "1G", "sync")
    added.directory.symlink_to(disk.path)
    sibling.start()
    # Two workers have used the release.
    assert all(start_prefetch(sibling).wait() == 0 for _ in range(2))
    sibling.process.send_signal(signal.SIGSTOP)  # Until the limit is in force.
    added.start()
    mount = Mount(cluster, "mount", urls, ["--proxy", added.url]).start()
    with limit_disk_rate(added.process.pid, disk.path, "write", 10_000_000):
        sibling.process.send_signal(signal.SIGCONT)
        prefetch = start_prefetch(added) if IS_CONTROL else None
        time.sleep(4)
        memory_mib = get_process_usage(added.process.pid)[0]
        error, seconds = time_read(mount.path / "new/file", content)
    if prefetch:
        prefetch.kill()
    print(
        f"the read of {len(content)} bytes: {error or 'correct'} after {seconds:.1f} s; the proxy's"
        f" anonymous memory: {memory_mib} MiB"
    )
    return "violations", (error is not None or seconds > 10) + (memory_mib > 300)


run_scenario(fill_slow_disk)
