# N710: Many empty directories replace a release without --force

## Found

A model, while reviewing the fix of Z72, with a script of its own.

## Symptom

A source with over 10,000 directories and no file replaced a release.

## Cause

The fix of Z72 made `HasFiles` give up at that count for every caller.

## Fix

Only the targets of links keep that bound, since the origin follows them under its commit lock. The publisher's guard searches ten million.

## Failed attempts

None.

## Cost

None.

## Tests

`test_many_empty_directories_do_not_replace_files` in `tests/test_publish_guards.py`.
