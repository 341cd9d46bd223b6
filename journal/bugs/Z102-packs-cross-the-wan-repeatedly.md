# Z102: Packs cross the WAN more than once

## Found

A model found it with `shared_wan_multiplies_fetches` (sites) and `proxy_never_caches_republished_pack` (deletion).

## Symptom

With three proxies on one congested link, the WAN carried 2.4 times a release's packs. Purged content that was published again while a
replica was down crossed it six times for four workers. All reads were correct.

## Cause

Not confirmed. A worker repeats a slow request at another proxy, and cannot know that both share a link. In the second case, the proxy
probably still applies the last purge list of the replica that is down.

## Fix

None. The bug is open.

## Failed attempts

None.

## Cost

None.

## Tests

Only the scripts, which both fail.
