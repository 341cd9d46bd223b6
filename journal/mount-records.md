# The records of mounts that share a cache

## Problem

Up to 0.5.0, a cache had one record of the manifest and of each followed tag per repository, and one second record. A model's tests showed nine
faults of that: a mount took a revision that only another's sources, tag or store had, or waited for another's lock.

## Decision

A mount's records are selected by its ID. For an installed mount that is its mount point, because the promise that it never goes back also covers a
change of its URLs. Pilots often use a new path for each job, so theirs is the set of URLs and the tag. A store's path is part of either.
Pilots with the same `--at` and cache still share the list of second records, so a job there does not go back if its URLs change.

The first mount of a repository claims the directory that earlier versions use. A cache with one mount thus keeps its layout, and survives a
downgrade. The others have `mounts/ID`. The log of revisions stays shared, since it only helps to find cached blocks, and so do the
published replicas. Separating those was [a mistake](bugs/new-mount-ignores-published-replicas.md).

A mount takes another's record only if it would otherwise have no revision, go back, or start on a voided manifest. That one rule also
migrates the mounts that shared a record under 0.5.0: their old second record still counts, and leads to the old record in the cache.

The first version ignored the [revocations](bugs/new-mount-inherits-voided-revision.md) and
[withdrawals](bugs/new-mount-inherits-withdrawn-revision.md) that other mounts had recorded. Every start now applies both. A pilot also
[takes the newer record](bugs/offline-pilot-ignores-prefetched-revision.md) of an installed mount with its sources and tag.

Pilots with one ID still share files, so both records have slots. A writer locks a free one, and a reader takes the highest.

## Options that were rejected

None of these was built.

| Option | Reason |
|---|---|
| The URLs as every mount's ID | A mount whose URLs change would forget its revocations, and its offline start. |
| A directory for every mount, and a copy at the old location | It doubles the syncs of each adoption, only for old programs. |
| Leave the record of 0.5.0 unchanged, as a common start | After a downgrade, no mount would start offline. |
| Renew the catalogs whenever the shared record advances | It fixes two of the faults, and makes tagged mounts fetch catalogs that they never use. |
| A timeout on the shared locks | Each adoption would still wait, and then have no durable record. |
| One file per writer or revision | A full disk would stop adoptions, and the daemon may not rename files. |

## Cost

Each further mount ID leaves about 50 KB in the cache, which `--cache-size` does not count. Beyond 256 IDs, a new mount removes the oldest quarter.
Its first start in an outage waits up to 10 s for a replica
before it takes another mount's record. A running mount of 0.5.0 still writes the first mount's record, and so can move that mount forward
when it is mounted again.
