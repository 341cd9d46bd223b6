"""`zenith gc --keep` at a target that cannot expire revisions."""

import json

from harness import run_zenith
from harness.replication import publish, start_group
from test_standby import run_on_origins, start_standby, wait_for_standby  # noqa: F401


def test_retention_is_not_ignored_silently(cluster, start_standby):  # noqa: F811
    start_group(cluster, 1)
    standby, (replica,) = start_standby(), cluster.replicas
    wait_for_standby(standby, publish(cluster, "app"))
    result = run_zenith("gc", standby.url, "--key", cluster.publisher_key, "--keep=0",
                        expected_exit_code=1)
    assert "is a standby" in result.stderr and "give both URLs" in result.stderr
    assert "is a standby" in run_on_origins(cluster, [standby], "gc").stderr
    assert "no revision expires" in run_on_origins(cluster, [replica], "gc", "--keep=0").stderr
    assert run_on_origins(cluster, [replica], "gc").stderr == ""
    result = run_on_origins(cluster, [standby, cluster.origin], "gc", "--keep=0", "--json")
    assert json.loads(result.stdout)["expired_revisions"]
    replica.stop()
    assert "no revision expires" in run_zenith("gc", replica.directory, "--keep=0").stderr
