# `expire` removed an entry that was published again during the command

## Found

A model, while testing the life cycle of stored data.

## Symptom

Both commands exited with 0, and the newest nightly was gone.

## Cause

Conflicts compared only content, whereas an age depends on operations and mtimes.

## Fix

A removal also conflicts with an equal replacement of its path, and with a new mtime of it.

## Cost

After a concurrent commit, a removal reads the operations since its base.

## Tests

`test_expire_conflicts_with_a_publish_that_needs_its_entry` in tests/test_outdated_decisions.py.
