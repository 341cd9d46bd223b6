# Z60: The number of a visible manifest could be issued again

## Found

A model found it by reading the code ([assumption review](../assumption-review.md)). It had no script.

## Symptom

A web server on the origin's directory can serve a manifest between its rename and the flush of the directory. After a power loss there, an
origin without replicas gave that number to the next publish. After an error of that flush, any origin did, without a restart.

## Cause

Nothing durable preceded the rename, and a failed commit kept its number.

## Fix

An origin without replicas first writes the manifest durably to `state/pending-manifest`, and its next start finishes that commit. A commit that
fails after the rename is repeated once, and its number is skipped if that fails too.

## Failed attempts

None was built. Reserving only the number is simpler, but would end the consecutive numbers of an origin without replicas.

## Cost

One more durable write of a small file for each commit without replicas.

## Tests

`TheNumberOfAVisibleManifestIsNeverIssuedAgain` in src/origin/fault_test.cc fails the disk right after the rename, with and without a power loss.
