# A transaction lacked the guard for pipes

## Found

A model, while testing ingestion.

## Symptom

`transaction --add data=<(tar ...)` with a failing `tar` removed a directory, with exit code 0.

## Cause

Only the command `publish` recorded which sources are pipes.

## Fix

`RunPublish`, which both commands call, records them.

## Tests

`test_every_command_with_sources_has_the_pipe_guard` in tests/test_guards_of_all_commands.py.
