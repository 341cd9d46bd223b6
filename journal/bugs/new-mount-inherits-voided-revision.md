# A pilot inherits a voided revision in an outage

## Found

A model, testing [the records of mounts](../mount-records.md) before their release, with `new_mount_inherits_voided_revision`.

## Symptom

It ran on a revoked key's revision, which an ended pilot had recorded, although another mount had recorded the revocation.

## Cause

The records were compared only with the mount's own, and the highest number won.

## Fix

`SelectInheritedRecord` drops what any record voids. An offline mount also checks its own record against the others.

## Tests

`test_pilot_in_an_outage_never_gets_a_revision_that_the_cache_knows_to_be_void`.
