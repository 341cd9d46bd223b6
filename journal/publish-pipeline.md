# The publish pipeline

## Problem

CernVM-FS needed 111 s and 531 CPU seconds for a 7.3 GB corpus, after 67 s to copy it in, and 323 s for
a million tiny files. A publish must also fit in 2 GB of memory whatever the size of the tree, and the
packs must follow directory order although many threads produce them.

## Design

One thread scans and cuts the tree into batches, a pool reads, chunks and hashes them and asks the origin
for copies, one thread decides and orders, a pool compresses, and 16 connections upload. Each stage hands
its results on in source order, so the objects do not depend on timing or on the number of threads.

| Decision | Alternative, and why not |
|---|---|
| Read each byte once, and hold two windows of 64 MiB while the reuse policy looks ahead. | Hashing everything first would give the policy a global view, but reads new content twice and needs memory per file. |
| Split files over 8 MiB at fixed offsets, and chunk the segments in parallel. | Chunking a whole file on one thread keeps about two more chunks per segment after an insertion (3%, estimated), but limits one large file to one core. Only the file's SHA-256 stays serial. |
| Find zero runs in the content. | `SEEK_HOLE` would save reading holes, but hashing them costs more than that, and a sparse file would get other extents than its dense copy. |
| Unpack a tar archive into one temporary file, and sort its members in SQLite. | Packing in archive order needs no temporary space, but makes locality depend on the producer, and uploads members that a later one replaces. LMDB would do, but its mapped pages count as resident memory. |
| Recognize private keys by deriving the public key from every candidate. | File names miss a renamed key. Refusing every Zenith key would block test fixtures. The search costs 1.4% of the CPU time. |
| Compare inode, size, mtime and ctime after each read, and wait out the clock tick of a very recent write. | mtime alone misses a writer that restores it. |

## Where the time goes

The corpus (9.2 GB, 6.1 GB distinct), by `perf`: zstd 55%, SHA-256 18%, the kernel 15%, chunking 3%. The
publisher used 85 to 95 CPU seconds, and the origin 40 more to verify and store. zstd level 3 alone needs 50
of them, so the publisher is within twice that floor.

With a million files of 500 bytes the profile is flat. The scanning thread and the ordering thread each take
21% of 30 CPU seconds, so about 6 s is the floor on any number of cores. Parallel `stat` calls and catalog
encoding would lower it; they were not tried.

## What libarchive 3.6 does not check

- An archive that ends between two members reads as complete. The reader therefore requires the
  end-of-archive marker; a test truncates an archive every 256 bytes.
- Its gzip filter ignores the CRC. The input goes through zlib's `gzread` first, which passes other formats on.
- It stops at the end marker, before the checksum of a compressed stream. `read_concatenated_archives` makes it
  read to the end.
- In a UTF-8 locale it normalizes pax names. In the C locale it warns and keeps the bytes, so that one
  warning is accepted.

## Fractional times before 1970

libarchive's `pax_time` applies the sign to the whole seconds only: `mtime=-1.25` reads as -0.75, and `-0.25` as +0.25. The
source of 3.9.0dev still does. Its writer has the matching defect and writes -1.25 as `-2.75`, so the meaning of a record
depends on its producer.

| Option | Outcome |
|---|---|
| Negate the fraction if the seconds are negative | Rejected: misses `-0.25`, makes bsdtar's archives wrong, and breaks if libarchive is fixed |
| Refuse every fraction with seconds of 0 or less | Rejected: refuses valid archives, also one with `0.25` |
| Read the record's text in just those cases | Chosen. It does not depend on libarchive's arithmetic |

libarchive does not expose that text, so one handle now decompresses (format `raw`), a second reads tar, and the bytes of the
current header stay in a window between them. Headers with two mtime records are refused in these cases. So is a negative
fraction under bsdtar's header name, `PaxHeader/`.

## Replacing a large subtree

A publish walks the subtree that it replaces, to keep unchanged extents and to count changes. The scanning thread first
loaded those catalogs one at a time, and an unchanged tree of a million files took longer than its first publish. Loading
16 ahead changed 25.3, 19.0 and 17.6 s to 17.7, 13.4 and 13.0 s (alternating, loaded machine, origin on loopback).

## Memory

The corpus first peaked at 1.2 GB with 32 threads. Limiting read-ahead to 128 MiB instead of 8 MiB per thread gave 1.0 GB,
and 8 threads need 0.5 GB.

## Bugs

The first version reused the extents of unchanged files without asking the origin. After the origin lost a
pack, publishing the same directory again, which is the obvious repair, failed every time. Each batch now
checks those packs first.

The origin names only the four newest copies of a piece. A chunk of a large file counted as unchanged only if its old extent was
among them, so publishing the unchanged corpus again uploaded 700 KB of catalogs. Small tests never had five copies. A chunk now
also counts if any named copy lies in a block with the same hash.

## Resuming an interrupted import

A repeated publish skips the packs that the origin has. But 100 files added at the start of the source moved every later boundary, so it uploaded everything again.

| Option | Verdict |
|---|---|
| The origin offers the verified content of uncommitted packs | Rejected. A publisher who interrupts a publish to remove a secret would then commit a pack that still holds it. |
| Durable sessions, resumed by the publish id | The same risk, and new state at the origin. |
| **All packs end before each piece whose hash selects it, every 128 MiB on average** | Chosen. From the next such piece on, the packs are the same again. A pack is reused only if the publish would have written all of it. |

An import of 60,000 files (306 MB stored) was killed at 80%, and repeated with 100 more files. It uploaded 132 MB instead of 306, of which 60 had never been sent. The
excess does not grow with the import. It has 216 objects instead of 212. The repetition still reads and compresses everything, so it takes the full CPU time.
