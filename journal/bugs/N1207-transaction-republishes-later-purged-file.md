# N1207: A transaction publishes a file that was purged from a later revision

## Found

A model, while reviewing earlier fixes, with a script of its own: `transaction_republishes_later_purged_file`.

## Symptom

Two builds installed the same token. One was published and its token purged while the other's transaction ran, which then published it
again.

## Cause

A transaction notices only a purge that has changed its base revision.

## Fix

None. The bug is open.

## Failed attempts

None.

## Cost

None.

## Tests

None.
