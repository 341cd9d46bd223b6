# What the related systems taught us

## Problem

Content-addressed, lazily fetched trees are an old idea. Before choosing a format we needed to know where the existing
systems lose time or give wrong answers, and which of their mechanisms hold at 900 million files.

CernVM-FS is the only one that we ran (2.12.0 behind Squid 5.7). We read its source and manual. For the others we read
design documents and excerpts of issue threads, so their rows below are less certain.

## CernVM-FS

First survey, on a shared 32-vCPU machine, with a relay that added delay but no slow start. Later, side-by-side figures
are in docs/performance.md.

| Job start, s | Local disk | Warm proxy | Cold proxy, 20 ms | Cold proxy, 100 ms | Requests |
|---|---|---|---|---|---|
| scipy | 5.9 | 14.9 | 95.9 | over 360 | 3,545 |
| torch | 5.2 | 12.1 | 61.7 | 231.9 | 2,112 |
| root | 5.0 | 13.7 | 36.8 | 96.1 | 754 |
| gcc | 6.5 | 11.8 | 70.8 | 275.9 | 2,546 |

The last two columns explain each other: the time is the request count multiplied by the round trip. We had expected
miss collapsing to be the weak point of a storm. It was not: Squid collapsed every miss of 32 mounts, and their median
start still took 116 s at 20 ms, because they all waited on the same serial chain of requests.

| Its mechanism | Consequence | Our choice |
|---|---|---|
| One object and one request per small file | The table above | Blocks inside packs (object-layout.md) |
| SQLite catalogs keyed by absolute path, cut at markers that people place | A subtree cannot be shared or moved, and a huge directory cannot be split. 91 stored bytes per entry. One new file made a replica fetch 2.6 MB. | Position-independent catalogs, cut automatically (catalog-format.md) |
| The replica handles one catalog at a time | First sync: 20.7 s at 0 ms, 620 s at 100 ms | Many requests in flight over the difference of two trees |
| A switch invalidates every inode, and a path keeps its inode | Reported: mixed page cache of an old and a new library, EIO when a path changes type, truncated symlink targets | Immutable file inodes; only what differs is invalidated |
| No view per job | A running job can see two releases | `zenith run` |
| The cache is uncompressed and is not verified again | Damage on disk reaches jobs | Verify on every load, which also removes the need for fsync |
| The list of trusted certificates expires after 30 days | An outage at the origin can become a refusal to read | Numbered key lists without expiry |
| An upcall for every open | 5,067 warm opens a second, against 107,000 on ext4 | No open upcall |

We kept its three tiers, plain HTTP, the manifest written last, subtree counters, and rollback as a new revision.

## Others

| System | Taken | Not taken |
|---|---|---|
| Xet | Compressed chunks packed into large objects and read by range; imperfect deduplication in exchange for locality | Packs of 64 MB: at 100 ms a first miss would wait too long |
| Nydus, eStargz | Neighbouring reads merged into one request | One metadata image per tree, which cannot be downloaded at our size |
| DADI | Prefetch from a recorded trace instead of a hand-written list | Block images, which cannot be edited by path |
| casync | Content-defined chunks; zeros stored as no chunk | Names that hash uncompressed bytes: a proxy would have to decompress to verify |
| Dolt's prolly trees | Boundaries chosen by key hashes, salted by level | Nodes of 4 KiB: each level is a WAN round trip |
| TUF | A chain of numbered key lists, a new root key signed by both keys, a size on every reference | Expiring metadata, which conflicts with reading offline |
| EdenFS | Infinite kernel timeouts with explicit invalidation; handing the FUSE descriptor to a new process | |
| Kraken | Peers as bandwidth for sites with few proxies | A central tracker |
| OSTree | A directory of static files as the whole repository | Prebuilt deltas: a Merkle difference needs no extra artefact |
| composefs | Verification when local data is used | fs-verity and EROFS, which need privileges and complete local metadata |
