# A replica confirmed a new name for a pack that had decayed on its disk

## Found

A model, among the documented limits. It was reproduced on the real programs before the fix.

## Symptom

`tag`, `cp`, `rollback` and an identical publish were confirmed while the only replica's copy of the pack was corrupt.

## Cause

A replica's commit stops at the catalogs that it already has. Only the origin, which sees the change set, hashed what a change names anew.

## Fix

The revision index records each revision's operations, so a confirming replica runs the origin's search on those before it adopts a manifest. It repairs what it finds first.

The search ends after 2 s, and skips packs that the process has hashed within a day. An overlay is searched only where it differs. No search can exclude decay
altogether, since a pack can decay right after it.

## Tests

`test_server_repairs_a_decayed_pack_before_it_gives_it_a_new_name` in tests/test_damaged_content.py.

## Cost

A change that names much stored content is confirmed up to 2 s later, and so are those that follow it meanwhile. Mirrors do not search.
