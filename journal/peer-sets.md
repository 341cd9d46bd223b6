# Peer exchange for large jobs

> [block-claims.md](block-claims.md) adds grants, long polls and racks, and replaces the upload budget.

**Problem.** The [first design](peer-exchange.md) announced runs of blocks to a proxy and waited for the answer. It extrapolated to 62,000
announcements per second at 5,000 workers with 3 GB each. Paused peers turned a read of 1.1 s into 12 s, the busiest worker uploaded 13
times its downloads, and every fetch had an extra round trip even at an idle site. So it could not be on by default.

## Finding a holder

| Option | Verdict |
|---|---|
| One announcement per pack | 700 per job, or 58,000 per second. Not built. |
| A fixed set of peers, asked in turn without knowing what they have | Unrelated jobs and blocked ports cost round trips on every read. Not built. |
| Inventories of block hashes | Up to 1 MB per peer, too much for a job of 40 MB. Not built. |
| **Peer sets, and inventories of pack ranges** | About 15 bytes per fetch, sent as the growth of a log. |

A worker announces twice a second, whatever it fetches, to the same two proxies as all others. It gets eight addresses, keeps 16 peers, and
replaces those that deliver nothing. All of that is off the read path, and a peer that has not sent an inventory is never asked for a block.
That one rule covers blocked ports, paused workers, workers of 0.1.0 and unrelated jobs.

Peers no longer hold requests for blocks that they are still downloading, which removed the serial numbers that prevented cycles. Instead
a worker has a bounded window at the proxies while peers are useful, matches the rest against new inventories, and picks at
random if the proxies are slow. The cost is that proxies send more than one copy: 17.9 GB to 400 workers, against 1.5 GB. Some of that is by
choice, because a worker prefers the proxies while they are twice as fast. I did not measure the random order by itself.

## When are the proxies loaded?

| Signal | Verdict |
|---|---|
| Bytes per second | Needs the link's capacity, which a virtual machine does not know. Not built. |
| The proxy's send queues | A slow worker fills them too. Not built. |
| **The mean number of workers that wait for a fetch** | Rises with demand and with slowness alike, and the announcements can carry it. |

With the threshold of 3, the proxies sent about 80% of the bytes of 100 scipy starts in a minute, and 10% of those of 100 large jobs.

## Results

[release-storm.md](release-storm.md) has the start times and the faults. On its 400 machines, with 3 GB each:

| | 0.1.0 | Peer sets |
|---|---|---|
| Announcements per worker | 208 | 22 to each of two proxies |
| Highest ratio of uploads to downloads | 10.0 | 3.0 |

**A wrong estimate:** 208 announcements per worker would be 17,000 per second at 5,000 workers, not 62,000.

**5,000 clients,** 50 on each of 100 machines, arrived within 60 s at two cold proxies of 8 vCPUs. Each had the real fetcher, peer exchange and disk
cache, and made 8,000 fetches, paced over 5 s. Scaled down: blocks had 64 bytes, there was no mount, and so only the windows' request
limits applied, and no link was full. One run:

| | |
|---|---|
| Job time: p50, p99, max | 5.02, 5.18, 6.05 s; none failed |
| Requests to peers; to proxies | 38.6 million; 1.43 million |
| Announcements per proxy | 57,100, or 950 per second |
| Cores per proxy, block requests included: mean; busiest 5 s | 0.9; 1.15 |
| Inventories per client | 89, with 1.9 MB in all |

Three workers of 0.1.0 and three new ones ran together on one machine, once with old proxies and once with new ones. No job failed. Those that
matched their proxies exchanged blocks, and the others used the proxies.

## Windows, hedges and starting peers

**Problem.** Once replay ran at the link's rate, a prototype's slowest jobs were the first arrivals, which uploaded up to 3.4 GB while they started.
The windows were fixed, a waiting read was hedged after 50 ms at the earliest, and a late peer was ignored for a second.

`PeerPolicy` now sets each window to the measured rate times two round trips plus 25 ms, and hedges demand after two mean response times, three round
trips or 5 ms, whichever is longest. It polls a late peer after 30 ms. A starting peer comes after idle ones and after the proxies' *spare capacity*: a window of
two round trips without the 25 ms, which shrinks to one request as soon as the proxies have a queue.

Each row is one storm of [60 machines](release-storm.md) in 20 s, the arrival rate of 200 in a minute. Compare only within a group, since other code changed between them.
Equal runs differ by about 0.3 s in a mean and by 2 s in a maximum.

| Variant | Mean s: 8 cores, 4 cores | First ten arrivals: mean s, GB uploaded | Slowest, s | Hedges per worker | GB from the proxies |
|---|---|---|---|---|---|
| New windows and hedges | 5.7, 7.4 | 9.3, 2.5 | 15.2 | 48 | 11.4 |
| A: and the proxies' whole window before a starting peer | 5.9, 7.5 | 9.3, 2.5 | 13.5 | 74 | 12.9 |
| A, and waiting for an idle holder whose window is full | 5.7, 7.4 | 9.4, 2.6 | 16.0 | 72 | 12.8 |
| A, and a starting peer refuses to upload more than its downloads | 5.9, 7.7 | 10.0, 2.4 | 16.4 | 76 | 12.6 |
| A, and it refuses beyond half of them | **7.9, 9.8** | 12.2, 2.1 | 18.2 | 222 | 18.7 |
| A, and uploads at normal priority instead of nice 10 | 5.3, 7.1 | 9.2, 2.5 | 14.4 | 24 | 10.7 |
| | | | | | |
| A | 5.7, 6.9 | 9.2, 2.7 | 14.4 | 62 | 13.2 |
| A, with `--peer-threshold 0` | 5.6, 6.9 | 9.1, 2.7 | 13.1 | 54 | 13.3 |
| A, with 10 ms instead of 25 and lower minimum windows | 6.4, 7.4 | 9.7, 2.7 | 14.1 | 33 | 12.9 |
| | | | | | |
| A | 5.7, 7.7 | 9.5, 2.5 | 14.5 | 66 | 14.8 |
| A, with the store threads at nice 15 | 5.2, 7.1 | 9.1, 2.6 | 13.7 | 42 | 12.1 |
| B: instead of A, at most 256 KiB at the proxies for blocks that a peer has | 5.8, 7.8 | 10.1, 2.7 | 15.0 | 110 | 7.6 |
| B, with the store threads at nice 15 | 5.2, 7.1 | 9.3, 2.9 | 14.5 | 38 | 6.5 |
| That, and uploads at normal priority | 5.1, 7.2 | 9.3, 2.7 | 13.6 | 18 | 6.3 |
| | | | | | |
| The final rules | 5.2, 7.4 | 8.5, 2.7 | 13.1 | 36 | 11.8 |
| With `--peer-upload-rate 1G` | 5.0, 7.0 | 8.4, 2.7 | 13.1 | 21 | 10.8 |
| | | | | | |
| **The final rules** (d79d4dc), two runs | 5.3, 7.5; 5.4, 7.3 | 8.7, 2.8; 9.2, 2.6 | 13.1; 15.1 | 39; 36 | 11.8; 11.6 |
| That commit reverted, between those runs | 5.6, 7.4; 5.4, 7.2 | 8.7, 2.6; 8.7, 2.7 | 15.3; 14.4 | 96; 76 | 11.4; 11.2 |

- **The whole change gains no time that these runs can show.** It halves the hedges. The jobs of the variant that the site never ran had a mean of 9.2 and 9.7 s
  instead of 10.4 and 9.8. The rules matter at a longer round trip and with paused peers, but I measured that only in `peer_policy_test.cc`'s simulation.
- **The premise was wrong: uploads are not the tail.** The slowest jobs ran that variant, and some of them uploaded nothing.
- **The first arrivals' uploads cannot be avoided here.** Two proxies send 1.1 GB/s through their tunnels, and the first seven seconds ask for three times that. A peer that
  refuses only moves the queue to the proxies, so no such limit was kept. The uploaded GB include what a worker sends after its job has started.
- **Nice 10 was a mistake.** Uploads waited behind the mount's own store threads, and took the same CPU time in the end.
- **B halves the proxies' bytes at the same speed,** but a fixed limit would keep fast proxies from relieving slow peers. So the final rules still prefer proxies that are twice as
  fast as the peer, which returns most of those bytes to them. A site with small proxies might do better with B.
- I did not measure the windows, the early hedge and the polling one by one. The default upload rate stays, since one run's gain was within the noise.

## A review, and three rules deleted

A model that had not written the policy reviewed it. A peer that answered for its inventory but sent no blocks, as with a stalled disk, was asked again every 30 ms. That interval now doubles
until the peer delivers.

Each row is one storm of 30 machines with 8 cores in 9 s, which is the beginning of 200 in a minute. Rows are in the order of their runs, and **later runs on the same machines are faster** by
up to 1 s, so compare neighbours. "1G" is `--peer-upload-rate 1G`. The mean is over all workers, the first ten arrivals, and the variant without history.

| Variant | Mean s: all, first ten, unseen | GB from the proxies |
|---|---|---|
| The rules of the previous section | 7.6, 9.5, 10.2 | 7.8 |
| A prefetch window of 96 MiB instead of 24 | 7.4, 9.6, 10.7 | 6.5 |
| M: the latest 32 MiB are served from memory and listed at once; polls every 15 ms; always a random order | 7.7, 9.6, 10.3 | 6.7 |
| M, that window, no spare capacity, and proxies only if eight times as fast | 8.1, 10.4, 11.2 | 2.7 |
| | | |
| Those rules | 6.9, 8.5, 9.9 | 11.8 |
| Y: of the starting holders, the one that has the least | 6.7, 7.9, 9.0 | 12.7 |
| Y, 1G, and a starting peer delays uploads beyond its downloads | 6.4, 7.6, 9.1 | 9.9 |
| 1G, and windows of 60 ms instead of 25 | 5.9, 6.8, 9.0 | 8.5 |
| Like Y, 1G, delays beyond 0.7 of the downloads, and proxies only if eight times as fast | **8.7**, 10.1, 12.1 | 6.1 |
| 1G | 5.7, 6.6, 8.1 | 8.7 |
| Those rules | 6.3, 7.7, 9.2 | 9.7 |
| **1G, without spare capacity, the preference for idle peers and the random order** | 5.8, 7.1, 9.0 | 6.0 |
| 1G | 6.0, 6.9, 8.5 | 8.9 |
| 1G and `--no-direct-cache-writes` | 5.6, 6.7, 8.0 | 7.2 |
| Those rules | 5.8, 7.2, 8.5 | 9.0 |
| | | |
| Those rules, runs 1 and 5 of this group | 7.4, 9.4, 10.5; 6.9, 8.8, 9.6 | 8.5; 6.8 |
| **The simpler policy,** runs 2 and 8 | 6.9, 9.0, 10.2; 6.8, 8.9, 9.3 | 6.1; 4.8 |
| With demand at the proxies unless they are slower, and other fetches only if they are four times as fast; runs 3 and 7 | 7.1, 9.1, 10.0; 7.0, 9.1, 9.3 | 3.5; 3.3 |
| With read-ahead before `sendfile`, run 4; with two server threads too, run 6 | 6.7, 8.7, 9.7; 6.8, 8.7, 9.1 | 4.1; 4.5 |

- **No rule gained time beyond the noise,** so 9aa65f1 deletes three, and the proxies send about 30% less. Its parent has them.
- At 256M, peers refused up to 300 requests per worker, and at 1G under ten. The first ten arrivals gain about 0.5 s, so that is the default.
- The random order was meant for very slow proxies. With two of 300 Mbit/s and twelve workers in 1 s, the mean was 6.3 and 5.9 s with it, and 6.0 and 5.9 s without. Late requests are hedged at peers anyway.
- **A wrong guess:** that workers in lockstep learn of each other's blocks too late. M served a tenth of the bytes from memory, and changed nothing.

## Against proxies alone

Workers with 4 cores, at 9aa65f1 unless stated. Cells are the mean of each run in seconds.

| Case | Peer exchange | Proxies alone |
|---|---|---|
| Twelve jobs that each read their own 1,500 random files; speculation made half of their bytes common | 5.9, 7.0, 6.5 | 6.4, 6.7, 6.4 |
| Six 3 GB jobs in 6 s, and a peer port that drops packets | 8.6, 9.1 | 8.7, 8.9 |
| **The same with an open port** | **9.8, 10.2, 9.7** | 8.7, 8.9 |
| Twelve 3 GB jobs in 4 s, before the rules were deleted | 10.4 | 12.2 |
| Twelve at a cold site without history, likewise | 35.5 | 39.5 |

**The third row misses the limit of 5%.** Those workers are CPU-bound and the proxies are not saturated, so the mounts' extra 17% of CPU time is a loss. The load signal counts workers that wait,
also when they are slow themselves. We did not run that case with the deleted rules.

| Attempt | Mean s | Proxies alone |
|---|---|---|
| A starting peer only if it is as fast as the proxies | 10.8, 10.5 | 9.3 |
| That, windows of 60 ms, and none at proxies that are faster than the peers | 9.3 | 8.5 |
| No window at the proxies | 9.3 | |
| `--no-direct-cache-writes` | 9.7 | |
| A starting peer only if it is twice as fast as the proxies, and no window at them until they are twice as slow as the peers | 7.6 | |

The last one is the next thing to try. It was not adopted, because it is one small run, and it lengthens the queue at the proxies, on which a large storm's first arrivals depend.

## 5,000 clients again

5,040 clients on only 30 machines with 8 cores, scaled down as before, with the rules of 993cbf0. Each proxy used 1.3 cores, at most 1.4 in any 5 s, and 84 MB, for about 950 announcements per
second and 4% of 41 million requests. Jobs paced to 5 s had a p50 of 5.4 s and a p99 of 10.6 s, with the client machines 75% busy. **Sixteen clients did not finish.** All errors were on one machine, whose jobs took up to 27 s: they could
not connect, or outlasted the benchmark's servers. The proxies' tunnels dropped 65,000 packets each over this run and an earlier one, in which 167 clients per process had exhausted 20,000 descriptors.

## Not done

The large job makes 7,000 to 9,000 requests of about 150 KB. One request to a peer could carry several fetches. I estimate a gain of 7% of the worker's
CPU time, and the response could no longer use `sendfile`.
