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

- A read of a purged file takes over a second to fail. While a primary proxy is paused, the first read of a neighbour in an old tree took up
  to 15 s with `--timeout 20s`: the backup's status 404 is not final until the primary has been asked too.
- In the first seconds of an outage, a read of a relocated, cached block can wait for one `--timeout` before it succeeds.
