# Another repository's purge counted as this one

## Found

A model found it.

## Symptom

`zenith purge --server PROXY` exited with 0 while the proxy had the secret, because it had purged another repository of the same name.

## Cause

The command compared only the name, and accepted any higher revision number.

## Fix

It compares the hash of the purge list: a server's is in its manifest, and a proxy's status has `purge_list`. A later purge counts only if the origin's manifest
names it. A proxy up to 0.5.0 names no list, and must report the exact revision.

## Tests

`test_purge_of_another_repository_with_the_same_name_is_not_reported`.
