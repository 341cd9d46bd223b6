# `--if-changed` exited with 0 for an image that no replica had

## Found

A model, while testing imports and images.

## Symptom

After the origin lost its disk, the old image was back.

## Cause

`PrintUnchangedResult` returned 0 for the origin's head, confirmed or not.

## Fix

`ConfirmAndPrintUnchanged` waits for the confirmation. See [the decision](../command-state.md).

## Cost

Up to one poll of the replicas (1 s) for a command with nothing to change.

## Tests

`test_command_without_replicas_never_exits_with_0` in tests/test_confirmed_results.py.
