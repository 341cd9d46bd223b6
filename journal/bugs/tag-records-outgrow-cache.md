# The cache keeps a record of every tag name

## Found

A model, with the script `tag_records_outgrow_cache`.

## Symptom

After jobs on 600 deleted tags, `tags/` had 21 MiB in a cache of 2 MiB.

## Cause

Nothing removed the record with which a tag resolves offline.

## Fix

A mount keeps one record per 4 MiB of `--cache-size`, from 64 to 1,024. At that number it removes the oldest quarter, but never the record of a
followed tag or of a prefetch. Removing only deleted tags would not bound a repository with a tag for each publish.

A job skips the write of a record that the mount has saved recently. That set must be smaller than what a pruning keeps: with 256 elements, a small
cache lost the record of its most used tag.

## Tests

`test_records_of_the_least_recently_used_tags_are_removed`, `test_record_of_a_tag_in_use_outlasts_those_of_tags_that_are_used_once`.
