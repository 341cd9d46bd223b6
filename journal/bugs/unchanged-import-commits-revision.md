# An import without `--tags` committed a revision in every run

## Found

A model, while testing imports.

## Symptom

Once another commit had followed the import, each run with nothing to do made an empty revision.

## Cause

It confirmed the import by a commit, and remembered the id of that commit only with `--tags`.

## Fix

It asks the origin for the confirmation, and commits nothing.

## Tests

`test_repeated_import_waits_for_a_confirmation_behind_later_revisions` in tests/test_import_cvmfs.py.
