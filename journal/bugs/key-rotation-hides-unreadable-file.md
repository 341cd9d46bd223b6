# A rotation to an unreadable key file did not name that cause

## Found

A model found it.

## Symptom

"None of the origin's --key files holds a signing key", although one did.

## Cause

`SelectKey` dropped the read error.

## Fix

The refusal includes it, and the manual names the file's owner.

## Tests

`RefusalNamesTheFileThatCannotBeRead`.
