# `check` reported collected or purged objects as damage

## Found

A model found it.

## Symptom

`check` exited with 1 on an intact server if `gc` deleted the previous revision index meanwhile, or if a purge deleted a pack whose repair then timed out. The
second case failed CI on a slow machine.

## Cause

It inferred from an expiry or a purge that an object may be gone, and did so only before the repair. Every commit makes objects unreachable.

## Fix

An object is damage only if the current manifest reaches it, before and after a failed repair, and the server has not repaired it meanwhile. Otherwise the check
starts over, and skips the packs that it has verified. With the download held for 22 s, all four cases of the CI test failed before and pass now.

## Cost

After an error, one walk of all catalogs for each newer manifest. About 50 bytes of memory per pack.

## Tests

`test_check_that_overlaps_a_collection_without_an_expiry_reports_no_damage`, and `test_repair_command_that_overlaps_a_purge_stores_nothing` with
`has_download_failure`.
