"""While several proxies of a site stall, reads must go through one that works. Promises:
docs/failures.md ("A read succeeds as long as some source, which is a proxy or a replica, can
deliver its data").

A site has six proxies and three replicas. Five proxies stop answering at once, as when their rack
is cut off. Twelve running mounts then each read one file of another release. Expected: every read
succeeds within 15 s. `control` kills those proxies, so that they refuse connections. $PROXY_COUNT
and $STALLED_COUNT change the numbers. If they are equal, the mounts get --allow-direct."""
import os
import signal
import time
from concurrent.futures import ThreadPoolExecutor

from _site import IS_CONTROL, create_proxies, list_proxy_options, time_read
from cluster_harness import Mount, read_text, run_scenario

PROXY_COUNT, STALLED_COUNT = int(os.environ.get("PROXY_COUNT", 6)), int(
    os.environ.get("STALLED_COUNT", 5)
)
MOUNT_COUNT = 12


def read_with_stalled_proxies(cluster):
    cluster.start_servers(3)
    urls, contents = [replica.url for replica in cluster.replicas], [
        os.urandom(50_000) for _ in range(MOUNT_COUNT)
    ]
    for index, content in enumerate(contents):
        cluster.publish_tree(
            f"/release{index}",
            {"file": content, **{f"empty-{index}-{os.urandom(20).hex()}": "" for _ in range(600)}},
        )
    proxies = [proxy.start() for proxy in create_proxies(cluster, PROXY_COUNT, urls)]
    options = list_proxy_options(proxies) + ["--allow-direct"] * (STALLED_COUNT == PROXY_COUNT)
    mounts = [
        Mount(cluster, f"mount{index}", urls, options).start() for index in range(MOUNT_COUNT)
    ]
    paths = [mount.path / f"release{index}/file" for index, mount in enumerate(mounts)]
    time.sleep(7)  # Every mount has had an answer from every proxy by then.
    for proxy in proxies[:STALLED_COUNT]:
        proxy.process.send_signal(signal.SIGKILL if IS_CONTROL else signal.SIGSTOP)
    with ThreadPoolExecutor(MOUNT_COUNT) as executor:
        results = list(executor.map(time_read, paths, contents))
    print(
        f"{STALLED_COUNT} of {PROXY_COUNT} proxies are out; the reads:",
        ", ".join(f"{error or 'correct'} {seconds:.0f} s" for error, seconds in results),
    )
    for mount in [mount for mount, (error, _) in zip(mounts, results) if error][:1]:
        print(
            "a mount's last message:", read_text(f"{mount.path}.log").strip().splitlines()[-1][:300]
        )
    assert all(proxy.is_healthy() for proxy in proxies[STALLED_COUNT:])
    return "failed or slow reads", sum(
        error is not None or seconds > 15 for error, seconds in results
    )


run_scenario(read_with_stalled_proxies)
