# A mounted store goes back after `gc`

## Found

A model, testing the connectors and a recorded history, with `store_mount_goes_backwards`.

## Symptom

After the origin had expired a store's highest revision, the routine export of a tag dropped it, and new mounts showed the tag's older revision.

## Cause

The export drew a new store ID, which named a new default cache, and a store's mount had no second record.

## Fix

The export adds the oldest retained revision above the expired one. [The first fix](export-takes-store-mounts-back.md) refused instead, which stopped
every later export of the tag. A store's mount now has the second record too, unless it is a pilot's, and refuses to start if the store's highest
revision is below the one that it has shown.

## Tests

`test_export_never_takes_the_mounts_back` and `test_mount_of_a_store_that_went_back_is_refused`.

## Cost

Such an export fetches a revision that its command did not name, and warns of it.
