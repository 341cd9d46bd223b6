# Z94: The inode table can outgrow a memory limit

## Found

A model, in journal/memory-budget.md and journal/assumption-review.md. It was not reproduced again.

## Symptom

A mount with millions of inodes exceeds its memory limit. A `fusermount3` mount may deadlock in memory reclaim.

## Cause

A `fusermount3` mount lacks the privilege to make the kernel drop inodes before Linux 6.18.

## Fix

None. The bug is open.

## Failed attempts

None was built.

## Cost

None.

## Tests

None.
