# A mount that can adopt nothing reports `OK`

## Found

A model, testing a recorded history, with `stuck_mount_reports_ok`.

## Symptom

After a takeover had lost a key rotation that one mirror saw, the mount stayed on that revision, passed its probe, and started `zenith run --tag` jobs
on an old release without a warning.

## Cause

A manifest with an outdated key list counted as the current answer of a lagging replica. The mirror kept sending the adopted manifest, which
suppressed the problem, since anybody can forge a manifest that fails verification.

## Fix

Such a manifest is an error unless its revision is lower. The mirror's answers no longer suppress it if a known key has signed it, and the origin has
not vouched for the adopted manifest for two lifetimes. Commands without a mount warn.

## Tests

`test_mount_that_has_seen_a_lost_rotation_reports_that_it_adopts_nothing`.

## Cost

While the origin's timestamps do not arrive, a replica that has a revoked key can make a mount unhealthy.
