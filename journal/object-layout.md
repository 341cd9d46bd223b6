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
