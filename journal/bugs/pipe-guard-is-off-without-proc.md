# The guard for pipes was off without `/proc`

## Found

A model, while testing ingestion.

## Symptom

In a chroot, a failing `tar` in a pipe removed a directory, with exit code 0.

## Cause

The check looked up `/dev/stdin`, and took an error for a regular file.

## Fix

It examines descriptor 0, and a source that it cannot examine counts as a pipe.

## Tests

`test_pipe_guard_needs_no_path_of_standard_input` in tests/test_guards_of_all_commands.py.
