# Z22: A link and the removal of its target are both confirmed

## Found

A model, while testing publishers.

## Symptom

A link in a transaction or overlay dangled after a concurrent `rm`.

## Cause

The origin checked only a link at the written path itself, and links above it.

## Fix

If the head is not the base, the origin resolves every link that the change adds or retargets. One that leads nowhere, but did in the tree
that the publisher reviewed, is a conflict. For a merge or overlay, it also searches beside the removed entries below the written path.

The search covers every entry that the change writes, including what a copy or rollback changes in an existing directory.

## Failed attempts

The first search stopped after 100,000 entries, and then reported no conflict. A prototype deleted that budget. But a few dozen copies make a
tree of a billion entries, whose next copy would be searched under the commit lock.

## Cost

More work under the commit lock after a concurrent commit. A copy or rollback that changes over five million entries is then a conflict, and
must be repeated.

## Tests

`test_link_in_an_overlay_conflicts_with_the_removal_of_its_target` in `tests/test_link_guard.py`, and
`test_new_link_conflicts_with_the_removal_of_its_target` in `tests/test_transaction_merges.py`. For the bound, `test_link_behind_many_new_entries_conflicts_with_the_removal_of_its_target`
in the former, and `src/publish/review/link_guard_test.cc`.
