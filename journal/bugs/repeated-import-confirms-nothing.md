# A repeated import exited with 0 for a revision that no replica had

## Found

A model, while testing imports and images.

## Symptom

After exit code 3 and any later commit, the import printed "is imported already" and exited with 0.

## Cause

It waited by repeating its last commit, which it could do only for the head. A first fix committed a tag without an effect instead.

## Fix

`ConfirmAndPrintUnchanged` waits for the confirmation. See [the decision](../command-state.md). Both ways of repeating a commit are deleted.

## Cost

Up to one poll of the replicas (1 s) for a command with nothing to change.

## Tests

`test_command_without_replicas_never_exits_with_0` in tests/test_confirmed_results.py.
