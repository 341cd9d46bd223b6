# `tag`, `cp` and `rollback` could not be repeated after their source tag had moved

## Found

A model, while testing repeated commands.

## Symptom

The repetition exited with 1 and "already names another change", although the change was applied.

## Cause

It resolved the tag at the head.

## Fix

It takes the number from the recorded operation. The hash of its arguments makes the origin refuse another tag's name.

## Tests

`test_command_can_be_repeated_after_its_tag_has_moved` in tests/test_publish_ids.py.
