# Journal

Each file records one key decision: the problem, the options with their numbers, the failures and the wrong guesses.
An entry describes the code and the figures of its time, and names at its top any later entry that supersedes it.
[docs/performance.md](../docs/performance.md) has the current figures. Older entries call the mount daemon "the worker".
[bugs/](bugs) has a file for each bug. "The script" there is its finder's reproduction, which the named tests have replaced.

| Area | Entries |
|---|---|
| Background | [Related systems](related-systems.md), [benchmark method](benchmark-method.md), [the baseline 47c292e](baseline.md), [measurements of the first release](first-release-measurements.md), [CernVM-FS's file bundles](file-bundles.md) |
| Format | [Object layout](object-layout.md), [catalog format](catalog-format.md), [start packs](start-packs.md), [hard links, attributes and version 2](links-and-attributes.md), [deltas](deltas.md), [compaction](compaction.md) |
| Publishing | [Pipeline](publish-pipeline.md), [protocol](publish-protocol.md), [deduplication](deduplication.md), [its index](deduplication-index.md), [verification at the origin](origin-verification.md), [attribute lookups](attribute-lookups.md), [command latency](command-latency.md), [refusing mistakes](publish-guards.md), [an index of symlinks](link-index.md), [tags, links, mtimes and restores](commit-rules.md), [transactions](transactions.md), [purging a file](purge.md), [tags that expire](tag-lifetimes.md), [images and archives](images-and-archives.md), [named guard rules](guard-rules.md), [the ages of `expire`](expiry-ages.md), [importing from CernVM-FS](cvmfs-import.md), [what an import records](import-records.md) |
| Replication | [Protocol](replication-protocol.md), [durability and garbage collection](repository-store.md), [sync](replica-sync.md), [stale servers and corrupt objects](stale-servers.md), [one state machine](replication-state-machine.md), [copies during an upload](upload-copies.md), [a clean stop](clean-stop.md), [the standby](standby-origin.md), [the origin at scale](origin-at-scale.md) |
| Sites | [Hit path](proxy-hit-path.md), [partial packs](partial-packs.md), [disk cache](disk-cache.md), [WAN connections](wan-connections.md), [reports](site-reports.md), [peer exchange](peer-exchange.md), [peer sets](peer-sets.md), [block claims](block-claims.md), [siblings](siblings.md), [spreading over replicas](replica-balancing.md), [early ranges](early-ranges.md), [tiny objects](tiny-objects.md) |
| Fetching | [HTTP transport](http-transport.md), [failover](failover.md), [backup proxies and published replicas](changing-sources.md), [slow and faulty sources](failure-model.md), [one verifier and one state machine](fetch-state-machine.md), [new mounts](new-mounts.md), [freshness and health](freshness.md), [retries of an unhealthy mount](read-health-retries.md), [miss latency](miss-latency.md) |
| Prefetching | [Speculation](speculation.md), [cold start](cold-start.md), [profiles](access-profiles.md), [replaying traces](trace-replay.md), [preloading](preloading.md), [storing into the page cache](page-cache-stores.md), [one pipeline](prefetch-pipeline.md), [checkpoints](checkpoints.md), [an exact bound on waste](proven-use.md), [the CPU time of a cold start](cold-start-cpu.md), [the cost of preloaded names](preloaded-names.md), [proof by inotify](watched-reads.md), [proof by mapped pages](mapped-pages.md), [whole subtrees](bulk-subtrees.md), [where a large job waits](dense-jobs.md), [staying ahead of it](preload-pipeline.md), [unseen jobs](unseen-jobs.md), [FUSE, EROFS or composefs](kernel-interfaces.md) |
| Traces | [Learning and pushing](trace-learning.md), [which traces are kept](trace-selection.md), [mapping to a rebuilt release](trace-inheritance.md), [a job right after a publish](early-jobs.md), [index pages and package trees](index-pages.md), [per directory](directory-traces.md), [a million files](sampled-traces.md), [live traces](live-traces.md), [exact sampling](exact-sampling.md), [what a replayed job reports](reported-files.md), [real programs](real-programs.md) |
| The mount | [Revision switch](revision-switch.md), [path walks across a switch](walk-restart.md), [crash survival](mount-recovery.md), [bounds of memory](mount-bounds.md), [FUSE requests](fuse-requests.md), [asynchronous reads](asynchronous-read-path.md), [tool compatibility](tool-compatibility.md), [inode numbers](inode-numbers.md), [variant symlinks](variant-symlinks.md), [the memory budget](memory-budget.md), [isolating users](user-isolation.md), [tags and control of a mount](mount-policy.md) |
| Deployment | [Job pinning](job-pinning.md), [the shared cache](shared-cache.md), [Kubernetes](csi-plugin.md), [proxy discovery](proxy-discovery.md), [unresolved revisions](unresolved-revisions.md), [privilege separation](privilege-separation.md), [automounters and remounts](system-mounts.md), [the portable program](portable-binary.md), [package changes](package-changes.md), [pilots](pilot-jobs.md), [exports](exports.md), [64-bit Arm](arm-packages.md) |
| Scale | [Storms](storms.md), [the grid-scale run](grid-scale.md), [a release storm](release-storm.md), [40 machines](separate-machines.md), [saturated links](saturated-links.md), [where a storm's time goes](where-the-time-goes.md), [the storm after a publish](storm-after-publish.md) |
| Targets | [Which speed targets are met and missed](targets.md), [the figures of 0.3.0 and 0.4.0](earlier-performance.md), [what the fixes since 0.5.0 cost](cost-of-fixes.md) |
| Structure | [One mechanism per job](one-mechanism.md) |
| Checks | [History checker](history-checker.md), [which checks run where](ci-time.md), [repeatable checks](ci-determinism.md), [the unit tests' clock and seeds](test-clock.md), [the sweep of the fault scripts](fault-sweep.md), [tests that were loosened](loosened-tests.md), [what the fixes after 0.5.0 left open](unfixed-bugs.md) |
| Reviews by models | [Assumptions](assumption-review.md), [the guides](user-review.md), [the launcher and the Slurm plugin](pinning-review.md), [the promises after the redesign](second-promise-check.md), [power loss after the redesign](power-loss-check.md), [the caveats](caveat-review.md), [the promises of 0.3.0](third-promise-check.md), [those of 0.5.0 about servers](fourth-promise-check.md) and [about workers and sites](fourth-promise-check-workers.md) |

[experiments/](experiments) holds code that was measured and not adopted.
