# Without free inodes, neither `rm` nor the first `gc` worked

## Found

A model found it.

## Symptom

Both failed with "No space left on device".

## Cause

Uploads left a reserve of bytes only, and `gc` had to create its lock file. The new test showed that commits without an upload, such as `cp`, used up any reserve.

## Fix

Uploads also leave 2% of the inodes, from 128 to 16,384. A commit that adds to the tree leaves half of both reserves. The start creates the lock file.

## Tests

`test_publishes_leave_inodes_for_rm_and_gc`, `test_first_gc_starts_without_a_free_inode`.
