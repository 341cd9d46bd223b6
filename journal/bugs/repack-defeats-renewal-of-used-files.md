# After a repack, the cache evicts a file in constant use

## Found

A model, with the script `repack_defeats_renewal_of_used_files`.

## Symptom

A library that the page cache served was evicted after a repack had moved it, and gave `EIO` offline.

## Cause

The renewal used the blocks of the inode's revision, which were never fetched. It also skipped a large file unless all its extent pages were cached.

## Fix

Unless that revision has the whole file cached, the renewal goes on to the revisions that the log keeps for moved files. It reads extent pages one by one.

## Tests

`test_files_that_the_page_cache_serves_outlast_files_that_are_read_once`, with a repack.
