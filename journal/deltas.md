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

- **Only traced files.** They are what workers hold and sites push, their predecessor is already found for the traces, and the traces say what
  a cold start pays. They are a tenth to a quarter of these releases, which keeps the publisher's download small. Other files stay whole, so
  storage and replication gain less than they could.
- **Matches go through the predecessor's extents** to its blocks, so there are no chains.
- **One policy for kept copies and matches.** The least used blocks are left first, until matches add 4% to the traces' blocks and 25% to their
  packs. A match in a block that is left becomes a literal. Dropping a fragment's whole delta instead would make its other blocks sparse in turn.
- **The untraced chunks of traced files are deltas too,** in blocks that the release uses to 85%, since a rebuilt file's traces are predictions.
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

## Results

`bench/run successor --repack-predecessor --lan-rtt-ms 0.3`, on the commit before and the commit with deltas alternately, three runs each. The four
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

## Misses

- **SciPy patch, 30 MB against 18.** Of 132 MB of changed traced content, 65 have no match of 256 bytes: recompiled extension modules and the
  interpreter. Traces of rebuilt files name whole chunks. With exact pages the prototype needs 8.7 MB, so precise traces are the next step.
- **The successor of a first release.** The targets' starting figures come from this case. The predecessor's blocks mix traced and other files, and keeping
  them would cost a cold worker 84 MB instead of 66 for SciPy. We chose the cold worker: the successor is laid out anew, once. Spreading that over
  many releases would meet the targets at once, but was not built.
- **Publish time, 1.7 times for SciPy patch** in the median, and 0.85 times in its quietest run. CPU time is equal, so we suspect the serial
  stages: download, matching, compression. A slow link to the origin was not measured.
- **The push.** A worker needs under 4 MB of the first two pairs, but the proxy fetches 34 to 45. The likely cause is whole ordinary packs, which hold
  the changed files that are not traced. Deltas for those files would shrink them, and storage too.

## Wrong guesses

- The existing rewrite budget was first allowed to move deltas too. It stored another 6 to 8 MB of matched content again in the patch pairs, although the
  limit for matches already held. It now skips the containers that mostly serve deltas.
- The first test of the purge passed without the new scan, because the deduplication index names the copies of a small file.
