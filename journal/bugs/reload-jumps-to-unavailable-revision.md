# A reload moves a mount to a revision that its sources lack

## Found

A model, testing the client, with `reload_jumps_to_unavailable_revision`.

## Symptom

A mount of a lagging mirror took another mount's revision at a reload, and a readable file gave `EIO`.

## Cause

A new daemon started on the newer of its predecessor's manifest and the cache's.

## Fix

It takes its predecessor's. Each mount has [its own records](../mount-records.md).

## Tests

`test_mount_stays_on_the_revision_of_its_own_source`.
