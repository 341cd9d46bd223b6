# A job's direct I/O made the cache evict files in constant use

## Found

A model found it while testing the worker's cache.

## Symptom

After a job had turned the cache over with `O_DIRECT`, a library that was read all the time gave `EIO` in an outage.

## Cause

The renewal of used files pauses during `zenith prefetch`, and took any larger amount of direct I/O for that.

## Fix

`zenith prefetch` marks its reads with `O_APPEND`, and the threshold is gone. The test that imitates those reads now passes that flag too.

## Tests

`test_files_that_the_page_cache_serves_outlast_files_that_are_read_once[direct]`
