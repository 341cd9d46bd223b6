# N1007: A purge misses a small chunk of a large, expired file

## Found

A model found it in a review, with `purge_misses_small_chunk_of_large_file`.

## Symptom

A file above 1 MiB was published with `--block-size=4K`, and expired. `purge --content` exited with 0, and the origin kept its only new chunk.

## Cause

Above 1 MiB, the scan looks for aligned windows of 4 KiB, and a chunk of 2 to 8 KiB may contain none.

## Fix

None. The bug is open.

## Failed attempts

None was tried.

## Cost

None.

## Tests

The script shows it.
