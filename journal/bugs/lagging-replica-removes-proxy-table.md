# A lagging replica replaced the stored table of proxies

## Found

A model found it while testing `--proxy auto`.

## Symptom

A mount that restarted while only a replica of an older revision answered lost its proxies and its stored table.

## Cause

`FetchTable` took any signed manifest for the newest.

## Fix

It starts from the newest recorded manifest of the mounts that share the table. If no source has that revision, the stored table applies.

## Tests

`test_lagging_replica_does_not_replace_the_table_of_a_newer_revision`
