"""A deployment as docs/installation.md sets it up, in which each node may run another release.

Earlier releases are build/old-versions/VERSION/zenith, or below $ZENITH_OLD_VERSIONS."""
import contextlib
import json
import os
import signal
import subprocess
import sys
from pathlib import Path

import cluster_harness
from cluster_harness import ZENITH, Relay, Server, fetch_text, run_zenith, wait_until

IS_CONTROL = "control" in sys.argv[1:]
OLD_VERSIONS_DIRECTORY = Path(
    os.environ.get("ZENITH_OLD_VERSIONS", "build/old-versions")
).absolute()


def get_program(version):
    """Return the binary of `version`, or $ZENITH for "current"."""
    if version == "current":
        return ZENITH
    path = OLD_VERSIONS_DIRECTORY / version / "zenith"
    assert path.exists(), f"{path} is absent; run scripts/build-old-versions"
    return str(path)


def run_version(version, *arguments, **keywords):
    return subprocess.run(
        [get_program(version), *map(str, arguments)], capture_output=True, text=True, **keywords
    )


def run_checked(*arguments, version="current", **keywords):
    result = run_version(version, *arguments, **keywords)
    assert (
        result.returncode == 0
    ), f"zenith {arguments[0]} ({version}) exited with {result.returncode}: {result.stderr}"
    return result


def repeat_option(name, values):
    return [word for value in values for word in (name, value)]


@contextlib.contextmanager
def select_version(version):
    """Make the harness start the binary of `version`."""
    cluster_harness.ZENITH = get_program(version)
    try:
        yield
    finally:
        cluster_harness.ZENITH = ZENITH


def start_server(server, version="current", is_required=True):
    with select_version(version):
        return server.start(is_required=is_required)


def restart_server(server, version="current", is_required=True):
    """Stop `server` with SIGTERM, and start it with the binary of `version`."""
    server.stop(signal.SIGTERM)
    return start_server(server, version, is_required)


def isolate_host_state(cluster):
    """Give the scenario its own /dev/shm, and its own records of mounts and publishers."""
    subprocess.run(["mount", "-t", "tmpfs", "tmpfs", "/dev/shm"], check=True)
    os.environ["XDG_STATE_HOME"] = str(cluster.root / "state")
    for name in ("http_proxy", "https_proxy", "HTTP_PROXY", "HTTPS_PROXY"):
        os.environ.pop(name, None)


def start_deployment(cluster, replica_count=3, version="current", lifetime="5s", init_options=()):
    """Set cluster.origin and cluster.replicas, and wait until every replica is a voter.

    Each replica reaches the origin through its Relay `upstream_relay`."""
    isolate_host_state(cluster)
    cluster.origin = Server(cluster, "origin", "origin")
    cluster.replicas = [
        Server(cluster, "replica", f"replica{index}") for index in range(replica_count)
    ]
    cluster.root_key, cluster.trust = ["--key", cluster.keys / "root.key"], [
        "--trust",
        cluster.keys / "root.pub",
    ]
    run_checked(
        "init",
        cluster.origin.directory,
        "--name",
        "test",
        "--keys",
        cluster.keys,
        "--lifetime",
        lifetime,
        *init_options,
        version=version,
    )
    for replica in cluster.replicas:
        replica.upstream_relay = Relay(cluster.origin.port)
        replica.options = [*cluster.trust, "--upstream", replica.upstream_relay.url]
        start_server(replica, version)
    cluster.origin.options = [
        "--key",
        cluster.keys / "signing.key",
        *repeat_option("--replica", [replica.url for replica in cluster.replicas]),
    ]
    start_server(cluster.origin, version)
    assert wait_until(cluster.is_ready), "the servers did not become ready"


def start_proxy(cluster, name, upstream_urls, *options, version="current"):
    return start_server(
        Server(cluster, "proxy", name, [*repeat_option("--allow", upstream_urls), *options]),
        version,
    )


def publish_files(cluster, path, files, *options, version="current"):
    """Publish `files` (name to content) at `path` with the binary of `version`, and return the
    confirmed revision."""
    result = run_checked(
        "publish",
        cluster.origin.url,
        cluster.write_tree(files),
        "--path",
        path,
        *cluster.publisher_key,
        "--json",
        "--quiet",
        *options,
        version=version,
    )
    return json.loads(result.stdout)["revision"]


def get_sites(url):
    """Return the sites of `zenith sites --json`, by name."""
    result = run_zenith("sites", url, "--json")
    return {site["name"]: site for site in json.loads(result.stdout or "{}").get("sites", [])}


def get_metric(url, name):
    """Return the value of the first sample of `name` at url/metrics, or None if it is absent."""
    for line in (fetch_text(url + "/metrics") or "").splitlines():
        if line.startswith((name + " ", name + "{")):
            return float(line.split()[-1])
    return None


def print_result(label, result):
    print(f"{label}: exit code {result.returncode}\n{result.stdout}{result.stderr}".rstrip())
    return result
