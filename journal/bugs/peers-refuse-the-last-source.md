# A read fails with `EIO` although a peer holds the block

## Found

`test_peers_carry_the_bytes_and_their_failure_is_harmless` failed in 3 of about 60 runs. It was given four holders instead of two, which hid the bug.

## Symptom

While its only proxy was paused, a worker got `EIO` for blocks that its peers had listed.

## Cause

A peer sent each block at most three times, and a fetch never asked a peer again after a refusal. Reading the code showed two more ways to the same result.
The proxies' error ended a fetch at once, also in an outage, in which it comes before any peer is asked. And a worker dropped its peers after 10 idle seconds,
which only a proxy could introduce again.

## Fix

A fetch that is unfinished 200 ms after a refusal asks again with `Zenith-Required`, which lifts that limit. After the proxies' timeout, a fetch stays with the peers
that list its blocks, until they have delivered nothing for 2 s. A worker remembers its last ten idle peers, and asks them when the proxies stall.

## Rejected

A limit that recovers with time needs no header, but lets the first arrivals of a long storm upload without bound while the proxies are idle.

## Tests

`PeerSchedulerTest` has one test for each cause. The cluster test has two holders again.
