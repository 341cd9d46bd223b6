# A longer `--tag-lifetime` was confirmed but ignored

## Found

A model, while testing the life cycle of stored data.

## Symptom

Without `--move-tag` the old lifetime stayed, and the next `gc` removed the tag.

## Cause

The origin took any lifetime for a repetition of the first command.

## Fix

A later expiry is applied, and an earlier one needs `--move-tag`. Comparing the lengths would still ignore the same `30d` on day 29.

## Tests

`test_lifetime_is_extended_but_not_shortened_without_move_tag` in tests/test_tag_lifetimes.py.
