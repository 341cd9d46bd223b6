# A repeated publish put a purged secret back on every server

## Found

A model, while testing repeated commands.

## Symptom

The job that had published the secret ran again with its id. It was refused, but only after the upload.

## Cause

Nothing looked at the id before the commit.

## Fix

A publish whose id was applied before a purge uploads nothing.

## Tests

`test_repeated_publish_uploads_nothing_after_a_purge` in tests/test_purge_overlap.py.
