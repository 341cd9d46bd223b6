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
| Trees | Fetch each pack once into a temporary store, and write files from it | Streaming would fetch a start pack again for each window of files that uses it. |
| SquashFS | At first a tar stream into `mksquashfs`; [now an encoder](#the-links-rate) | libsquashfs would be linked into every worker's program. A temporary tree loses the owners, and needs an inode per file. |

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

## The link's rate

The runs above had no link, and the guess that gzip was the bottleneck was mostly wrong. `bench/interfaces` now has one of 1 Gbit/s and 1 ms. A profile
showed three causes:

1. Writing began after the last pack had arrived, so the times added up.
2. `mksquashfs` 4.5.1 searches a linked list for each tar member, so a directory costs the square of its entries. `/usr/share/man/man1` has 18,000.
3. It printed a warning for the `hdrcharset` of every pax header, which no test had looked at.

The packs are now fetched in the order of their first use, and each block is served as soon as its pack is stored. That alone is the tree's gain below.
With it, GNU headers and `-processors`, the image of small files still took 10.2 and 11.4 s in two runs, so other writers were compared: on 8 cores, from local
input, with gzip at level 1, in one or two runs each at a load average of 200.

| Writer, s | 64,000 files, 1.1 GB | The same without `man` | 6,800 files, 1.6 GB | One directory of 150,000 |
|---|---|---|---|---|
| `mksquashfs -tar` | 8.3 | 7.0 | 3.9 | Over 30, on 4 cores |
| `mksquashfs -pf`, with the data in the pseudo file | 7.1 to 7.9 | | 2.7 | |
| `tar2sqfs` 1.2.0 from a pipe | 17 to 18 | | 9.8 to 10.6 | |
| `tar2sqfs -Q 1024` from a file | 19 | 3.4 | 3.4 | Over 30, on 4 cores |
| **An encoder of 700 lines**, which also decompresses a store | 2.6 to 2.7 | | 2.6 | 1.9 |

So the programs are near the link only for releases without a large directory. libsquashfs was not measured. It is under the LGPL 3, and would be linked
statically into every worker's program. The encoder also needs no other program on the exporting node, keeps the root directory's attributes and any
attribute name, and skips a file whose hash it has seen before decompressing it. The tests read its images with `unsquashfs` and squashfuse. Linux 7.3 was
compared with a mount once, with both compressions: 150,000 names in a directory, a sparse file of 5 GiB, 4,000 IDs, an attribute of 65,000 bytes and linked symlinks.

Medians of three alternating runs, with the worst, on 8 cores at a load average of 250, to a tmpfs:

| Seconds | 64,368 files: before | After | 6,857 files: before | After |
|---|---|---|---|---|
| The link alone, calculated | 2.7 | | 2.9 | |
| Store | 3.0 (3.0) | 3.0 (3.0) | 3.2 (3.2) | 3.2 (8.5) |
| Tree | 4.1 (4.2) | 3.5 (3.7) | 4.1 (4.3) | 3.5 (3.5) |
| Image | 11.7 (13.8) | 4.4 (6.8) | 7.4 (7.6) | 4.7 (4.8) |

The store's download did not change, and its run of 8.5 s is unexplained. An image still takes 1.6 times the link's time. The likely cause is that 64 packs
share the link, so the compression starts a second late and ends with as much, but fewer requests were not tried. The export takes about 11 CPU s per GB, most in zlib, so an image
needs about five cores per Gbit/s of this content. libdeflate was not tried.

## The promises

| Exception | Outcome |
|---|---|
| A purge does not reach an export | Stays: no server can reach one. |
| `--prune` gives running jobs `EIO` | Stays, as for `gc`: it is the request to delete. Keeping old segments open would not free their space, and fails on NFS. It can [no longer take mounts back](bugs/export-takes-store-mounts-back.md). |
| Nothing verified a tree or an image | No Zenith process serves their reads, and dm-verity and fs-verity need the site's administrator. `--verify` now finds a change afterwards. |
| The tree of `--fusemount` never switches | No promise is lost: the container is a pinned job, and its mount adopts each revision. A live tree would take the single revision from that job. |
