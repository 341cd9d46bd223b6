# N4402: A mirror that restarts in isolation serves its old manifest

## Found

A model found it among the rules of docs/replication.md.

## Symptom

A mirror misses a publish, and restarts while it reaches neither an upstream nor enough confirming replicas. It serves its stored manifest.

## Cause

An intact mirror does not wait, since a firewall may keep it from those replicas for good. It cannot tell a missed publish from an outage of the origin.

## Fix

A mirror that knows of confirming replicas serves after a start only with a quorum of them, or with evidence from the origin, unless it has `--allow-old-manifest`.
At first that held only once it had reached such a quorum. The origin's timestamps now let a mirror behind a firewall catch up, so that rule is gone.
nginx-replica.conf passes `/manifest` to the replica, since the stored file bypassed every such rule.

Open: a mirror of an origin without replicas, which is then all that is left in an outage of the origin, still serves its stored manifest. So does
a web server that serves the file `manifest`. No Zenith program answers there, and deleting the file at a shutdown would miss a crash. A mount cannot
tell that manifest from the newest one while the origin is down, when it must still start.

## Failed attempts

Making it wait kept mirrors behind a firewall, and mirrors of 0.1.0 servers, from serving.

A second build waited only if the mirror had once reached enough confirming replicas, and had no current upstream. It was first rejected, and is now the fix, because correctness precedes availability. A
mirror that had missed nothing, and restarted while all other servers were unreachable, then served no manifest, which it does in 0.3.0.
Both mirrors have the same directory and receive no reply, so every rule treats them alike: a fix costs a site its mirror after a reboot in a WAN outage.

## Cost

A mirror that reboots in a WAN outage serves objects but no manifest, so mounts with an empty cache cannot start from it.

## Tests

`MirrorBehindAFirewallWaitsForTheOrigin` in simulation_test.cc,
`test_mirror_that_restarts_in_isolation_serves_no_old_manifest` in tests/test_catch_up.py, and
`test_nginx_serves_no_manifest_of_a_replica_that_has_not_caught_up` in tests/test_site_caches.py.
