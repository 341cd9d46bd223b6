"""The cache directory holds up to `--cache-size`, and needs no maintenance (docs/workers.md).
Expected: it exceeds that limit by at most 8 MiB.

A mount has a cache of 2 MiB. 600 times, a tag is created, one job runs with `zenith run --tag`, and
the tag is deleted. The mount keeps a record for every tag name for good. With `control`, all tags
have one name."""
import subprocess

from _common import IS_CONTROL, run_zenith, start_mount, start_origin
from cluster_harness import run_scenario, run_setup_change

TAG_COUNT, CACHE_MIB, TOLERANCE_MIB = 600, 2, 8


def measure_disk_bytes(path):
    return int(subprocess.check_output(["du", "-s", "-B1", path]).split()[0])


def check_cache_size(cluster):
    start_origin(cluster)
    cluster.publish_tree("app/1", {"file": "content"})
    mount = start_mount(cluster, ["--cache-size", f"{CACHE_MIB}MiB"])
    for index in range(TAG_COUNT):
        name = "nightly" if IS_CONTROL else f"nightly-{index}"
        run_setup_change("tag", cluster.origin.url, name, *cluster.publisher_key)
        run_zenith("run", mount.path, "--tag", name, "--", "true", check=True)
        run_setup_change("tag", cluster.origin.url, name, "--delete", *cluster.publisher_key)
    sizes = {
        path.name: measure_disk_bytes(path) // 1024
        for path in sorted(mount.cache_directory.iterdir())
    }
    print("KiB in the cache directory:", sizes)
    return "MiB beyond the tolerance", max(
        0, sum(sizes.values()) // 1024 - CACHE_MIB - TOLERANCE_MIB
    )


run_scenario(check_cache_size)
