"""Publishes 31 real releases to two repositories, with and without deltas (journal/deltas.md).

Each release has a new prefix and updates one package. Run it as root from the project's root:

    export PYTHONPATH=tests ZENITH_BINARY=build/release/zenith
    /usr/bin/python3 journal/experiments/delta_series.py DIRECTORY
"""

import concurrent.futures
import os
import shutil
import statistics
import subprocess
import sys
import time
from pathlib import Path
from typing import Any

from harness.cluster import Cluster

VERSIONS = {
    "python": "3.12.10 3.12.11 3.12.12 3.12.13 3.12.14 3.12.15",
    "scipy": "1.16.2 1.16.3 1.17.0 1.17.1 1.18.0 1.18.1",
    "pandas": "2.3.3 3.0.1 3.0.2 3.0.3 3.0.5 3.0.6",
    "numpy": "2.4.3 2.4.6 2.5.1 2.5.2 2.5.3 2.5.4",
    "scikit-learn": "1.6.1 1.7.2 1.7.2 1.8.0 1.9.0 1.9.1",
    "matplotlib-base": "3.10.7 3.10.8 3.10.9 3.11.0 3.11.1 3.11.2",
}
SEEN_PROGRAM = [str(Path("bench/programs/start_scipy.py").resolve())]
UNSEEN_PROGRAM = ["-c", "import scipy.signal, scipy.io, sklearn.cluster, sympy.physics.units"]
directory = Path(sys.argv[1]).resolve()
prefixes = directory / "prefixes"


def install_release(number: int) -> Path:
    prefix = prefixes / f"release-{number:02}"
    packages = [f"{name}={versions.split()[(number + 5 - index) // 6]}"
                for index, (name, versions) in enumerate(VERSIONS.items())]
    environment = {**os.environ, "MAMBA_ROOT_PREFIX": str(directory / "mamba")}
    subprocess.run(["micromamba", "create", "--yes", "--quiet", "--no-pyc", "--always-copy",
                    "--override-channels",
                    "--channel=conda-forge", "--prefix", prefix, *packages, "sympy", "h5py"],
                   env=environment, check=True)
    subprocess.run([prefix / "bin/python", "-W", "ignore", "-m", "compileall", "-f", "-qq", "-j4",
                    prefix / "lib"], check=False)
    for package in (directory / "mamba/pkgs").glob("*/info"):
        if not (prefix / f"conda-meta/{package.parent.name}.json").exists():
            shutil.rmtree(package.parent)
    return prefix


def run_job(cluster: Cluster, prefix: Path, program: list[str], mount: Any = None) -> list[float]:
    """Returns the fetched MB and the seconds. Without `mount`, the worker is cold."""
    worker = mount or cluster.start_mount()
    worker.wait_for_revision(cluster.origin.get_revision())
    old_bytes, start_time = worker.get_metric("zenith_fetch_bytes_total"), time.monotonic()
    subprocess.run(["unshare", "-m", "sh", "-c", 'mount --bind "$0" "$1"; shift; exec "$@"',
                    worker.path, prefixes, prefix / "bin/python", *program],
                   check=True, capture_output=True, env={"PATH": "/usr/bin", "HOME": str(directory),
                                                         "OMP_NUM_THREADS": "1"})
    seconds = time.monotonic() - start_time
    fetched_mb = (worker.get_metric("zenith_fetch_bytes_total") - old_bytes) / 1e6
    if not mount:
        worker.stop()
        shutil.rmtree(worker.cache_directory)
    return [fetched_mb, seconds]


def measure_release(label: str, prefix: Path, number: int) -> None:
    cluster = clusters[label]
    result = cluster.publish(prefix, prefix.name, "--threads=4",
                             *(["--no-deltas"] if label == "whole" else []))
    time.sleep(2)  # The traces of the predecessor reach the proxy.
    warm_mb = run_job(cluster, prefix, SEEN_PROGRAM, cluster.mounts[0])[0]
    cold_mb = run_job(cluster, prefix, SEEN_PROGRAM)[0]
    print(f"{number} {label}: warm {warm_mb:.1f} MB, cold {cold_mb:.1f} MB, uploaded "
          f"{result['uploaded_bytes'] / 1e6:.1f} MB in {result['elapsed_seconds']:.1f} s",
          flush=True)
    if number % 4 == 3:
        old_names = [f"release-{index:02}" for index in range(max(number - 5, 0), number - 1)]
        cluster.run_publisher_command("rm", *old_names, "--force")
        cluster.run_publisher_command("gc", "--keep=0", "--grace=0")


prefixes.mkdir(parents=True)
clusters = {"deltas": Cluster(directory / "deltas"), "whole": Cluster(directory / "whole")}
try:
    for cluster in clusters.values():
        cluster.start_origin()
        cluster.start_proxy("--cache-size=400M")
        cluster.start_mount("--cache-size=300M")
    executor = concurrent.futures.ThreadPoolExecutor(3)
    next_prefix = executor.submit(install_release, 0)
    for number in range(31):
        prefix = next_prefix.result()
        if number < 30:
            next_prefix = executor.submit(install_release, number + 1)
        list(executor.map(measure_release, clusters, [prefix] * 2, [number] * 2))
        shutil.rmtree(prefix)
    for name, program, count in (("seen", SEEN_PROGRAM, 7), ("unseen", UNSEEN_PROGRAM, 1)):
        runs = [[run_job(cluster, prefix, program) for cluster in clusters.values()]
                for _ in range(count)]
        for label, samples in zip(clusters, zip(*runs)):
            megabytes, seconds = zip(*samples)
            print(f"{name} {label}: {statistics.median(megabytes):.1f} MB, seconds",
                  *(f"{value:.2f}" for value in sorted(seconds)))
finally:
    for cluster in clusters.values():
        cluster.close()
