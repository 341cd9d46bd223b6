# An empty proxy table sent every roaming worker to the replicas

## Found

A model's run of the table in 38 forms in which tools save JSON.

## Symptom

After a failed export published an empty `/.zenith-sites/proxies.json`, each mount with `--proxy auto` dropped its stored table and went direct,
without a warning. The manual promises the last table while the new one is malformed.

## Cause

`FetchTable` returned the empty string both for an absent file and for an empty one.

## Fix

An empty file is an error.

## Tests

`test_an_empty_table_is_malformed_and_a_removed_one_selects_no_proxy`.
