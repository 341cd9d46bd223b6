# A mount gave `EIO` for what had been exported since its last poll

## Found

A model, while testing the connectors.

## Symptom

A Slurm job's second node read the revision of the first, and got `EIO` at once.

## Cause

An export can add a revision or a path under the same manifest. The mount took the index that it had loaded, up to 10 s old, for final.

## Fix

Before it reports that an object or an extent is outside the export, a mount checks the index again. Misses share a budget of ten checks per second,
so the index is at most 0.1 s old when that is exhausted.

## Other options

The limiter of manifest requests would delay each read outside the export by 1.2 s.

## Tests

`test_mount_reads_a_revision_that_was_exported_since_its_last_poll` in tests/test_export_store.py.
