# What the origin verifies, and when

## Problem

Publishers are limited to path prefixes, but share one object store and one deduplication index. If the origin
believed a publisher's hashes, one wrong claim would put wrong bytes into another publisher's next release, with a
valid signature. A wrong count or name range in a reference would make part of a signed tree unreadable. Checking
everything at the commit would add the whole time of the check to every publish.

## Options

Only the last was built; the others were rejected on paper.

| Option | Why not |
|---|---|
| Trust the publisher's hashes | One bug or one stolen key of a small prefix poisons every later publish |
| Send a layout with each pack, and hash its extents on arrival | The whole-file hash of a large file still needs a second decompression, and large files are 77% of the bytes. A rebuild of the index would need other code, since the layout is not stored |
| The origin builds the catalogs from a list of files | Its work and memory under the commit lock would follow the size of the publish |
| **Verify from the catalogs** | Chosen |

A pack is only hashed and stored. A catalog is verified as soon as it and its packs are present: each file is
decompressed once, which yields the hashes of its extents and of the whole. The index is fed from that, and its
rebuild calls the same code. Catalogs verify independently of their children, and the commit only compares each
reference with a summary that is already in memory. The state is a cache, so after a restart the commit simply
verifies again what is on disk.

Each publish has its own threads for catalogs, and shares those for files. With one shared queue, a one-file
publish would wait behind the backlog of a large one. As built, it took a median of 131 ms during a publish of the
ROOT environment, against 59 ms alone, on a machine with a load average of 33.

## Cost

The corpus has 8.3 GB to decompress and took 31 s of user time, or 3.8 s per GB. The roofline on this machine is
about 3.7: one decompression and two SHA-256 passes over the content at 1 GB/s each, and two passes over the stored
third (pack and block). It overlaps the upload and is about a third of the CPU time of the whole publish. Going lower
would need a format in which a large file's hash is the hash of its chunks' hashes; users could then no longer
compare it with `sha256sum`.

Not done: reading old packs again before a new release reuses them. It would find bit rot earlier, but only in the
packs of changed catalogs, and `check` finds all of it.

## Memory

The origin peaked at 0.8 to 1.0 GB on the corpus, far above what its queues hold. About 80 threads each kept freed
2 MiB buffers in their own malloc arena.

| glibc setting | Peak MB, corpus | User + system s | Peak MB, 1 million small files |
|---|---|---|---|
| Default | 800 | 31.6 + 8.4 | 283 to 305 |
| **At most 8 arenas** | 409 | 31.4 + 8.0 | 198 to 214 |
| `mmap` above 1 MB | 610 | 31.5 + 11.9 | |
| The same, and trimming at 2 MB | 589 | 30.4 + 17.1 | |

With small files the limit cost between nothing and 11% of CPU time, over three alternating runs.
