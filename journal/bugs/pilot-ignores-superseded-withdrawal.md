# An offline pilot runs on a withdrawn revision whose fix the cache has

## Found

A model, testing [the records of mounts](../mount-records.md) before their release, with `pilot_ignores_superseded_withdrawal`.

## Symptom

After the tag had moved back and then forward, the pilot ran on the withdrawn revision, with only the usual warning.

## Cause

Another mount's manifest counted only while its tag was below the pilot's revision.

## Fix

An installed mount stores the ID that a pilot with its sources and tag has. Such a pilot takes that mount's record if it is newer than what its
sources have just sent.

## Tests

`test_pilot_in_an_outage_gets_what_a_mount_of_its_sources_has_prefetched`.
