# A slow announcement demoted a working proxy

## Found

By reading the code of [block claims](../block-claims.md). No release had it.

## Symptom

One announcement that took 1.2 s, as after two lost packets on a saturated link, made a worker avoid that proxy although it was delivering blocks.

## Cause

The check for a paused proxy counted only the answers to announcements and claims.

## Fix

Any response counts. `SourceSelector` now holds each proxy's last response time, for the route planner too.

## Test

`UnansweredAnnouncementTest.DoesNotDemoteAProxyThatRespondsToOtherRequests`.
