# At the index's limit, the cache evicts used files

## Found

A model, with the script `index_limit_evicts_used_files`.

## Symptom

A mount with 80 MiB of memory and blocks of 4 KiB lost a file that was read every 0.2 s, with 582 MiB of 20 GiB in use.

## Cause

The index drops the oldest segments at its limit of entries, but all three kinds of renewal measured age only in bytes.

## Fix

An entry ages with the bytes and with the entries that follow it. The rounds for used files and for catalogs count both too.

## Tests

`KeepsUsedEntriesAtTheLimitOfTheEntryCount`.
