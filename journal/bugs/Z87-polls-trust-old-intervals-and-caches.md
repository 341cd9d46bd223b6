# Z87: A lowered lifetime, or a clock step on a cache's host, freezes mounts

## Found

A model found it.

## Symptom

Mounts did not adopt a revision that a reachable replica served.

## Cause

A poll that was scheduled under the old lifetime stayed scheduled. And a cache was bypassed only if it reported a high `Age`, which it does
not after its clock has gone back.

## Fix

A shorter lifetime starts all scheduled polls. Behind another cache than Zenith's, a poll bypasses it once the origin's timestamp is half a
lifetime old. Since an outage of the origin looks the same, it does so once per lifetime.

## Failed attempts

The interval first doubled up to 16 lifetimes. If a web server's `timestamp` was absent or always old, so was the delay after a clock step.

## Cost

During an outage of the origin, each worker behind such a cache sends those requests to every replica. A plain web server gets them too, for
its manifest and its `timestamp`. For 40,000 such workers and a lifetime of 60 s, that is 670 manifests per second and replica.

## Tests

`test_polls_follow_a_lowered_lifetime` and `test_cache_that_never_expires_its_manifest_is_bypassed` fail without the fix. Both scripts pass.
`test_frozen_cache_of_a_static_server_is_bypassed` covers plain web servers.

`test_frozen_cache_of_a_static_server_without_timestamps_is_bypassed` covers those without a `timestamp`.
