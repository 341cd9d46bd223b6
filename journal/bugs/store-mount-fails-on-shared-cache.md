# A store does not mount on a network mount's cache

## Found

A model, testing the client, with `store_mount_fails_on_shared_cache`.

## Symptom

The mount failed with "outside the export".

## Cause

It started on the other mount's newer manifest.

## Fix

Each mount has [its own records](../mount-records.md). A store's mount never takes those of an earlier version from a `--cache`.

## Tests

`test_each_store_shows_its_own_revision`.
