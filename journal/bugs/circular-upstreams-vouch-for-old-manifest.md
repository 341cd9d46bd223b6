# A restarted mirror takes an isolated upstream for current

## Found

A model found it while testing upgrades.

## Symptom

A region misses a publish. A mirror restarts there and serves the old manifest, if its upstream follows itself, a mirror in a cycle, or any other isolated replica.

## Cause

A replica counted as current if any of its upstreams answered.

## Fix

The mirror needs a signed timestamp of its head that has advanced, and is later than its own start, or an origin that reaches a quorum.
If its clock is ahead, an advance after two minutes suffices. A poll of the replica's own URL is no sync.

That alone was too strict: an origin without a quorum advances no timestamp, so no mirror could restart while two of three replicas were down. If a confirming replica answers,
the origin therefore needs no quorum, and an upstream counts whose own last poll of the origin has succeeded (`reaches_origin`). A region with a replaced origin and a replica that
has missed the takeover looks the same, and stays a known issue.

A list of the hops to the origin in each status was rejected: it is unsigned, older upstreams lack it, and it is outdated for one poll per hop.

## Tests

`MirrorTakesNoIsolatedUpstreamForCurrent` in simulation_test.cc, and `test_restarted_mirror_takes_no_isolated_upstream_for_current` in tests/test_recovery_evidence.py.

## Cost

A mirror that reaches neither the origin nor a quorum directly starts serving up to one more poll interval per hop later, by default 10 s each.
