# An export from one store to another fails after an expiry

## Found

A model, testing [the fix of a store that went back](store-mount-goes-backwards.md) before its release, with `store_copy_fails_after_expiry`.

## Symptom

The routine export of a tag failed with "outside the export".

## Cause

It replaced the expired revision with the next retained one, which the source store lacked. The assertion that had shown this was removed by mistake.

## Fix

It takes the next one that the source has, and is refused if there is none.

## Tests

`test_export_never_takes_the_mounts_back` has both cases.
