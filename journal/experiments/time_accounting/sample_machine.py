#!/usr/bin/python3
"""Usage: sample_machine.py OUTPUT.json.gz

Runs beside one role of `bench/run storm-*` until SIGTERM. It records the machine's CPU, network and
disk counters ten times a second, and the state of the job's thread a hundred times a second.
account_storm.py reads the result. """
import gzip
import json
import os
import signal
import sys
import time
from pathlib import Path
from typing import Any

JOB_INTERVAL_S = 0.01
JOB_SAMPLES_PER_MACHINE_SAMPLE = 10
SYSCALL_NAMES = {
    "0": "read",
    "257": "open",
    "2": "open",
    "4": "stat",
    "262": "stat",
    "332": "stat",
    "217": "list",
    "3": "close",
}


def read_machine() -> dict[str, Any]:
    interfaces = {
        name.strip(): [int(fields.split()[0]), int(fields.split()[8])]
        for name, _, fields in (
            line.partition(":") for line in Path("/proc/net/dev").read_text().splitlines()[2:]
        )
    }
    disks = [
        line.split()
        for line in Path("/proc/diskstats").read_text().splitlines()
        if line.split()[2].startswith("vd")
    ]
    return {
        "time": time.time(),
        "cpu_ticks": [int(value) for value in Path("/proc/stat").read_text().split()[1:9]],
        "interfaces": interfaces,
        "disk_written_bytes": sum(int(disk[9]) for disk in disks) * 512,
        "disk_busy_ms": max((int(disk[12]) for disk in disks), default=0),
    }


def scan_processes() -> tuple[dict[str, int], int | None]:
    """Returns the CPU ticks by process name, and the job's process ID."""
    ticks: dict[str, int] = {}
    job_id = None
    for name in filter(str.isdigit, os.listdir("/proc")):
        try:
            head, _, tail = Path(f"/proc/{name}/stat").read_text().rpartition(")")
            command, fields = head.partition("(")[2], tail.split()
            if (
                command == "zenith-bench"
                and Path(f"/proc/{name}/cmdline").read_text().split("\0")[1] == "job"
            ):
                job_id = int(name)
        except (OSError, IndexError):
            continue
        key = "kworker" if command.startswith("kworker") else command
        ticks[key] = ticks.get(key, 0) + int(fields[11]) + int(fields[12])
    return {key: value for key, value in ticks.items() if value}, job_id


def read_job(process_id: int) -> list[Any]:
    """Returns the time, the blocking system call or "running", the bytes read, and nanoseconds on a
    core and in the run queue."""
    tasks = sorted(Path(f"/proc/{process_id}/task").iterdir(), key=lambda path: int(path.name))
    counters = [
        [int(value) for value in (task / "schedstat").read_text().split()[:2]] for task in tasks
    ]
    number = (tasks[-1] / "syscall").read_text().split()[0]
    return [
        time.time(),
        number if number == "running" else SYSCALL_NAMES.get(number, "other"),
        int(Path(f"/proc/{process_id}/io").read_text().split()[1]),
        *map(sum, zip(*counters)),
    ]


def main() -> None:
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    machine_samples: list[dict[str, Any]] = []
    job_samples: list[list[Any]] = []
    try:
        while True:
            process_ticks, job_id = scan_processes()
            machine_samples.append({**read_machine(), "process_ticks": process_ticks})
            for _ in range(JOB_SAMPLES_PER_MACHINE_SAMPLE):
                try:
                    if job_id:
                        job_samples.append(read_job(job_id))
                except (OSError, IndexError):
                    job_id = None
                time.sleep(JOB_INTERVAL_S)
    except KeyboardInterrupt:
        with gzip.open(sys.argv[1], "wt") as output:
            json.dump(
                {"core_count": os.cpu_count(), "machine": machine_samples, "job": job_samples},
                output,
            )


if __name__ == "__main__":
    main()
