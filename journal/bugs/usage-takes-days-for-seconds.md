# `usage --unused 180` meant 180 seconds

## Found

A model, while testing `expire --older-than`.

## Symptom

Releases in daily use were listed as candidates for removal.

## Cause

The option took a bare number as seconds. So did `replica --gc-grace` and `origin --trace-lifetime`.

## Fix

They need a unit, like every other duration on which a deletion rests.

## Tests

The usage errors in tests/test_command_line.py.
