# An import undid tag moves that were confirmed while it ran

## Found

A model, while testing imports and images.

## Symptom

One tag was moved away and another deleted, with exit code 0.

## Cause

The plan was made once, but each commit had a new start revision.

## Fix

Each commit first checks its tags against the plan's revision. One start revision for the whole pass would make the import conflict with itself.

## Tests

`test_import_does_not_undo_a_concurrent_tag_move` in tests/test_outdated_decisions.py.
