"""Simulates a week of a site's traffic, and compares its last day with a clean history."""

import argparse
import dataclasses
import json
import math
import random
import shutil
import statistics
import sys
import time
from collections.abc import Iterator
from pathlib import Path

from . import deployment, jobs, release_pairs, results, workers, workspace
from .deployment import Deployment, deploy_system
from .jobs import Job
from .processes import BenchmarkError, run_checked, wait_until
from .products import Application, GeneratedProduct, Product, RealProduct, SpackTree
from .results import Record
from .system import LocalDisk
from .trees import Tree
from .workers import Worker
from .zenith import ORIGIN_URL, Zenith, parse_variant

LONG_LIVED_WORKER_COUNT = 2
REAL_JOB_FRACTION = 0.1
# From a publish to its first job, for the traces and the push to reach the site.
PUBLISH_DELAY_S = {"generated": 1.5, "real": 15}
COUNTERS = {"misses": "zenith_client_read_misses_total", "lan_bytes": "zenith_fetch_bytes_total"}
SERVER_ROLES = ["origin", "replica", "proxy-0"]


@dataclasses.dataclass
class Event:
    # `publish` a release, run a program on a `cold` or `long-lived` worker, `scan` or `false`.
    kind: str
    product: str
    number: int  # Of the release or the program, or a seed.


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--zenith", type=parse_variant, metavar="VARIANT",
                        default=str(workspace.BUILD_DIRECTORY / "zenith"), help="as for `start`")
    parser.add_argument("--pair", action="append", choices=release_pairs.REAL_PAIRS, default=[],
                        help="real programs, whose successor appears on the last day; repeatable")
    parser.add_argument("--days", type=int, default=7)
    parser.add_argument("--publishes-per-day", type=int, default=15)
    parser.add_argument("--jobs-per-publish", type=int, default=4)
    parser.add_argument("--noise", type=float, default=0.02, metavar="FRACTION",
                        help="scans per job, and false reports per job (default: %(default)s)")
    parser.add_argument("--json", type=Path, help="append one JSON object per job and day here")
    for module in (deployment, workers, jobs, workspace):
        module.add_arguments(parser)
    parser.set_defaults(files=800, tree_files=4000, variants=40)


def plan_days(products: dict[str, Product], arguments: argparse.Namespace) -> Iterator[list[Event]]:
    """Yields the first publishes, and then each day. Jobs run on one generated product while the
    other one's new release reaches the site."""
    generator = random.Random(arguments.seed)
    numbers = dict.fromkeys(products, 1)
    yield [Event("publish", name, 1) for name in products]
    published, used = "app", "spack"
    noise_level = 0.0
    for day in range(1, arguments.days + 1):
        events = [Event("publish", name, 2) for name in arguments.pair if day == arguments.days]
        for _ in range(arguments.publishes_per_day):
            numbers[published] += 1
            events.append(Event("publish", published, numbers[published]))
            for index in range(arguments.jobs_per_publish):
                is_real = arguments.pair and generator.random() < REAL_JOB_FRACTION
                name = generator.choice(arguments.pair) if is_real else used
                ranks = range(products[name].program_count)
                program = generator.choices(ranks, [1 / (rank + 1) for rank in ranks])[0]
                events.append(Event("long-lived" if index % 2 else "cold", name, program))
                noise_level += arguments.noise
                if noise_level >= 1:
                    noise_level -= 1
                    events += [Event(kind, generator.choice(["app", "spack"]),
                                     generator.randrange(1 << 30)) for kind in ("scan", "false")]
            published, used = used, published
        yield events


def plan_clean_history(days: list[list[Event]]) -> list[list[Event]]:
    """Returns the last day without noise, after only its predecessors and one job of each of its
    programs that the week has run."""
    earlier = [event for events in days[:-1] for event in events]
    last_day = [event for event in days[-1] if event.kind not in ("scan", "false")]
    publishes = {event.product: event for event in earlier if event.kind == "publish"}

    def list_programs(events: list[Event]) -> set[tuple[str, int]]:
        return {(event.product, event.number) for event in events
                if event.kind in ("cold", "long-lived")}

    programs = sorted(list_programs(earlier) & list_programs(last_day))
    return [[*publishes.values(), *(Event("cold", *program) for program in programs),
             *(Event("long-lived", name, 0) for name in publishes
               for _ in range(LONG_LIVED_WORKER_COUNT))], last_day]


class Simulation:
    """Runs events one at a time, so that no job competes with another."""

    def __init__(self, deployed: Deployment, system: Zenith, products: dict[str, Product],
                 arguments: argparse.Namespace) -> None:
        self._deployed = deployed
        self._system = system
        self._products = products
        self._arguments = arguments
        self._long_lived = [deployed.add_workers()[0] for _ in range(LONG_LIVED_WORKER_COUNT)]
        self._ready_times: dict[str, float] = {}
        self._local_times: dict[tuple[str | None, str], float] = {}
        for worker in self._long_lived:
            worker.mount()

    def run_server_command(self, *words: str | Path) -> str:
        return run_checked(
            self._deployed.site.network.servers.wrap_command([self._system.binary, *words]))

    def publish_release(self, product: Product, number: int) -> None:
        self.run_server_command("publish", ORIGIN_URL, *product.create_release(number),
                                "--key", self._system.repository / "keys" / "publisher.key")
        kind = "real" if isinstance(product, RealProduct) and number > 1 else "generated"
        self._ready_times[product.name] = time.monotonic() + PUBLISH_DELAY_S[kind]

    def get_counters(self, worker: Worker) -> dict[str, float]:
        lines = run_checked([self._system.binary, "status", worker.mount_point,
                             "--metrics"]).splitlines()
        return {name: sum(float(line.split()[-1]) for line in lines if line.startswith(metric))
                for name, metric in COUNTERS.items()}

    def measure_local_time(self, job: Job) -> float:
        """Returns the time of the job's second run on local disk."""
        if (key := (job.release, job.name)) not in self._local_times:
            local, site = LocalDisk("local"), self._deployed.site
            local.publish_tree(job.tree)
            worker = Worker(0, local, site.group, [], site.directory, self._arguments)
            self._local_times[key] = [run_job(worker, job) for _ in range(2)][-1]
            worker.unmount()
        return self._local_times[key]

    def measure_job(self, job: Job, is_cold: bool) -> Record:
        if is_cold:
            worker, before = self._deployed.add_workers()[0], dict.fromkeys(COUNTERS, 0.0)
        else:
            self._long_lived.append(worker := self._long_lived.pop(0))
            before = self.get_counters(worker)
        start_s = run_job(worker, job)
        after = self.get_counters(worker)
        if is_cold:
            worker.unmount()
            shutil.rmtree(worker.directory, ignore_errors=True)
        return {"start_s": start_s, **{name: after[name] - before[name] for name in COUNTERS}}

    def run_event(self, event: Event) -> Record | None:
        product = self._products[event.product]
        if event.kind == "publish":
            self.publish_release(product, event.number)
            return None
        time.sleep(max(0, self._ready_times[product.name] - time.monotonic()))
        if event.kind in ("scan", "false"):
            assert isinstance(product, GeneratedProduct)
            self.measure_job(create_noise_job(product, event, self._arguments), is_cold=True)
            return None
        job = product.create_job(event.number)
        return {"product": product.name, "job": job.name, "worker": event.kind,
                "local_s": self.measure_local_time(job),
                **self.measure_job(job, event.kind == "cold")}

    def describe_servers(self) -> Record:
        """Returns the servers' memory, and the traces of the application's current release."""
        def list_releases() -> list[Record]:
            return list(json.loads(self.run_server_command(
                "profile", "list", ORIGIN_URL, self._products["app"].create_job(0).release or "",
                "--trust", self._system.root_key, "--json")))

        wait_until(lambda: bool(list_releases()), "the traces of the application", timeout_s=30)
        release = list_releases()[0]
        memory = self._deployed.site.group.get_memory_bytes("VmRSS")
        return {"trace_count": len(release["traces"]), "push_bytes": release["object_bytes"],
                **{f"trace_{name}": statistics.median(trace[name] for trace in release["traces"])
                   for name in ("files", "bytes")},
                "first_trace_files": release["traces"][0]["files"],
                "first_trace_bytes": release["traces"][0]["bytes"],
                **{f"{role}_bytes": memory[role] for role in SERVER_ROLES}}


def run_job(worker: Worker, job: Job) -> float:
    outcome = workers.run_storm([worker], job, 0)[0]
    if outcome.error:
        raise BenchmarkError(f"{job.name} failed on {job.release}: {outcome.error}")
    return outcome.start_s


def create_noise_job(product: GeneratedProduct, event: Event, arguments: argparse.Namespace) -> Job:
    """A false report comes from a job that reads random files, which no other job repeats."""
    file_count = random.Random(event.number).randint(arguments.files // 2, arguments.tree_files)
    job = product.create_planned_job(event.kind, ["--pattern=scatter", f"--files={file_count}",
                                                  f"--seed={event.number}"])
    if event.kind == "scan":
        job.commands = [["sh", "-c", 'tar -C "$0" -c . | cksum',
                         job.tree.directory / (job.release or "")]]
    return job


def simulate_days(simulation: Simulation, days: list[list[Event]], labels: list[str],
                  path: Path | None) -> Iterator[Record]:
    """Yields the records of each day but the first, which only prepares the servers."""
    for event in days[0]:
        simulation.run_event(event)
    for label, events in zip(labels, days[1:]):
        records = [*filter(None, map(simulation.run_event, events)), simulation.describe_servers()]
        for record in records:
            results.append_record(path, record := {"day": label, **record})
            yield record
        print(f"day {label}: {len(records) - 1} jobs", file=sys.stderr)


def get_percentile(values: list[float], fraction: float) -> float:
    return sorted(values)[math.ceil(fraction * len(values)) - 1]


def summarize_jobs(records: list[Record]) -> dict[str, float]:
    ratios = [record["start_s"] / record["local_s"] for record in records]
    return {"jobs": len(records), "p50 times local": get_percentile(ratios, 0.5),
            "p99 times local": get_percentile(ratios, 0.99),
            "p99 s": get_percentile([record["start_s"] for record in records], 0.99),
            "mean misses": statistics.mean(record["misses"] for record in records),
            "mean LAN MB": statistics.mean(record["lan_bytes"] for record in records) / 1e6}


def format_summary(records: list[Record], last_day: str) -> str:
    job_rows: list[list[str]] = []
    for kind in ("cold", "long-lived"):
        selected = [record for record in records if record.get("worker") == kind]
        summaries = {day: summarize_jobs([record for record in selected if record["day"] == day])
                     for day in dict.fromkeys(record["day"] for record in selected)}
        summaries["week"] = summarize_jobs([item for item in selected if item["day"] != "clean"])
        summaries[f"{last_day} / clean"] = {
            name: value / (summaries["clean"][name] or math.nan)
            for name, value in summaries[last_day].items()}
        job_rows = job_rows or [["worker", "day", *summaries["clean"]]]
        job_rows += [[kind, day, *(f"{value:.3g}" for value in summary.values())]
                     for day, summary in summaries.items()]
    columns = {"trace_count": "traces", "trace_files": "median files", "trace_bytes": "median MB",
               "first_trace_files": "first files", "first_trace_bytes": "first MB",
               "push_bytes": "push MB", **{f"{role}_bytes": f"{role} MB" for role in SERVER_ROLES}}
    server_rows = [[record["day"], *(f"{record[name] / 1e6:.1f}" if name.endswith("bytes")
                                     else f"{record[name]:.0f}" for name in columns)]
                   for record in records if "trace_count" in record]
    return "\n\n".join(map(results.format_markdown,
                           (job_rows, [["day", *columns.values()], *server_rows])))


def run_command(arguments: argparse.Namespace) -> None:
    if min(arguments.days, arguments.publishes_per_day, arguments.jobs_per_publish) < 2:
        raise BenchmarkError("--days, --publishes-per-day and --jobs-per-publish must be above 1")
    paths = workspace.isolate_run(arguments)
    system = Zenith(paths, arguments.zenith, arguments.pinned, republish=True)
    system.publish_tree(Tree("empty", paths.run_directory, []))
    real_products = [RealProduct(name, paths, arguments) for name in arguments.pair]

    def create_products() -> dict[str, Product]:
        return {product.name: product for product in [
            *real_products, Application("app", paths, arguments),
            SpackTree("spack", paths, arguments)]}

    days = list(plan_days(create_products(), arguments))
    labels = [str(day) for day in range(1, arguments.days + 1)]
    records: list[Record] = []
    for history, day_labels in ((days, labels), (plan_clean_history(days), ["clean"])):
        with deploy_system(paths, system, arguments) as deployed:
            simulation = Simulation(deployed, system, create_products(), arguments)
            records += simulate_days(simulation, history, day_labels, arguments.json)
    print(format_summary(records, labels[-1]))
