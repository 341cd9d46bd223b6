# A parallel job's `input = file:...` had its worker's revision

## Found

A model found it while testing the schedulers.

## Symptom

Node 1 had one revision on standard input, and node 0's in the mount.

## Cause

The wrapper looked for `file:` in `TransferInput`, but not in `In`.

## Fix

It looks in both.

## Tests

`test_node_with_input_of_another_revision_does_not_start`
