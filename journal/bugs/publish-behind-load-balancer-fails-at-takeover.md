# Behind a load balancer, a publish did not start over after a takeover

## Found

A model, while testing servers at their limits.

## Symptom

It failed with "began at revision 2, which the origin no longer has".

## Cause

The client inferred a takeover from a changed URL.

## Fix

It compares the signed manifests of its sessions.

## Tests

`test_command_with_one_url_starts_over_without_its_lost_base` in tests/test_outdated_decisions.py.
