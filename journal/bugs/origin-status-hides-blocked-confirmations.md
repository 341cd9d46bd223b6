# `zenith status` says `OK` for an origin that can confirm nothing

## Found

A model found it while testing the operator's tools.

## Symptom

Two of three replicas lack their key or are full. Every publish exits with 3, and no server has a problem or warning.

## Cause

Nothing summed up the replicas' states, and the table omitted warnings.

## Fix

The origin warns while too few replicas can confirm, and names the obstacle of each. It also warns of its own full disk, and of an absent signing key. A replica warns while it cannot sync. The table shows warnings. `/health` still passes,
since the server serves its manifest.

## Tests

`test_status_names_the_replicas_that_keep_the_origin_from_confirming` in tests/test_recovery_evidence.py.
