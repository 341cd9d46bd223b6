# Checking the promises of 0.3.0

A model that had written none of the code checked the additions since 0.2.0 (514d599), above all in combination, against the project's
requirements and [docs/guarantees.md](../docs/guarantees.md). It also wrote the three fixes below, and no second model has reviewed them.

## Method

1. Read the new source for code that assumes one root per revision number, and turn each suspicion into a schedule.
2. Run random sequences of purges, repacks, `gc`, rollbacks, copies, moves of a tag and of the published replicas, restores, outages, paused
   primary proxies, daemon kills, reloads and remounts. Five mounts ran meanwhile: automatic, with `--tag`, manual, without a proxy, and
   under a memory limit of 160 MiB. Pinned jobs and readers of the live tree followed learned traces forwards, backwards and shuffled,
   and every result was compared with the published source. Some runs had a replica and a proxy of 0.1.0 or 0.2.0.
3. Run the history checker's random faults on new seeds, and on separate machines with power loss.

## Runs

The load is that of the shared machine, which has 32 cores.

| Commit | Run | Load | Faults | Live reads | Jobs | Violations |
|---|---|---|---|---|---|---|
| 0d1be40 | Seeds 17301 to 17303 | 200 to 260 | 240 | 2.9 million | 920 | 220 of freshness, 3 timeouts of 120 s |
| 0d1be40 | Upgrade from 0.2.0, seed 17401 | 200 to 260 | 28 | 0.4 million | 171 | 17 of freshness, 2 mounts that did not start |
| e321c52 | Seeds 17301 (shorter) and 17303, and upgrade 17401 | 70 to 120 | 238 | 4.7 million | 1,043 | 0 |
| 3c8af6e | Seeds 17302 and 17501 | 70 to 145 | 177 | 2.2 million | 473 | 0 |
| 0d1be40 | 12 machines of 2 cores, 5 minutes | | 109 power losses, 8 partitions | 3.5 million | 1,836 | 10 audits lacked one object |

**The first two rows are not fully explained.** Every link of a run is a thread of one Python process. The logs that were read show
requests through those relays timing out for minutes, so the probable cause is that they starved. No fix lies between the failing
and the passing runs. No run had a wrong result or lost a publish.

On separate machines, two publishers ran beside 74 confirmed purges, `gc`, rollbacks, changes of the published replicas and rotations of
the root key. Ten mounts had backup proxies, and one followed a tag. No read failed, and no server's disk held any of the 296 leaked files
at the end. Freshness was not checked there. In each of the ten audits, the server completed a later purge while the audit was still
running. The auditor excuses such a pack when it walks the objects, but not when it then decodes the revisions, which takes seconds after
a restart. So these are probably false reports; the auditor was not changed.

Six runs of step 2 with the first fix or all three, and at least 100 s each, compared 0.7 million reads of jobs and 0.8 million of live trees.

## Faults found

None gave a wrong byte. All but the last need a purge.

| Schedule | Result | Fix |
|---|---|---|
| A job from before a purge reads a neighbour of the purged file. A second purge or a daemon restart follows, and then an outage. | `EIO` for the cached file. It was cached under the block that the first purge list names, and only the newest list was consulted. | During an outage, the cached lists of all logged manifests are tried. |
| A job with a mount of its own inside its tree is pinned to revision 2. Revision 2 is purged, and the mount's tag moves to it. | The next job's lookup got a node with the new root, so the kernel detached the first job's mount. | A revision number keeps its node while the kernel knows it. |
| A mount with `--tag` starts on an unconfirmed purge, which the origin then loses with its disk. | `EIO` for every uncached file, also after mounting again, until the tag moved. | A mount that starts online takes the current root of its revision. It therefore also stops listing a purged file. A running mount keeps its root. |
| A tag is moved back, and the mount then loses its cache. | The new mount shows the older revision. | None: no record of the higher number remains. The guarantees now say so. |

The first test of the first fault passed without the fix. In a small tree the root catalog of the purge's own revision names the new block,
and the search for files that `repack` has moved found it there.

## Suspicions that were wrong

| Schedule | Result |
|---|---|
| A read of a purged file returned other bytes than its source | The checker had taken a short read for the whole range. The rest failed with `EIO`. |
| A purge during the smoke test of `repack`, or before each of its first six requests | The file did not come back. |
| The purged content is published again, removed and collected, under a mount on the old root | Its neighbours stayed readable. |
| Three purges and `gc --keep 0` under a manual or `--tag` mount, with an emptied proxy | Every other file stayed readable. |
| A mount of 0.1.0 or 0.2.0 is reloaded to 0.3.0 after a purge, under an open pinned tree | The tree read the relocated files. |

## What remains

- After about 100 purges, and 60 ms from a replica, `purge --server --timeout 2s` never saw its two proxies finish, although they did later.
- A read of a purged file takes over a second to fail. While a primary proxy is paused, the first read of a neighbour in an old tree took up
  to 15 s with `--timeout 20s`: the backup's status 404 is not final until the primary has been asked too.
- In the first seconds of an outage, a read of a relocated, cached block can wait for one `--timeout` before it succeeds.
