# `expire --sort-by name` misordered numbers with leading zeros

## Found

A model, while testing the life cycle of stored data.

## Symptom

It kept `build-8` and `build-9`, and removed `build-010` and `build-011`.

## Cause

`strverscmp` reads digits after a leading zero as a fraction.

## Fix

Numbers are compared by value, at any length. Names that differ only in leading zeros are refused if the limit falls between them.

## Tests

`test_numbers_in_names_are_compared_by_value` in tests/test_expire.py.
