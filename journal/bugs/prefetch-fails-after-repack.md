# `zenith prefetch` fails after a repack

## Found

A model, with the script `prefetch_fails_after_repack`.

## Symptom

On a worker that had used a release, every prefetch after its repack reported missing parts.

## Cause

A read prefers whichever layout of a file is cached, but the new check of presence demands the blocks of the prefetched revision. A READ names no revision.

## Fix

The command names its revision to the daemon before it reads, and that process's warming reads use it. Storing every known layout was rejected, because it can
double what must fit. With one revision per user, simultaneous prefetches of different layouts overwrote each other's, and the longer one failed. That remains
for callers that `/proc` does not show.

Naming it through an early `store_metadata` failed: that command waits for a hung cache disk.

## Tests

`test_prefetch_stores_the_blocks_of_its_revision_after_a_repack`, `test_prefetch_does_not_select_the_revision_of_another_process`.
