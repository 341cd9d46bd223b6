"""Expected: `zenith sites` and `zenith usage` use the next of several URLs while the first server
is down, as `zenith log` does. Their --help describes URL as "Base URLs of the repository's
replicas" (docs/grid.md).

Trigger: the first of the comma-separated replicas is down. `control` stops the last one instead."""

from _upgrades import (
    IS_CONTROL,
    get_sites,
    print_result,
    publish_files,
    run_checked,
    start_deployment,
    start_proxy,
)
from cluster_harness import run_scenario, run_zenith, wait_until


def run_test(cluster):
    start_deployment(cluster)
    urls = [replica.url for replica in cluster.replicas]
    start_proxy(cluster, "proxy", urls, "--site", "Tokyo", "--report-interval", "1s")
    revision = publish_files(cluster, "app/v1", {"bin/app": "v1"})
    assert wait_until(
        lambda: get_sites(cluster.origin.url).get("Tokyo", {}).get("revision") == revision
    )
    cluster.replicas[-1 if IS_CONTROL else 0].stop()
    arguments = [",".join(urls), *cluster.trust, "--timeout", "8s"]
    run_checked("log", *arguments)
    commands = [["sites", *arguments], ["sites", *arguments, "--wait"], ["usage", *arguments]]
    return "failed commands of 3", sum(
        print_result(command[0], run_zenith(*command)).returncode != 0 for command in commands
    )


run_scenario(run_test)
