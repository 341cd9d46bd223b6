# A current site is shown as behind, without workers

## Found

A model found it while testing upgrades.

## Symptom

A replica has missed a key change, and a proxy starts. Its reports alternate between the two revisions.

## Cause

Upstreams were one repository only once they had had the same key list.

## Fix

Before it reports, the proxy follows the chain of key lists of same-named repositories, and merges those that share one.

## Tests

`test_replica_that_has_missed_a_key_change_causes_no_second_report` in tests/test_site_reports.py.
