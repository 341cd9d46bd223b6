# A purge with a report of over 8 MiB was committed with exit code 1

## Found

A model, while testing servers at their limits.

## Symptom

The command said that the origin may need an upgrade.

## Cause

The decoder limited the report, and the encoder did not.

## Fix

Only the limit of an HTTP response (64 MiB) remains. Beyond it, the command says that the purge may be committed.

## Tests

`test_purge_with_a_report_of_many_megabytes_succeeds` in tests/test_purge_overlap.py.
