# A purge breaks its release until the mount adopts it

## Found

A model, with the script `purge_breaks_release_behind_squid`.

## Symptom

Behind Squid, the other files in a catalog with a purged attribute gave `EIO` for up to a manifest lifetime.

## Cause

The refresh that finds the redacted copy ran only for `kNotFound`, which `LoadContext` turns into `kUnavailable`.

## Fix

The refresh follows any load of the catalog that the sources have denied, as it does for packs. The blocking reader, which serves no request of a program,
still uses only the copies that are in memory.

## Tests

`test_mount_behind_squid_reads_a_catalog_before_it_has_adopted_its_purge`.
