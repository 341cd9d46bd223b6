"""Publishes slightly changed generated releases with and without deltas (journal/deltas.md).

Each release writes a new prefix into the same 40% of the files, and edits 2% of the others. The job
reads four fifths of the files. Run it as root from the project's root:

    export PYTHONPATH=tests
    /usr/bin/python3 journal/experiments/generated_deltas.py DIRECTORY FILES RELEASES
"""

import random
import shutil
import statistics
import subprocess
import sys
import time
from pathlib import Path

from harness.cluster import Cluster, Mount

TOOL = "build/release/zenith-bench"
directory, file_count, release_count = Path(sys.argv[1]), int(sys.argv[2]), int(sys.argv[3])
source, plan = directory / "source", directory / "plan"


def edit_source(number: int) -> None:
    generator = random.Random(number)
    for index, path in enumerate(paths):
        has_prefix = index % 5 < 2
        if has_prefix or generator.random() < 0.02:
            with path.open("r+b") as output:
                output.seek(0 if has_prefix else generator.randrange(path.stat().st_size - 32))
                output.write(generator.randbytes(16).hex().encode())


def write_plan() -> None:
    option = f"--files={file_count * 4 // 5}"
    plan.write_bytes(subprocess.check_output([TOOL, "plan", source, option]))


def run_job(mount: Mount, number: int) -> tuple[float, float]:
    """Returns the fetched MB and the seconds."""
    old_bytes, start_time = mount.get_metric("zenith_fetch_bytes_total"), time.monotonic()
    subprocess.run([TOOL, "job", mount.path / f"app/{number}", plan], check=True,
                   stdout=subprocess.DEVNULL)
    seconds = time.monotonic() - start_time
    return (mount.get_metric("zenith_fetch_bytes_total") - old_bytes) / 1e6, seconds


def run_cold_job(cluster: Cluster, number: int) -> tuple[float, float]:
    mount = cluster.start_mount()
    result = run_job(mount, number)
    mount.stop()
    shutil.rmtree(mount.cache_directory)
    time.sleep(3)  # Its trace reaches the proxy.
    return result


directory.mkdir(parents=True)
subprocess.run([TOOL, "generate", source, f"--files={file_count}"], check=True)
paths = sorted(path for path in source.rglob("*")
               if path.is_file() and not path.is_symlink() and path.stat().st_size > 64)
clusters = {"deltas": Cluster(directory / "deltas"), "whole": Cluster(directory / "whole")}
publishes: dict[str, list[tuple[float, float]]] = {label: [] for label in clusters}
try:
    for cluster in clusters.values():
        cluster.start_origin()
        cluster.start_proxy()
    for number in range(release_count + 1):
        edit_source(number)
        for label, cluster in clusters.items():
            result = cluster.publish(source, f"app/{number}", *["--no-deltas"] * (label == "whole"))
            publishes[label].append((result["uploaded_bytes"] / 1e6, result["elapsed_seconds"]))
        if number == release_count - 1:
            write_plan()
            for cluster in clusters.values():
                run_cold_job(cluster, number)
                run_job(cluster.start_mount(), number)
    write_plan()
    time.sleep(5)
    runs = [[run_cold_job(cluster, release_count) for cluster in clusters.values()]
            for _ in range(3)]
    for (label, cluster), samples in zip(clusters.items(), zip(*runs)):
        uploaded_mb, publish_seconds = map(statistics.mean, zip(*publishes[label][1:]))
        cluster.mounts[1].wait_for_revision(cluster.origin.get_revision())
        print(f"{label}: publish {uploaded_mb:.1f} MB, {publish_seconds:.2f} s; with the "
              f"predecessor {run_job(cluster.mounts[1], release_count)[0]:.1f} MB; cold",
              *(f"{megabytes:.1f} MB {seconds:.2f} s" for megabytes, seconds in samples))
finally:
    for cluster in clusters.values():
        cluster.close()
    shutil.rmtree(directory)
