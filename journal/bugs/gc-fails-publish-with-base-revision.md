# A `gc` failed a long publish with `--base-revision`

## Found

A model, while testing the life cycle of stored data.

## Symptom

The publish ended with status 404 after its whole upload.

## Cause

It opened the revision index of its first manifest only after the upload.

## Fix

It resolves the base before the upload. A lease on the index would keep every expired revision for an hour after a killed publisher.

## Tests

`test_publish_with_a_base_revision_outlasts_a_collection` in tests/test_outdated_decisions.py.
