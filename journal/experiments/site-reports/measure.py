"""Times `zenith sites`, `zenith usage` and the page for a grid of generated reports.

Usage: PYTHONPATH=tests python3 journal/experiments/site-reports/measure.py SITES RELEASES DIRECTORY
"""

import contextlib
import functools
import io
import random
import sys
import tarfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any, Callable

from harness import Cluster, run_zenith
from harness.site_reports import encode_site_report, post_site_report

PROXIES_PER_SITE = 3


def measure_time(label: str, function: Callable[[], Any]) -> None:
    times = []
    for _ in range(3):
        start = time.monotonic()
        result = function()
        times.append(time.monotonic() - start)
    print(f"{label}: {min(times):.3f} to {max(times):.3f} s, {len(result)} bytes or reports")


def read_usage(pid: int) -> tuple[float, str]:
    """Returns the CPU seconds and the peak memory."""
    fields = Path(f"/proc/{pid}/stat").read_text().split()
    peak = Path(f"/proc/{pid}/status").read_text().split("VmHWM:")[1].split("\n")[0].strip()
    return (int(fields[13]) + int(fields[14])) / 100, peak


def publish_releases(cluster: Any, paths: list[str]) -> None:
    archive_path = cluster.directory / "releases.tar"
    with tarfile.open(archive_path, "w") as archive:
        for path in paths:
            for name in ("bin/tool", "lib/core"):
                member = tarfile.TarInfo(f"{path}/{name}")
                member.size, member.mtime = len(path), 1_790_000_000
                archive.addfile(member, io.BytesIO(path.encode()))
    cluster.publish(archive_path, "sw")


def main(site_count: int, release_count: int, directory: Path) -> None:
    generator = random.Random(1)
    paths = [f"package{index // 20}/1.{index % 20}" for index in range(release_count)]
    with contextlib.closing(Cluster(directory)) as cluster:
        origin = cluster.start_origin(replica_count=1)
        replica = cluster.replicas[0]
        publish_releases(cluster, paths)
        origin.restart()  # Resets its peak memory.
        cluster.publish({"file": ""}, "other")
        revision = origin.get_revision()

        def make_report(index: int, use_count: int) -> bytes:
            has_problem = index // PROXIES_PER_SITE % 23 == 3
            used_paths = generator.choices(paths[: release_count * 2 // 3], k=use_count)
            return bytes(encode_site_report(
                f"site-{index // PROXIES_PER_SITE}", revision - has_problem, f"proxy{index}",
                worker_count=int(40 * generator.paretovariate(1.5)),
                problem="reads fail" * has_problem, io_error_count=7 * has_problem,
                start_counts=[generator.randrange(1 + (900 >> bucket)) for bucket in range(9)],
                pushes=["sw/" + path for path in paths[-32:]],
                uses=[(f"sw/{path}/lib/", generator.randrange(10**7)) for path in used_paths]))

        for label, use_count in (("a full report", 1536), ("a usual report", 30)):
            bodies = [make_report(i, use_count) for i in range(site_count * PROXIES_PER_SITE)]
            cpu_seconds = read_usage(origin.process.pid)[0]
            with ThreadPoolExecutor(16) as pool:
                post = functools.partial(post_site_report, replica)
                measure_time(f"{label} of {len(bodies[0])} bytes from each proxy", lambda: [
                    status for status, _ in pool.map(post, bodies) if status == 202])
            cpu_seconds = (read_usage(origin.process.pid)[0] - cpu_seconds) / 3
            print(f"  the origin's CPU time for one round: {cpu_seconds:.2f} s")
        for arguments in (["sites"], ["sites", "--json"], ["usage", "--unused=90d"],
                          ["usage", "--json"]):
            measure_time(" ".join(arguments), lambda: run_zenith(
                arguments[0], replica.url, "--trust", cluster.trust_key, *arguments[1:]).stdout)
        measure_time("the page", lambda: replica.fetch("sites"))
        print("the origin's peak memory:", read_usage(origin.process.pid)[1])
        (directory / "page.html").write_bytes(replica.fetch("sites"))


if __name__ == "__main__":
    main(int(sys.argv[1]), int(sys.argv[2]), Path(sys.argv[3]))
