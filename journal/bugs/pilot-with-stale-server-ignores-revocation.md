# A stale server hides a revocation or withdrawal that the cache has

## Found

A model, testing [the records of mounts](../mount-records.md) before their release, with `pilot_with_stale_server_ignores_revocation`.

## Symptom

A pilot ran on a voided or withdrawn revision if a lagging mirror still served it.

## Cause

Only an offline start read the other mounts' records.

## Fix

Every new mount reads them.

## Tests

`test_pilot_in_an_outage_never_gets_a_revision_that_the_cache_knows_to_be_void` and
`test_pilot_of_a_lagging_mirror_is_refused_on_a_revision_whose_withdrawal_the_cache_has`.

## Cost

A start verifies the record of each other mount ID in the cache.
