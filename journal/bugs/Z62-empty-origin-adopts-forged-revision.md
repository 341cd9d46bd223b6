# Z62: An origin on an empty directory or a backup adopts a forged revision

## Found

A model found it in the list of known limits ([stale servers](../stale-servers.md)).

## Symptom

Someone with the signing key gives half of the replicas a revision with a reserved number, and the origin then loses its disk. It recovers that
revision, and a later rotation signs its tree with the new key.

## Cause

Recovery must adopt every revision that may be confirmed.

## Fix

None is possible. Signatures are deterministic, so the thief can produce exactly the bytes that the origin would have produced for the same change.
The replicas then have the same state as if the origin had confirmed that change before it lost its disk, and the only witness, that disk, is gone.
A rule that rejects the revision in one history loses a confirmed publish in the other. The promises assume that private keys are secret.

## Failed attempts

[One was built later](../remaining-trust-in-servers.md), and [a thief's takeover](thief-takes-over-without-review.md) is now recognized. Publishers' signatures in each revision would change the format, and move the problem to their keys. Demanding `--accept-recovered`
after every such recovery would still adopt and serve the revision. It would also refuse the repetition of a lost revocation, which must come first
after the loss of a disk, and for an empty directory it could name no narrower range than the whole history. docs/recovery.md tells the operator to
inspect the log after a theft.

## Cost

None.

## Tests

tests/history/test_forged_recovery.py covers the forged revisions that recovery can recognize.
