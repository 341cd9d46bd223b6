"""Runs one proxy for the duration of a storm."""

import argparse
import time

from .. import workspace
from ..processes import ProcessGroup
from . import coordination


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("origin_host", help="the machine with storm-origin")
    parser.add_argument("--listen", required=True, metavar="HOST:PORT",
                        help="the address at which workers reach this proxy")
    coordination.add_arguments(parser)


def run_command(arguments: argparse.Namespace) -> None:
    paths = workspace.isolate_run(arguments, private_network=False)
    url = f"http://{arguments.listen}"
    client = coordination.CoordinatorClient(arguments, url)
    proxy_urls = sorted(client.wait_for_document("proxies"))
    cache = coordination.get_state_directory(paths, arguments) / f"proxy-{arguments.listen}"
    with ProcessGroup(paths.log_directory) as group:
        group.start_server("proxy", [
            arguments.zenith.binary, "proxy", cache, "--listen", arguments.listen,
            "--allow", client.replica_url, *(f"--sibling={sibling}" for sibling in proxy_urls),
            *arguments.zenith.proxy_options])
        client.wait_for_document("proxies-started")
        schedule = client.wait_for_document("schedule")
        if url == proxy_urls[0]:
            coordination.schedule_fault(schedule, "proxy", group, "proxy")
        coordination.sleep_until(schedule["start_time"])
        metrics_at_start = coordination.fetch_metrics(url)
        cpu_at_start = coordination.read_machine_cpu_seconds()
        client.wait_for_document("jobs-ended")
        client.wait_for_document("proxy-results", {
            "metrics_at_start": metrics_at_start, "cpu_s": sum(group.get_cpu_seconds().values()),
            **coordination.measure_machine_cpu_since(cpu_at_start),
            "metrics": coordination.fetch_metrics(url)})
        client.wait_for_document("end")
        time.sleep(coordination.SERVER_SHUTDOWN_DELAY_S)
        coordination.stop_servers(group, ["proxy"])
