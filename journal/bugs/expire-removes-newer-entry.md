# `zenith expire` removed a newer entry and kept an older one

## Found

Models found four variants in three reviews, all before a release had the command.

## Symptom

`expire --keep-last N` exited with 0, and kept an old nightly instead of a newer one.

| Variant | History |
|---|---|
| 1 | A rollback undid an expiry, which made the restored, oldest entry the newest. |
| 2 | `gc` expired the revisions that published two entries, and a hotfix had given the older one the later mtime. |
| 3 | `gc` expired the revision from which a rollback had restored an entry. |
| 4 | A tag retained an early revision, and `gc` expired a later hotfix of an old entry. |

## Cause

In each, the command guessed an age that the retained records do not give. In variant 4, any difference between two retained revisions with
a gap between them counted as a replacement.

## Fix

A restored entry takes its age from the restored revision (1). Names and mtimes order the entries of one revision only if no expired revision
precedes it (2). An entry has an interval of revisions, which a change with unknown operations widens (4). The command refuses unless every
removed entry's interval lies before every kept one's, and if a rollback's source has expired (3).

## Failed attempts

The first three fixes each closed one history, and kept the single revision number that hid the fourth.

## Cost

More refusals if `gc` keeps fewer days than `expire`. They name `--sort-by name` and `mtime`. An entry that an expired revision replaced by one with
the same content and mtime kept its earlier age, until [the search stopped at expired revisions](../expiry-ages.md).

## Tests

In `tests/test_expire.py`: `test_restored_entry_keeps_its_age`, `test_publish_time_that_gc_has_expired_is_not_guessed`,
`test_rollback_from_an_expired_revision_gives_no_age` and `test_hotfix_in_an_expired_revision_does_not_make_an_entry_newer`.
