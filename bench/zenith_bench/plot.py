"""Plots start time against worker count."""

import argparse
import statistics
from pathlib import Path

from . import results


def add_arguments(parser: argparse.ArgumentParser) -> None:
    results.add_arguments(parser)
    parser.add_argument("--output", type=Path, required=True, help="a .png or .svg file")
    parser.add_argument("--title", default="Job start time by number of workers")


def run_command(arguments: argparse.Namespace) -> None:
    # Imported here, because no other command needs Matplotlib.
    from matplotlib.figure import Figure

    series: dict[str, dict[int, list[results.Record]]] = {}
    for record in results.read_records(arguments.files):
        points = series.setdefault(record["case"] or record["system"], {})
        points.setdefault(record["workers"], []).append(record)
    figure = Figure(figsize=(7, 4), layout="constrained")
    axes = figure.subplots()
    for index, (label, points) in enumerate(series.items()):
        counts = sorted(points)
        for percentile, style in (("p99", "o-"), ("p50", ".--")):
            medians = [statistics.median(record[f"{percentile}_s"] for record in points[count])
                       for count in counts]
            axes.plot(counts, medians, style, color=f"C{index}", label=f"{label}, {percentile}")
    axes.set(title=arguments.title, xlabel="workers", xscale="log", ylim=0,
             ylabel="seconds from arrival, mount included")
    axes.grid(alpha=0.3)
    axes.legend()
    figure.savefig(arguments.output, dpi=120)
