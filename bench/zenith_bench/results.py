"""Measurements as JSON lines, and their summary as a Markdown table."""

import argparse
import json
import math
import os
import shlex
import statistics
import sys
from pathlib import Path
from typing import Any

Record = dict[str, Any]

KEY_FIELDS = ("case", "job", "state", "workers", "wan_rtt_ms", "system")

# Maps a field to its heading, its divisor and its number of decimals.
COLUMNS = {
    "p50_s": ("p50 s", 1, 2), "p99_s": ("p99 s", 1, 2), "max_s": ("max s", 1, 2),
    "first_worker_s": ("first s", 1, 2), "max_mount_s": ("mount s", 1, 2),
    "wan_requests": ("WAN req", 1, 0), "wan_distinct_objects": ("WAN objects", 1, 0),
    "wan_bytes": ("WAN MB", 1e6, 0), "lan_requests": ("LAN req", 1, 0),
    "lan_bytes": ("LAN MB", 1e6, 0), "job_cpu_s": ("job CPU s", 1, 2),
    "client_cpu_s": ("client CPU s", 1, 2), "proxy_cpu_s": ("proxy CPU s", 1, 2),
    "replica_cpu_s": ("replica CPU s", 1, 2), "origin_cpu_s": ("origin CPU s", 1, 2),
    "client_memory_bytes": ("client MB", 1e6, 0),
}


def create_record(arguments: argparse.Namespace, system: str, job: str, state: str,
                  measurement: dict[str, float]) -> Record:
    return {"case": arguments.case, "job": job, "state": state, "system": system,
            "workers": arguments.workers, "wan_rtt_ms": arguments.wan_rtt_ms, **measurement,
            "load_average": os.getloadavg()[0], "command": shlex.join(sys.argv[1:])}


def replace_infinity(record: Record) -> Record:
    """JSON has no infinity, so the time of a failed job is written as null."""
    return {name: None if value == math.inf else value for name, value in record.items()}


def restore_infinity(record: Record) -> Record:
    return {name: math.inf if value is None else value for name, value in record.items()}


def append_record(path: Path | None, record: Record) -> None:
    if path:
        with open(path, "a") as file:
            file.write(json.dumps(replace_infinity(record)) + "\n")


def read_records(paths: list[Path]) -> list[Record]:
    return [restore_infinity(json.loads(line))
            for path in paths for line in path.read_text().splitlines()]


def group_records(records: list[Record]) -> dict[tuple[Any, ...], list[Record]]:
    """Groups the repeats of each measurement by KEY_FIELDS."""
    groups: dict[tuple[Any, ...], list[Record]] = {}
    for record in records:
        groups.setdefault(tuple(record[field] for field in KEY_FIELDS), []).append(record)
    return groups


def format_markdown(rows: list[list[str]]) -> str:
    """Formats `rows`, of which the first holds the headings."""
    widths = [max(map(len, column)) for column in zip(*rows)]
    lines = [[cell.ljust(width) for cell, width in zip(row, widths)] for row in rows]
    lines.insert(1, ["-" * width for width in widths])
    return "\n".join(f"| {' | '.join(line)} |" for line in lines)


def format_table(records: list[Record]) -> str:
    """Returns the median over the repeats of every column, and the range of p99."""
    rows = [["case", "job", "state", "workers", "WAN ms", "system", "runs", "failed", "p99 range",
             *(heading for heading, _, _ in COLUMNS.values())]]
    for key, repeats in sorted(group_records(records).items(), key=lambda item: item[0][:-1]):
        tails = [record["p99_s"] for record in repeats]
        rows.append([
            *(f"{value:g}" if isinstance(value, float) else str(value) for value in key),
            str(len(repeats)), str(sum(record["failed_jobs"] for record in repeats)),
            f"{min(tails):.2f}-{max(tails):.2f}",
            *(f"{statistics.median(r[field] for r in repeats) / divisor:.{decimals}f}"
              if field in repeats[0] else "" for field, (_, divisor, decimals) in COLUMNS.items())])
    return format_markdown([list(row) for row in zip(*(column for column in zip(*rows)
                                                       if any(column[1:])))])


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("files", nargs="+", type=Path, help="files written with --json")


def run_command(arguments: argparse.Namespace) -> None:
    print(format_table(read_records(arguments.files)))
