"""A proxy must start again on the cache that it has filled itself, under the same descriptor
limits. The manual says: a proxy's cache survives crashes and power loss; proxies can be restarted
one at a time.

A cache has one open file per segment, and a segment has at most 1 GiB. So a cache of 1 TB exceeds
the usual soft limit of 1,024 descriptors. This script scales both down: a soft limit of 40 with an
ample hard limit, and 45 segments of 8 MB. Expected: the proxy starts again after SIGTERM. `control`
sets the soft limit to the hard limit."""
import signal
import subprocess

from _site import IS_CONTROL, create_proxies, generate_files
from cluster_harness import ZENITH, read_text, run_scenario

HARD_LIMIT = 4096


def restart_on_full_cache(cluster):
    cluster.start_servers(0)
    cluster.publish_tree("/release", generate_files(90, 4_000_000))
    [proxy] = create_proxies(cluster, 1, [cluster.origin.url], ["--cache-size", "1G"])
    command_prefix = ["prlimit", f"--nofile={HARD_LIMIT if IS_CONTROL else 40}:{HARD_LIMIT}"]
    proxy.start(command_prefix=command_prefix)
    subprocess.run(
        [
            ZENITH,
            "prefetch",
            cluster.origin.url,
            "--path",
            "release",
            "--trust",
            cluster.keys / "root.pub",
            "--proxy",
            proxy.url,
        ],
        check=True,
    )
    print("segments in the cache:", len(list(proxy.directory.glob("*.cache-data"))))
    proxy.stop(signal.SIGTERM)
    proxy.start(is_required=False, command_prefix=command_prefix)
    print(
        f"exit code after the restart: {proxy.process.poll()}; last message:"
        f" {read_text(f'{proxy.directory}.log').strip().splitlines()[-1]}"
    )
    return "failed starts", int(not proxy.is_healthy())


run_scenario(restart_on_full_cache)
