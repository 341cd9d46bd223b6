# A repeated `rm --allow missing-path` exited with 0 for a lost revision

## Found

A model, while testing replication and takeovers.

## Symptom

The first run exited with 3, and the second with 0. After the origin lost its disk, the path was back.

## Cause

`PrintUnchangedResult` returned 0 for the origin's head, confirmed or not.

## Fix

`ConfirmAndPrintUnchanged` waits for the confirmation. See [the decision](../command-state.md).

## Cost

Up to one poll of the replicas (1 s) for a command with nothing to change.

## Tests

`test_command_without_replicas_never_exits_with_0` in tests/test_confirmed_results.py.
