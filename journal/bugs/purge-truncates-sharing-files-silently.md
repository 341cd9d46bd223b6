# `sharing_files` ended silently at 1,000 paths

## Found

A model found it.

## Symptom

1,000 files with the same licence header were listed, and the previous version of the purged file was not.

## Cause

The origin kept the first files that it met, and the report had no field for the omission.

## Fix

It keeps the paths of the files that share most, and reports `sharing_files_truncated`.

## Tests

`test_truncated_list_keeps_the_files_that_share_most_and_says_so`.
