# The deduplication index

## Problem

The origin must map the hash of an extent's content to its stored copies, for up to 900 million keys. Keys are
random, arrive in bursts of millions, and each new file costs two misses: the publisher's query and the origin's
own verification. The index must never name a wrong extent or one that is gone, and a damaged index must not
crash the origin.

## What the index holds

It holds facts, not state. "These bytes of this pack have this hash" stays true forever, because packs are
immutable. Whether the pack still exists is asked of the object store at each answer, under a lease. So garbage
collection, a disk rollback and a restored backup need no coordination with the index. Rejected without building:
deleting keys in the sweep, which needs a reverse map and still fails when the index is newer than the objects.

A hash has several copies, because the publisher stores content again for locality
([deduplication.md](deduplication.md)). The newest four that exist are returned.

Two kinds of marker share the index. One says that a list of extents has a file's content hash, so a repeated
large file is not read again. The other says that a catalog and all below it are indexed. Every start walks the
revision index and stops at marked catalogs. That one mechanism covers a normal restart, a lost tail of the log, a
deleted index and a recovery from replicas, with no "clean shutdown" flag.

## Options

Five million random keys, on a busy 32-vCPU VM, one run each. LMDB and RocksDB got 16-byte values and batches of
50,000 keys, which favors them; `journal/experiments/key_value_stores.cc` is the program. The log stores whole
extents and got batches of 1,000.

| | Inserts/s | Hits/s | Misses/s | MB written | MB on disk | Peak MB resident |
|---|---|---|---|---|---|---|
| LMDB 0.9.24, `MDB_NOMETASYNC` | 96,000 | 373,000 | 352,000 | 39,380 | 769 | 930 |
| RocksDB 7.8, no WAL, Bloom filters | 171,000 | 63,000 | 112,000 | 451 | 256 | 138 |
| Log and sorted runs, first version | 1,190,000 | 119,000 | 224,000 | 458 | 318 | 22 |
| **The same with filters** | 1,500,000 | 166,000 | 1,450,000 | 472 | 323 | 71 |

- **LMDB** was the plan. A copy-on-write B-tree rewrites a page for each random key: 7.9 KB written per key, and
  that grows until every key costs a whole path. We did not dare the run at 100 million keys. `MDB_NOSYNC` would
  hide much of it in the page cache, but then a power loss can corrupt the file, and LMDB follows the pointers in its
  map unchecked, so a damaged index could crash the origin.
- **RocksDB** has checksums and writes little. But it would be linked into the one binary that also runs on every
  worker: an empty program took 10.7 ms to start with it and 1.8 ms without. It also bypasses our fault-injecting
  file system.
- **Chosen: an append-only log with a table of hints.** Records carry a checksum and the full hash. Sorted runs
  map 8 bytes of the hash to a log offset, 16 bytes per key, so merges move a quarter of the data. The runs need
  no checksum: a wrong hint points at a record that fails its own, or has another hash. The price is about 700
  lines of our own.

## Tuning

**Wrong guess: a logarithmic number of `pread` calls is cheap enough.** In a publish of 3 million small files,
lookups were 57% of the origin's CPU, split between one page read per run and cache misses in the B-tree of
unflushed keys. A filter for every run would take 900 MB at the target size. But most runs are small, so only runs
of up to 16 million keys got one, and the B-tree became a hash table. We made both changes together and did not
measure them apart.

| Origin CPU seconds, 1 million small files, alternating | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| Before | 20.2 | 18.8 | 17.8 |
| After | 13.4 | 10.4 | 11.7 |

At 100 million keys, misses rose from 75,000 to 129,000 a second on one thread, and inserts from 0.98 to 1.55
million. The remaining cost is one page of each large run.

## Compaction

The first version never dropped a key, so it grew with everything ever published. After each `gc` the origin now
counts the entries whose pack or catalog is gone, and copies the rest to a new log if they are a third or more.
Deleting the index and rebuilding it would have needed no code, but a rebuild decompresses every large file,
because catalogs hold no hashes of their chunks. For the same reason markers name an owner object and survive
compaction.
