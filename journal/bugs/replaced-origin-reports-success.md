# `profile delete`, and `purge` without a path, exited with 0 at an origin without a quorum

## Found

A model, among the documented limits. It was reproduced on the real programs before the fix.

## Symptom

An origin that reached no replica reported that nothing was ever purged, or that it had deleted traces. Its successor may have both.

## Cause

Neither command commits a revision, so neither waited for a confirmation.

## Fix

Both ask the origin to confirm its revision, as every command with nothing to change does, and otherwise exit with code 3. `purge` needs that only if its origin knows no purge: otherwise it asks every replica.
A first version always asked, and failed after the restore of the only replica.

## Tests

tests/test_replaced_origin.py.

## Cost

One round trip to the replicas. Both commands exit with code 3 while too few replicas answer.
