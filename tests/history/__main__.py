"""Record and check histories. Run as `PYTHONPATH=tests python3 -m history COMMAND`."""

import argparse
import concurrent.futures
import signal
import statistics
import sys
import threading
import time
import urllib.parse
from pathlib import Path

from .checker import Report, check_history, measure_visibility
from .events import EventLog, History, load_history, parse_event
from .publisher import AreaPublisher
from .reader import PROBES_PER_BATCH, MountReader, ReaderOptions


def _make_stop_event(duration_s: float) -> threading.Event:
    """Returns an event that SIGTERM, SIGINT or the end of `duration_s` (unless 0) sets."""
    stop = threading.Event()
    for signal_number in (signal.SIGTERM, signal.SIGINT, signal.SIGALRM):
        signal.signal(signal_number, lambda *_: stop.set())
    signal.setitimer(signal.ITIMER_REAL, duration_s)
    return stop


def record_publishes(arguments: argparse.Namespace) -> int:
    """Publish successive versions of one area."""
    publisher = AreaPublisher(
        arguments.origin_url, arguments.key.resolve(), arguments.area, arguments.source.resolve(),
        EventLog(arguments.events), arguments.first_version)
    publisher.run(_make_stop_event(arguments.duration), arguments.interval)
    return 0


def record_reads(arguments: argparse.Namespace) -> int:
    """Read from mounts. With several, the name of each is NAME-INDEX."""
    log, stop = EventLog(arguments.events), _make_stop_event(arguments.duration)
    readers = [MountReader(ReaderOptions(
        arguments.name if len(arguments.mountpoints) == 1 else f"{arguments.name}-{index}",
        mountpoint.absolute(), arguments.areas, arguments.seed + index, arguments.threads,
        arguments.batch_interval, arguments.job_interval, arguments.manual_switch,
        arguments.probes_per_batch), log, stop)
        for index, mountpoint in enumerate(arguments.mountpoints)]
    with concurrent.futures.ThreadPoolExecutor(len(readers)) as executor:
        results = executor.map(MountReader.run, readers)
        # Only this thread runs signal handlers, and a signal to another thread does not wake it.
        while not stop.is_set():
            time.sleep(0.1)
        list(results)
    return 0


def record_audits(arguments: argparse.Namespace) -> int:
    """Audit the directory of an origin or replica after each manifest that it serves."""
    from .auditor import Auditor  # Readers and publishers need only the standard library.
    from .repository import Repository

    url = urllib.parse.urlsplit(arguments.url)
    auditor = Auditor(arguments.name, not arguments.origin, Repository(arguments.directory),
                      arguments.trust, arguments.areas, EventLog(arguments.events))
    auditor.run(lambda: (url.hostname, url.port or 80), _make_stop_event(arguments.duration))
    return 0


def record_event(arguments: argparse.Namespace) -> int:
    """Append an event that no recorder sees: a Fault, Restart, Phase or Route of events.py."""
    EventLog(arguments.events).append(parse_event(arguments.json))
    return 0


def _print_visibility(history: History) -> None:
    delays = measure_visibility(history)
    for label, values in zip(("confirmation", "publish start"), map(sorted, zip(*delays))):
        print(f"seconds from {label} to the last mount, over {len(values)} publishes: "
              f"p50 {statistics.median(values):.3f}, p99 {values[len(values) * 99 // 100]:.3f}, "
              f"max {values[-1]:.3f}")


def check_files(arguments: argparse.Namespace) -> int:
    """Merge event files and check every promise."""
    history = load_history(arguments.paths)
    report = check_history(history, arguments.clock_skew)
    print(report)
    _print_visibility(history)
    return 1 if report.violations else 0


def _run_seed(arguments: argparse.Namespace, seed: int) -> Report:
    from .driver import Driver, RunOptions

    signal.signal(signal.SIGTERM, signal.default_int_handler)
    directory = arguments.output_directory.resolve() / f"seed-{seed}"
    Driver(RunOptions(
        seed, directory, -(-arguments.faults // len(arguments.seeds)),
        -(-arguments.switches // len(arguments.seeds)), arguments.long_fault_probability,
        arguments.upgrade_from, arguments.takeovers, arguments.takeover_faults,
        arguments.releases)).run()
    report = check_history(load_history(directory.glob("*.jsonl")))
    (directory / "report.txt").write_text(f"{report}\n")
    report.violations = [violation._replace(message=f"seed {seed}: {violation.message}")
                         for violation in report.violations]
    return report


def run_faults(arguments: argparse.Namespace) -> int:
    """Run a local cluster under faults for each seed, and check the histories. Needs root."""
    total = Report()
    with concurrent.futures.ProcessPoolExecutor(arguments.parallel) as executor:
        for report in executor.map(_run_seed, [arguments] * len(arguments.seeds), arguments.seeds):
            total.violations += report.violations
            total.counts += report.counts
    print(total)
    return 1 if total.violations else 0


def _build_parser() -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(prog="history", description=__doc__)
    subparsers = parser.add_subparsers(required=True)
    parsers = {}
    for name, function in (("publish", record_publishes), ("read", record_reads),
                           ("audit", record_audits), ("event", record_event),
                           ("check", check_files), ("run", run_faults)):
        parsers[name] = subparsers.add_parser(
            name, help=function.__doc__, description=function.__doc__)
        parsers[name].set_defaults(function=function)
    publish, read, audit, event, check, run = parsers.values()
    for recorder in (publish, read, audit, event):
        recorder.add_argument("--events", type=Path, required=True, help="file to append to")
    for recorder in (publish, read, audit):
        recorder.add_argument("--duration", type=float, default=0, help="seconds; 0: until SIGTERM")
    for recorder in (read, audit):
        recorder.add_argument("--name", required=True, help="unique name of the node")
        recorder.add_argument("--areas", type=int, required=True, help="number of publishers")
    publish.add_argument("origin_url")
    publish.add_argument("--key", type=Path, required=True, help="publisher key")
    publish.add_argument("--area", type=int, required=True, help="0, 1, ...: one per publisher")
    publish.add_argument("--source", type=Path, required=True, help="scratch directory to create")
    publish.add_argument("--first-version", type=int, default=1, help="above all earlier versions")
    publish.add_argument("--interval", type=float, default=1, help="seconds between publishes")
    read.add_argument("mountpoints", type=Path, nargs="+")
    read.add_argument("--seed", type=int, default=0)
    read.add_argument("--threads", type=int, default=2, help="per mount")
    read.add_argument("--batch-interval", type=float, default=0.01, help="seconds between batches")
    read.add_argument("--probes-per-batch", type=int, default=PROBES_PER_BATCH)
    read.add_argument("--job-interval", type=float, default=1, help="seconds; 0: no pinned jobs")
    read.add_argument("--manual-switch", action="store_true", help="also run `zenith switch`")
    audit.add_argument("url")
    audit.add_argument("directory", type=Path)
    audit.add_argument("--trust", type=Path, required=True, help="root public key")
    audit.add_argument("--origin", action="store_true", help="the server is not a replica")
    event.add_argument("json", help='such as {"type": "Phase", "name": "x", "start": 1, "end": 2}')
    check.add_argument("paths", type=Path, nargs="+", help="event files, or directories of them")
    check.add_argument("--clock-skew", type=float, default=0, help="seconds between machines")
    run.add_argument("output_directory", type=Path)
    run.add_argument("--seeds", type=int, nargs="+", default=[1])
    run.add_argument("--faults", type=int, default=70, help="minimum over all seeds")
    run.add_argument("--switches", type=int, default=0, help="minimum over all seeds")
    run.add_argument("--takeovers", type=int, default=0, help="by a standby, in each seed")
    run.add_argument("--takeover-faults", action="store_true",
                     help="inject faults on the other nodes during each takeover")
    run.add_argument("--releases", action="store_true",
                     help="also publish, compact, expire and import releases, and check retention")
    run.add_argument("--long-fault-probability", type=float, default=0.1)
    run.add_argument("--upgrade-from", type=Path, metavar="BINARY",
                     help="start with this earlier release, and upgrade one node at a time")
    run.add_argument("--parallel", type=int, default=4, help="seeds at a time, about 3 cores each")
    return parser


if __name__ == "__main__":
    parsed_arguments = _build_parser().parse_args()
    sys.exit(parsed_arguments.function(parsed_arguments))
