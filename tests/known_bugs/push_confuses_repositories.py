"""One proxy serves two repositories, which both have a release /app/1.0. A job of the site runs
each of them. The first repository then publishes /app/1.1, which inherits the traces of its
/app/1.0. Expected (docs/prefetch.md, Pushing): the proxy pushes the successor before its first job,
so that job causes no pack miss. `control` gives the second repository's release another path."""
import random
import re
import subprocess
import time

from _site_caches import IS_CONTROL, start_site_cache
from cluster_harness import Cluster, Mount, fetch_text, run_scenario, run_zenith, wait_until

NAMES = [f"lib/module{index}.so" for index in range(20)]


def publish_release(cluster, path):
    cluster.publish_tree(
        path, {"bin/tool": "#!/bin/sh\n", **{name: random.randbytes(500_000) for name in NAMES}}
    )


def wait_for_traces(cluster, path):
    arguments = ["profile", "list", cluster.origin.url, "--trust", cluster.keys / "root.pub"]
    assert wait_until(
        lambda: path in run_zenith(*arguments).stdout, 40
    ), f"the origin has no traces of {path}"


def run_job(cluster, proxy, name, path):
    mount = Mount(cluster, name, [cluster.origin.url], ["--proxy", proxy.url]).start()
    subprocess.run(
        ["cat", *NAMES],
        cwd=f"{mount.path}{path}",
        stdout=subprocess.DEVNULL,
        start_new_session=True,
        check=True,
    )
    mount.stop()  # Sends the report.


def get_upstream_bytes(proxy):
    return int(
        float(
            re.search(
                r"(?m)^zenith_proxy_upstream_bytes_total (\S+)", fetch_text(proxy.url + "/metrics")
            ).group(1)
        )
    )


def run_two_repositories(first):
    second = Cluster()
    try:
        paths = {first: "/app/1.0", second: "/other/1.0" if IS_CONTROL else "/app/1.0"}
        for cluster in paths:
            cluster.start_servers(0)
            publish_release(cluster, paths[cluster])
        proxy = start_site_cache(first, "zenith", [first.origin.port, second.origin.port])
        for cluster, path in paths.items():
            run_job(cluster, proxy, "old", path)
            wait_for_traces(cluster, path)
        time.sleep(2)
        publish_release(first, "/app/1.1")
        wait_for_traces(first, "/app/1.1")
        time.sleep(40)  # Longer than one long poll of the trace index.
        print(
            "pushes:", [(push["release"], push["state"]) for push in proxy.get_status()["prefetch"]]
        )
        bytes_before = get_upstream_bytes(proxy)
        run_job(first, proxy, "new", "/app/1.1")
        return (
            "megabytes fetched from the upstream during the first job",
            (get_upstream_bytes(proxy) - bytes_before) // 10**6,
        )
    finally:
        second.close()


run_scenario(run_two_repositories)
