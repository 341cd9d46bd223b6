# Z120: Two restarted replicas serve no manifest while the origin and the third are down

## Found

A model found it by comparing the promises of availability and catch-up.

## Symptom

The two replicas answer `/manifest` with 503 until the origin or the third replica returns. They serve objects, so running mounts are unaffected.

## Cause

A restarted replica needs the answers of all replicas, or of a majority that have not restarted.

## Fix

None is possible within the fault assumptions. Take replicas A, B and C, of which A and B restart at revision 1. In one history, nothing was
published since. In the other, B was cut off, A and C confirmed revision 2, and A's block device was rolled back, which is one stale disk. A and B
have the same bytes and receive the same messages in both. If they serve in the first, they serve revision 1 after the confirmation of revision 2
in the second. Catch-up comes first, because its violation is a wrong answer.

## Failed attempts

None was built. The mark of [Z7](Z7-restored-replicas-serve-old-manifest.md) proves that a directory is stale, but its absence proves nothing.

## Cost

None.

## Tests

`test_origin_that_does_not_know_of_its_successor_is_no_proof` and `test_all_replicas_restart_while_origin_is_down` cover the wait.
