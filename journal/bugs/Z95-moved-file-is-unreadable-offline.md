# Z95: A moved file is unreadable offline

## Found

A model, in journal/revision-switch.md.

## Symptom

A cached file that a publish had moved to other blocks gave `EIO` in an outage 256 revisions later, which is five days of publishes.

## Cause

Only an earlier revision names the cached blocks, and the revision log kept the last 256, whether or not they had moved anything.

## Fix

The renewal of catalogs compares the old entries with the new ones anyway. If it finds a moved file with cached content, the log keeps the
old revision in a range of slots of its own.

That range has 256 slots too. While more than 192 are in use, the mount fetches the cached ranges of the oldest records' moved files from
their new blocks, so that replacing those records loses nothing. Fetching at every move would make each repack cost every worker a download.

## Failed attempts

None.

## Cost

Up to 256 more records of about 1.5 KB.

## Tests

`test_cached_file_is_readable_offline_256_revisions_after_a_repack`, `test_cached_file_is_readable_offline_after_hundreds_of_moves_of_other_files`.
