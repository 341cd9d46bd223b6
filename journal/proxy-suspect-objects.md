# What a proxy stores from an upstream that has not purged

## Problem

No purge list can name a pack that the origin had already collected, so a proxy erases, once, all that the purge's inventory lacks. An upstream
that lags can deliver such a pack afterwards. The proxy used to record such upstreams from their manifests, and to apply the inventory again
when one caught up. That missed an upstream without a manifest, erased every later release (60 of 60 MB in the reproduction), and reported the
purge while the pack was cached.

## Options

All but the last were rejected on paper.

| Option | Why not |
|---|---|
| Record more upstreams as lagging | Each restart of a replica would then empty every proxy. |
| From such an upstream, store only what the inventory has | The inventory stays in memory, 8 bytes per object. A replica that restarts while the origin is down serves no manifest, so no release since the last purge would be cached, and a storm would cross the WAN. |
| Fetch from an upstream that has purged instead | It may be far away, or down. |
| Record the deliveries, and erase those that the inventory lacks | It still erases the new releases that a sweeping or restarting replica delivers. |
| **Record the deliveries, and ask an upstream that has purged for each** | Chosen. Caching never stops, and nothing valid is erased. |

## Decisions

- An upstream counts as purged only while its manifest poll succeeds, after its status has shown the purge. That must hold from the start of a download.
- Repositories are told apart by their first key list. The file `purge-revisions` keeps each one's purge across a restart.
- The record in `purge-suspects/` is durable before the object is written. While one exists, the proxy reports no purge.
- The query is a range request for one byte. `HEAD` was tried first, and failed with status 501 behind a relay.
- A sibling passes a suspect object on with `Zenith-Suspect`, and the recipient does not store it. So the requirement no longer names upstreams.
  An accepted object enters the shared log again. Without that, its second copy was lost in 1 of 20 runs of a test.
- The proxy now applies a purge when it first sees the manifest, and not after that upstream's sweep, which can take minutes.

## Cost

Nothing for a repository without purges, and one map lookup per download otherwise. A suspect object costs two flushes and one small request.
Beyond 65,536 unresolved objects, further ones are served without being stored.
