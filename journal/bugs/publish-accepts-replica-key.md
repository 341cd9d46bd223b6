# A publish accepted `replica.key`

## Found

A model, while testing the operator's tools.

## Symptom

A directory with `replica.key` was published with `--world-readable`, and every server served the key.

## Cause

The search for private keys knew only those of the key list, which lacks the replica key.

## Fix

Every text that parses as a private key of Zenith is refused. An origin that names its replica keys would have missed former ones, those of other
repositories, and everything at an origin of 0.5.0.

## Cost

A throwaway key, as in a test fixture, must be excluded or compressed too.

## Tests

`test_private_key_is_refused_under_any_name` in tests/test_publish.py. `RefusesAnUnlistedPrivateKeyButNotItsLabel` in
src/publish/publisher_test.cc replaces `AcceptsThePrivateKeyOfAnotherRepository`, whose key cannot be told from a replica key.
