# A standby on an image of the origin's disk stopped publishing

## Found

A model found it.

## Symptom

It replaced the running origin at once, and the replicas did not follow it.

## Cause

The directory held the current epoch, so the server took itself for the origin, and its offers named no URL.

## Fix

With `--standby`, a server whose epoch is not closed waits while a voter has had a heartbeat in that epoch within 1.5 s. If that holds at one voter for 3 s, the heartbeats are
another process's, and it becomes a standby. Its offers always name its URL. The simulated replicas now learn of a standby only from an offer.

## Cost

After a crash, an origin with `--standby` recovers up to 1.5 s later.

## Tests

`StandbyOnAnImageOfTheOriginYieldsAndLaterTakesOver`, `ReplicasFollowAStandbyOnAnImageOfTheLostOrigin`.
