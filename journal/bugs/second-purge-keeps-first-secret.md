# A second purge's inventory had the first secret's pack

## Found

A model found it.

## Symptom

A replica and a proxy that had missed the first purge kept its secret, and reported both purges.

## Cause

The inventory is all that the origin stores. A restored origin had not finished its sweep for the first purge, and a server applies only the latest inventory.

## Fix

A purge first completes the pending sweep, and fails if it cannot.

## Cost

A purge that follows another at once waits for one walk of all catalogs.

## Tests

`test_second_purge_does_not_cover_up_a_pack_that_the_first_has_yet_to_sweep`.
