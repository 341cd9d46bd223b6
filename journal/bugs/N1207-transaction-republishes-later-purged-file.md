# N1207: A transaction publishes a file that was purged from a later revision

## Found

A model, while reviewing earlier fixes, with a script of its own: `transaction_republishes_later_purged_file`.

## Symptom

Two builds installed the same token. One was published and its token purged while the other's transaction ran, which then published it
again.

## Cause

A transaction noticed only a purge that had changed its base revision, and a rebase searched only that revision.

## Fix

The catalogs that a purge retains include the revision index before it, which gives the purged content of every retained revision. Work with
a copy is a conflict, and its rebase removes the copy.

## Failed attempts

None.

## Cost

Only a transaction that overlaps a purge reads the replaced catalogs. Content is not recognised if all revisions that held it have expired
since.

## Tests

`test_copy_of_a_file_purged_from_a_later_revision_is_a_conflict` in `tests/test_transaction_merges.py`.
