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
