# A fast link counted as slow, and stayed so

## Found

A model, in [storms at the moment of adoption](../storm-after-publish.md). 0.5.0 has the same code.

## Symptom

In three storms on 40 machines, one of two proxies received about 3 MB/s for 11 s on a link of 1 Gbit/s, and the median job took 17 to 22 s instead of 9.

On one machine, with [this patch](../experiments/hints-beside-readers.patch) of `bench/run wan-miss`: six readers miss objects of 100 KiB, the link loses 2% of its packets for 4 s, and then the proxy gets hints for 128 MiB.

| Seconds until the hints are cached | Five runs |
|---|---|
| Before | 59, 62, 1.4, 63, 63, which is when the readers ran out of objects |
| With the first two rules below | 2.0, 2.1, 2.0, 2.0, 2.0 |

## Cause

`LinkEstimator` took any steady or lossy throughput for the link's capacity, even if every request was answered in one round trip. Below a pack per three round trips, a link is slow.
Demand then blocks all speculation, and small requests are held to the estimate. So no sample could be higher than the estimate, until a reader happened to miss a large object.

The proxies' logs on separate machines showed a second way in. The proxy that owns a trace bundle fetches it on one cold connection, which loses a packet or two. Those samples counted as recent 40 s later, and the storm's
first loss completed a "saturation". That is why only one of the two proxies stalled.

**Wrong guesses:** that a push's background priority starves it, and that its late start does. With the push delayed by 2 s on one machine, the job's own hints filled the link. Readers alone, without loss, never made the link slow in 15 runs.

## Fix

1. Only samples whose bytes took over two round trips lower the estimate. The round trip is the recent minimum, since the average includes the link's queue.
2. A slow verdict expires after 12 samples with prompt answers, and after twice as many each time that it returns. The estimate and the rate limit stay, and the verdict returns after four delayed samples without a rise.
3. Samples from before 10 s of idleness are dropped.

**Cost:** on a link that really is slow, each expiry lets speculation compete with readers. With a lifetime of 4 samples, a job of 400 files behind 20 Mbit/s took 5.8 to 6.5 s instead of 4.3 to 4.9. With 12, it ended
before the first expiry, in 4.4 to 4.7 s.

**A regression,** found by a model that reviewed the fix. The first version used the average round trip, and its expiry raised the estimate to that of a fast link and dropped the rate limit. Readers read random files of 12 KB for 25 s,
at 100 ms, from packs of 64 KiB. These are single runs on a loaded machine, which give the retransmitted share, files per second and p99 of a read.

| Link and readers | 4ff370ce | First version | Now |
|---|---|---|---|
| 2 Mbit/s, 32 | 7.8%, 2.8, 22 s | 33.6%, 2.8, 22 s | 6.7%, 3.1, 18 s |
| 5 Mbit/s, 1 | 0.6%, 4.6, 0.5 s | 22.4%, 4.2, 2.0 s | 3.7%, 4.1, 1.6 s |
| 5 Mbit/s before a proxy, 32 | 5.0%, 10.1, 6.5 s | 19.7%, 9.6, 7.7 s | 6.4%, 9.4, 7.8 s |
| 10 Mbit/s before a proxy, 4 | 0.7%, 24.4, 0.6 s | 9.4%, 16.1, 2.5 s | 4.3%, 18.4, 1.6 s |

So a few readers with small misses still lose 10 to 25% to speculation. On the fast link, hints for 64 MiB take 1.0 s after a loss of 2 or 4%, and 6.2 s after 12%, where the first version took 4.3 s.
A proxy that also uses a much nearer upstream takes that one's round trip, so by the code neither rule helps its far link.

## Tests

`LinkEstimatorTest` in src/fetch/link_scheduler_test.cc.
