# Peers refuse the key list and the root catalog

## Found

By asking why [peers cost time at an idle proxy](../saturated-links.md#idle-proxies).

## Symptom

A new mount took 0.2 s longer when another had started in the last seconds.

## Cause

Peers list all their downloads, but could not send two of them. The key list is in no cache, and in a repository with a purge the root catalog counted as a download
from before that purge. The tracker meanwhile denied the block, because another worker had its lease.

## Fix

The adopted root catalog is served. A read that its holders have refused needs no grant unless the proxies are saturated.

## Tests

`test_peers_can_read_the_root_catalog_of_a_repository_with_a_purge` and `RefusedReadTest`.
