# `zenith sites` and `zenith usage` ask only the first URL of a list

## Found

A model found it while testing the operator's tools.

## Symptom

They fail if that server is down.

## Cause

The list was not split at its commas.

## Fix

It is split.

## Tests

`test_sites_asks_each_url_of_a_list` in tests/test_site_reports.py.
