# Replicas that follow a sibling caused endless takeovers

## Found

A model found it. No release has it.

## Symptom

Two of three confirming replicas followed the third, and a firewall kept them from both origins. The origins replaced each other four times in 50 s.

## Cause

A replica that had never reached the origin ignored its siblings when it judged whether it had lost the origin. The only upstream left was the URL from the offer.

## Fix

Siblings count if every `--upstream` is one, or once a new timestamp has shown that some route to the origin works.

## Open

If a majority follow through one sibling, and only that sibling's requests to the origin fail, no standby takes over, as in 0.5.0.

## Tests

`ReplicaThatFollowsTheOriginThroughASiblingHasNotLostIt`.
