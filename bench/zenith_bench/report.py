"""Compares the results of the suite with the targets, and sets the systems side by side."""

import argparse
import dataclasses
import statistics

from . import results
from .results import Record

MAX_CLIENT_MEMORY_MB = 256


@dataclasses.dataclass
class Target:
    """Zenith's median of `field`, divided by that of `reference`, is at most `max_ratio`."""
    description: str
    case: str
    state: str
    reference: str
    max_ratio: float
    field: str = "p99_s"
    reference_case: str | None = None
    uses_geometric_mean: bool = False


TARGETS = [
    Target("Cold proxy", "wan-100", "cold-proxy", "cvmfs", 1 / 15, uses_geometric_mean=True),
    Target("Cold proxy", "wan-100", "cold-proxy", "local", 3),
    Target("Cold proxy, with a profile", "profile", "cold-proxy", "local", 1.3),
    Target("Warm proxy", "wan-100", "warm-proxy", "local", 1.25),
    Target("Warm mount", "wan-100", "warm-mount", "local", 1.05),
    Target("Warm open+read+close, 1 thread", "open-rate-1", "warm-mount", "local", 2),
    Target("Warm open+read+close, 8 threads", "open-rate-8", "warm-mount", "local", 2),
    Target("Warm find", "find", "warm-mount", "local", 1.5),
    Target("LAN bytes", "wan-100", "cold-proxy", "cvmfs", 1, "lan_bytes"),
    Target("WAN bytes", "wan-100", "cold-proxy", "cvmfs", 3, "wan_bytes"),
    Target("3 GB in 20,000 files", "large-job", "warm-proxy", "cvmfs", 1 / 3),
    *(Target(f"30th release, {name}", "release-30", "cold-proxy", "zenith", 1.3, field,
             "release-30-alone")
      for name, field in (("time", "p99_s"), ("WAN bytes", "wan_bytes"),
                          ("LAN bytes", "lan_bytes"))),
    Target("Storm of 32 mounts", "storm", "cold-proxy", "cvmfs", 1 / 8),
]


def get_medians(records: list[Record], field: str, **selection: str) -> dict[str, float]:
    """Returns the median of `field` by job, over the records that match `selection`."""
    values: dict[str, list[float]] = {}
    for record in records:
        if selection.items() <= record.items():
            values.setdefault(record["job"], []).append(record[field])
    return {job: statistics.median(repeats) for job, repeats in values.items()}


def format_targets(records: list[Record]) -> str:
    rows = [["Measure", "Relative to", "Target", "Measured", "Met"]]
    for target in TARGETS:
        measured = get_medians(records, target.field, case=target.case, state=target.state,
                               system="zenith")
        reference = get_medians(records, target.field, case=target.reference_case or target.case,
                                state=target.state, system=target.reference)
        ratios = {job: measured[job] / reference[job] for job in measured if reference.get(job)}
        if not ratios:
            continue
        if target.uses_geometric_mean:
            ratios = {"geometric mean": statistics.geometric_mean(ratios.values())}
        is_speedup = target.max_ratio < 1
        limit, *values = (f"{1 / ratio:.1f}x faster" if is_speedup else f"{ratio:.2f}x"
                          for ratio in (target.max_ratio, *ratios.values()))
        rows.append([target.description, target.reference_case or target.reference, limit,
                     values[0] if len(values) == 1 else
                     ", ".join(f"{job} {value}" for job, value in zip(ratios, values)),
                     "yes" if max(ratios.values()) <= target.max_ratio else "**no**"])
    sizes = [(record["client_memory_bytes"] / 1e6, record["case"], record["job"])
             for record in records if record["system"] == "zenith"]
    if sizes:
        megabytes, case, job = max(sizes)
        rows.append(["Client memory", "", f"{MAX_CLIENT_MEMORY_MB} MB",
                     f"{megabytes:.0f} MB ({case}, {job})",
                     "yes" if megabytes <= MAX_CLIENT_MEMORY_MB else "**no**"])
    return results.format_markdown(rows)


def format_comparison(records: list[Record]) -> str:
    """Returns each system's median (and worst) p99, then the traffic of all but local disk."""
    systems = list(dict.fromkeys(record["system"] for record in records))
    measurements: dict[tuple[str, ...], dict[str, list[Record]]] = {}
    for record in records:
        key = (record["case"], record["job"], record["state"])
        by_system = measurements.setdefault(key, {name: [] for name in systems})
        by_system[record["system"]].append(record)

    def format_time(repeats: list[Record]) -> str:
        times = [record["p99_s"] for record in repeats]
        return f"{statistics.median(times):.2f} ({max(times):.2f})" if times else "-"

    def format_megabytes(repeats: list[Record], field: str) -> str:
        sizes = [record[field] / 1e6 for record in repeats if field in record]
        return f"{statistics.median(sizes):.0f}" if sizes else "-"

    rows = [["Case", "Job", "State", *systems, "WAN MB", "LAN MB"]]
    for names, by_system in measurements.items():
        rows.append([*names, *map(format_time, by_system.values()),
                     *(" / ".join(format_megabytes(by_system[name], field)
                                  for name in systems if name != "local")
                       for field in ("wan_bytes", "lan_bytes"))])
    return results.format_markdown(rows)


def run_command(arguments: argparse.Namespace) -> None:
    records = results.read_records(arguments.files)
    print(format_comparison(records), format_targets(records), sep="\n\n")
