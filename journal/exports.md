# Exports for machines without a network or without FUSE

## Problem

A model that tried 0.4.0 as an HPC site's operator could only copy a prefetched cache into each node's memory (123 MB for one environment),
run a web server per node over a full replica (14 TB), or run `mksquashfs` on a mount again for each change (6.6 s for 351 MiB).

## Decision

A store is another `Fetcher`, so the mount verifies, prefetches and pins as it does online. Trees and images are written from a temporary
store by the reader of `zenith cat`. None of the rejected options below was built.

| Question | Chosen | Rejected |
|---|---|---|
| Layout | Segments of 1 GiB and one index | A partial copy of `objects/` costs each node one open per catalog and pack at the metadata server, and a web server would make it a replica that lacks objects. |
| Unit | Whole packs | Single blocks would be smaller, and make the export's boundary exact. But replicas deliver whole packs, so a later release would fetch the same packs again. |
| Which revision does a mount show? | The highest exported one, through the code that follows a tag | The manifest's own revision is absent after `--tag`. That of the latest export could go back. |
| What does a later export cover? | All earlier paths and tags too | Otherwise exporting one release would give `EIO` to new jobs on every other release that has changed. |
| Relocation after a purge | Off for a store | The purge list names packs that the store may lack, while it still has the old ones. |
| Resuming | Scanning the record headers of unindexed segments | A journal of its own would be a second format. |
| Trees | Fetch packs, then write files | Streaming would fetch a start pack again for each window of files that uses it. |
| SquashFS | A tar stream into `mksquashfs` | libsquashfs would be linked into every worker's program. A temporary tree loses the owners, and needs an inode per file. |

## What failed

- The first stream was in the pax format. The comparison with a mount showed that `mksquashfs` 4.5.1 drops the leading slash of a long
  symlink target in a pax header. Symlinks now get GNU headers; the rest keeps pax, for its extended attributes. With a tar stream it also ignores `-root-time` and `-root-uid`.
- Root's mount daemon, which runs as `zenith-mount`, could not open a store below a private directory. The broker now opens the index and the
  segments for it, and nothing else there.

- A file outside the export was readable if it shared a pack with an exported one. The index now lists the exported ranges of each pack, and the
  mount checks a file's extents against them. A check in the fetcher would not do: a prefetch of a whole pack would then fail, or make the file readable.
- An image took 51 to 66 s for 1.5 GB, because `mksquashfs` defaults to gzip at level 9. For 240 MB of compilers, in single runs:

  | Compression | CPU s | MB |
  |---|---|---|
  | gzip 9 | 32.2 | 83.9 |
  | **gzip 1**, the default, which every kernel reads | 3.2 | 93.6 |
  | **zstd 3**, with `--compression zstd` | 1.3 | 87.0 |
  | zstd 1 | 0.8 | 92.0 |

The whole export of 1.5 GB as an image now takes 20 to 22 CPU s with gzip and 14 with zstd, in two runs each. Those took 27 to 47 s and 11 to 30 s at a
load average of 170 on 32 cores, so they do not show whether an idle machine reaches the link's rate.

A read outside the export does not make the mount unhealthy, because any user could then drain a node.

## Measurements

In seconds, from the same three noisy runs of `bench/interfaces` as [those of `zenith exec`](pilot-jobs.md#measurements). No run had a rate
limit or a parallel file system.

| Operation | 763 files, 4 MB | 6,814 files, 1.5 GB |
|---|---|---|
| Export a store | 0.02 to 0.03 | 0.4 to 1.5 |
| The same again | 0.02 | 0.10 to 0.14 |
| Export a tree | 0.09 to 0.10 | 2.1 to 6.2 |
| The same with `--link-dest` | 0.05 to 0.07 | 0.4 to 0.5 |
| Export an image, with gzip at level 9 | 0.12 to 0.16 | 51 to 66 |
| Read all files with `zenith exec` on the store | 0.13 to 0.19 | 4.0 to 4.7 |
| The same on a mount of the origin | 0.13 to 0.16 | 4.8 to 8.0 |
| The same on the tree | 0.04 | 1.3 to 1.9 |
