"""Summarizes the outputs of storm-origin, and plots start time against arrival time."""

import argparse
import json
import math
import statistics
from collections.abc import Iterable
from pathlib import Path

from .. import results
from ..results import Record


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("files", nargs="+", type=Path,
                        help="outputs of storm-origin on the same machines; they share bounds")
    parser.add_argument("--cores", type=int, help="count only the workers with this many cores")
    parser.add_argument("--plot", type=Path, help="a .png or .svg file")
    parser.add_argument("--title", default="Job start on a new release")


def get_percentile(values: Iterable[float], fraction: float) -> float:
    ordered = sorted(values)
    return ordered[math.ceil(fraction * len(ordered)) - 1] if ordered else math.nan


def list_successful_workers(storm: Record) -> list[Record]:
    return [worker for worker in storm["workers"]
            if not worker["is_victim"] and not worker["error"]]


def count_failed_jobs(storm: Record) -> int:
    """A worker without a result has failed. One that the fault has hit does not count."""
    victim_count = sum(worker["is_victim"] for worker in storm["workers"])
    return int(storm["worker_count"] - victim_count - len(list_successful_workers(storm)))


def list_bounds(storm: Record, storms: Iterable[Record]) -> list[float]:
    """Returns each worker's lower bound in seconds, from `storm` or else another of `storms`."""
    bounds = {bound["sender"]: bound for other in (*storms, storm)
              if other["pair"] == storm["pair"] for bound in other.get("bounds", [])
              if "error" not in bound}
    return [max(bound["local_s"],
                storm["compressed_bytes"][worker["variant"]] / bound["download_bytes_per_s"])
            for worker in storm["workers"] if (bound := bounds.get(worker["sender"]))]


def sum_metric(reports: list[Record], name: str, field: str = "metrics") -> float:
    return float(sum(report[field].get(name, 0) for report in reports))


def get_downloaded_bytes(worker: Record) -> float:
    return sum_metric([worker], "fetch_bytes") + sum_metric([worker], "peer_downloaded_bytes")


def summarize_storm(storm: Record, storms: Iterable[Record]) -> dict[str, str]:
    workers, proxies = list_successful_workers(storm), storm["proxies"]
    times = [worker["start_s"] for worker in workers] + [math.inf] * count_failed_jobs(storm)
    bound_s = get_percentile(list_bounds(storm, storms), 0.99)
    upload_ratios = [sum_metric([worker], "peer_uploaded_bytes")
                     / max(1, get_downloaded_bytes(worker)) for worker in workers]
    compute_demand_s = sum(worker["compute_demand_s"] for worker in workers) or math.nan
    counts = {"workers": storm["worker_count"], "failed": count_failed_jobs(storm),
              "worker MB": get_percentile(map(get_downloaded_bytes, workers), 0.5) / 1e6,
              "WAN MB": sum_metric(proxies, "proxy_upstream_bytes") / 1e6,
              "WAN MB early": sum_metric(proxies, "proxy_upstream_bytes", "metrics_at_start") / 1e6,
              "announcements": sum_metric(proxies, "proxy_peer_announcements")}
    measures = {"p50 s": get_percentile(times, 0.5), "p99 s": get_percentile(times, 0.99),
                "max s": get_percentile(times, 1), "bound p99 s": bound_s,
                "p99 / bound": get_percentile(times, 0.99) / bound_s,
                "proxy GB": sum_metric(workers, "fetch_bytes") / 1e9,
                "proxy CPU s": sum(proxy["cpu_s"] for proxy in proxies),
                "worker CPU s": get_percentile((worker["cpu_s"] for worker in workers), 0.5),
                "p50 steal s": get_percentile((worker["steal_s"] for worker in workers), 0.5),
                "max steal s": get_percentile((worker["steal_s"] for worker in workers), 1),
                "max upload ratio": get_percentile(upload_ratios, 1),
                "compute %": 100 * sum(worker["compute_cpu_s"] for worker in workers)
                / compute_demand_s,
                "steal %": 100 * sum(worker["compute_steal_s"] for worker in workers)
                / compute_demand_s}
    return {**{name: f"{value:.0f}" for name, value in counts.items()},
            **{name: "" if math.isnan(value) else f"{value:.2f}"
               for name, value in measures.items()}}


def format_summary(storms: dict[str, Record]) -> str:
    rows = [{"storm": name, **summarize_storm(storm, storms.values())}
            for name, storm in storms.items()]
    return results.format_markdown([list(rows[0]), *(list(row.values()) for row in rows)])


def plot_storms(storms: dict[str, Record], output: Path, title: str) -> None:
    """Draws one panel per arrival window, and the runs of one system in one color."""
    # Imported here, because the roles do not need Matplotlib.
    from matplotlib.figure import Figure

    windows = sorted({storm["window_s"] for storm in storms.values()}, reverse=True)
    systems = sorted({storm["system"] for storm in storms.values()})
    bounds = list_bounds(next(iter(storms.values())), storms.values())
    figure = Figure(figsize=(4 + 3 * len(windows), 4.5), layout="constrained")
    panels = figure.subplots(1, len(windows), sharey=True, squeeze=False)[0]
    for axes, window_s in zip(panels, windows):
        for index, system in enumerate(systems):
            workers = [worker for storm in storms.values()
                       if (storm["window_s"], storm["system"]) == (window_s, system)
                       for worker in list_successful_workers(storm)]
            axes.plot([worker["arrival_s"] for worker in workers],
                      [worker["start_s"] for worker in workers], "xo+s"[index % 4],
                      color=f"C{index}", markersize=4, alpha=0.7, label=system)
        if bounds:
            axes.axhspan(statistics.median(bounds), get_percentile(bounds, 0.99), color="0.85",
                         label="lower bound, p50 to p99")
        axes.set(title=f"Arrivals within {window_s:g} s", xlabel="arrival, seconds into the storm")
        axes.grid(alpha=0.3)
    panels[0].set(ylim=0, ylabel="start time in seconds, mount included")
    panels[0].legend()
    figure.suptitle(title)
    figure.savefig(output, dpi=120)


def select_workers(storm: Record, core_count: int | None) -> Record:
    """Removes the workers that report another `core_count`. One without a result still fails."""
    workers = [worker for worker in storm["workers"]
               if core_count in (None, worker.get("core_count"))]
    return {**storm, "workers": workers,
            "worker_count": storm["worker_count"] - len(storm["workers"]) + len(workers)}


def run_command(arguments: argparse.Namespace) -> None:
    storms = {path.stem: select_workers(json.loads(path.read_text()), arguments.cores)
              for path in arguments.files}
    print(format_summary(storms))
    if arguments.plot:
        plot_storms(storms, arguments.plot, arguments.title)
