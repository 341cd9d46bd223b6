"""A job start storm without any fault: 20 mounts, which arrive within 10 s, read the same 240 MB
release. All list the same proxies, which are siblings and share one WAN link to two replicas (a
token bucket on the loopback device). Expected (docs/sites.md: "a pack still crosses the WAN once"):
the link carries at most 1.15 times the release's packs. `control` uses one proxy. Defaults:
PROXY_COUNT=3, WAN_MBIT=100. Needs tc."""
import json
import os
import random
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

from _site_caches import IS_CONTROL
from cluster_harness import Mount, Server, run_scenario, wait_until

PROXY_COUNT = 1 if IS_CONTROL else int(os.environ.get("PROXY_COUNT", 3))
WAN_MBIT = int(os.environ.get("WAN_MBIT", 100))
MOUNT_COUNT, ARRIVAL_SECONDS, MAX_RATIO = 20, 10, 1.15


def run_shell(command):
    return subprocess.run(command, shell=True, check=True, capture_output=True, text=True).stdout


def limit_responses(ports):
    run_shell(
        "tc qdisc add dev lo root handle 1: htb && tc class add dev lo parent 1: classid 1:2 htb"
        " rate 10gbit"
    )
    run_shell(
        f"tc qdisc add dev lo parent 1:2 handle 2: tbf rate {WAN_MBIT}mbit burst 128k latency 50ms"
    )
    for port in ports:
        run_shell(
            f"tc filter add dev lo parent 1: protocol ip u32 match ip sport {port} 0xffff"
            " flowid 1:2"
        )


def get_wan_bytes():
    return next(
        item["bytes"]
        for item in json.loads(run_shell("tc -s -j qdisc show dev lo"))
        if item["kind"] == "tbf"
    )


def run_storm(cluster):
    run_shell("ip link set lo mtu 9000")
    cluster.start_servers(2)
    files = {f"lib/file{index:03}": random.randbytes(1_000_000) for index in range(240)}
    revision = cluster.publish_tree("/release", files)
    assert wait_until(
        lambda: all(replica.get_revision() == revision for replica in cluster.replicas)
    )
    pack_bytes = sum(path.stat().st_size for path in cluster.origin.list_packs(0))
    urls = [node.url for node in cluster.replicas]
    proxies = [
        Server(
            cluster, "proxy", f"proxy{index}", [*[f"--allow={url}" for url in urls], "--threads=2"]
        )
        for index in range(PROXY_COUNT)
    ]
    for proxy in proxies:
        proxy.options += [f"--sibling={sibling.url}" for sibling in proxies]
        proxy.start()
    options = [
        *[f"--proxy={proxy.url}" for proxy in proxies],
        "--cache-size=128M",
        "--poll-time=0s",
    ]
    mounts = [
        Mount(cluster, f"mount{index}", urls, options).start() for index in range(MOUNT_COUNT)
    ]
    limit_responses([node.port for node in cluster.replicas])

    def run_job(index):
        time.sleep(index * ARRIVAL_SECONDS / MOUNT_COUNT)
        assert all(
            (mounts[index].path / "release" / name).read_bytes() == content
            for name, content in files.items()
        )

    start_time = time.monotonic()
    with ThreadPoolExecutor(MOUNT_COUNT) as executor:
        list(executor.map(run_job, range(MOUNT_COUNT)))
    elapsed_seconds, ratio = time.monotonic() - start_time, get_wan_bytes() / pack_bytes
    statuses = [mount.get_status() for mount in mounts]
    demoting_count = sum(
        any("bytes per second" in proxy.get("last_error", "") for proxy in status["proxies"])
        for status in statuses
    )
    print(
        f"{PROXY_COUNT} proxies, {WAN_MBIT} Mbit/s: the storm took {elapsed_seconds:.0f} s; the WAN"
        f" carried {ratio:.2f} times the packs;"
        f" {sum(status['fetch']['hedged_requests'] for status in statuses)} hedges;"
        f" {demoting_count} mounts demoted a proxy as slow"
    )
    return "percent of WAN bytes beyond the allowance", max(0, round(100 * (ratio - MAX_RATIO)))


run_scenario(run_storm)
