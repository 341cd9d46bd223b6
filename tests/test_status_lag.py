"""The column LAG of `zenith status`."""

import json

from harness import run_zenith
from harness.replication import create_origin, publish


def test_lag_omits_the_numbers_that_a_recovery_skips(cluster):
    old_origin = cluster.start_origin(replica_count=1)
    first_revision = publish(cluster, "first")
    old_origin.kill()
    cluster.origin = create_origin(cluster, cluster.replicas, "new-origin").start()
    for name in ("second", "third"):  # The replica does not know the new URL.
        cluster.run_publisher_command("publish", "--symlink", f"{name}=first",
                                      "--confirm-timeout=1s", expected_exit_code=3)
    assert cluster.origin.get_revision() > first_revision + 2
    # An empty revision precedes the two if they arrive late.
    log = run_zenith("log", cluster.origin.url, "--trust", cluster.trust_key, "--json").stdout
    expected_lag = sum(record["revision"] > first_revision for record in json.loads(log))
    assert expected_lag in (2, 3)
    output = run_zenith("status", cluster.origin.url, cluster.replicas[0].url, "--json").stdout
    assert [server["lag"] for server in json.loads(output)["servers"]] == [0, expected_lag]
