# Z102: Packs cross the WAN more than once

## Found

A model found it with `shared_wan_multiplies_fetches` and another script.

## Symptom

With three proxies on one congested link, the WAN carried 2.4 times a release's packs. Purged content that was published again while a
replica was down crossed it six times for four workers. All reads were correct.

## Cause

A worker repeats a slow request at another proxy, and cannot know that both share a link. In the second case, the proxy applied the union of
its upstreams' purge lists, including the last one of the replica that is down.

## Fix

A purge list no longer counts once another upstream has a later one with the same repository name and key list.

For the shared link, a proxy forwards a miss to the sibling that owns the pack, and rarely fetches a slow pack from a second replica.
[siblings.md](../siblings.md) has the measurements. Proxies without `--sibling` still fetch for themselves.

## Failed attempts

Most of the excess follows a comparison in which one proxy has the larger share of the link. The worker demotes the other as slow, and then
asks the wrong owner for its packs. The script allows 1.15 times the packs. At 60 and 100 Mbit/s, on a loaded machine:

| Variant | Runs | WAN bytes per byte of packs |
|---|---|---|
| Unchanged | 7 | 1.04 to 2.05 |
| Another proxy must be ten times as fast, and is not asked if it has just been slow too | 8 | 1.06 to 1.78 |
| No hedge at another proxy while the first sends reports | 6 | 1.06 to 2.01 |
| No comparison between proxies | 12 | 1.01 to 1.20 |
| Both of the last two | 6 | 1.03 to 1.20 |

Without comparisons, a worker would never leave a proxy whose own WAN link is slow, and the script still fails at times.

## Cost

A LAN round trip per miss.

## Tests

`test_proxy_caches_a_republished_pack_while_a_replica_is_down`. `SiblingTest` covers forwarding. Its
`EachByteCrossesTheWanOnceAlthoughWorkersHedgeEveryRequest` stops the clock, so that the budget is exactly one fetch. The budget for comparing slow replicas has no test.
