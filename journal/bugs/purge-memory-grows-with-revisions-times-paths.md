# A purge's memory grew with the revisions times the file's paths

## Found

A model found it.

## Symptom

With a file in 1,000 releases and 2,500 revisions, the origin's peak was 690 to 910 MiB for 4 MiB of objects.

## Cause

The result of each catalog held up to 1,000 paths.

## Fix

A result has one flag and one number. A separate walk collects the paths, and skips each catalog that cannot change the report.

## Tests

`ReportsTheFirstPathsOfAFileWithMoreThanTheLimit`, and the assertion on the size of a result beside it.
