# An offline pilot ignores a prefetched revision

## Found

A model, testing [the records of mounts](../mount-records.md) before their release, with `offline_pilot_ignores_prefetched_revision`.

## Symptom

It ran on the revision of its last run, although a mount of the same sources had cached a later one.

## Cause

A mount always kept a record of its own.

## Fix

An installed mount stores the ID that a pilot with its sources and tag has. Such a pilot takes that mount's record if it is newer than what its
sources have just sent.

## Tests

`test_pilot_in_an_outage_gets_what_a_mount_of_its_sources_has_prefetched`.
