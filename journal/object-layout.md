# Object layout: blocks inside packs

## Problem

A cold job start crosses two links with opposite costs. The WAN has a round trip of 100 ms and is
used once per site, so it needs few, large requests. The site LAN is used by thousands of workers at
once and is limited by bandwidth, so it needs only the bytes that a job reads.

CernVM-FS 2.12 stores one object per file. At 100 ms it needed 2,112 requests and 232 s for
`import torch`, which takes 5 s from local disk.

The workload is four jobs in conda-forge environments: `scipy`, `torch`, `root` and `gcc`
(`bench/zenith_bench/jobs.py`). In that corpus 98.8% of the files are at most 256 KiB, and hold 23%
of the bytes. `scatter` reads 300 random small files.

## Is there one good object size? No

Before any code existed, a model replayed the jobs' recorded reads. It assumed zstd level 3,
fixed-size chunks, 6 s of evenly spread CPU time and a WAN of 100 ms and 1 Gbit/s, and left out
deduplication, catalogs and TCP slow start.

| MB per worker, by unit of transfer | scipy | torch | root | gcc | scatter |
|---|---|---|---|---|---|
| 64 KiB | 78 | 62 | 284 | 20 | 4.9 |
| 128 KiB | 82 | 67 | 283 | 22 | 8.7 |
| 256 KiB | 88 | 74 | 274 | 23 | 17 |
| 1 MiB | 111 | 99 | 290 | 30 | 53 |
| CernVM-FS (measured) | 95 | 143 | 327 | 29 | |

| Seconds waiting for the WAN (MB over it) | scipy | torch | root | gcc | scatter |
|---|---|---|---|---|---|
| 256 KiB on demand | 49 (115) | 43 (102) | 140 (317) | 15 (34) | 19 (47) |
| 2 MiB on demand | 10 (183) | 11 (203) | 25 (434) | 3.0 (54) | 7.9 (139) |
| 4 MiB on demand | 6.8 (209) | 8.4 (262) | 16 (483) | 2.4 (75) | 5.3 (164) |
| 2 MiB, neighbors prefetched up to 16 MiB each way | 3.4 (249) | 4.8 (349) | 8.3 (641) | 1.4 (73) | 2.4 (177) |
| 2 MiB, exact access profile | 0.1 (183) | 0.1 (203) | 0.4 (434) | 0.1 (54) | 0.1 (139) |

A size that keeps LAN bytes below CernVM-FS waits 15 to 140 s for the WAN, and one that is fast on the
WAN doubles the LAN bytes. So there are two units: the proxy fetches **packs** of 2 MiB, and serves
**blocks** of 128 KiB out of them. The price is two to three times the WAN bytes of CernVM-FS, once
per site.

## Order inside packs

The guess was that sorting files into classes, each with its own sequence of packs, would keep unread
content (static libraries, tests, sources that have bytecode) out of the packs that a job needs. A
second model replayed the kernel's read requests, recorded through a pass-through FUSE file system,
with compressed sizes measured per chunk.

| Packs touched (MB), 2 MiB packs | scipy | torch | root | gcc |
|---|---|---|---|---|
| Directory order | 87 (179) | 98 (202) | 213 (440) | 30 (62) |
| Files over 1 MiB apart | 83 (172) | 94 (194) | 207 (427) | 28 (58) |
| ELF programs and libraries apart | 82 (168) | 98 (202) | 201 (416) | 29 (60) |
| Binary and text apart | 79 (163) | 96 (197) | 205 (423) | 29 (60) |
| One class per file name extension | 75 (145) | 96 (191) | 199 (395) | 31 (58) |
| Binary, text, and `tests/` with archives apart | 72 (149) | 95 (196) | 200 (413) | 29 (59) |

The guess was mostly wrong. Rules that know about names save up to 17% of the round trips on one job
and 2 to 6% on the others, because most of the compressed bytes that these jobs read are scattered
ranges of large libraries (scipy 40 of 63 MiB, torch 44 of 55). No rule based on names or content type
is used.

Ending a block at a directory boundary once it is a quarter full lowered the LAN bytes by 0 to 5%
(scipy 71 to 67 MB), but raised the block count of `gcc` by 10%. It is not used.

## Compression

One core, on 1 MiB pieces of the files of the `scipy` job: zstd levels 3, 6 and 9 compress at 121, 49
and 34 MB/s, to ratios of 3.09, 3.27 and 3.30. SHA-256 runs at 1.0 GB/s. A worker verifies and
decompresses 570 MB/s per core.

Publishing the scipy environment (830 MB) with each level:

| zstd level | Publisher CPU s | Stored MB | Blocks that the job needs, MB | Packs that it needs, MB |
|---|---|---|---|---|
| 1 | 7.8 | 285 | 78.7 | 194 |
| **3** | 9.6 | 270 | 74.1 | 186 |
| 6 | 17.2 | 256 | 70.5 | 171 |
| 9 | 25.1 | 251 | 69.1 | 168 |
| 15 | 186 | 236 | 65.1 | 158 |

## Sizes on the running system

Each variant published the four environments, and one worker started each job over a WAN of 100 ms and 1 Gbit/s
with real packet delay, with speculation and without a profile. Times are medians of three runs on an otherwise idle
32-core VM; the variants ran at the same time, and runs of one variant differ by up to 4 s.

| Variant | Cold proxy, s | Warm proxy, s | WAN MB | LAN MB |
|---|---|---|---|---|
| **128 KiB blocks, 2 MiB packs, level 3** | 12.7, 12.5, 23.7, 11.3 | 6.0, 4.1, 9.1, 8.0 | 250, 379, 581, 73 | 90, 70, 307, 26 |
| 64 KiB blocks | 13.0, 11.7, 25.2, 11.5 | 6.6, 4.2, 9.4, 7.5 | 262, 388, 609, 73 | 84, 65, 304, 25 |
| 256 KiB blocks | 12.4, 11.7, 25.6, 11.2 | 6.0, 4.1, 9.2, 8.2 | 247, 381, 567, 73 | **99**, 78, 306, 29 |
| 1 MiB packs | 13.7, 11.9, 24.8, 11.2 | 6.2, 4.1, 9.1, 7.4 | 246, 353, 553, 67 | 90, 71, 308, 26 |
| 4 MiB packs | 12.1, 13.5, 19.7, 11.6 | 6.0, 4.1, 8.7, 7.7 | 262, **433**, 622, **95** | 91, 70, 311, 26 |
| Level 6 | 12.6, 12.3, 24.4, 11.5 | 6.1, 4.1, 8.9, 8.0 | 238, 369, 563, 72 | 86, 68, 303, 25 |
| Limit (CernVM-FS: three times on the WAN) | | | 282, 417, 978, 87 | 96, 140, 328, 30 |

Each cell lists scipy, torch, root and gcc. Bold figures exceed the limit.

The starting values stay. The optimum is flat: no variant changes a start time beyond the noise, except that 4 MiB packs
save `root` about 4 s, and those break the WAN limit on two other jobs. The guess that 256 KiB blocks would be faster, with
a third fewer LAN requests, was wrong; they only break the LAN limit. Level 6 saves up to 5% of the bytes and no time, for
nearly twice the publisher's CPU time. All three are options of `zenith publish`: a release that many sites start at once
may be worth level 9 or more.

Not tried: packing the ranges of an access profile together. It would bring the WAN bytes of a profiled job down to its LAN
bytes, but a profile is recorded after the release is published, so that content would be stored twice.

[deduplication.md](deduplication.md) covers where packs end, and why large files have their own.
