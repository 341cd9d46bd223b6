# After a replica dies just after a purge, an emptied proxy takes nothing from its siblings

## Found

A model, by reading the code.

## Symptom

The emptied proxy stayed empty until an operator deleted a file in its siblings' caches.

## Cause

A proxy's purge state included the upstreams that lagged, and an emptied proxy could never learn of the dead one.

## Fix

Since each object from an upstream that has not purged is checked by itself, the state is only the applied inventory.

## Tests

`test_emptied_proxy_copies_from_its_sibling_after_a_lagging_mirror_has_died`.

## Cost

None.
