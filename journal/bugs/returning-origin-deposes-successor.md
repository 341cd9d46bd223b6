# A returning origin took over from its healthy successor

## Found

A model found it.

## Symptom

With `--takeover-timeout 5s`, a partition that ended one direction at a time caused a second takeover.

## Cause

A replica took the upstream that had last answered as an origin for the origin. The former one answered once during the successor's long poll, and then failed.

## Fix

The origin counts as unreachable only if no upstream still answers as one.

## Tests

`FormerOriginThatFailsDoesNotHideItsSuccessor`.
