# A repeated publish failed after `upgrade-format`

## Found

A model, while testing repeated commands.

## Symptom

With an unchanged source that had a hard link, it exited with 1 and "has other content".

## Cause

The repetition had links and attributes, which the applied revision of format 1 could not keep.

## Fix

The comparison ignores added links and attributes if an upgrade follows the applied revision.

## Tests

`test_publish_can_be_repeated_after_a_format_upgrade` in tests/test_publish_ids.py.
