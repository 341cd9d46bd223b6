# Z115: A replaced origin kept vouching for its old manifest

## Found

A model found it in the list of known limits. It had no script.

## Symptom

An origin that was cut off from its replicas signed current timestamps, although a successor might have confirmed later revisions.

## Cause

It stopped only when a replica told it of the successor.

## Fix

An origin with replicas dates each timestamp at the start of the last requests that a confirmation quorum answered with its epoch. A successor
needs a majority first, so it had confirmed nothing by then.

## Failed attempts

None was built. Signing the current time within some seconds of the last quorum would leave those seconds untrue.

## Cost

A timestamp is about a second older. While the origin reaches no quorum, the age grows on all workers, and `probe --max-age` fails as it does
with the origin down.

## Tests

`test_origin_that_is_cut_off_vouches_for_no_revision_and_no_purge` in tests/test_replication.py.
