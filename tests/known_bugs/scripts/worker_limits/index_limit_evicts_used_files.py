"""The cache holds up to `--cache-size`, and evicts the least recently used files (docs/workers.md).
With every server down, reads of cached data succeed (availability). Expected: a file that is read
every 0.2 s is readable offline.

The cache's index has a limit of entries that follows the memory limit. Beyond it, the oldest
entries are dropped, used or not, because renewal starts only when the bytes near `--cache-size`. To
get there with 600 MiB, the mount has 80 MiB and the release has blocks of 4 KiB. With `control`,
the mount has no memory limit and `--cache-size` 256MiB, so that the same reads turn the cache over
by bytes. $TMPDIR must be on a disk, because a cache in tmpfs counts against the limit."""
import os
import subprocess
import threading
import time

from _common import (
    IS_CONTROL,
    MIB,
    create_memory_cgroup,
    publish_members,
    read_cgroup_counter,
    start_mount,
    start_origin,
)
from cluster_harness import Server, run_scenario

FILE_COUNT, FILE_MIB = 150, 4


def check_eviction(cluster):
    start_origin(cluster)
    used_content = os.urandom(MIB)
    cluster.publish_tree("base", {"lib/libc.so": used_content})
    publish_members(
        cluster,
        "data",
        ((f"file{index}", os.urandom(FILE_MIB * MIB)) for index in range(FILE_COUNT)),
        "--block-size",
        "4KiB",
    )
    proxy = Server(
        cluster, "proxy", "proxy", ["--allow", cluster.origin.url, "--threads", "2"]
    ).start()
    with create_memory_cgroup((4096 if IS_CONTROL else 80) * MIB) as (cgroup, prefix):
        options = [
            "--proxy",
            proxy.url,
            "--timeout",
            "3s",
            "--no-prefetch",
            *(["--cache-size", "256MiB"] if IS_CONTROL else []),
        ]
        mount = start_mount(cluster, options, prefix)
        used_path, is_done = mount.path / "base/lib/libc.so", threading.Event()
        assert used_path.read_bytes() == used_content

        def use_file():
            while not is_done.wait(0.2):
                used_path.read_bytes()

        user = threading.Thread(target=use_file, daemon=True)
        user.start()
        for index in range(FILE_COUNT):
            (mount.path / f"data/file{index}").read_bytes()
            time.sleep(0.1)
        time.sleep(2)
        is_done.set()
        user.join()
        cache = mount.get_status()["cache"]
        print(
            f"the cache uses {cache['used_bytes'] // MIB} of {cache['capacity_bytes'] // MIB} MiB"
            f" and has evicted {cache['evicted_bytes'] // MIB}; OOM kills:"
            f" {read_cgroup_counter(cgroup, 'oom_kill')}"
        )
        proxy.stop()
        cluster.origin.stop()
        with open(used_path, "rb") as file:
            # As memory pressure would.
            os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
        result = subprocess.run(["cat", used_path], capture_output=True)
        print(f"offline, cat exits with {result.returncode} {result.stderr.decode().strip()}")
        mount.stop()
    return "used files that were evicted", int(result.stdout != used_content)


run_scenario(check_eviction)
