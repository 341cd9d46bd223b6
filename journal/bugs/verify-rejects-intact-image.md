# `export --verify` rejected an image with a time before 1970

## Found

A model, while testing the operator's tools.

## Symptom

An intact image was reported as changed.

## Cause

An image stores the nearest time from 1970 to 2106, and the comparison demanded the catalog's.

## Fix

The verification accepts both. `--link-dest` still needs the catalog's.

## Tests

`test_verification_accepts_a_time_before_1970` in tests/test_export_files.py.
