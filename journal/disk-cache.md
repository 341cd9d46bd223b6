# The disk cache

**Problem.** One cache serves two users. A worker inserts tens of thousands of 40 KB blocks while its job waits, and
must start at once. A proxy stores 2 MiB packs and sends ranges of them with `sendfile`. Neither may need `fsync`, fail
on a full disk, or return damaged bytes.

## Options

| Design | For | Against |
|---|---|---|
| One file per entry | Simplest; exact LRU | A create and a rename per insert, an open per hit, an unlink per eviction, and a scan of every name at start |
| Segments with a memory-mapped index | No work at start | A truncated index or a full disk raises SIGBUS in a process that serves a mount. Not built. |
| LMDB | Already a dependency | The same mapping, and its file never shrinks when the disk fills. Not built. |
| **Segments, each with an append-only list, indexed in memory** | An insert is two writes and a hit opens nothing | Eviction is by segment; the lists are read at start |

Measured with 25,000 entries of 40 KB on ext4, three runs on a busy 32-core VM:

| | One file per entry | Segments |
|---|---|---|
| Insert | 113 to 149 us | 34 to 38 us |
| Get a descriptor for `sendfile` | 5.1 to 5.8 us (open, fstat, close) | 0.6 to 1.0 us (one fstat) |
| Start with 25,000 entries | not measured | 3 to 4 ms |
| Start with 500,000 entries (a full 20 GB worker cache) | not measured | 110 to 217 ms |

## Decisions

- **Eviction is FIFO by segment, with a second chance.** An entry that is read in the oldest quarter of a full cache is
  appended again. Copying survivors at eviction time would have put up to a gigabyte of I/O into one insert.
- **`sendfile` never sees the bytes, so verification is remembered, and forgotten early.** An entry is verified on its
  first use after a start, after ten minutes without use, after its file's size or time changed from outside, and when a
  worker sends `no-cache`. The idle rule has a second purpose: an entry that may have left the page cache is read by a
  pool thread, so an event loop rarely waits for the disk. A fixed re-verification period was rejected: a lone job
  touches each pack once, and would pay 2 ms for each.
- **The index holds 128 bits of the hash**, which makes an entry 32 bytes. With 64 bits, a publisher could find two
  objects with the same key in about 2^32 hashes.
- **Capacity follows free space**, checked after each MiB written. Quota-only eviction is a known cause of EIO on
  CernVM-FS workers whose partition fills.
- **A proxy keeps up to 128 MiB that the disk refuses in memory.** Otherwise a full disk would turn every 40 KB range
  request into a 2 MiB WAN fetch.
- **One process per directory,** until [mounts shared one](shared-cache.md).

## A working set that exceeds the cache

With FIFO eviction, jobs that repeatedly read three times the capacity never hit: 36 jobs that fetch 480 MB fetched 522 MB again from a cache of a third.

| Option | Hits in that loop | Why not |
|---|---|---|
| Evict a random segment | 6% (calculated) | Too few |
| Store only a share of the hash space | A third, from the third pass | Needs the size of the working set |
| Store no refetched block | A third | A release that is used again never returns to the disk |
| **`RefetchFilter`** | Over half of the capacity in each later pass (its test) | |

The filter follows LIRS. A refetched block is stored unconditionally for the first quarter of the capacity, and new blocks renew that allowance. Beyond it,
a block is stored at its next miss, unless the cache has had a quarter of its capacity in hits since the refusal. Catalogs, and the blocks of
`zenith prefetch`, are always stored. The filter starts empty with each daemon.

## Uses that the page cache answers

The libraries that every job reads were evicted first, because the disk cache saw only their first read.

| Signal | Why not |
|---|---|
| Residency in the page cache | With more memory than cache, everything is resident |
| Invalidate a page, or the attributes, of old files | The next job waits for a request per file, and in an outage may fail on an evicted catalog |
| inotify on directories | Each pinned revision has its own directories, and every open costs an event |
| **A one-shot inotify watch per file** | Chosen: revisions share the inode, and a used file costs one event per round |

A round is an eighth of the capacity in new blocks. No event is read: `inotify_rm_watch` fails for a watch that has fired, so a full queue loses
nothing. A used file's blocks are copied once they are in the older half of the log, with at most two copied bytes per new byte. Watches keep
their inodes, so they are removed before the kernel is made to drop inodes. Files that the daemon's user cannot read get no watch, and a library that
is only mapped by an old process gives no event. The catalogs of a renewed file are retained only while they are decoded in memory.

The renewal alone did not keep those libraries readable in an outage. Reading the other cached files, oldest first, gave each its second chance, and
the copies rotated the whole log although nothing new arrived. Reads may now copy a quarter of the capacity, plus four times the new bytes.
