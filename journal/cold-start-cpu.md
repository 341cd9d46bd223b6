# The CPU time and memory of a cold start

**Problem.** On four cores, a job that reads 3 GB with a complete trace keeps the cores 90 to 94% busy, so its wall time is about
(client CPU + job CPU) / 4 + 0.3 s. The targets against 514d599 were 0.8 of the time and of the client's CPU time, and for 3 GB in
190,000 files 0.7 of the time within 256 MB. **The first is about met; the second is missed.**

Runs use a new mount, an empty cache, a warm proxy and learned traces, on shared AMD EPYC VMs with Linux 7.3 whose core speed varies
by up to a factor of two. Figures are wall s / client CPU s. A model wrote a prototype first; its results are marked.

## Roofline

| 20,000 files, by `perf` on 514d599 (prototype) | CPU s | Avoidable |
|---|---|---|
| zstd | 3.2 | A fifth without a format change |
| `FUSE_NOTIFY_STORE`: allocating, charging and copying each 4 KiB page | 2.3 | Only with large folios, which FUSE does not use here |
| SHA-256; TCP; the kernel's lookups | 0.95; 0.4; 0.4 | A third of the first |
| Cache writes | 0.7 | 0.5 |
| `malloc`, page faults, `memcpy`, `memset` | 1.05 | Half |
| Own code, scheduling, the rest | 2.1 | A little |

The first three rows, 7.3 of 11.1 s, are the floor for this format on FUSE. Each fetched byte was also zero-filled, copied to a slot of
the preload process and copied into newly allocated page cache.

## What each change gains

Three alternating rounds on an idle machine, 20,000 files, loopback. The combination ran last in each round.

| | Round 1 | Round 2 | Round 3 |
|---|---|---|---|
| 514d599 | 2.76 / 8.9 | 3.80 / 11.9 | 3.10 / 9.8 |
| **All changes,** with the new prefetch pipeline | **2.19 / 7.1** | **2.74 / 8.6** | **2.63 / 8.4** |
| Without direct writes | 2.37 / 7.7 | 2.99 / 9.5 | 2.56 / 8.1 |
| Without the smaller checkpoint | 2.87 / 8.5 | 3.31 / 9.6 | 2.85 / 8.6 |

**Shared response buffers** (`base/buffer_pool.h`) save the zero-fill and the copy to a slot: 0.2 CPU s of 10.8 by themselves, and 0.4 in
the prototype. The prototype's preload process could write to its arena. Now it inherits only a private, read-only mapping. Sealing the
file would do the same, but needs Linux 5.1. A task's buffers are held until the task or the process ends, because a reused buffer holds
unverified bytes. The pool's pages count in both processes, so the sum of their RSS grows by 20 to 40 MB although the memory exists once.

**Direct cache writes** take the writer thread from 0.83 to 0.41 CPU s. On memory that the VM had never touched, buffered writes took 2.4 to
3.6 s. The prototype wrote from the response buffers and padded each response. A copy into one huge page (0.08 s) needs no padding and
also batches small responses. Direct writes pause when the backlog is half full, so a slow disk drops no more writes than before.

- **Wrong guess:** that nothing reads these blocks during the start. The first version was slower than buffered writes (4.14 against
  3.57 s), because the job's READ of each checkpoint waited for the disk.
- With 190,000 files they lose: 9.70, 7.45 and 6.74 s against 8.81, 7.29 and 6.55 s, with three workers on one disk. Slices there read many
  blocks a second time, from the disk cache.
- Peers read their uploads from disk. Serving them from the memory window was rejected on paper: it covers 60 ms of a download, and the
  workers of a storm are seconds apart. The prototype's storm of 60 machines saved 3 to 6 CPU s per mount on untouched memory, and nothing on touched memory.
- **Storms decided for direct writes.** In five pairs on 60 machines with untouched memory and peer exchange, they saved 1 to 4.6 CPU s per
  mount, and the median start on 4 cores was 0.4 to 0.9 s shorter. On 8 cores the median and the tail showed no consistent difference; in
  two pairs the slowest job was up to 2.4 s slower.

**A checkpoint within its own block.** A checkpoint left out every page that its extent touched. The first and the last of those hold bytes
of the neighbouring blocks, which the READ loaded from disk, hashed and decompressed again.

**Recent directories.** Each request walked from the root catalog: 0.48 of the request threads' 6.0 s with 190,000 files. Each thread now
remembers 32 directories. That change was not timed by itself.

## Codec

128 KiB blocks, relative to zstd 3. Real software is a sample of 35 MB of the SciPy, ROOT, R and GCC environments.

| | Real: bytes | Decoding | Encoding | Generated: bytes | Decoding |
|---|---|---|---|---|---|
| **zstd 3** (1.33 s/GB on a loaded core) | 1 | 1 | 1 | 1 | 1 |
| **zstd 3, raw literals** | 1.10 | 0.78 | 0.9 | 1.06 | 0.89 |
| zstd 3, minimum match 7 | 1.05 | 0.93 | 0.9 | 1.03 | 0.93 |
| zstd 5 | 0.96 | 1.09 | 1.7 | 0.87 | 0.91 |
| zstd 6, raw literals | 1.00 | 0.86 | 2.3 | 0.92 | 0.83 |
| zstd 7 | 0.94 | 1.00 | 2.8 | 0.87 | 0.89 |
| zstd 7, raw literals, minimum match 6 | 1.10 | 0.67 | 2.4 | 0.94 | 0.76 |
| zstd 15 | 0.87 | 1.35 | 29 | 0.85 | 0.94 |
| LZ4HC 4 | 1.20 | 0.32 | 2.8 | 1.02 | 0.42 |

Generated content flatters every alternative, so the default stays: a higher level would speed up the benchmark and not real programs.
`--fast-decompression` selects raw literals. No start was timed with it. LZ4 saved the prototype 0.43 / 1.9 s, but older workers cannot read
it, and a WAN carries a fifth more. libzstd 1.5.7 decodes no faster than 1.5.4, and a branch-free LZ4 decoder was slower on real files (prototype).

## Small files

Of 32.7 profiled CPU s, stores take 9.5, lookup threads 6.5, request threads 6.0, planning and the executor 5.1, and fetching 2.8. No function
but zstd has over 5%. Waking the other side of 150,000 requests costs about 3 s, and `malloc` 2.3. The wall time is unchanged: 9.8, 8.1 and
6.8 s against 9.9, 8.1 and 7.4 s. The remaining excess is in what is predicted: 80,000 absent names are looked up for a job that needs 47,000, and
4.2 GB are decompressed instead of the 3.7 of 514d599.

| Tried, three rounds | Result |
|---|---|
| Lookup threads with `SCHED_BATCH`; pinned to one core with the request threads; store threads at nice 10 | Noise |
| glibc without fast bins and with a larger thread cache | Noise |
| Absent names only from the leading trace | No fewer requests: that trace holds them too |
| Caches of 8, 8 and 12 MiB instead of 32, 24 and 24 | 305 MB instead of 365, but up to a quarter slower, and ROOT [needs the first](miss-latency.md). Only the second was reduced, to 12. |
| No `statx` after a listing (0.9 s) | Rejected on paper: a cached listing creates no inodes, and the job's first lookup would leave RCU mode instead |

At its peak the daemon's heap held 190 MB: traces 75, catalogs 42, decoded blocks 33 and blocks read from disk 20. The last now use the pool, and
trace paths lost their spare capacity: 335 MB instead of 362, with the smaller cache, in one run. Reaching 256 MB needs a compact form of those paths.

Link-time optimization was not tried. Core sharing stays: it saved ROOT without traces a tenth [when last measured](miss-latency.md), and
was not measured again. It was deleted later.

## Rejected

| Option | Result |
|---|---|
| Multi-buffer SHA-256 of libipsec-mb 1.3 | 0.58 against OpenSSL's 0.81 to 1.06 s/GB, at most 4% of a start. It refuses messages over 65,534 bytes, adds 12.7 MB to the program, and exists only for x86. |
| Own SHA-256 with two streams; 16 lanes (prototype) | 0.25; 0.4 CPU s less. Not worth own cryptographic code. |
| mimalloc; jemalloc (prototype, 20,000 files) | No gain, and 50 to 65 MB more |
| `RWF_DONTCACHE`; large buffered writes (prototype) | 0.1 CPU s less; 1.6 more, with 36% of the writes dropped |
| No cache writes, the bound for deferring them (prototype) | Within 0.2 CPU s of direct writes |
| Three cores for the daemon and one for the job (prototype) | 0.4 s slower |
| Evicting stored pages behind the job (prototype) | 0.35 / 1.4 s slower |
| Stores by `splice`, or from a huge page; READ replies (prototype) | 0.54, 0.60 and 0.88 s/GB against 0.61 |
| Passthrough to tmpfs; EROFS over FUSE; composefs (prototype, LZ4, no network) | 6.4, 5.6 and 3.9 CPU s against 5.2 for stores. composefs needs root, all catalogs first, and 3 GB that cannot be evicted. |
