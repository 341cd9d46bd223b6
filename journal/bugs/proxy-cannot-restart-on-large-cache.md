# A proxy cannot restart on a large cache

## Found

A model, with the script `proxy_cannot_restart_on_large_cache`.

## Symptom

With more segments than its soft limit of descriptors, a proxy exited with "Too many open files".

## Cause

It opened the cache before its HTTP server raised that limit.

## Fix

It raises the limit first. [The hard limit](cache-segments-exhaust-descriptors.md) bounds the segments.

## Tests

`test_proxy_restarts_with_more_segments_than_its_soft_descriptor_limit`.
