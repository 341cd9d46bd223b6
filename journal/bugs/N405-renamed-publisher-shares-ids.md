# N405: A renamed publisher shares its publish IDs with the next holder of its name

## Found

A model, in a review of [Z13](Z13-renamed-publisher.md)'s fix.

## Symptom

After another key takes the former name of a publisher, a publish ID of one key can match a revision of the other.

## Cause

A revision records its publisher's name, not its key, and the fix of Z13 matches all former names of a key.

## Fix

None. The bug is open.

## Failed attempts

None was built.

## Cost

None.

## Tests

None.
