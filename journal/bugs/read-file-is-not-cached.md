# A file that was just read is not cached

## Found

A model, with the script `read_file_is_not_cached`.

## Symptom

A mount without a Zenith proxy read a file after a compaction. A new mount gave `EIO` for it in an outage.

## Cause

The compaction had copied the block to another pack. The memory caches found it by its hash, so that pack was never fetched. The disk cache finds a
block of a whole pack only through that pack.

## Fix

A block from a whole pack serves only references to that pack: in the decoded blocks, in the memory window, and for a read that joins a transfer.
Indexing the blocks of whole packs was not tried, because a pack has no table of its blocks.

## Tests

`test_file_that_is_read_from_a_copy_of_a_block_in_memory_is_cached`.
