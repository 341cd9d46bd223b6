"""A standby must take over with one of three replicas down, or report beforehand that it could not.
A replica is removed from the list, and its URL is added again for another machine, which the origin
admits. The standby is stopped during both changes. The origin and another replica then go down.
With `control`, the standby's disk is erased meanwhile."""
import signal

from _standby import IS_CONTROL, GroupServer, start_group
from cluster_harness import Relay, run_scenario, wait_until


def check_takeover(cluster):
    start_group(cluster, replica_count=2)
    origin, standby = cluster.origin, cluster.standby
    two_replica_options = list(origin.options)

    def start_replica(name):
        replica = GroupServer(
            cluster, "replica", name, [*cluster.trust, "--upstream", origin.url]
        ).start()
        assert wait_until(replica.is_healthy)
        return replica

    def restart_origin(*options):
        origin.stop(signal.SIGTERM)
        origin.options = [*two_replica_options, *options]
        assert wait_until(origin.start().is_ready_origin), origin.get_status()
        assert wait_until(lambda: all(replica.is_voter() for replica in cluster.replicas))
        return cluster.publish_tree("release", {"file": str(options)})

    standby.stop(signal.SIGTERM)
    old_machine = start_replica("old-machine")
    relay = Relay(old_machine.port)
    revision = restart_origin("--replica", relay.url)
    assert wait_until(old_machine.is_voter)
    standby.options += ["--replica", relay.url]
    standby.start()
    assert wait_until(lambda: standby.is_ready_standby(revision))

    standby.stop(signal.SIGTERM)
    old_machine.stop()
    restart_origin("--allow-replica-removal")
    new_machine = start_replica("new-machine")
    relay.target_port = new_machine.port
    revision = restart_origin("--replica", relay.url)
    assert wait_until(new_machine.is_voter), "the origin did not admit the new machine"
    if IS_CONTROL:
        standby.erase_disk()
    standby.start()
    is_ready = wait_until(lambda: standby.is_ready_standby(revision))
    print("the standby reports that it could take over:", is_ready)

    cluster.replicas[0].stop()
    origin.stop()
    has_taken_over = wait_until(standby.is_ready_origin, 30)
    print(f"the standby's problem: {standby.get_status().get('problem')!r}")
    return "missed takeovers", int(is_ready and not has_taken_over)


run_scenario(check_takeover)
