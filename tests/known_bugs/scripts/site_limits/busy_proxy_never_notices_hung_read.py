"""A read that waits for a hung cache disk of the proxy must be fetched again, also while the proxy
has other work. Promises: docs/failures.md ("If its cache disk hangs, a proxy or worker fetches the
data again, serves it from memory and logs a warning"; a live read without progress fails after 20
s), "bounded failure" (a read never hangs).

The proxy has been restarted, so it verifies each cached pack at its first use, as it does after ten
idle minutes. Reads of its disk hang (an I/O limit in a private cgroup). One pack has left the page
cache, and the others have not. One worker reads a small file of another release every 0.5 s, while
a second one reads a file in that pack. Expected: the second read ends within 30 s. `control` leaves
the first worker idle."""
import os
import signal
import threading
import time
from concurrent.futures import ThreadPoolExecutor, wait

from _site import (
    IS_CONTROL,
    LoopDisk,
    create_proxies,
    evict_pages,
    limit_disk_rate,
    list_copies,
    time_read,
)
from cluster_harness import Mount, read_text, run_scenario

OBSERVATION_SECONDS = 50


def read_with_hung_disk(cluster):
    def start_mount(name):
        return Mount(
            cluster, name, urls, ["--proxy", proxy.url, "--no-prefetch", "--no-trace-reports"]
        ).start()

    def read_other_releases():
        for name in other_names:
            (busy.path / "other" / name).read_bytes()
            if is_finished.wait(0.5):
                return

    cluster.start_servers(1)
    urls, content, is_finished = [cluster.replicas[0].url], os.urandom(1_000_000), threading.Event()
    other_names = [f"{index}/file" for index in range(2 * OBSERVATION_SECONDS + 10)]
    for name in other_names:
        cluster.publish_tree(f"/other/{os.path.dirname(name)}", {"file": os.urandom(20_000)})
    cluster.publish_tree("/release", {"file": content, "padding": os.urandom(20_000_000)})
    [proxy] = create_proxies(cluster, 1, urls, ["--cache-size", "128M"])
    disk = LoopDisk(cluster, "disk")
    proxy.directory.symlink_to(disk.path)
    proxy.start()
    first = start_mount("first")
    for name in ["release/file", "release/padding", *(f"other/{name}" for name in other_names)]:
        (first.path / name).read_bytes()
    first.stop()
    proxy.stop(signal.SIGTERM)
    proxy.start()
    busy, reader = start_mount("busy"), start_mount("reader")
    (reader.path / "release/file").stat()
    for name in other_names:
        (busy.path / "other" / name).stat()
    evict_pages(disk.path / name for name in list_copies(disk.path, content[:64]))
    with ThreadPoolExecutor(2) as executor, limit_disk_rate(
        proxy.process.pid, disk.path, "read", 2
    ):
        if not IS_CONTROL:
            executor.submit(read_other_releases)
        time.sleep(1)
        read = executor.submit(time_read, reader.path / "release/file", content)
        wait([read], OBSERVATION_SECONDS)
        has_ended = read.done()
        is_finished.set()
        wait([read], 10)
    error, seconds = read.result()
    print(
        f"the read: {error or 'correct'} after {seconds:.1f} s"
        + ("" if has_ended else ", only once the other worker had stopped")
    )
    print("warnings of the proxy:", read_text(f"{proxy.directory}.log").count("warning"))
    return "seconds of a hung read", int(seconds) if error or seconds > 30 else 0


run_scenario(read_with_hung_disk)
