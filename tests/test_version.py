"""Every role reports the release of its program."""

import json
import re

from harness import run_zenith
from harness.processes import PROJECT_ROOT


def test_every_role_reports_the_version_of_the_project(running_cluster):
    cluster = running_cluster
    build_file = (PROJECT_ROOT / "CMakeLists.txt").read_text()
    version = re.search(r"project\(zenith VERSION (\S+)", build_file)[1]
    assert run_zenith("--version").stdout == f"zenith {version}\n"
    metric = f'zenith_build_info{{version="{version}"}} 1'
    servers = [cluster.origin, cluster.replicas[0], cluster.proxies[0]]
    mount = cluster.start_mount()
    assert metric in run_zenith("status", mount.path, "--metrics").stdout
    assert mount.get_status()["version"] == version
    for server in servers:
        assert metric in str(server.fetch("metrics"))
        assert json.loads(server.fetch("status"))["version"] == version
    for target in (mount.path, *(server.url for server in servers)):
        assert re.search(rf"^version: +{version}$", run_zenith("status", target).stdout, re.M)
