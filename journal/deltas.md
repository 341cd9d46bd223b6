# Encoding a changed file against its predecessor

## Problem

Most publishes are rebuilds, patch releases or the same packages at a new prefix, and workers keep their caches for weeks. A few changed bytes
replaced a whole small file or a chunk of 128 KiB: a new prefix changes 1,946 of the 2,465 files that the SciPy job reads. A worker that held
the predecessor fetched 51 MB for SciPy at a new prefix, 39 for a PyTorch rebuild, 66 for patch releases of Python and five libraries, and 137 for
a patch release of ROOT. The targets are 5, 4, 18 and 35 MB. After 30 releases a cold worker may need 1.1 times its bytes and time without
deltas, and a publish may take 1.5 times as long.

An earlier offline study had found 14 and 30 MB for the two patch pairs with chunks of 4 KiB, and 5.5 and 5.2 MB with blocks compressed against
base blocks, for the touched pages alone. It recommended the latter.

## Two designs

`experiments/delta_designs.cc` builds both on the jobs' recorded reads, decodes and compares them, and counts their catalog bytes. In either
design a cold worker fetches the base and the delta. So it takes the smallest deltas until they add a tenth to the cold bytes, and stores the
rest whole. Reads are widened to 128 KiB, about the precision of learned traces; parentheses are for exact pages.

| MB for a worker with the predecessor | SciPy prefix | PyTorch rebuild | SciPy patch | ROOT patch | Extents, ROOT |
|---|---|---|---|---|---|
| The read ranges of changed files | 27 | 35 | 47 | 231 | |
| Blocks compressed against up to 4 base blocks | 0.11 | 0.16 | 13.8 (6.3) | 10.1 (6.3) | |
| Extents, matches from 32 bytes | 0.11 | 0.12 | 15.6 (7.5) | 15.8 (8.6) | 581,000 |
| From 64 | 0.11 | 0.12 | 16.3 (7.9) | 18.3 (9.6) | 322,000 |
| **From 256** | 0.15 | 0.22 | 17.3 (8.7) | 24.1 (11.8) | 68,000 |
| From 1,024 | 0.39 | 0.46 | 18.7 (9.8) | 27.6 (13.6) | 31,000 |
| From 4,096 | 1.55 | 1.09 | 20.9 (11.9) | 33.7 (21.4) | 18,000 |

**Extents won.** We expected their catalog bytes to rule out short matches, but an extent takes only a few bytes in the compressed column. The
real cost is about 100 bytes of a worker's memory each, which set the minimum of 256. Block deltas are up to 2.4 times smaller, but need a
format version that a repository can raise only after its last worker is upgraded, months later. They also decode two to five blocks for one,
and `gc`, purge, the proxy and the preload process would all have to follow bases. Extents work on released workers and behind Squid.

A third design was rejected on paper: keep whole blocks, and offer deltas only as a transport. A cold worker would lose nothing, but a site
would fetch both forms, and a worker would have to compress again to check a block's hash.

## Design

- **Traced files first, with their start packs.** The traces say what a cold start pays for them. [The others](#untraced-files) follow in the ordinary pipeline.
- **Matches go through the predecessor's extents** to its blocks, so there are no chains.
- **One policy for kept copies and matches.** The least used blocks are left first, until matches add 4% to the traces' blocks and 25% to their
  packs. A match in a block that is left becomes a literal. Dropping a fragment's whole delta instead would make its other blocks sparse in turn.
- **Literals have their own blocks,** because the next release usually replaces the same bytes.

## Purge

A purge of a retained file needed no change: it already moves the ranges that other files use. It now lists those files by path.

The scan for expired copies did. It searches for a file's aligned windows of 1 KiB, and only in unused bytes. With deltas, a password of 40
bytes can be the only literal of its file, or the only unused bytes of its predecessor's block. The scan would miss both, and report success.

| Option | Why not |
|---|---|
| Shorter windows | Four times the fingerprints at 256 bytes, and released clients would not send them. |
| Record each delta's extents at the origin | The record can be lost, like the deduplication index. |
| A marker with the content hash before a file's literals | No file uses those bytes, so an earlier purge of the pack would erase them. |
| Match only whole aligned windows | Between the rows for 1,024 and 4,096 above. |
| **Each delta uses one whole window in each of its blocks** | Chosen, with a scan of the used bytes too of any block that has unused ones. |

It costs up to 1 KiB of literals for each fragment, which is most of the 2.4 MB of content that SciPy's new prefix stores. A publisher writes
no deltas to an origin without that scan.

A model's review found that the list of sharing files was empty once the purged file had expired. It now also has the files whose extents hold
one of its windows.

## Results for traced files alone

This was the first version. `bench/run successor --repack-predecessor --lan-rtt-ms 0.3`, on the commit before and the commit with deltas alternately, three runs each. The four
pairs ran at once on an otherwise idle machine with 32 cores. Cells are medians, without and with deltas; ranges are in parentheses.

| | SciPy prefix | PyTorch rebuild | SciPy patch | ROOT patch |
|---|---|---|---|---|
| LAN MB with the predecessor; target 5, 4, 18, 35 | 23.8, **3.8** | 10.2, **3.1** | 56.9, **30.3** | 124.7, **33.3** |
| LAN MB, cold | 68.3, 66.2 | 48.0, 47.2 | 71.2, 72.4 | 250.1, 264.1 |
| Seconds, cold | 3.8, 3.9 | 2.3, 2.4 | 3.8, 4.0 | 5.4 (5.0 to 5.5), 5.9 (5.3 to 6.3) |
| Pushed WAN MB | 67, 45 | 43, 34 | 125, 97 | 174, 79 |
| Publish seconds | 1.6, 2.3 (1.4 to 2.4) | 1.9, 2.1 | 1.6, 2.7 (1.7 to 2.9) | 2.1, 2.6 |
| LAN MB if the predecessor is a first release, one run with deltas | 32.9 | 35.0 | 51.2 | 36.5 |

`experiments/delta_series.py` publishes 31 real SciPy environments, each at a new prefix and with one package stepped through its versions, on
a loaded machine.

| Releases 2 to 30 | Without | With deltas |
|---|---|---|
| Mean LAN MB with the predecessor | 25.6 | 8.7 |
| Mean uploaded MB; mean publish seconds | 85, 5.0 | 64, 5.3 |
| Release 30, cold: LAN MB; median of 7 times | 80.4; 4.06 s (3.5 to 4.5) | 77.6; 4.35 s (3.8 to 5.0) |
| Release 30, cold, a program without a trace, one run: LAN MB | 88.6 | 85.4 |

With a limit of 6% instead of 4%, ten releases cost a cold worker 0.98 to 1.11 times the bytes, so we lowered it. That run's repository
without deltas also needed 4 MB less than this one's, because it learned other traces; the ratio of 0.97 above is therefore no gain of deltas.
With eight programs' traces and the limit of 6%, single runs of three programs gave 1.05 and 1.02 for the two SciPy pairs, and three
untraced programs 1.02 and 1.09. One program alone reached 1.17: the limit holds for the sum over the traces.

## Untraced files

With deltas only for traced files, a SciPy release at a new prefix still uploaded 80 MB, and a release whose traces read most of it had none.

- **They stream.** Each reader thread downloads the base blocks of its batch of 4 MiB by range requests, and matches them in memory. Start packs use the
  same code in tasks of that size, so their downloads now overlap the matching, and nothing goes to `$TMPDIR`.
- **The predecessor is found by name** where no trace says it, and only for a file with new content. An unchanged directory loads no further catalog.
- **The limit for cold bytes holds for each deduplication window** of 64 MiB: 4% of unused bytes, and no block that is used below 75%. A block that unchanged files
  need anyway is free. The remaining matches count as uses in the [reuse policy](deduplication.md), or it would abandon the blocks that they share with unchanged files.
- **Literals get their own packs, in blocks of 32 KiB,** since a reader of one file fetches the literals of all its neighbours.
- **A sample of four pieces** decides whether a batch is matched at all.

| Uploaded pack MB after a first release, dry runs | SciPy prefix | PyTorch rebuild | SciPy patch | ROOT patch |
|---|---|---|---|---|
| No deltas | 96 | 93 | 162 | 183 |
| Traced files | 80 | 88 | 144 | 83 |
| All files | 35 | 40 | 88 | 45 |
| All files, `--no-start-packs` | 3.6 | 6.8 | 71 | 48 |

If the predecessor has start packs, the first two upload 6.1 and 8.2 MB, and a worker that holds it fetches 3.8 and 3.4, as before.

`experiments/generated_deltas.py` writes a new prefix into 40% of the files of each generated release, and edits 2% of the others. Its job reads four fifths of them, so
no release has start packs.

| Without and with deltas | Uploaded MB per release | LAN MB with the predecessor | Cold LAN MB, last release |
|---|---|---|---|
| 20,000 files, 30 releases | 35.4, 6.1 | 32.9, 9.4 | 106, 82 |
| 190,000 files, 3 releases | 339, 42 | 312, 45 | 1,079, 1,040 |

The cold worker gains bytes, because without deltas the changed files leave their neighbours' blocks sparse. The second row ran on an idle machine with 32 cores, over loopback.
A publish took 4.1 and 4.8 s. Three alternating cold jobs took 3.3, 3.4 and 4.6 s without deltas, and 3.8, 3.9 and 5.2 s with them.

The first version downloaded the sample by itself, and asked before each download whether its packs were lost. At 100 ms to the origin and without a rate limit, dry runs of
the two SciPy pairs then took 1.7 and 2.05 times as long as without deltas. With one download, and no question about packs that an earlier answer had leased, they take 1.2 and
1.55 times (single runs on a loaded machine). The price is that rewritten files cost the download of their predecessors.

## The successor of a first release

A first release has no traces, so its successor was laid out anew, and a worker that held it fetched 33 to 51 MB. We had blamed its mixed blocks. The
numbers blame its packs. For SciPy at a new prefix, in stored MB:

| Rewritten, least used first | 0 | 1.3 | 2.4 | 4.0 | 5.9 | 21 | 44 |
|---|---|---|---|---|---|---|---|
| Unread bytes in the job's blocks, which hold 65 | 16 | 8.2 | 6.2 | 4.2 | 2.6 | | |
| Unread bytes in its packs | 130 | | | | 67 | 31 | 5.8 |

| Option | Verdict |
|---|---|
| Keep the packs, and improve them over many releases | A cold worker behind Squid would fetch 195 MB instead of about 70. |
| The origin repacks a first release once it has traces | Rejected on paper. The workers that taught it hold the old blocks, and revisions would appear that nobody published. |
| **Copy the kept blocks to start packs unchanged** | Chosen. A worker's cache is keyed by the hash of a block, not by its pack. |
| Copy whenever a pack is left | Over 30 releases in `fragment_matches_test.cc`, workers fetched 25% less, but uploads grew by 31%, because the copies keep their unread bytes. So it copies only if the packs are 1.5 times a new layout. |

| Limit on unread bytes in kept blocks; LAN MB with the predecessor, and cold; single runs | SciPy prefix | PyTorch rebuild |
|---|---|---|
| Everything rewritten, without deltas | 49, 68.6 | 40, 49.5 |
| 4% for matches only | 5.1, 78.6 | 8.4, 54.5 |
| 9% for matches only | 3.7, 80.6 | 5.5, 56.7 |
| 4% for all | 8.0, 72.2 | 9.4, 52.4 |

We chose 7% for all, the most that stays near 1.1 times the first row. The copies also keep zstd level 3 instead of 7.

A copied block may hold the bytes of a file that is purged later, in a pack that none of its extents names. The scan finds those. For `--quick`, the purge now
also applies the purged ranges of a block to every used block with its hash.

## Results

`bench/run successor --lan-rtt-ms 0.3`, on one commit without and with deltas alternately, three runs each. The five cases ran at once on an otherwise idle
machine with 32 cores. Cells are medians. The predecessor is a first release, except in the last column.

| | SciPy prefix | PyTorch rebuild | SciPy patch | ROOT patch | SciPy patch, repacked |
|---|---|---|---|---|---|
| LAN MB with the predecessor; target 5, 4, 18, 35, 18 | 22, **7** | 16, **7** | 49, **28** | 115, **31** | 50, **28** |
| LAN MB, cold | 75, 76 | 53, 54 | 74, 79 | 259, 277 | 72, 74 |
| Seconds, cold | 3.6, 3.8 | 2.4, 2.5 | 3.6, 3.7 | 5.9, 5.8 | 3.2, 3.3 |
| Worst cold seconds | 3.8, 4.0 | 2.5, 2.6 | 3.6, 4.0 | 6.1, 5.9 | 3.4, 3.3 |
| Pushed WAN MB, with a proxy that fetches whole packs | 86, 36 | 75, 44 | 125, 74 | 182, 55 | 120, 54 |
| Publish seconds | 1.4, 1.4 | 2.0, 2.2 | 1.4, 1.8 | 2.3, 2.8 | 1.3, 1.8 |

The runs without deltas also copy blocks, so the first two cold figures are about 1.1 times those of a rewritten layout.

## Misses

- **After a first release, 7 MB against 5 and 4.** Catalogs, traces and literals take 3.5 MB, and the rest is the content of the sparsest blocks. The second table above shows
  that the targets would cost a cold worker over 1.15 times.
- **SciPy patch, 28 MB against 18.** Of 132 MB of changed traced content, 62 have no match of 256 bytes: recompiled extension modules and the
  interpreter. Traces of rebuilt files name whole chunks. With exact pages the prototype needs 8.7 MB, so precise traces are the next step.
- **A cold job of 190,000 files took 1.14 times as long,** in the median of three runs whose ranges overlap, against a limit of 1.1. Two fifths of its files have two extents
  in different packs. We suspect the worker's work per extent, but have not profiled it.
- **The push after a first release.** A site fetches the copied blocks again, because a proxy caches by pack.

## Wrong guesses

- The existing rewrite budget was first allowed to move deltas too. It stored another 6 to 8 MB of matched content again in the patch pairs, although the
  limit for matches already held. It now skips the containers that mostly serve deltas.
- The first test of the purge passed without the new scan, because the deduplication index names the copies of a small file.
