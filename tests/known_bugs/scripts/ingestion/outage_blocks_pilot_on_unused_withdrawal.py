"""Pilots that have only run on revision 1, which their tag names, still start in and after an
outage (journal/mount-records.md). An installed mount with the same cache, URL and tag has followed
the tag to revision 2, which `tag --move-back` has withdrawn. It adopts one more publish, and then a
pilot starts while the origin is down. With the argument `control`, the origin stays up."""
import subprocess
import time

from _common import IS_CONTROL, print_result, require_change, start_mount, start_servers
from cluster_harness import run_scenario, run_zenith, wait_until


def start_pilots(cluster):
    subprocess.run(["mount", "-t", "tmpfs", "tmpfs", "/var/tmp"], check=True)
    start_servers(cluster)
    cluster.publish_tree("app", {"file": "good"}, "--tag", "production")
    mount = start_mount(cluster, options=["--tag", "production"])

    def run_pilot(label):
        result = run_zenith("exec", cluster.origin.url, "--trust", cluster.keys / "root.pub",
                            "--at", cluster.root / "sw", "--tag", "production",
                            "--cache", mount.cache_directory,
                            "--", "cat", cluster.root / "sw/app/file")
        print_result(label, result)
        return result.stdout == "good"

    assert run_pilot("first pilot")
    cluster.publish_tree("app", {"file": "withdrawn"}, "--tag", "production", "--move-tag")
    assert wait_until(lambda: mount.get_revision() == 2)
    require_change(cluster, "tag", "production", 1, "--move-back")
    assert run_pilot("after the withdrawal")
    cluster.publish_tree("other", {"file": "other"})
    time.sleep(4)  # Two manifest lifetimes.
    if not IS_CONTROL:
        cluster.origin.stop()
    results = [run_pilot("in the outage")]
    if not IS_CONTROL:
        assert wait_until(cluster.origin.start().is_healthy)
    results.append(run_pilot("after the outage"))
    return "refused pilots", results.count(False)


run_scenario(start_pilots)
