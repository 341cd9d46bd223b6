# After any purge, an emptied proxy did not fill from its siblings

## Found

A model found it.

## Symptom

The proxy held none of its sibling's packs, and had no pending copies.

## Cause

It applied the old inventory just after its first copies, which erased them, and did not read that part of the log again.

## Fix

Each applied inventory resets the cursors of the siblings' logs.

## Tests

`test_emptied_proxy_fills_from_its_sibling_after_an_earlier_purge`.
