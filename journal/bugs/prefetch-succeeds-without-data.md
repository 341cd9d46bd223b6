# `zenith prefetch` succeeds although the proxy lacks the data

## Found

A model found it while testing a site's limits.

## Symptom

The proxy's disk hangs, and it drops most of 400 MB. Or the only proxy is down, and the requests go directly to a replica.

## Cause

Dropped writes were not counted, and any route counted as the proxy.

## Fix

The presence check of [prefetch-evicts-own-files.md](prefetch-evicts-own-files.md), for which a proxy first writes what it holds only in memory. Without a mount to warm, the command uses only
the primary proxies. With one, it warns, since a roaming worker must still be able to fill its own cache.

## Tests

`test_push_to_a_full_disk_fails_and_is_repeated` and `test_prefetch_names_a_site_without_a_working_proxy` in tests/test_prefetch_presence.py.
