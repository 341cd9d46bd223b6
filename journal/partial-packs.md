# Fetching and caching ranges of packs

**Problem.** Proxies fetched, pushed and cached whole packs. A worker with the predecessor needed 3 to 33 MB of an update, but its site fetched 34 to 97.
A traced job at a cold site moved up to 4.8 times its need. The targets are 7.5, 6, 27 and 52 MB for the four pairs of [deltas.md](deltas.md), and 1.5 times the need.

## Options

Only the chosen ones were built.

| Question | Option | Verdict |
|---|---|---|
| Unit of the cache | Blocks, verified by hashes that workers send | A hash per block in every request and hint, one index entry per block, and no gain for released workers |
| | Aligned slices of 16 or 64 KiB | Needs no index of ranges. But a hit of 1 MiB takes up to 64 lookups, and a delta's block of 2 KiB costs a slice |
| | **Each fetched range is an entry** | Chosen. Its key starts with the pack's hash prefix, so purges and inventories needed no change |
| Verification | Assemble and verify a pack once its ranges cover it | Most never do |
| | **Workers verify; their `no-cache` drops the ranges and fetches the pack** | Chosen. Released workers already do that. A checksum in the entry detects disk decay |
| Several ranges | One request each | HTTP/1.1 has one request per connection and round trip, and a proxy has 44 warm connections |
| | `multipart/byteranges` | Works with nginx, but needs a multipart parser, and an interrupted response cannot be resumed |
| | **A query, answered with the concatenation** | Chosen. A server that ignores it sends the pack, which is still a correct answer. It then gets single ranges |
| Ranges of a push | Each proxy resolves the traces through the catalogs | Repeats the origin's work at every site, and starts several round trips later |
| | **The origin lists them in the bundle** | Chosen. A skippable frame hides them from released readers |

A response may consist of several cached ranges, so `HttpBody` became a concatenation of file extents, which are still sent with `sendfile`. The hit path
of a whole pack has the same single lookup as before.

## Guesses

Whole packs were also the site's speculation. After a major update (SciPy of an older year as predecessor; the site lacked 96% of the traced bytes), pushing
only the traced ranges took 75 MB instead of 170, but two seen programs then fetched 41 MB more during their start, and took 3.6 s instead of 2.2 (single runs,
loaded machine). After small updates the site lacks 1% (SciPy prefix), 11% (ROOT patch) and about 40% (SciPy patch), and the job's reader missed once or not at all.
So a push includes the old guesses only from 60%.

**A wrong guess** was that any second miss in a pack should fetch its rest. Nearly all misses of a traced job are the worker's own guesses of untraced
files, in pairs. That rule added 15 to 17 MB to the 29 of the SciPy patch. Misses of readers and of guesses now have separate limits.

## Results

`bench/run successor --repack-predecessor --lan-rtt-ms 0.3`, single runs on a loaded machine, so only the bytes count. The first row is from
[deltas.md](deltas.md). The runs of SciPy prefix and ROOT precede the separate limits for misses.

| WAN MB | SciPy prefix | PyTorch rebuild | SciPy patch | ROOT patch |
|---|---|---|---|---|
| Whole packs: the push | 45 | 34 | 97 | 79 |
| Site and worker hold the predecessor: push + job | 2 + 1.3 | 2 + 2.7 | 28 + 8.6 | 32 + 5.0 |
| Target | 7.5 | 6 | **27, missed** | 52 |
| Cold site; times the worker's LAN bytes | 83; 1.26 | 78; **1.63** | 98; 1.33 | 290; 1.10 |

- The worker itself needs 28 MB of the SciPy patch, so that miss belongs to the deltas and the traces.
- The LAN bytes include the worker's own guesses. Against the blocks that the job touches, the cold site's ratios are higher.
- The excess at a cold site is probably the whole packs that the first reads and the heuristics request before the trace has arrived.
- **The cost is misses.** A job on the SciPy patch had two misses of its reader and a dozen of its guesses, where the push of whole packs would have covered most. At
  200 Mbit/s and 250 ms, each costs a quarter of a second; see below.
- A hit of a whole pack took 27 to 32 µs of CPU, and 27 to 35 before (`bench/run proxy-load --mean-range-kib 16`, three alternating runs, loaded). Hits of ranges were not timed.

`bench/run slow-site`, three alternating runs of 04dd3003 and 553da2ad on a 32-core VM, four cases at once. The predecessor is a first release. Medians and ranges:

| | SciPy patch, before | After | ROOT patch, before | After |
|---|---|---|---|---|
| Job after 1 s, seconds | 6.1 (4.7 to 6.5) | 5.7 (4.9 to 6.2) | 6.3 (6.2 to 6.9) | 7.1 (7.0 to 7.2) |
| After 15 s | 3.4 (3.2 to 3.8) | 3.6 (3.5 to 3.7) | 5.4 (5.1 to 5.9) | 6.0 (5.7 to 6.3) |
| Ratio; target 1.25 | 1.8 | **1.6** | 1.17 | 1.18 |
| WAN MB | 74 | 74 | 55 | 40 |

ROOT saves a quarter of the bytes and **loses 0.6 to 0.8 s** to misses. SciPy's site lacks over 60%, so its push is as before, and its early job waits for 47 MB of traced blocks.

**Another wrong guess:** every prediction of exact blocks should be hinted as ranges. A dense job without history reaches each pack in several batches. On separate
machines, two proxies sent 1,793 WAN requests instead of 1,210 for the same bytes, and the storm was slower, although other changes may have caused that. Only learned traces and
profiles now hint ranges. For one worker that reads 580 MB at a cold site, that lowered the requests from 565 to 404 (374 with whole packs), and all three took about 10 s.

## The read-ahead around traced pages

With a published profile at a cold site, ROOT took 14 to 16 s, against 12 for CernVM-FS with file bundles. The proxy's log showed the hinted ranges arriving within 4 s,
and then about 25 serial misses of one block each. A profile is recorded without read-ahead, but a page fault during its replay waits for the kernel's 64 KiB on either
side. Whole packs had hidden that.

`bench/run start --state cold-proxy --profile own --lan-rtt-ms 0.3`, two alternating runs on a loaded machine. Cells are the range in seconds, and WAN MB.

| Option | ROOT | SciPy |
|---|---|---|
| Local disk | 4.5 to 5.0 | 3.2 to 3.6 |
| Traced ranges only, in two series | 13.9 to 15.5; 310 | 7.0 to 8.2; 120 |
| The rest of a pack once hints cover 40% | 13.5 to 14.0; 318 | 6.7 to 8.1; 135 |
| Once they cover 20% | 12.0 to 12.7; 341 | 5.3 to 6.7; 160 |
| Once they cover 1% | 10.3 to 12.2; 402 | 6.0 to 6.2; 186 |
| **A margin of 64 KiB around each range** | 10.5 to 12.6; 294 | 6.0 to 6.9; 117 |
| A margin of 128 KiB | 12.6 to 13.4; 302 | 6.4 to 6.5; 119 |

The thresholds, which were the first guess, buy their time with bytes. The margin costs none, because each second miss had fetched the rest of its pack.
What remains is the start of the transfer: for 2 s, requests of about 200 KB on 44 connections fill only half of the link.

## Scattered files

The 72 MB that 300 scattered files moved on the LAN were not the heuristics': without traces the job moves 14 MB. About one file in ten is traced, and the first
such hit started a replay, which spent its whole initial budget. A replay now starts only while the job's traced files in the release are at least as many as its
untraced ones. Reads that preloading hides would bias that count, so it does not stop a replay. By estimate, a quarter of such jobs still start one with their first files.

| `bench/run slow-site --scatter --delay 10`; single runs, loaded | SciPy patch | ROOT patch |
|---|---|---|
| Whole packs: seconds, LAN MB | 4.8, 71 | 7.3, 80 |
| Partial packs | 4.8, 75 | 6.7, 78 |
| Also the rule for starting | 2.8, 16 | 6.3, 19 |

The targets of 15 MB and half the time are not met. What remains of the time is about 25 serial round trips for ROOT.
