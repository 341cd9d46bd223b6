# `cp` of a cached file fails in an outage

## Found

A model, with the script `copy_of_cached_file_fails_offline`.

## Symptom

After a repack, `cat` read a cached file of 24 MiB offline, but `cp` failed in `lseek`.

## Cause

Only a READ told `UseFileEntry` what it needs. For LSEEK, the newest revision counted as cached although its extent pages were not.

## Fix

Each request passes its own check of the cache. That of LSEEK runs the search on cached extent pages.

## Tests

The `seek` reads of tests/history/test_offline_reads.py.
