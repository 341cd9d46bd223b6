# A removal broke a symlink that a concurrent publish had confirmed

## Found

A model, while testing the life cycle of stored data.

## Symptom

Both commands exited with 0, and a link of the new release dangled.

## Cause

The origin searched only the directories above the removed path.

## Fix

`ConcurrentLinks` checks every link that was committed since the command began, for any change that replaces an existing path. Most of the search runs before the commit lock.

## Cost

Such a commit reads the concurrent changes. Beyond five million entries, it is a conflict if it removes anything.

## Tests

`test_expire_conflicts_with_a_publish_that_needs_its_entry` and `test_replacement_conflicts_only_if_it_breaks_a_concurrent_link` in tests/test_outdated_decisions.py.
