# `--if-changed` exited with 0 for an image that a takeover then lost

## Found

A model, while testing replication and takeovers.

## Symptom

A publish that exited with 3 was repeated with its publish id. It printed "nothing to change", and no later revision had the image.

## Cause

`PrintUnchangedResult` returned 0 for the origin's head, confirmed or not.

## Fix

`ConfirmAndPrintUnchanged` waits for the confirmation. See [the decision](../command-state.md).

## Cost

Up to one poll of the replicas (1 s) for a command with nothing to change.

## Tests

`test_command_without_replicas_never_exits_with_0` in tests/test_confirmed_results.py.
