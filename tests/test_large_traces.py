"""Traces at the limits of a message, and of a mount's memory."""

import contextlib
import subprocess
import sys

import pytest

from harness import run_zenith, wait_until
from harness.cgroups import create_cgroup, write_cgroup_wrapper
from harness.cluster import Mount
from harness.traces import wait_for_release
from test_replay_counts import check_files, format_reads, publish_with_profile, wait_for_idle_replay
from test_replay_counts import pytestmark as needs_preloading

VERSION_1_STEP_COUNT = 250_000
FILE_COUNT = 2
# Reads the files, and then looks up 8**6 absent names of parts that are never private.
JOB = """
import itertools, os, sys
os.chdir(sys.argv[1])
for name in ("file0", "file1"):
    open(name).read()
parts = ["file0", "file1", "tls", "gch", "x86_64", "aarch64", "atomics", "haswell"]
for name_parts in itertools.product(parts, repeat=6):
    os.access(".".join(name_parts), os.F_OK)
"""


@pytest.mark.parametrize("old_binary", ["0.4.0"], indirect=True)
@pytest.mark.parametrize("has_old_origin", [False, True])
def test_a_large_trace_passes_between_new_and_released_nodes(cluster, old_binary, has_old_origin):
    origin = cluster.start_origin()
    cluster.publish({f"file{index}": str(index) for index in range(FILE_COUNT)}, "app/v1")
    if has_old_origin:
        origin.binary = old_binary
        origin.restart()
    subprocess.run([sys.executable, "-c", JOB, cluster.start_mount().path / "app/v1"],
                   check=True, start_new_session=True)

    # A job that pauses sends a shorter report, and none for the last few percent of its steps.
    expected_count = VERSION_1_STEP_COUNT + (-10 if has_old_origin else 1)
    (trace,) = wait_for_release(
        cluster, "/app/v1", lambda item: item["traces"][0]["steps"] >= expected_count)["traces"]
    assert (trace["files"], trace["truncated"]) == (FILE_COUNT, False)
    if has_old_origin:
        return
    result = run_zenith("profile", "show", origin.url, "app/v1", "--trace=1",
                        "--trust", cluster.trust_key)
    assert f"only the first {VERSION_1_STEP_COUNT} of" in result.stderr

    old_mount = Mount(cluster.directory / "old", [origin.url], ["--trust", cluster.trust_key])
    cluster.mounts.append(old_mount)
    old_mount.binary = old_binary
    subprocess.run(["cat", "file0", "file1"], cwd=old_mount.start().path / "app/v1", check=True)
    wait_until(lambda: 'loaded 1 learned traces of "/app/v1"' in old_mount.read_log())


@needs_preloading
@pytest.mark.parametrize("is_limited", [False, True])
def test_a_trace_is_truncated_if_its_mount_has_dropped_watches(cluster, is_limited, tmp_path):
    # Under 128 MiB, a mount has 2,048 watches.
    contents = {f"lib/{index // 100}/{index}/module": b"%d" % index for index in range(6000)}
    contents = publish_with_profile(cluster, contents, format_reads(contents, contents))
    mount = Mount(cluster.directory / "mount", [cluster.origin.url], ["--trust", cluster.trust_key])
    with contextlib.ExitStack() as stack:
        if is_limited:
            cgroup = stack.enter_context(create_cgroup("memory", 128 << 20))
            mount.binary = write_cgroup_wrapper(cgroup, tmp_path)
        stack.callback(mount.start().stop)
        check_files(mount, contents, list(contents)[:20])
        wait_for_idle_replay(mount)
        check_files(mount, contents, list(contents)[-20:])
    wait_for_release(cluster, "/app/v2", lambda item: item["traces"][0]["truncated"] == is_limited)
