# `expire` took a `chmod` for a replacement

## Found

A model, while testing the life cycle of stored data.

## Symptom

After the two oldest of four images were made read-only, `expire --keep-last 2` removed the two newest.

## Cause

The comparison of two revisions counted modes, attributes and hard links as content.

## Fix

Unless an operation replaces that very path, only other names, types, content hashes or symlink targets renew an entry. That also covers a new publish of the parent.

A tester then showed that such a publish took a hotfix for a replacement, and missed an identical new build. An entry is now new if all its files are, old if none is, and
otherwise of uncertain age. New mtimes first counted as new files if the revision kept those of a sibling. The next tester made that remove the newest entries, with one empty sibling in a fresh copy.
They now only make the age uncertain, and not even that if every sibling has new ones.

## Tests

`test_change_of_metadata_does_not_renew_an_entry` and `test_publish_of_the_parent_renews_an_entry_only_if_all_its_files_are_new` in tests/test_expire.py.
