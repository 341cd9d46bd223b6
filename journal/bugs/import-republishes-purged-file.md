# `import-cvmfs` published a purged file again

## Found

A model found it.

## Symptom

The next import that read the file's catalog brought it back, with `--follow` by itself.

## Cause

A purge also removes the file from the import's record, so it looked new.

## Fix

If the previous source revision had the file and its import lacks it, the import hashes it and omits it if the purge list has that content. `--allow
purged-content` imports it. Hashing every new file first was rejected, because it doubles all downloads. So a copy under a new path is imported, as a publish
would publish it, and so is the file if the server has collected the previous catalog.

## Tests

`test_purged_file_stays_omitted`.
