# The example for nginx answers the sites' reports with 404

## Found

A model found it while testing the operator's tools.

## Symptom

A site behind it is absent from `zenith sites`, and its releases look unused.

## Cause

The example had no location for them.

## Fix

It passes them and `/status` to the replica.

## Tests

`test_nginx_passes_on_the_reports_of_sites_and_the_status` in tests/test_site_caches.py.
