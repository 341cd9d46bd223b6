# N1204: A transaction is merged despite a reinstallation

## Found

A model, while reviewing earlier fixes, with a script of its own: `transaction_merges_despite_reinstallation`.

## Symptom

After `rm -r PREFIX/*; tar -xf build2.tar`, a concurrent transaction's plugin of build 1 was merged if `LICENSE` was the same in both
builds.

## Cause

The fix of N708 needs all bytes to be replaced. A file with the same content and mtime counted as kept.

## Fix

Partly fixed. Unchanged files and hidden directories at the top of the installation no longer count. Still open: if the subdirectories stay,
as after `find -type f -delete; cp -a`, an identical file in one of them hides the reinstallation. That revision has the same files as one
that edits only those that differ.

## Failed attempts

None.

## Cost

Rewriting all files in the subdirectories of an installation is a conflict, even if a file at its top stays.

## Tests

`test_unchanged_top_entry_does_not_hide_a_reinstallation` in `tests/test_transaction_merges.py`.
