# A pilot inherits a withdrawn revision in an outage

## Found

A model, testing [the records of mounts](../mount-records.md) before their release, with `new_mount_inherits_withdrawn_revision`.

## Symptom

It started jobs that the mount from which it had the revision refused.

## Cause

It inherited the manifest under which the tag had advanced, and not the adopted one.

## Fix

It inherits the adopted one. An offline mount with a record of its own also adopts another's manifest if that withdraws its revision.

## Tests

`test_pilot_in_an_outage_is_refused_on_a_revision_whose_withdrawal_the_cache_has`.
