# A fill from a sibling queues ahead of readers

## Found

A model, with `fill_from_sibling_starves_readers`.

## Symptom

On a disk of 10 MB/s, a read of 10 KB took 16 to 45 s, and the proxy held 400 MiB.

## Cause

A fetch from a sibling freed its slot when its body arrived, and all results shared one queue to the disk. A later limit of 32 copies per sibling made
the script pass, but forwarded hints and pushes had no such limit, and a reader still waited behind 32 packs per sibling.

## Fix

No prefetch from a sibling starts while 32 MiB from it wait for the disk. What a reader waits for is verified and written by threads of its own.

## Tests

`MissCollapserDiskTest.DemandIsStoredBeforeQueuedCopies` and `CopiesFromASiblingWaitForTheDisk`.

## Cost

Two more thread pools, whose threads start on demand.
