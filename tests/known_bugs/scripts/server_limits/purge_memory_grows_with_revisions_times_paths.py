"""Expected: a purge needs memory in proportion to the distinct catalogs, and publishes "wait only
for its commit" (docs/recovery.md, A secret is published). Here all objects together have 4 MiB.
Trigger: plain use. A licence file is in each of 1,000 nightly releases, and 2,500 revisions are
retained, as tags do after 50 days. With `control`, the purged file is in one release. The figure is
the origin's peak memory beyond 512 MiB."""
import os
from concurrent.futures import ThreadPoolExecutor

from _common import (
    IS_CONTROL,
    describe_result,
    get_peak_memory_bytes,
    isolate_state,
    measure_objects,
    require_change,
    run_change,
)
from cluster_harness import run_scenario

RELEASE_COUNT, REVISION_COUNT, MAX_MEMORY_MIB = (
    1000,
    int(os.environ.get("REVISION_COUNT", 2500)),
    512,
)
LICENCE_PATH = "x86_64-el9-gcc13-opt/etc/vendor/licence.dat"


def purge_repeated_file(cluster):
    isolate_state(cluster, uses_tmpfs=True)
    cluster.start_servers(0)
    licence = os.urandom(2000)
    files = {
        f"nightly-{index:04}/{LICENCE_PATH}": os.urandom(2000) if IS_CONTROL and index else licence
        for index in range(RELEASE_COUNT)
    }
    cluster.publish_tree("sw/analysis/nightlies", files)

    def publish_link(index):
        require_change(
            cluster,
            "publish",
            "--symlink",
            f"sw/analysis/links/{index}=../nightlies",
            "--force",
            "--quiet",
        )

    with ThreadPoolExecutor(3) as pool:
        list(pool.map(publish_link, range(REVISION_COUNT)))
    require_change(cluster, "gc", "--grace", "0")
    print(
        f"before: {get_peak_memory_bytes(cluster.origin.process) >> 20} MiB of memory,"
        f" {measure_objects(cluster.origin)[1] >> 20} MiB of objects"
    )
    print(
        "purge:",
        describe_result(
            run_change(cluster, "purge", f"sw/analysis/nightlies/nightly-0000/{LICENCE_PATH}")
        )[:120],
    )
    assert cluster.origin.process.poll() is None, "the origin has ended"
    peak_mib = get_peak_memory_bytes(cluster.origin.process) >> 20
    print(f"after: {peak_mib} MiB of memory")
    return f"MiB of peak memory beyond {MAX_MEMORY_MIB}", max(0, peak_mib - MAX_MEMORY_MIB)


run_scenario(purge_repeated_file)
