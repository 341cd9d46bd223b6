# A returning mirror emptied the proxies' caches

## Found

A model found it.

## Symptom

When a mirror caught up with a purge, every proxy erased all releases that were published since.

## Cause

The proxy applied the purge's inventory again, which lacks every later object.

## Fix

An inventory is applied once, and afterwards only suspect objects are erased. See [the decision](../proxy-suspect-objects.md).

## Tests

`test_mirror_that_catches_up_costs_no_later_release`.
