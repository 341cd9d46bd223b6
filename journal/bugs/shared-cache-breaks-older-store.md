# A newer store makes the jobs of an older one fail

## Found

A model, testing the connectors, with `shared_cache_breaks_older_store`.

## Symptom

With one `--cache`, jobs on the older store started on the newer one's revision, and got `EIO`.

## Cause

Only the default cache was separate for each store.

## Fix

Each mount has [its own records](../mount-records.md).

## Tests

`test_each_store_shows_its_own_revision`.
