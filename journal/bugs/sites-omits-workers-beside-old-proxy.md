# Beside a proxy that takes no reports, workers vanish from `zenith sites`

## Found

A model found it while testing upgrades.

## Symptom

One of two proxies runs 0.4.0 or lacks `--site`. The workers that prefer it are not counted.

## Cause

Only the original of a report counts, and it went to the preferred proxy.

## Fix

It goes to the first proxy that has sent `Zenith-Report-Ms`.

## Tests

`test_workers_report_to_the_proxy_that_takes_reports` in tests/test_site_reports.py.
