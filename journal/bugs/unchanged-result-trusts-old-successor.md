# A successor of 0.5.0 confirmed a result of the replaced origin

## Found

A model, while testing the fix of unconfirmed results, before its release.

## Symptom

`rm --allow missing-path` exited with 0, and all replicas still had the path.

## Cause

The successor refused the new request before it looked up the session, so the command took its status for that of the first origin.

## Fix

After reading the status, the command sends an empty query, which shows whether its session still exists.

## Tests

`test_released_successor_does_not_confirm_an_outdated_result` in tests/test_outdated_decisions.py.
