# `zenith sites --wait --tag` passes on a lagging replica's tag

## Found

A model found it while testing the operator's tools.

## Symptom

The command exits with 0 while the sites lack the release that has just moved the tag.

## Cause

It read the tag from the given replica, and the sites from the origin.

## Fix

It reads the tag only from a manifest that has reached the origin's revision of the first answer.

## Tests

`test_wait_reads_no_tag_from_a_replica_that_lags` in tests/test_site_reports.py.
