"""An origin that starts on an empty directory must recover and confirm publishes, and the replicas
must follow the server that has taken over. After a takeover, the new origin runs without --standby.
It loses its disk, and starts with the same options and URL. With `control`, it keeps its disk."""
import signal
import time

from _standby import IS_CONTROL, start_group
from cluster_harness import run_scenario, wait_until


def check_restored_successor(cluster):
    start_group(cluster)
    successor = cluster.standby
    cluster.origin.stop()
    assert wait_until(successor.is_ready_origin), "the standby did not take over"
    successor.stop(signal.SIGTERM)
    successor.options.remove("--standby")
    assert wait_until(successor.start().is_ready_origin)
    cluster.publish_tree("first", {"file": "one"}, url=successor.url)

    successor.stop()
    if not IS_CONTROL:
        successor.erase_disk()
    assert wait_until(
        lambda: all(
            replica.get_status()["origin_silence_ms"] > 3000 for replica in cluster.replicas
        )
    )
    print(
        "the replicas follow",
        {replica.get_status().get("origin_url") for replica in cluster.replicas},
    )
    wait_until(successor.start().is_ready_origin)
    time.sleep(12)  # The replicas' pending long polls end, and a standby would have taken over.
    is_confirmed = cluster.try_publish(
        "second", {"file": "two"}, "--confirm-timeout", "30s", url=successor.url
    )
    print(
        "the replicas follow",
        {replica.get_status().get("origin_url") for replica in cluster.replicas},
    )
    print(f"the origin's problem: {successor.get_status()['problem']!r}")
    return "unconfirmed publishes", int(not is_confirmed)


run_scenario(check_restored_successor)
