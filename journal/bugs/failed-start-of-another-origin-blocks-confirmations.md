# The proposal of a crashed origin stopped the running one's confirmations

## Found

A model found it.

## Symptom

The running origin confirmed nothing until its restart, and named no cause. A random simulation had reached that at seed 34,528.

## Cause

Only a quorum can extend an epoch beyond a rival's proposal, and the replicas with that proposal left none.

## Fix

After twice the takeover timeout in that state, the origin recovers again, as after a lost object. The random simulations now also demand a confirmed publish without a
restart of the origin, unless its status asks for the operator, and a publish, a restart and a takeover with a minority down. With the default seeds, those found nothing else.

## Tests

`OriginResumesAfterTheFailedStartOfAnother`, which crashes the second origin after each step.
