# Checking the promises of 0.5.0: workers, sites and jobs

A model that had written none of the code listed what the project's requirements and the manual promise about workers, sites and jobs, and checked
that against recorded histories. It also wrote the fixes below, and no second model has reviewed them.

## Method

The existing history has three sites with one proxy each and small files, so it never had a storm, a sibling, a claim or a partial pack. A second
one, [tests/history/storms](../tests/history/storms), runs a single site:

| Part | Content |
|---|---|
| Nodes | An origin, two replicas, three sibling proxies, five mounts with peers, of which two share a cache, and the CSI plugin. Relays add 30 ms to the WAN and 60 ms to the LAN, so that proxies fetch ranges and workers claim blocks. |
| Changes | Releases of two applications, of 7 MB and 269 files each, mostly stored as deltas, with and without start packs. Each publish moves a link. In between come `repack`, `gc --keep 10s --grace 0`, and purges of a small file or of a delta that is the base of the next. |
| Clients | After each pair of releases: two pinned jobs on every mount, a pod, two `zenith exec` with `--proxy auto` on one cache, an export of a tree or image, one into a store, and a job on that store. Three of ten exports get a deadline at which they are killed. |
| Faults | Three at a time: kills, pauses, cut links, and empty, old or corrupt disks; kills, pauses and reloads of mount daemons; ten faults on range replies. The WAN always has one of those ten as well. |
| Record | Each job's revision, link and digest or errno per file; each export's result; searches of the disks of proxies that report a purge, and of pruned stores; the output of `zenith sites` and `zenith usage`. |

Every job is pinned, and every fault ends, so **the checker allows no failed read or start**, with four exceptions that the manual states: all
processes of the job's mount, or its plugin, were killed meanwhile; `zenith log` no longer lists its revision; its store was pruned meanwhile; or the file was purged.

## Promises

"Site" is the new history, and "main" the existing one. Other names are files in tests/.

| Source | Promise | History | Other tests |
|---|---|---|---|
| Requirements, guarantees.md | Every byte, link and `ENOENT` is that of a signed revision, whatever a source or cache delivers | Main, site | `history/test_range_replies.py`, `history/test_unreliable_peers.py` |
| | A pinned job sees one revision; each call on the live tree does | Main; site for jobs | `test_path_walks.py`, `test_slurm.py`, `test_htcondor.py` |
| | A mount's revision never decreases, also with an empty or old cache | Main, site | `test_mount_tag.py` |
| | Switch points, freshness, truthful status | Main. Site: only that every mount gets the last revision. | `history/test_freshness.py`, `test_mount_health.py` |
| | Reads survive outages and fail only with `EIO`; a daemon's crash or reload is invisible | Main, site | `test_mount_offline.py`, `test_mount_recovery.py` |
| Requirements, sites.md | A site's misses collapse; a sibling's loss costs no WAN fetch | None | `test_proxy.py`, `test_siblings.py`, `test_site_caches.py` |
| sites.md | A proxy's cache survives kills, damage and deletion; workers leave a failed proxy | Main, site | `test_emptied_cache.py` |
| | A corrupt range is replaced, also in a sibling's copy; a server may ignore `Range` | Site | `history/test_range_replies.py`, `test_partial_packs.py` |
| | Peers' blocks are verified; a failed grantee or tracker only delays a read | Site | `test_peer_exchange.py`, the unit tests of the storm simulation |
| | Backup proxies, Squid and nginx | Main, for backups | `test_backup_proxies.py`, `test_site_caches.py` |
| | Nodes of 0.4.0 work beside current ones | Site, with `--old-binary`; main, during an upgrade | `test_peer_exchange.py`, `test_deltas.py` |
| prefetch.md | Traces, live traces, pushes and `repack` change nothing that a job reads | Site | `history/test_preloading.py`, `test_live_traces.py` |
| | Wrong traces waste at most about 60 MB plus the used bytes | None | `test_replay_counts.py`, `test_watched_reads.py` |
| recovery.md, deltas.md | A proxy that reports a purge stores no copy: in packs, ranges, deltas, old disks or late replies | Site | `history/test_range_replies.py`, `test_purge_remnants.py` |
| | Other files keep their content, also deltas of the purged file in jobs from before the purge; later revisions lack the file | Site | `test_deltas.py`, `test_shared_cache.py` |
| | A worker that adopts a purge gives peers none of its content | None | `test_purge_at_sites.py` |
| pilots.md, many-repositories.md | The guarantees hold through `zenith exec` and a shared cache | Site, `history/test_pilots.py` | `test_exec.py`, `test_apptainer.py`, `test_shared_cache.py` |
| roaming.md | `--proxy auto` finds the table's proxies, or goes direct | Site, which checks only the reads | `test_automatic_proxy.py` |
| kubernetes.md | A volume keeps one revision, across restarts of the plugin and the daemon | Site | `test_csi.py` |
| exports.md | An export is one verified revision; a killed one leaves no target, or the store as it was; a later one changes nothing that a job reads | Site | `test_export_files.py`, `test_export_store.py` |
| | `--prune` removes purged content from a store | Site | None |
| grid.md | A site reports no revision that the origin lacks. After the faults it is current, counts every mount, and lists no release as unused that the last storm read. | Site | `test_site_reports.py` |

## Runs

The shared machine has 32 cores, and had a load of 100 to 560. The rows of c57c45a2 repeat the check after the last fixes.

| Code | Nodes of 0.4.0 | Seeds | Faults | Jobs | Correct results | Purges | Violations |
|---|---|---|---|---|---|---|---|
| 92560db4 | | 2 to 4 | 450 | 884 | 39,453 | 23 | 7 failed exports |
| With the export's fix | | 5, 6, 8 | 750 | 1,724 | 115,528 | 23 | 0 |
| The same | A changing half | 9 | 150 | 348 | 23,806 | 7 | 0 |
| 654c3bd0 | All mounts; all proxies; all replicas | 21 to 23 | 300 | 594 | 38,986 | 17 | 0 |
| 654c3bd0, eight mounts | | 24 | 130 | 336 | 22,057 | 10 | 2 starts during `gc --grace 0` |
| c57c45a2 | | 502 | 200 | 427 | 28,282 | 15 | 0 |
| c57c45a2, eight mounts | | 503 | 150 | 493 | 32,794 | 15 | 1 start during `gc --grace 0` |
| c57c45a2 | A changing half | 511 | 150 | 223 | 13,973 | 7 | 1 pilot without a manifest |
| c57c45a2 | All mounts; all proxies and replicas | 512, 513 | 200 | 464 | 32,592 | 13 | 0 |
| c57c45a2, unfinished | | 501 | 42 | 202 | 12,577 | 6 | 1 pilot and 1 mount without a manifest, and that mount's 72 jobs |

The five finished runs of c57c45a2 damaged or delayed 2,186 range replies. Their proxies denied 14,910 claimed blocks, replaced the ranges of 54 packs and
relayed 74 segments of live traces, and peers delivered 1.8 GB.

**The missing manifests are not fully explained.** A mount without a record waits 10 s for its first manifest. In seeds 501 and 511 the load rose
to over 400, a job on a local store took 14 s instead of about one, and both runs recovered by themselves. Seed 11, with mounts of 0.4.0, failed
likewise at a load of 370 and was abandoned unchecked. There the one process of all relays got a quarter of a core, and a status request through it took 2 to 6 s. So the
probable cause is that the relays starved. Since those runs, a first pilot fills the pilots' cache before the faults begin.

Seed 7 was abandoned too: its origin lacked `--allow-unverified-replicas` for the replica of 0.4.0, and said so.

## Planted violations

`history/storms/test_checker.py` plants 26 violations in a record, and has nine records that must pass. Besides, each of these changes was compiled
into the product, and run with 40 faults:

| Change | The history | Directed tests |
|---|---|---|
| A worker does not verify ranges | 37 of integrity | All 8 of `test_range_replies.py` with a corrupt or shifted body fail |
| A proxy's purge leaves the disk as it is | 7 of purge | Not run |
| A proxy reports the next revision | 6 of site reports | Not run |
| A volume gets the live tree | Caught only because the plugin then refused to remove the volume | Not run |
| A proxy stores a reply that a purge has overtaken | **Missed** | All 4 such tests fail |
| A proxy ignores `no-cache` | **Missed** | The one that was run fails |
| A proxy serves a sibling that has more purges | **Missed** | Not run; `test_siblings.py` has a test for it |

So a short random run rarely hits the races of a purge, and those rest on the directed tests.

## Findings

No job read a wrong byte, link or revision.

| Schedule | Result | Fix |
|---|---|---|
| A purge or `gc --grace 0` overlaps an export | The export failed with a bare 404. | [It resumes with the newer manifest](bugs/export-fails-during-a-purge.md). |
| `gc` and a purge overtake a proxy's download, and its sibling then asks for that pack | The sibling kept the purged content, after it had reported the purge. | [The download is repeated](bugs/sibling-delivers-a-download-from-before-a-purge.md). |
| A purge overtakes a proxy's write to a slow disk | By the code, the proxy reported the purge, and only then wrote and erased the pack. | [The purge waits for the write](bugs/proxy-writes-after-its-purge.md). |
| `zenith run --revision` overlaps `gc --grace 0` | The job did not start, with a 404, although its revision was retained. The object was probably the revision index of the mount's manifest, which that `gc` replaced and deleted. | None. The default grace period is an hour. It is a [known issue](../docs/known-issues.md#worker-and-batch-administrators), and the checker still reports it. |
| `export --format squashfs` | `mksquashfs` printed many warnings about `hdrcharset`. | Gone with that program, which exports no longer use. |

These suspicions were wrong, or harmless:

| Schedule | Result |
|---|---|
| An upstream or sibling damages every range reply in the same way, for good | All 27 combinations read correctly, within the default timeout. |
| An upstream sends another range, and says so in `Content-Range` | The proxy does not read that header, and caches the bytes. The first worker detects them, and has the pack replaced. |
| A proxy returns with a disk from before a purge, or as 0.4.0 on a cache with ranges | No search found a copy once it reported the purge. |

## Not covered

- The history measures no time and no byte count. So it checks neither the failover times, nor that misses collapse under faults, nor the bound on waste.
- It reads no live tree in a storm, uses no `mmap`, and has no power loss, full disk or clock step. The main history has those, without storms.
- All nodes share one machine and one address, so no fault separates peers from each other, or only one proxy from the WAN.
- The plugin is called as the kubelet would, but by no kubelet. The origin and the commands that publish, purge and export are never of 0.4.0.
- Uses that were reported before or during a fault are not checked, because a killed proxy or mount may lose them.
- The excuse for a pruned store is wider than the manual's: it covers any `EIO` of a job that overlaps a `--prune`.
