"""The command line of bench/run."""

import argparse
import sys

from . import (corpus, distributed, lockstep, month, origin_scale, plot, proxy_load, publishing,
               push_fan_out, replica_sync, report, results, roofline, scale, slow_site, start,
               start_packs, successor, suite, verify, wan_miss, week)
from .processes import BenchmarkError
from .storm import origin_role, proxy_role, summary, worker_role

COMMANDS = {
    "start": (start.add_arguments, start.run_command, "measure job start on this machine"),
    "successor": (successor.add_arguments, successor.run_command,
                  "measure the first job on a new release, after jobs on its predecessor"),
    "lockstep": (lockstep.add_arguments, lockstep.run_command,
                 "measure workers that start at once behind saturated proxies"),
    "week": (week.add_arguments, week.run_command,
             "measure learning over a simulated week of publishes, jobs, scans and false reports"),
    "suite": (suite.add_arguments, suite.run_command, "run the named cases of `start`"),
    "report": (results.add_arguments, report.run_command,
               "compare the suite's results with the targets"),
    "roofline": (roofline.add_arguments, roofline.run_command,
                 "measure the CPU cost of each stage of a read"),
    "verify": (verify.add_arguments, verify.run_command,
               "check a mount against its source, and what it fetches"),
    "storm-origin": (origin_role.add_arguments, origin_role.run_command,
                     "run the origin and the replica of a release storm, and collect its results"),
    "storm-proxy": (proxy_role.add_arguments, proxy_role.run_command,
                    "run a proxy of a release storm"),
    "storm-worker": (worker_role.add_arguments, worker_role.run_command,
                     "run a worker of a release storm"),
    "storm-report": (summary.add_arguments, summary.run_command,
                     "summarize release storms, and plot start time against arrival time"),
    "publish": (distributed.add_publish_arguments, distributed.run_publish,
                "publish a job's tree to a running origin"),
    "workers": (distributed.add_workers_arguments, distributed.run_workers,
                "run this machine's part of a storm on separate machines"),
    "merge": (distributed.add_merge_arguments, distributed.run_merge,
              "combine the outputs of `workers`"),
    "publishing": (publishing.add_arguments, publishing.run_command,
                   "measure the time, memory and storage of publishing"),
    "start-packs": (start_packs.add_arguments, start_packs.run_command,
                    "measure what start packs save and cost over successive releases"),
    "replica-sync": (replica_sync.add_arguments, replica_sync.run_command,
                     "measure a replica's first sync and confirmations over a WAN"),
    "month": (month.add_arguments, month.run_command,
              "replay a month of publishing with gc and a reader"),
    "proxy-load": (proxy_load.add_arguments, proxy_load.run_command,
                   "measure the proxy's hit path beside nginx and Squid"),
    "slow-site": (slow_site.add_arguments, slow_site.run_command,
                  "measure the first job on a new release while its push is under way"),
    "push-fan-out": (push_fan_out.add_arguments, push_fan_out.run_command,
                     "measure how soon the last of many sites has a push"),
    "wan-miss": (wan_miss.add_arguments, wan_miss.run_command,
                 "measure the latency and throughput of proxy misses"),
    "scale": (scale.add_arguments, scale.run_command,
              "measure how costs grow up to 20 million distinct files, and over copies of those"),
    "origin-scale": (origin_scale.add_arguments, origin_scale.run_command,
                     "measure ten teams' publishes during maintenance and takeovers"),
    "plot": (plot.add_arguments, plot.run_command, "plot start time against worker count"),
    "corpus": (corpus.add_arguments, corpus.run_command, "install the real corpus"),
    "table": (results.add_arguments, results.run_command, "print result files as one table"),
}


def main() -> None:
    parser = argparse.ArgumentParser(prog="bench/run", description="Zenith's benchmarks.")
    subparsers = parser.add_subparsers(required=True, metavar="COMMAND")
    for name, (add_arguments, run_command, description) in COMMANDS.items():
        subparser = subparsers.add_parser(name, help=description, description=description)
        add_arguments(subparser)
        subparser.set_defaults(run_command=run_command)
    arguments = parser.parse_args()
    try:
        arguments.run_command(arguments)
    except BenchmarkError as error:
        sys.exit(f"bench/run: {error}")
