# A restarting mirror left a purged pack in a proxy

## Found

A model found it.

## Symptom

Every server reported the purge, and the proxy kept a collected pack that it had fetched afterwards from a mirror without a manifest.

## Cause

The proxy recorded an upstream as lagging only from a successful manifest poll, but fetched objects from any.

## Fix

Every download passes one check: unless its upstream is known to have purged since before the download began, the object is recorded as suspect. See [the
decision](../proxy-suspect-objects.md).

## Tests

`test_purge_is_not_reported_while_no_upstream_can_deny_a_pack`, `test_pack_from_a_lagging_mirror_is_erased_while_that_still_lags` and
`test_restarted_proxy_knows_that_a_mirror_lags`. They replace `test_proxy_erases_a_pack_that_it_fetched_from_a_lagging_replica`, which demanded that the proxy
keep the pack until the replica had purged.
