"""A proxy whose cache disk hangs must go on reporting its site. Promises: docs/failures.md (with a
hung cache disk, a proxy keeps working from memory).

Writes to the only proxy's cache disk hang, and a worker reads through it. After 70 s a revision is
published, which the proxy and the worker adopt. Expected: `zenith sites --wait` exits with 0.
`control` leaves the disk working."""
import os
import time

from _site import IS_CONTROL, LoopDisk, create_proxies
from cluster_harness import Mount, run_scenario, run_zenith, wait_until


def report_with_hung_disk(cluster):
    cluster.start_servers(0)
    cluster.publish_tree("/app", {"lib/file": os.urandom(100_000)})
    [proxy] = create_proxies(
        cluster, 1, [cluster.origin.url], ["--site", "site", "--report-interval", "1s"]
    )
    disk = LoopDisk(cluster, "disk")
    proxy.directory.symlink_to(disk.path)
    proxy.start()
    mount = Mount(cluster, "mount", [cluster.origin.url], ["--proxy", proxy.url]).start()
    assert (
        run_zenith(
            "sites", cluster.origin.url, "--wait", "--site", "site", "--timeout", "20s"
        ).returncode
        == 0
    )
    try:
        disk.set_frozen(not IS_CONTROL)
        (mount.path / "app/lib/file").read_bytes()
        time.sleep(70)
        revision = cluster.publish_tree("/next", {"file": "next"})
        assert (
            wait_until(lambda: mount.get_revision() == revision)
            and (mount.path / "next/file").read_text() == "next"
        )
        result = run_zenith(
            "sites", cluster.origin.url, "--wait", "--site", "site", "--timeout", "15s"
        )
        print(
            f"the proxy has revision {proxy.get_status()['revision']}, and the worker"
            f" {mount.get_revision()}"
        )
        print(
            f"zenith sites --wait exited with {result.returncode}:\n{result.stdout}{result.stderr}",
            end="",
        )
    finally:
        disk.set_frozen(False)
    return "failed waits", int(result.returncode != 0)


run_scenario(report_with_hung_disk)
