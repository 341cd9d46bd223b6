# An export did not resume after a purge if a replica was down

## Found

A model, while testing the operator's tools.

## Symptom

It failed with the stopped replica's "Connection refused".

## Cause

It looked for a newer manifest only after a 404, which the other replica's error replaced.

## Fix

It looks after any failed download.

## Cost

An export that loses all its sources fails one `--timeout` later.

## Tests

`test_export_continues_after_a_purge_has_deleted_its_pack` in tests/test_export_files.py.
