# Filling a WAN link with a replica's first sync

**Problem.** CernVM-FS replicated the corpus in 20.7 s with no delay and in 620 s at 100 ms: it has 95,000 objects and 16
requests in flight. The target is 80% of a 1 Gbit/s link at 100 ms. Frame and packet headers cap the payload at 91%.

Packs remove most of the problem, since the corpus is 2.3 GB in packs of 2 MiB. One thread per request walks the tree
depth-first, fetching catalogs and packs from the same stack. What remains is how much to keep in flight.

All figures are the payload's share of the link, from `bench/run replica-sync corpus`, on a shared 32-core VM at a load
average of 40 to 90 unless marked quiet.

| In flight | At 100 ms | At 200 ms | Peak memory |
|---|---|---|---|
| 16 requests | 70% | | 97 MB |
| 32 requests | 81, 71, 80% | | 180 MB |
| 64 requests | 84, 80, 72, 64%; quiet: 69, 78, 81, 82, 50, 82% | | 350 MB |
| 128 requests | 74, 70, 77% | | 680 MB |
| 32 requests, 24 MiB | 85, 85, 84, 79, 86% | 57, 58% | 130 MB |
| **64 requests, 48 MiB** | 85, 78, 83, 85, 81%; quiet: 83, 83, 83, 80, 84, 79% | 76, 76% | 265 MB |
| 64 requests, adaptive window | 80, 84, 83, 85% | 62, 67, 65, 63% | 240 MB |

I expected more requests to be better. Sampling the interface showed the link full from the second second on, in every
setting from 32 up, and the difference in the tail: with 128 connections, the last packs trickled in for 5 s. The likely
cause is that each connection has learned a rate of a hundredth of the link, or less after losses, and is slow to take up
the freed capacity. Limiting bytes as well as requests shortens that tail and keeps 64 requests for small objects.

An adaptive window of 2.5 times the measured bandwidth-delay product should have had the best of both fixed sizes
(`experiments/adaptive-sync-window.patch`). It gained nothing at 100 ms and lost at 200 ms, probably because a download
there takes more than 2.5 round trips even on an idle link, so that the window hardly grows. The fixed size stayed.

The start and the tail cost about 2 s whatever the size of the repository. Hedging the last requests might save half of
that, and was not tried. A link of more than about 2 Gbit/s at 100 ms needs a higher `--parallel-requests`.
