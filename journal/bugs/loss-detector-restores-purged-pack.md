# The origin fetched a purged pack again

## Found

A model found it.

## Symptom

Every server reported the purge, and the origin served the pack.

## Cause

A replica whose sync had failed kept reporting the pack as missing, and the loss detector stored any reported hash from a replica that had not swept yet. Each
writer of objects had its own check of the purge, or none.

## Fix

Repairs and copies store through `Repository::StoreFetchedObject`. Under a sweep blocker, it refuses a pack that the list names, any pack while the list is
unreadable, and one whose download a purge has overlapped. The last rule also covers collected packs, which a slow copy used to bring back. The loss detector
stores only objects with a corruption mark, and merely asks for the others. An upload counts as listed while the list is unreadable.

## Tests

tests/test_purge_writers.py. `test_every_writer_has_a_test` fails when a call that stores objects is added without a test.
