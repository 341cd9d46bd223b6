# A proxy without `--trust` stored a purge that anybody had signed

## Found

A model, among the documented limits. It was reproduced on the real programs before the fix.

## Symptom

A manifest with a genuine key list, a stranger's signature and purge revision 1,000,000 ended up in `purge-revisions`. No genuine upstream reaches that number, so none counts as purged again.

## Cause

Without a root key, the proxy verified nothing, although it identifies a repository by its first key list.

## Fix

It verifies the manifest under the root key of that first list. So a purge counts only for the repository whose keys have signed it.

Open: the cache does not record an object's repository, so a genuine purge of one allowed repository evicts the objects of others. That costs only fetches.

## Tests

`test_proxy_without_a_trust_key_ignores_a_purge_that_no_signing_key_has_signed` in tests/test_purge_at_proxies.py.

## Cost

Such a proxy fetches the repository's key lists once.
