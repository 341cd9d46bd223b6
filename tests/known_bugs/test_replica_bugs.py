"""The open bugs that delay a replica's confirmations. Each test states the correct behaviour."""

import concurrent.futures
import threading

from harness import find_free_port, wait_until
from harness.fault_relay import FaultRelay
from harness.replication import create_origin
from harness.repositories import wait_for_voters
from test_upload_copies import publish_large


def test_small_publish_passes_a_large_one_at_a_replica_that_follows_a_mirror(cluster):
    is_waiting, is_released = threading.Event(), threading.Event()

    def hold_large_response(_path, status_code, body):
        if len(body) > 1 << 20:
            is_waiting.set()
            is_released.wait()
        return status_code, body

    port = find_free_port()
    cluster.origin = create_origin(cluster, [f"http://127.0.0.1:{port}"]).start()
    with FaultRelay(cluster.start_replica().port) as relay, \
            concurrent.futures.ThreadPoolExecutor() as executor:
        wait_for_voters([cluster.start_replica(upstreams=[relay], port=port)])
        relay.rewrite = hold_large_response
        try:
            executor.submit(publish_large, cluster, "--confirm-timeout=30s")
            wait_until(is_waiting.is_set, "a copy of the large pack", timeout=30)
            result = cluster.run_publisher_command(
                "publish", "--symlink=link=/usr", "--confirm-timeout=5s", expected_exit_code=None)
        finally:
            is_released.set()
    assert result.returncode == 0, result.stderr
