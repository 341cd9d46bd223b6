# `cp` took an empty source for the whole tree

## Found

A model, while testing the life cycle of stored data.

## Symptom

`zenith cp URL "$UNSET" PATH` copied the whole repository.

## Cause

The source was not parsed like other path arguments.

## Fix

It is, so an empty one is refused.

## Tests

`test_empty_source_of_a_copy_is_refused` in tests/test_guards_of_all_commands.py.
