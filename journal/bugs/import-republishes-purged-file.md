# `import-cvmfs` published a purged file again

## Found

A model found it.

## Symptom

The next import that read the file's catalog brought it back, with `--follow` by itself.

## Cause

A purge also removes the file from the import's record, so it looked new.

## Fix

If anything was ever purged, the import hashes each file that it downloads before the publisher gets its first byte. A file whose content is in the purge list fails
that attempt, and the next one omits every file with the same objects. `--allow purged-content` imports it.

A file that the previous source revision had, and that its import lacks, is hashed during the walk instead, which saves that attempt.

## Failed attempts

The first fix had only that second check, since hashing every new file first seemed to double all downloads. It missed a copy under a new path, and the file itself once the
server had collected the previous catalog. Hashing at the first read needs no second download, because the import's cache still holds the objects.

## Cost

After a purge, each new file is hashed twice, and a large one [passes through `$TMPDIR`](import-downloads-twice-after-purge.md). Each purged content under a new path repeats one
commit, of at most `--checkpoint-size`: 300 moved files took 21 s instead of 1.2 s.

## Tests

`test_purged_file_stays_omitted` and `test_purged_file_is_not_imported_under_a_new_path`.
