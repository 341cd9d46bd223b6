# A hung cache disk stops the site's reports

## Found

A model, with `hung_cache_disk_silences_site`.

## Symptom

The site was `silent` although its proxy and workers adopted revisions.

## Cause

The reporting thread wrote the record of uses. The trace followers wrote theirs too, under a lock that pushes and trace reports need.

## Fix

Both use a `BackgroundWriter`.

## Tests

`test_proxy_with_a_hung_disk_reports_its_site`.

## Cost

Two threads.
