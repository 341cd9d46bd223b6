# Journal

One file per key decision: the problem, the options with their numbers, the failures and the wrong guesses.
Figures here are as they were measured at the time; [docs/performance.md](../docs/performance.md) has the current ones.

| Area | Entries |
|---|---|
| Background | [Related systems](related-systems.md), [benchmark method](benchmark-method.md), [the baseline](baseline.md) |
| Format | [Object layout](object-layout.md), [catalog format](catalog-format.md) |
| Publishing | [Pipeline](publish-pipeline.md), [protocol](publish-protocol.md), [deduplication](deduplication.md), [its index](deduplication-index.md), [verification at the origin](origin-verification.md), [command latency](command-latency.md) |
| Replication | [Protocol](replication-protocol.md), [durability and garbage collection](repository-store.md), [sync](replica-sync.md) |
| Sites | [Hit path](proxy-hit-path.md), [disk cache](disk-cache.md), [WAN connections](wan-connections.md), [peer exchange](peer-exchange.md) |
| Fetching | [Failover and freshness](failover.md), [speculation](speculation.md), [cold start](cold-start.md), [access profiles](access-profiles.md), [miss latency](miss-latency.md) |
| The mount | [Revision switch](revision-switch.md), [crash survival](mount-recovery.md), [FUSE requests](fuse-requests.md), [preloading](preloading.md) |
| Scale | [Storms](storms.md), [the grid-scale run](grid-scale.md) |
| Checks | [History checker](history-checker.md), [assumptions](assumption-review.md), [the guides](user-review.md) |

`experiments/` holds code that was measured and not adopted.
