# A lost old key list blocked every key change

## Found

A model found it. No release has it.

## Symptom

An origin without replicas had a corrupt file of its first key list. Publishes worked, but `key revoke` failed for good.

## Cause

The check that former root keys stay in reach read the whole chain, and returned any error.

## Fix

It ends at an absent or corrupt list, since the keys behind that are out of reach already.

## Tests

`OriginAcceptsAKeyListAfterItHasLostAnOldOne`.
