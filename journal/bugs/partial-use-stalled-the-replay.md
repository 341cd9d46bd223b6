# A job that used a part of its trace lost its replay under a low memory limit

**Found by** a model, in a review before any release had the change.

**How it showed.** A mount had 256 MiB, and a job read every second or third of the 1,500 files of its profile. Misses in ten runs each:

| | Every second file | Every third file |
|---|---|---|
| Before [the faster pipeline](../preload-pipeline.md) | 7 to 10 | 63 to 75 |
| With it | 84 to 158 | 430 to 468 |
| Fixed | 6 to 8 in four runs, 40 to 50 in six | 53 to 62 in six runs, about 395 in four |

**Cause.** A read advanced the job's position by at most twice what it confirmed. The position of a job that skips predictions thus lagged, the lookahead of 8 MiB seemed full, and the replay fell behind the job.

**Fix.** That limit applies only to a position over 32 MiB ahead. Factors of 4 and 8 still stalled. Six jobs under 256 MiB sent as many `READ`s without any limit as with it, and a job of 190,000 files on an unlimited mount is unchanged.

**The remaining stall** came with the lookahead of a thirty-second of the limit. A sixteenth had no slow run in four, but costs the six jobs 36,000 to 46,000 `READ`s instead of 29,000 to 32,000.

Once the job had overtaken its replay, each miss freed only its own size of the lookahead, and the urgent stream spent that on the skipped files. The ordered stream never ran again.
Now a fetch on demand in the order of the leading trace shows that nothing is ahead of the job, and the lookahead becomes 0. Twelve runs then had 57 to 110 misses.
A first attempt required the missed unit to wait in the executor. It still stalled in 2 of 13 runs, because the job had passed those units too.

**Tests.** `PrefetchExecutorTest.OneReadAtTheEndOfAShortLookaheadConsumesIt` and `OnlyAFetchInTheOrderOfTheTraceEndsTheLookahead`.
