# Start packs

## Problem

A storm is limited by bytes: 100 workers with 3 GB jobs saturated two proxies for 145 s. Jobs touch under half of what their blocks hold,
and about a fifth of the packs that cross the WAN. A calculation before any code promised these megabytes:

| | scipy | torch | root | gcc |
|---|---|---|---|---|
| Packs, ordinary layout | 183 | 193 | 404 | 56 |
| Blocks, ordinary layout | 81 | 64 | 277 | 22 |
| Whole small files repacked, plus the other blocks | 59 | 49 | 224 | 16 |
| Touched pages in start blocks | 35 | 24 | 115 | 9 |

Below, **computed** bytes come from the catalogs (`zenith-layout-bench`), and omit read-ahead and wrong prefetches. Unless stated, they
are the mean MB of 8 programs whose page-exact profiles built the layout (seen) or of 4 others (unseen). The machine was heavily loaded
throughout (load 40 to 300 on 32 cores), so times are rough; bytes do not depend on that.

## Design

- **Traced files are read first, and once.** A second pass over a finished tree would have been simpler, but it stores small files twice,
  and makes the origin verify each large library twice.
- **A chunk stays whole, and is stored once, if its traces read 80% of it.** Otherwise its traced pages are copied, and the remaining
  extents point into the complete ordinary block. Storing only the remainder would save the copy, but the next publish could not find the
  chunk by its hash. The origin indexed only extents, so it now also indexes the whole block behind a partial extent.
- **Groups are sets of traces.** A small group joins a similar one if the unread bytes cost less than a further block (8 KiB) or pack
  (256 KiB). A program's packs then hold at most 3% more than its blocks, which is what Squid needs.
- **Existing blocks are kept** unless a new layout saves a tenth. That makes `repack` idempotent and keeps caches useful.

| Computed: blocks / packs | scipy | torch | root | gcc |
|---|---|---|---|---|
| Seen, ordinary | 24.1 / 93 | 53.3 / 182 | 190 / 370 | 20.6 / 59 |
| Seen, profiles of the same release (zstd 9) | 11.3 / 11.4 | 22.6 / 22.7 | 69.5 / 69.6 | 7.1 / 7.2 |
| Seen, profiles of a much older release | 19.1 / 53 | 47.2 / 140 | 176 / 302 | 18.4 / 36 |
| Unseen, ordinary | 36.3 / 120 | 52.4 / 170 | 203 / 421 | 18.7 / 57 |
| Unseen, same release | 19.2 / 49 | 28.1 / 63 | 86 / 154 | 9.6 / 29 |
| Unseen, much older release | 30.1 / 91 | 45.5 / 129 | 189 / 358 | 17.2 / 41 |
| Blocks of the seen programs' files, read whole: ordinary, same release | 62, 67 | 199, 205 | 395, 468 | 36, 41 |
| Stored release: ordinary, same release | 270, 281 | 518, 527 | 891, 978 | 354, 371 |

## Whole files or pages

`--start-whole-file-size` selects any point between the two.

| Files stay whole up to | scipy seen | unseen | stored | gcc seen | unseen | stored |
|---|---|---|---|---|---|---|
| 1 byte | 11.2 | 19.0 | 281 | 7.1 | 9.6 | 371 |
| **64 KiB** | 11.3 | 19.2 | 281 | 7.1 | 9.6 | 371 |
| 1 MiB (their chunks) | 15.2 | 25.3 | 271 | 7.7 | 9.8 | 370 |
| Any size (their chunks) | 19.8 | 30.5 | 265 | 18.1 | 16.4 | 348 |

Pages cost 4 to 7% of storage and give most of the gain. Splitting small files gains 1%, since jobs read those whole anyway. A density
threshold of 60% instead of 80% gave 11.8 and 7.8 MB, and one of 95% gave 11.2 and 7.0. Start blocks of 128, 256 and 512 KiB gave 11.6,
11.3 and 11.2 MB for scipy; unseen programs did best at 256 KiB.

## Compression level

| zstd level | 3 | 5 | **7** | 9 | 12 | **15** | 19 |
|---|---|---|---|---|---|---|---|
| scipy seen, MB | 12.0 | 11.8 | 11.4 | 11.3 | 11.2 | 10.7 | 10.6 |
| Publisher CPU s (9.2 without start packs) | 9.2 | 9.9 | 11.4 | 12.1 | 23 | 34 | 58 |
| Decoding, MB/s on one loaded core (`zstd -b`) | 755 | | 698 | 576 | | 550 | 633 |

A publish uses level 7, which takes about 1.3 times its CPU time. `repack` uses 15: it saves 6% of every worker's bytes, and
adds about 40 ms of decoding to a start that reads 100 MB.

## Rebuilt large files

When a file's size has changed, its pages have moved. We expected content matching to find them. The prototype
(`experiments/page_alignment.cc`) samples 12-byte anchors from the old traced pages, keeps those that are unique in the new file and agree
with their neighbours, and interpolates. It charges the predicted pages, plus the ordinary blocks under the kernel's 128 KiB read-around
at each page that was not predicted.

| MB of content | python | libtorch_cpu | libCling | RooFitCore.pcm | cc1plus |
|---|---|---|---|---|---|
| Pages that the job reads | 4.8 | 32 | 56 | 11 | 14 |
| No prediction | 6.8 | 87 | 135 | 29 | 39 |
| Scaled offsets, whole chunks | 7.1 | 113 | 151 | 29 | 41 |
| Matched pages (recall) | 8.3 (82%) | 94 (77%) | 130 (89%) | 42 (66%) | 42 (86%) |
| With a margin of one page, and gaps of 32 KiB filled | 6.8 | 85 | 113 | 37 | 37 |

The missed tenth is scattered, so it touches half of the ordinary blocks. The gain over no prediction is at most 16%, and would need the
old files at the publisher and a way to hand the new offsets to the origin. We did not build it, nor matching by symbols, which cannot
find new functions either. A rebuilt file contributes whole chunks, the same that workers derive from the inherited trace, and is never
stored twice. `repack` after the first jobs recovers the full gain.

## Successive releases

`bench/run start-packs --files 8000 --variants 3` publishes 30 generated releases of 150 MB, each with the profiles of the one before. The
table has ratios to `--no-start-packs`; bytes are computed.

| | Storage | Publish time | Publisher CPU | LAN | WAN | LAN, previous release cached | LAN, whole files |
|---|---|---|---|---|---|---|---|
| Limit | 1.25 | 1.3 | | | | 1.0 | 1.2 |
| `mapped`, first version | 1.15 | 1.98 | 2.03 | 0.68 | 0.52 | 1.17 | 0.82 |
| Moves limited to 25% of new bytes, not 48% | 1.08 | 1.53 | 1.73 | 0.72 | 0.55 | 1.07 | 0.85 |
| Also blocks of 128 KiB, not 256 | 1.09 | 1.57 | 1.59 | 0.72 | 0.57 | 0.99 | 0.85 |
| 15%, and hardly any further moves | 0.87 | 1.53 | 1.42 | 0.81 | 0.79 | 0.73 | 0.93 |
| **20%; 256 KiB only within one file** | 1.03 | 1.51 | 1.57 | 0.73 | 0.60 | 0.95 | 0.86 |
| `synthetic`, which reads 80% of the release | 1.00 | 1.13 | 1.15 | 1.00 | 1.00 | 1.00 | 1.00 |

A block of many files loses its density when any of them changes, so only a block within one file is larger. Sorting each 2 MiB of the
reading order by file, together with those larger blocks, took root from 71.9 to 70.1 MB; pure file order gave 71.7, and unseen programs
91.5 instead of 85.7. The traces of `synthetic` are ignored, because the ordinary layout is dense for them.

**The publish time of `mapped` misses its limit.** Its traces name 80% of the files, and mapping them and compressing at level 7 add half
to a publish that otherwise mostly hashes. For scipy, the publisher's CPU time grew 1.31 times for a first release and 1.24 times for a
successor. A single file can also exceed the limit for whole files: libCling with 12 profiles costs 1.24 times its bytes.

We tried again to reach the limit. Over 10 releases, level 5 instead of 7 took the publisher's CPU time from 1.56 to 1.41 times, but the
publish time stayed at 1.5 times. So the excess is in the stages that run one after another: the outline, the mapping, and the wait for the
start packs before the other files are read. No function of those takes over 6% of the CPU time. With traces that name 30% of the files, the
publish time is 1.32 times.

A third attempt timed the stages. Each directory with a traced file stays open, and each doubling of a threaded process's descriptor table blocks
for an RCU grace period: four times 25 ms. Sizing the table first took ten publishes from 7.1 to 5.7 s, but the ordinary ones from 4.6 to 3.9 s, so the ratio only
fell from 1.55 to 1.49. On 16 cores, a publish of 280 ms still gains 25 for the outline, 48 for decoding and mapping the profiles, 20 for choosing fragments,
32 for compressing them and 40 in the commit. Hashing all files during the mapping would save about 50 ms, which is not enough, and was not built.

## Real jobs

These are interface counters of single runs, which include about 4% of protocol overhead.

| `bench/run start --profile own --repack-profile`, MB | scipy | torch | root | gcc |
|---|---|---|---|---|
| LAN, over three runs | 37 to 40 | 25 to 26 | 128 to 137 | 9 to 10 |
| Packs that the job needs, computed | 33 | 22 | 128 | 7 |
| WAN, with `--push-budget 0` | 99 | 79 | 277 | 25 |
| LAN through Squid | 87 | 87 | | 19 |

The WAN moved two to four times the packs that the job needs, because the worker also requests packs speculatively. With its WAN
heuristics off, torch moved 38 MB. The first runs fetched 58, 44, 254 and 16 MB over the LAN: `profile record` had recorded the kernel's
read-ahead, 1.6 times the pages. The recording mount now has none.

With traces inherited from the previous release of scipy, four seen programs fetched 107 MB and four unseen ones 135 MB, against 175 and
195 MB for version 0.1.0. A later build, in which only sampled jobs record exact pages, fetched 131 and 173 MB.

## Small packs

Reuse weighed only bytes. Each release adds a small, dense pack for each group of traces, so after 30 releases two programs needed 339 requests
instead of 129. Now the smallest packs are rewritten when the traces need twice the packs of a new layout, until 1.25 times remain. A lower
trigger would rewrite the previous release's new content in every publish.

| 30 releases, 1,200 of 4,000 files, ratios to `--no-start-packs` | Packs per job | Storage | LAN, previous release cached | WAN, previous cached |
|---|---|---|---|---|
| Bytes only | 0.57 | 0.99 | 0.88 | 0.66 |
| **Also merging** | 0.48 | 1.06 | 0.96 | 0.79 |

With real jobs and learned traces, release 30 needed 276 requests without merging and 231 with it, against 244 and 215 for a release with one
predecessor. The newer replay makes more requests in any layout, so it had already hidden most of the ratio.

## The validation run

`zenith repack -- TEST` reports the test as a trace and does not publish a profile. A profile takes precedence over the learned traces, so a small
test would hide what they know of production jobs. The command also passes the recording to the layout, and so does not wait for the origin.

| ROOT, single runs on a loaded machine: misses, LAN MB | The test's program | An unseen program |
|---|---|---|
| Inherited traces | 154, 285 | 188, 291 |
| **And the validation run** | 27, 215 | 277, 264 |
| The same with two tests, but an exact trace alone decides whether a chunk is split into pages | 392, 169 | 757, 253 |
| No history, and the validation run | 225, 56 | 3,342, 159 |

We expected the third row to win, because the inherited traces keep most chunks whole. But workers load the pages of all traces that fit the
job's files, and the many small fragments cost more waits than their bytes save.

At a site without the release's ordinary packs, the unseen program waited for them one at a time, because following a trace turned off the guesses.

| No history and the validation run, cold proxy, 100 ms: seconds, WAN MB | The test's program | An unseen program |
|---|---|---|
| Before | 6.4, 235 | 17.1, 544 |
| **An untraced read of a traced file allows guesses of packs** | 6.3, 403 | 10.8, 647 |
| Instead, 16 such reads hint the packs around all traced pages | 5.7, 495 | 10.1, 683 |

After an ordinary job instead of the validation run, the site has pushed more, and that program takes 4.5 s. It misses about 600 times instead of 1,500, but moves
340 MB over the LAN instead of 230. Preloading 128 KiB around each exact page did not close that gap. After 16 untraced files it came too late (1,400 misses). After
16 untraced pages it left 1,000, but the test's own program has that many too, and then took 335 MB instead of 133.

Recording had no read-ahead at all, so a job that reads 3 GB made 750,000 requests. Now it refuses only the windows that do not continue a
sequential run.

| Rule for keeping a window | 3 GB job: CPU s, at a load of about 100 | ROOT: MiB recorded |
|---|---|---|
| None is kept | 51 | 135 |
| At offset 0, or after any run of 32 KiB | | 165 |
| Runs that start elsewhere need 512 KiB; offset 0 of large files is refused | 35 | 152 |
| **Also aligned windows that arrive before the first one** | 21 | 152 |

The kernel sends the windows of one large `read` concurrently, so the third rule refused many of them.
