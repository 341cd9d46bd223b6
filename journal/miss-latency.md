# The latency of a miss at a warm proxy

> Its blocking socket is superseded by [http-transport.md](http-transport.md), and its cache sizes by [memory-budget.md](memory-budget.md).

**Problem.** With a warm proxy and a cold worker, the `root` job takes 9.6 s against 3.9 s on local disk. That suggested
1.6 ms per request to the proxy, where a round trip, SHA-256 and zstd of one block should take 0.4 ms.

**Result.** No single wait explains it, and the first attempt adopted no change; [the second](#second-attempt) did. The estimate was wrong in two ways: a miss
decompresses about 190 KB, because a page fault's 128 KiB are not aligned to blocks, and the job also makes 7,400 reads and
4,000 lookups that do not miss.

All runs are `bench/run start --job root --state warm-proxy --wan-rtt-ms 0` on VMs with 32 vCPUs of an AMD EPYC.

## Where the time goes

Temporary timers around each stage on the FUSE reader threads, in one run of 8.9 s on a loaded machine. Requests overlap:
at least one was in progress for 3.4 s. The rest is the job and the wake-ups between it and the daemon.

| Time in ms | 2,345 reads that miss | 7,361 reads that do not |
|---|---|---|
| **Total (median per read)** | 2,950 (0.8 to 1.0) | 2,160 (0.1) |
| The reader's own HTTP request, with SHA-256 | 910 | |
| Waiting for a fetch on the network thread | 590 | |
| Waiting for another thread's decompression | 160 | 320 |
| zstd | 760 | 620 |
| Reading and verifying a local block | 20 | 200 |
| Predictors | 80 | 160 |
| Writing the reply | 190 | 380 |

By `perf`, the readers' 4.3 s of CPU time are the kernel 34%, zstd 31%, libc 14%, Zenith's own code 10%, SHA-256 7% and
libcurl 4%. Page faults are 2%, so malloc's trim and mmap thresholds have little to gain: raising them to 16 and 4 MiB left
the client's CPU time at 4.25 s against 4.36. Disk cache writes run on another thread.

**Blocks are decompressed more than once.** Reads that do not miss decompress 340 MB, and with a decoded cache of 400 MiB
instead of 56 they decompress 2 MB. The job returns to partly read blocks after their eviction.

## Options

Ten variants ran at once on an otherwise idle VM. Cells cover the last four of six runs; in the first two, every variant
had one run of 12 to 14 s.

| Variant | Wall time, s | Client CPU, s | Client MB |
|---|---|---|---|
| **Unchanged** (two series) | 8.3 to 9.1 | 4.3 | 145 to 162 |
| `--no-core-sharing` | 9.4 to 9.8 | 4.3 | 143 |
| No core sharing for reads | 9.4 to 10.0 | 4.3 | 148 |
| No core sharing for reads of 64 KiB or more | 9.1 to 9.4 | 4.4 | 150 |
| `--no-core-sharing --poll-time 1ms` | 8.5 to 8.6 | 5.7 | 164 |
| Another thread decompresses a read's second block | 8.7 to 9.0 | 4.3 | 143 |
| Runs of 256 KiB instead of 1 MiB, and 2 blocks per decoding task instead of 6 | 8.6 to 9.4 | 4.3 | 155 |
| The previous two, with no core sharing from 64 KiB | 9.3 to 9.7 | 4.5 | 143 |
| Decoded cache of 112 MiB | 7.9 to 8.5 | 4.0 | 222 |

- The guess that `SCHED_IDLE` delays replies to the kernel's read-ahead was wrong. Core sharing saves about 0.9 s.
- The larger cache saves about 0.5 s, but a job of 190,000 files already peaks at 230 MB of the permitted 256.
- On the loaded machine, a `--kernel-read-ahead` of 64 and 32 KiB took 11.3 and 12.5 s, and `--no-prefetch` 10.4 s, against
  9.5 s (two runs each).

## Keeping only the unread part of a block: not adopted

[experiments/trim-decoded-blocks.patch](experiments/trim-decoded-blocks.patch) drops a consumed range at either end of a
cached block, so that the same memory holds more blocks. The readers then decompress 733 MB instead of 806 for root, 212
instead of 219 for scipy, and 1,145 instead of 1,190 for sparse-mmap.

The first version was 0.7 s *slower*. It used `std::ranges::copy` from a `string_view` to a `char*`, which GCC 12 at `-O2`
compiles to a loop over single bytes. With `memcpy`, in two rounds of four concurrent runs per version on the loaded machine,
the medians were 11.2 s against 11.5 and 12.4 s against 13.0, with 2% less client CPU time. The ranges overlap, so the gain
is not established.

## Second attempt

`perf record --switch-events` on the job showed that misses, not the many cheap requests, are most of its waiting: about 1.4 ms
each. Medians of a miss of root on the loaded machine, in us: finding the entry 20, predictors and their wake-ups 110, activating
another reader 25, **HTTP 570**, SHA-256 65, zstd 220 for each of 1.6 blocks, the reply 90. Everything runs with cold CPU caches:
the same range request takes 40 us in a loop.

Times below are medians of three alternating runs on an idle VM. [Preloading](preloading.md) is off in all of them.

| Seconds | scipy | torch | root |
|---|---|---|---|
| Before | 4.8 | 3.3 | 7.6 |
| Own socket and shared memory budget (not timed apart) | 4.6 | 3.3 | 6.8 |
| With read-around too, at 30% waste in all files | 4.5 | 3.1 | 6.5 |

**A socket instead of libcurl.** With 3 ms between requests, 50 KB took 340 us on a plain socket and 170 us if the caller polled,
against about 600 through `curl_easy_perform`. Polling inside libcurl saved only 60. A reader's own request now uses a socket and
Beast's parser, and polls for 400 us while a core is idle. The polling's effect on whole jobs is within the noise.

**One budget** of 96 MiB covers decoded blocks and catalogs, so a job with few files gets the larger cache measured above.

**Read-around.** Faults in mapped files are not sequential, but they cluster. Policies replayed on recorded reads, as misses (MB):

| Fetch with each read | scipy | torch | root | gcc | Sparse mmap |
|---|---|---|---|---|---|
| Nothing | 1,567 (81) | 1,179 (64) | 3,556 (277) | 515 (22) | 3,338 (238) |
| The whole file | 1,040 (126) | 398 (210) | 267 (360) | 360 (28) | 10 (419) |
| 4 blocks each way | 1,108 (93) | 528 (87) | 633 (302) | 387 (26) | 1,076 (410) |
| 16 blocks each way if 40% of them were read | 1,298 (92) | 791 (83) | 1,466 (299) | 444 (25) | 2,249 (405) |

Waiting for evidence of density saves few bytes and loses many hits, so a window opens at once and a budget bounds it. With one
budget of 30%, root had 1,000 misses instead of 2,100, but scipy fetched 98 to 103 MB, over its limit of 96. At 10%, root had 1,590.
The waste is in libraries, so those get 12% and other files 30%, and sequential read-ahead went from 3% to 1%. Root then has about
1,300 misses and fetches 12 MB less than before. Sparse mmap fetches more, up to the budget. Together with later
predictors, scipy reached 97 MB on one core, so libraries now get 5%: 92 to 93 MB. The idle VM's times predate that.

No gain on the loaded machine, two runs each: a `--kernel-read-ahead` of 64 or 32 KiB beside read-around, and huge pages for malloc.

**One core.** Nothing overlaps there, so the time is the job's CPU time plus the client's: for root about 3.5 s plus 2.5 s, much of
it zstd and SHA-256, which 47c292e pays too. Prefetching can only merge requests, and pays for that with its waste. Root went from
6.5 and 6.6 s to 5.8 and 6.0; scipy stayed at 3.7 to 4.2.

## Not tried

- Running the predictors, and activating another reader, after the request is sent: about 130 us per miss.
- Replying straight from the decoded blocks: the copy is 2 to 3% of the client's CPU time.
- A comparison with 47c292e, which took 8.3 s in the series that gave 9.6 s. That difference is unexplained.
