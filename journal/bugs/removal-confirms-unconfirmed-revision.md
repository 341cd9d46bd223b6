# `rm`, `expire` and `upgrade-format` reported an unconfirmed head

## Found

A model, while testing the life cycle of stored data.

## Symptom

With the replicas cut off, a second run exited with 0 and named a revision that no replica had.

## Cause

`PrintUnchangedResult` returned 0 for the origin's head, confirmed or not.

## Fix

`ConfirmAndPrintUnchanged` waits for the confirmation. See [the decision](../command-state.md).

## Cost

Up to one poll of the replicas (1 s) for a command with nothing to change.

## Tests

`test_command_without_replicas_never_exits_with_0` in tests/test_confirmed_results.py.
