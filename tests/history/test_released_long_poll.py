"""A mount asks its other replicas when its proxy ends a long poll without a newer revision."""

from harness import Cluster, wait_until

from .test_freshness import disable_long_polling, start_polling_replica


def test_mount_polls_the_other_replicas(tmp_path, start_relay):
    cluster = Cluster(tmp_path / "cluster", "--lifetime", "3600s")
    try:
        cluster.start_origin()
        preferred, preferred_upstream = start_polling_replica(cluster, start_relay)
        distant = start_relay(start_polling_replica(cluster, start_relay)[0])
        distant.round_trip_s = 0.2
        proxy = start_relay(cluster.start_proxy(allowed=[preferred, distant]))
        targets = []
        proxy.request_filters += [disable_long_polling,
                                  lambda exchange: targets.append(exchange.target)]
        mount = cluster.start_mount(sources=[preferred, distant], proxies=[proxy])
        # Mounting and the first scheduled poll account for two; the next is 20 minutes later.
        wait_until(lambda: targets.count(f"{distant.url}/manifest") > 2)
        preferred_upstream.get_callee_port = lambda: None
        for index in range(2):  # A long poll in progress still brings `preferred` the first.
            revision = cluster.publish({"file": str(index)}, "release", wait=False)["revision"]
        mount.wait_for_revision(revision)
    finally:
        cluster.close()
