# A former origin fired `ZenithTimestampStale`

## Found

A model found it.

## Symptom

The alert fired for a healthy standby.

## Cause

Its gauge keeps the last timestamp that it signed.

## Fix

The rule excepts a standby that could take over.

## Tests

tests/alerts_test.yml.
