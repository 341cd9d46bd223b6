"""A reload must not cost a mount its cache (the largest `--cache-size` of the running mounts
applies; bounded failure: a reload is invisible to readers; availability).

Two repositories share a cache, with limits of 1 GiB and 32 MiB. The first has prefetched 200 MiB.
Both mounts are reloaded at the same time, as after an upgrade of the program, up to 20 times.
Expected: the prefetched files are readable in an outage. With the argument `control`, both limits
are 1 GiB."""
import subprocess

from _common import (
    IS_CONTROL,
    MIB,
    Repository,
    create_mount,
    create_random_files,
    get_cache_bytes,
    list_unreadable_files,
    start_origin,
)
from cluster_harness import ZENITH, run_scenario, run_zenith

MAX_RELOAD_COUNT = 20


def check_cache(cluster):
    start_origin(cluster)
    files = create_random_files(50, 4 * MIB)
    cluster.publish_tree("app", files)
    second = Repository(cluster, "second")
    cache_directory = cluster.root / "cache"
    large = create_mount(
        cluster, "large", ["--cache-size", "1G", "--timeout", "1s"], cache_directory
    ).start()
    small = create_mount(
        cluster, "small", ["--cache-size", "1G" if IS_CONTROL else "32M"], cache_directory, second
    ).start()
    run_zenith("prefetch", large.path / "app", check=True)
    for reload_count in range(1, MAX_RELOAD_COUNT + 1):
        reloads = [
            subprocess.Popen([ZENITH, "reload", mount.path], stdout=subprocess.DEVNULL)
            for mount in (small, large)
        ]
        assert [reload.wait() for reload in reloads] == [0, 0], "a reload failed"
        if get_cache_bytes(cache_directory) < 200 * MIB:
            break
    print(
        f"after {reload_count} reloads of both mounts, the cache holds"
        f" {get_cache_bytes(cache_directory) // MIB} MiB"
    )
    cluster.origin.stop()
    return "prefetched files that are unreadable offline", len(
        list_unreadable_files(large.path / "app", files)
    )


run_scenario(check_cache)
