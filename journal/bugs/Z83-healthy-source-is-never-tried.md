# Z83: A healthy replica or proxy is never tried

## Found

A model found it.

## Symptom

Reads failed or waited for 20 s while a source could deliver.

## Cause

A 404 of every replica was final, even through a proxy that had asked the wrong servers. Stalled requests filled the limit on hedges. And
nginx makes a request for a healthy replica wait behind the lock of one for a paused replica.

## Fix

Before an object counts as absent, every proxy is asked once, including the backups. While all requests are stalled and a replica has had
none, the oldest is replaced by one to that replica.

A worker cannot tell nginx's lock from a congested WAN, in which a bypass by every waiting worker would multiply the traffic. nginx can: the
example now ends a request after 8 s without a byte. Only the lock's holder gets that error. It repeats its blocked request to the other
replica with `no-cache`, which skips the lock, and the stored response releases the other workers.

A pack that needs longer than `--timeout` on a congested WAN needed [a later fix](nginx-lock-fails-reads.md): nginx sends the waiting workers nothing, as in an outage.

## Failed attempts

None.

## Cost

One more request per further proxy for an absent object. nginx abandons a download that pauses for 8 s.

## Tests

`RouteBackupTest.IsAskedOnceBeforeAnObjectCountsAsAbsent`, which replaces the opposite expectation, and
`test_lookup_reaches_the_only_replica_of_five_that_answers`. For nginx, `test_a_stalled_replica_does_not_hold_the_cache_lock_of_nginx`
and `RouteHedgeTest.BypassesACacheLockOnlyAfterItsOwnRequestHasFailed`.
