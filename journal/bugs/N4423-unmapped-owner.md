# N4423: A mount in a user namespace shows another owner

## Found

A model, while comparing the manual's limits with the promise of integrity.

## Symptom

`stat` shows the mount's user for an entry whose published owner the mount's user namespace does not map.

## Cause

The kernel interprets the IDs of a FUSE reply in the mount's user namespace. An ID without a mapping there has no value that `stat` could
return.

## Fix

None is possible in a user namespace:
every reply shows either a mapped ID or the overflow ID, and neither is the published one. The README lists it under
Limits.

A mount through `fusermount3` also showed its user as every owner, although it is in no user namespace. It now shows the published owners,
so private modes apply to its user, as on root's mount. That includes the base of a transaction.

## Failed attempts

None.

## Cost

None.

## Tests

`test_ordinary_user_mounts_through_fusermount` and `test_transaction_on_a_mount_through_fusermount_keeps_owners`. No implementation can pass
one for a user namespace.
