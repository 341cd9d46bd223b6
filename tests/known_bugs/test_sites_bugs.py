"""The open bugs of site caches, failover and prefetching."""

import re
import time
from pathlib import Path

import pytest

from harness import wait_until
from history.conftest import start_relay  # noqa: F401
from history.test_freshness import short_lifetime_cluster  # noqa: F401
from test_replay_counts import format_reads

pytestmark = pytest.mark.xfail(reason="listed in docs/known-issues.md", strict=False)


def test_short_lifetime_bounds_the_adoption_while_replicas_stall(
        short_lifetime_cluster, start_relay):  # noqa: F811
    cluster = short_lifetime_cluster
    *stalling, distant = relays = [start_relay(cluster.origin) for _ in range(4)]
    distant.round_trip_s = 0.2
    mount = cluster.start_mount(sources=relays)
    for relay in stalling:
        relay.request_filters.append(
            lambda exchange: exchange.is_object_request() and time.sleep(10))
    revision = cluster.publish({"file": "new"}, "release")["revision"]
    # The lifetime plus a sync interval of 1 s.
    wait_until(lambda: mount.get_revision() == revision, "the adoption", timeout=2)


def test_large_traces_fit_in_the_documented_memory(cluster):
    contents = {"bin/job": b"job", "lib/used": b"used"}
    prefix = "opt/spack/linux-almalinux9-x86_64_v3/gcc-13.2.0/analysis/lib/python3.12/site-packages"
    lines = [f"0 1 1 {prefix}/package{index // 500}/module{index}.py" for index in range(190_000)]
    profile = "\n".join(["zenith-profile 1", *format_reads(contents, contents), *lines, ""])
    releases = [f"release{index}" for index in range(8)]
    cluster.start_origin()
    for release in releases:
        cluster.publish({**contents, ".zenith-profiles/job": profile}, release)
    mount = cluster.start_mount()
    for release in releases:
        for name, content in contents.items():
            assert (mount.path / release / name).read_bytes() == content
        wait_until(lambda: f'replaying profile "{release}' in mount.read_log(), timeout=20)
    status = Path(f"/proc/{mount.get_status()['worker_pid']}/status").read_text()
    assert int(re.search(r"VmHWM:\s*(\d+)", status)[1]) * 1024 < 300_000_000
