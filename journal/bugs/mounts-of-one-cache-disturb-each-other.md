# Mounts of one cache disturb each other's records

## Found

A model found both cases in the code, while it made the mounts [share a cache](../shared-cache.md).

## Symptom

- Of two repositories with the same name and different keys, a new mount with `--tag` deleted the other's record of that tag.
- A new mount was refused as going back, if another mount of the cache adopted a revision while it started.

## Cause

The record's directory was named after the repository and the tag only. And the start compared its revision with the floor's present number, after
it had read the cache's record.

## Fix

Each repository has its own directory of records. The start compares with the floor's number from before it read the cache.

## Tests

`test_each_repository_keeps_its_own_revision_and_tag_for_an_outage` in tests/test_shared_cache.py, and
`RevisionFloorTest.ConcurrentMountDoesNotRaiseTheFloorOfAStartingOne`. Neither was run without its fix.
