# Page-exact traces from a sample of jobs

**Problem.** Cold workers fetch about twice the compressed pages that real programs touch: 37 MB for SciPy and 22 MB for PyTorch. A learned trace includes the
kernel's read-ahead, and a recorded one needs somebody's help. The target was 1.4 times those pages. **This attempt missed it, and is not in the product.**

[The patch](experiments/exact-sampling.patch) lets the first job of one mount in 256 run without preloading and refuse read-ahead, if a popular trace is not
page-exact yet. A warm page cache would hide its reads, so only a mount's first job qualifies. The origin replaces the coarse trace, and counts later coarse
reports as votes for the exact one.

One run each, on loopback, with a warm proxy and a new mount. Cells are LAN MB, catalogs included, and in parentheses misses.

| Program | Sampled job | MB in the trace | Next job | After `repack` | Once more |
|---|---|---|---|---|---|
| SciPy | None | 159 | 82 (9) | 62 (12) | 61 (11) |
| | Without preloading only | 151 | 77 (11) | 58 (9) | 58 (9) |
| | Also without read-ahead | 96 | 81 (39) | 75 (54) | 61 (24) |
| PyTorch | None | 139 | 64 (10) | 44 (18) | 45 (17) |
| | Without preloading only | 139 | 64 (8) | 45 (14) | 45 (17) |
| | Also without read-ahead | 82 | 59 (38) | 51 (62) | 37 (48) |

The sampled job sent 11,800 and 17,500 reads instead of 600 to 800.

- The traces shrank by 40%, but the bytes hardly did. Without a repack, a block is fetched whole anyway.
- Misses rose two to five times, and the first job after a repack got worse. The likely cause is that the kernel's read-ahead around each exact range requests the
  pages between them, which lie in ordinary packs. Replay refuses that read-ahead for only 4,096 pages, and at both ends of a range only for profiles.
- SciPy's coarse trace came back beside the exact one, with 102 files that the sampled job had not recorded. The cause is unknown.
- The patch's cluster test fails: its trace is marked as page-exact, although it holds nearly the whole file. The mark must depend on refusals that happened.

A next attempt should treat a page-exact trace like a profile in replay, and needs a repack without anybody's help, or it gains nothing on an existing release.

## Without sampling

[Reports without unread files](reported-files.md) cost no job anything. The eight seen SciPy programs ran twice on a release, and then once each on a
cold worker. [Their touched pages](start-packs.md) compress to 90 MB, without catalogs. Single runs:

| LAN MB | Ordinary layout | After `repack` |
|---|---|---|
| Without prefetching | 223 | |
| Before | 287 | 208 |
| After | 249 | 185 |

That is 2.8 and 2.1 times the pages, so the target is still missed. The ordinary layout cannot meet it, since its blocks alone are 2.1 times the pages. It
needs both exact pages and a new layout, and only a publisher can sign one. `zenith repack -- TEST` and profiles provide both. A second attempt at sampling was
therefore not made: it would slow some jobs down, and help only a release that is repacked anyway.
