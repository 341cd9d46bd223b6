"""With every server down, a job must run again from the disk cache, also after mounting again
(availability: "reads of cached data succeed"; bounded failure).

A job maps a library of 32 MiB, and touches 64 scattered pages. The release manager has run `zenith
repack` with that job, as docs/prefetch.md advises. A worker runs the job, all servers go down, and
the worker mounts again. Expected: the same job ends within 45 s. With the argument `control`, there
is no repack."""
import hashlib
import os
import subprocess
import sys
import time

from _common import (
    IS_CONTROL,
    JOB,
    JOB_STRIDE_BYTES,
    MIB,
    create_mount,
    publish_release,
    repack_release,
    start_origin,
)
from cluster_harness import ZENITH, Server, run_scenario

TIMEOUT_SECONDS = 45
OFFSETS = range(0, 32 * MIB, JOB_STRIDE_BYTES)


def run_job(mount):
    """Return the job's output, or None after TIMEOUT_SECONDS."""
    try:
        return subprocess.run(
            [ZENITH, "run", mount.path, "--", sys.executable, "-c", JOB, mount.path / "app/1.0"],
            text=True,
            stdout=subprocess.PIPE,
            timeout=TIMEOUT_SECONDS,
            start_new_session=True,
        ).stdout.strip()
    except subprocess.TimeoutExpired:
        return None


def check_job(cluster):
    start_origin(cluster)
    library = os.urandom(32 * MIB)
    expected = hashlib.md5(bytes(library[offset] for offset in OFFSETS)).hexdigest()
    publish_release(cluster, library)
    if not IS_CONTROL:
        repack_release(cluster)
    proxy = Server(cluster, "proxy", "proxy", ["--allow", cluster.origin.url]).start()
    mount = create_mount(cluster, "worker", ["--proxy", proxy.url]).start()
    assert run_job(mount) == expected, "the job failed while the servers were up"
    time.sleep(3)
    for node in (mount, proxy, cluster.origin):
        node.stop()
    mount.start()
    start_time = time.monotonic()
    output = run_job(mount)
    print(
        f"in the outage, the job {'was killed' if output is None else 'ended'} after"
        f" {time.monotonic() - start_time:.1f} s"
    )
    mount.stop()
    mount.start()
    descriptor = os.open(mount.path / "app/1.0/lib/library.so", os.O_RDONLY)
    os.posix_fadvise(descriptor, 0, 0, os.POSIX_FADV_RANDOM)
    assert all(
        os.pread(descriptor, 1, offset) == library[offset:offset + 1] for offset in OFFSETS
    ), "a page is not cached"
    os.close(descriptor)
    print(f"without read-ahead, all {len(OFFSETS)} pages are read from the cache")
    return "cached jobs that do not finish", int(output != expected)


run_scenario(check_job)
