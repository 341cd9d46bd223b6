#!/usr/bin/python3
"""Usage: account_storm.py DIRECTORY NAME [BOUNDS_NAME]

Prints where the time of the storm NAME went. DIRECTORY has one subdirectory per machine, whose name
ends in the machine's index, with NAME.samples.gz from sample_machine.py. The origin's also has
NAME.json from `bench/run storm-origin`. BOUNDS_NAME names a storm with --measure-bounds. """
import collections
import gzip
import json
import math
import operator
import statistics
import sys
from pathlib import Path
from typing import Any

CPU_FIELDS = ["user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal"]
WAIT_NAMES = ["open", "stat", "list", "read", "close", "other"]
PROGRESS_FRACTIONS = [0.01, 0.1, 0.5, 0.9]


def get_percentile(values: list[float], fraction: float) -> float:
    return sorted(values)[math.ceil(fraction * len(values)) - 1]


def account_machine(samples: dict[str, Any], start_time: float, end_time: float) -> dict[str, Any]:
    inside = [
        sample
        for sample in samples["machine"]
        if start_time - 0.1 <= sample["time"] <= end_time + 0.1
    ]
    first, last = inside[0], inside[-1]
    result = {
        name: (after - before) / 100
        for name, before, after in zip(CPU_FIELDS, first["cpu_ticks"], last["cpu_ticks"])
    }
    result["busy"] = sum(result[name] for name in ("user", "nice", "system", "irq", "softirq"))
    result["core_s"] = samples["core_count"] * (last["time"] - first["time"])
    for index, name in enumerate(("received_mb", "sent_mb")):
        result[name] = (
            max(
                (
                    last["interfaces"][key][index] - first["interfaces"][key][index]
                    for key in first["interfaces"]
                    if key != "lo"
                ),
                default=0,
            )
            / 1e6
        )
    result["disk_mb"] = (last["disk_written_bytes"] - first["disk_written_bytes"]) / 1e6
    result["disk_busy_s"] = (last["disk_busy_ms"] - first["disk_busy_ms"]) / 1e3
    names = {name for sample in inside for name in sample["process_ticks"]}
    result["process_s"] = {
        name: (
            max(sample["process_ticks"].get(name, 0) for sample in inside)
            - first["process_ticks"].get(name, 0)
        ) / 100
        for name in names
    }
    return result


def account_worker(
    worker: dict[str, Any], samples: dict[str, Any], storm_start_time: float
) -> dict[str, Any]:
    start_time = storm_start_time + worker["arrival_s"]
    end_time = start_time + worker["start_s"]
    job = [sample for sample in samples["job"] if start_time <= sample[0] <= end_time]
    result = {
        **worker,
        **account_machine(samples, start_time, end_time),
        "on_core_s": job[-1][3] / 1e9,
        "run_queue_s": job[-1][4] / 1e9,
    }
    # The job first reads its plan, which is under 1% of its bytes.
    for fraction in PROGRESS_FRACTIONS:
        result[f"read {fraction:.0%}"] = (
            next(sample[0] for sample in job if sample[2] >= fraction * job[-1][2]) - start_time
        )
    sleep_s = max(
        0, worker["start_s"] - worker["mount_s"] - result["on_core_s"] - result["run_queue_s"]
    )
    counts = collections.Counter(sample[1] for sample in job if sample[1] != "running")
    for name in WAIT_NAMES:
        result[f"wait_{name}_s"] = sleep_s * counts[name] / max(1, counts.total())
    return result


def print_table(header: list[str], rows: list[list[Any]]) -> None:
    print("\n| " + " | ".join(header) + " |\n|" + "---|" * len(header))
    for row in rows:
        print(
            "| "
            + " | ".join(f"{cell:.1f}" if isinstance(cell, float) else str(cell) for cell in row)
            + " |"
        )


def main() -> None:
    directory, name = Path(sys.argv[1]), sys.argv[2]
    storm = json.loads(next(directory.glob(f"*/{name}.json")).read_text())
    samples = {
        "".join(filter(str.isdigit, path.parent.name)): json.load(gzip.open(path))
        for path in directory.glob(f"*/{name}.samples.gz")
    }
    workers = sorted(
        (
            account_worker(worker, samples[worker["sender"]], storm["start_time"])
            for worker in storm["workers"]
            if not worker["is_victim"] and not worker["error"] and worker["sender"] in samples
        ),
        key=operator.itemgetter("start_s"),
    )
    print(
        f"{name}: {len(workers)} of {storm['worker_count']} jobs succeeded; compressed MB by"
        f" variant: {[round(size / 1e6) for size in storm['compressed_bytes']]}"
    )
    if len(sys.argv) > 3:
        bounds = [
            bound
            for bound in json.loads(next(directory.glob(f"*/{sys.argv[3]}.json")).read_text())[
                "bounds"
            ]
            if "error" not in bound
        ]
        print("warm local disk, s:", sorted(round(bound["local_s"], 1) for bound in bounds))
        print(
            "plain download, MB/s:",
            sorted(round(bound["download_bytes_per_s"] / 1e6) for bound in bounds),
        )
    print_table(
        ["Seconds from arrival", "Half", "90%", "Last"],
        [
            [
                key,
                *(
                    get_percentile([worker[key] for worker in workers], fraction)
                    for fraction in (0.5, 0.9, 1)
                ),
            ]
            for key in [
                "mount_s",
                *(f"read {fraction:.0%}" for fraction in PROGRESS_FRACTIONS),
                "start_s",
            ]
        ],
    )
    split_index = math.ceil(0.9 * len(workers))
    groups = {"First 90%": workers[:split_index], "Last 10%": workers[split_index:] or workers[-1:]}
    groups |= {
        f"Variant {variant}": [worker for worker in workers if worker["variant"] == variant]
        for variant in sorted({worker["variant"] for worker in workers})
    }
    keys = [
        "start_s",
        "mount_s",
        "on_core_s",
        "run_queue_s",
        *(f"wait_{name}_s" for name in WAIT_NAMES),
        "core_s",
        "busy",
        "system",
        "steal",
        "idle",
        "iowait",
        "received_mb",
        "sent_mb",
        "disk_mb",
        "disk_busy_s",
    ]
    process_names = [
        name
        for name, _ in collections.Counter(workers[len(workers) // 2]["process_s"]).most_common(7)
    ]
    print_table(
        ["Mean", *(f"{label} ({len(group)})" for label, group in groups.items())],
        [
            [key, *(statistics.fmean(worker[key] for worker in group) for group in groups.values())]
            for key in keys
        ]
        + [
            [
                f"CPU s of {name}",
                *(
                    statistics.fmean(worker["process_s"].get(name, 0) for worker in group)
                    for group in groups.values()
                ),
            ]
            for name in process_names
        ],
    )
    columns = [
        "sender",
        "variant",
        "arrival_s",
        "start_s",
        "on_core_s",
        "run_queue_s",
        "wait_open_s",
        "wait_stat_s",
        "wait_list_s",
        "wait_read_s",
        "busy",
        "steal",
        "received_mb",
    ]
    print_table(
        [*columns, "misses", "memory MB"],
        [
            [
                *(worker[key] for key in columns),
                round(worker["metrics"].get("client_read_misses", 0)),
                worker["memory_bytes"] >> 20,
            ]
            for worker in workers
        ],
    )
    end_time = storm["start_time"] + max(
        worker["arrival_s"] + worker["start_s"] for worker in workers
    )
    worker_indexes = {worker["sender"] for worker in storm["workers"]}
    columns = ["core_s", "busy", "steal", "received_mb", "sent_mb", "disk_mb"]
    print_table(
        ["Server", *columns],
        [
            [
                index,
                *(
                    account_machine(samples[index], storm["start_time"], end_time)[key]
                    for key in columns
                ),
            ]
            for index in sorted(samples.keys() - worker_indexes)
        ],
    )


if __name__ == "__main__":
    main()
