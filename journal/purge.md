# Purging a published file

## Problem

A licence file was published by mistake. After `rm`, `repack` and `gc --keep 0 --grace 0` the origin still served it, because its pack had
other live files. Small files share a block, and the catalogs have the hashes of the block and of the pack. So no byte of the file can be
deleted without breaking the verification of its neighbours in every revision, including the trees of running jobs. The format stores no
content in catalogs.

## Options

The first four were rejected on paper.

| Option | Why not |
|---|---|
| Expire the affected revisions, and let `gc` compact packs | Tags and pinned jobs lose their whole revision. |
| Overwrite the bytes in place, and sign a list of exceptions | Objects would no longer match their names. Released replicas would repair them or stop syncing, and released workers could never read the neighbours again. |
| Keep the catalogs, and sign a map from old packs to new ones | Sync, `gc`, `check` and every reader need the map. A released replica with an empty disk waits forever for the old pack, and can make the origin abandon revisions. |
| Only rewrite the retained revisions | Running jobs hold the old catalogs, and lose up to 2 MiB of neighbours. |
| **Rewrite the retained revisions, and keep a map for running jobs** | Chosen. The result is an ordinary repository for every version, and the old packs are garbage. Only a worker's read path knows the map. |

The purged entry is removed, not made unreadable. A wrong hash would count against proxies and replicas, and zeros would be a wrong answer.
The price is that one revision number has had two roots.

## Decisions

- **One commit.** New packs and catalogs are only added, and one manifest switches to them. Deletion follows from the manifest's purge list.
  A crash at any step, a server that was down and a restored backup are therefore one case.
- **The list is made of catalogs in the revision index,** so released replicas copy it for their mirrors and proxies.
- **A server deletes a listed pack only after marking from its manifest.** That costs a walk of all catalogs for each purge, but no error in the
  list can lose a file. A proxy only declines to cache a listed pack, so a forged list costs only cache hits. With `--trust`, it verifies the manifest first.
- **Replaced catalogs stay,** as packs of files in the index. Otherwise the next `gc` would break running jobs.
- **Packs are deterministic,** so publishing the same file again can produce a listed pack. That commit takes it off the list. Refusing it was
  rejected, because a mistaken purge could then never be repaired.
- **A worker loads the list only** after it has adopted a purge while running, or after a failed load. Loading it always would add a
  request to every cold start for good.
- **Dead copies need a scan.** After `repack` and an expiry, pages of a file remain in packs that no catalog connects with it. The
  deduplication index knows only whole small files, and may be lost. So the origin searches all packs for a rolling hash of each page. Samples
  of 32 bytes were rejected: those of an ELF file would match most packs. A match only drops bytes that no retained file uses.

## Packs that the origin has collected

A model's review ran `rm`, `gc --keep 0 --grace 0` and only then `purge`. The origin found nothing and committed nothing, and the command
exited with 0 while the replica and the proxy still served the pack. The origin cannot search a pack that it no longer has.

| Option | Why not |
|---|---|
| Publish the fingerprints, and let each server scan | The rolling hash is linear, so it reveals a short secret. A proxy with 1 TB would scan for 3.6 core-hours. |
| List every pack that `gc` has ever deleted | The list grows without bound, and a restored origin has forgotten it. |
| Empty the proxies, and collect the replicas without a grace period | Every site goes cold at once. |
| **Publish an inventory of what the origin has searched** | Chosen. 8 bytes per object: an estimated 18 MB at 14 TB, fetched once by each server. |

A server deletes what the inventory omits once, and records that. Repeating it at each start would delete everything newer than the purge
from a proxy. A cache entry does not name its repository, so a proxy of several repositories loses the others' entries.

The same review found three more faults:

- Only demand reads were relocated. The first slice that touched a purged pack failed, which ended the replay of each job on a tree from before
  the purge, and a mount with `--tag` keeps such a tree. `TreeReader::GetExtents` now relocates, for reads and prefetches. After a restart of
  such a mount, one job can still lose its replay, because only a failed read loads the list.
- Asking again without a path reported the previous purge as complete if the origin had lost the latest. It now takes that purge's number.
- The scan missed a file's last, partial page if that was stored alone. It now has its own windows from 64 bytes.

A second model's review found that the deletion marked only from the manifest in memory. If a later commit failed to flush the directory
after its rename, a pending deletion took that publish's packs, and the next start served the revision without them. It now also marks from
the manifest file. The review left one cost: a replica that returns from a lost purge applies the previous inventory again, which ends the
grace period of its expired packs.

## Measurements

Single runs on a loaded machine. The repository had `/usr/share` and `/usr/include`: 88,000 files and 1.4 GB, stored in 354 MB, and 50 more
revisions that each copied `include`.

| Purge of `stdio.h`, at 51 paths in 51 revisions | The origin's CPU time |
|---|---|
| Dry run with `--quick` | 0.25 s |
| With `--quick`; one pack is replaced, and the store grows by 150 kB | 0.3 s |
| Dry run with the scan, one hash set lookup per byte | 8.7 s |
| The same behind a filter of 2^20 bits | 4.6 s |

By extrapolation, the scan of 14 TB takes 13 core-hours, and the rewrite of 900 million entries most of an hour. Neither was measured at that size.

After 30 purges of one pack, a cold mount still needed 3 requests for its first file. A job from before them needed 6 requests and 10 kB more
for its first read, which followed all 30 relocations.

## Outside the commit lock

The first version walked all catalogs four times under the commit lock, and publishes failed after two minutes of that.

| Option | Verdict |
|---|---|
| Answer waiting commits as pending | They would no longer fail, but a rollback would still wait. |
| Remember the catalogs that touch no affected pack, and rewrite the others under the lock | The time would grow with the number of revisions. |
| **Keep the walks' and the rewriter's state, and feed them each newer head** | Chosen. Three rounds run without the lock, and a fourth with it. |

A commit in between can use dead bytes of an affected pack, or add the content to a pack that older catalogs use. Only those cases restart the rewrite, and the last
round would then be as slow as before. A new pack with the content does not, since a nightly build may go on leaking it. A test compares random interleavings with a purge that starts after them.

With 5 million files, three replicas and a one-file publish every 0.5 s, the slowest publish took 5.3, 6.0 and 6.3 s before, and 0.10, 0.13 and 0.21 s after, in alternating runs on a loaded machine.
Under the lock remain the inventory (8 bytes per object), the file of complete catalogs, and one entry per replaced catalog.

## Wrong guesses

- A restarted mount with `--tag` was expected to show the rewritten tree. It kept its recorded root, and read through the map. That was left
  at first, because its cache stays usable offline. [A later check](third-promise-check.md) made an online start take the rewritten tree.
- The fault history first leaked files with `--add`, which gives each source its own pack, so its purges moved no other file. The leak is now
  published inside a copy of the checked tree.
- The servers' reports were taken as proof. But an origin that loses the unconfirmed purge leaves them all up to date with the previous one. The
  command now checks that its revision is still in the index.
