# Speculation without a profile

**Problem.** With demand fetching alone, a cold job at 100 ms took 17 to 51 s against 4 to 7 s on local disk. It waits for
each pack and catalog in turn: 60 to 257 round trips. The limits are three times the peer's WAN bytes (282, 417, 978
and 87 MB for scipy, torch, root and gcc), and no more LAN bytes than the peer (96, 140, 328 and 30 MB). Demand alone
uses 83, 65, 281 and 23 MB of the latter, so guesses must mostly stop at the proxy.

## Roofline of one cold start

| | scipy | torch | root | gcc |
|---|---|---|---|---|
| Local disk, quiet machine, s | 2.9 | 2.1 | 3.7 | 6.5 |
| Needed packs at 1 Gbit/s (117 MB/s), s | 1.7 | 1.7 | 3.5 | 0.5 |
| Mount, catalogs on the path, first pack: about 6 round trips, s | 0.6 | 0.6 | 0.6 | 0.6 |
| Verifying and decompressing at 570 MB/s, core-s | 0.3 | 0.3 | 1.0 | 0.1 |

The transfer overlaps the job only in part: root touches four fifths of its packs in the first third of its run. So even
a perfect profile leaves root near 0.6 + 2.8 + 2.5 = 5.9 s, or 1.6 times local disk, on this link.

## Choosing a policy

The policies were compared on recorded reads, replayed in a model: 100 ms and 115 MB/s, 4 s of job time, no catalogs, no
TCP. Cells are seconds of stall (WAN MB).

| Policy | scipy | torch | root | gcc |
|---|---|---|---|---|
| Demand only | 10.7 (185) | 11.7 (203) | 24.8 (433) | 3.4 (60) |
| + the rest of a large file | 9.4 (214) | 7.2 (280) | 12.7 (479) | 2.4 (60) |
| + needed libraries | 8.9 (207) | 6.0 (282) | 11.6 (475) | 2.4 (60) |
| + neighbouring packs of any kind, doubling to 8 | 2.8 (280) | 3.4 (385) | 7.3 (663) | 1.3 (105) |
| + neighbours with any extension that the job has read | 2.7 (272) | 3.7 (385) | 7.0 (646) | 1.2 (89) |
| + neighbours with the same extension | 3.1 (257) | 3.5 (379) | 6.7 (611) | 1.1 (85) |
| **The same, at most 12 packs away** | 2.6 (251) | 3.2 (396) | 6.4 (599) | 1.1 (80) |
| 16 to 32 packs each way, no budget | 1.8 (288) | 3.9 (528) | 6.9 (893) | 2.1 (317) |

- Boldness stops paying early: on a 1 Gbit/s link, wrong packs delay the right ones.
- A sweep of 432 parameter sets was flat: the sum of the four stalls was 13.3 to 13.8 s for the twelve best within the
  byte limits, and 12.4 s for the best without them. The constants are round values from that plateau.
- Later, on the running system, a window four times as wide around large data files was meant to use root's spare WAN
  bytes. Root fetched the same 581 MB in the same time, and Java 9 MB more, so it was dropped.
- Skipping libraries over 100 MB cost torch and root 2.5 and 2.9 s, to save at most 23 MB.

## What each predictor gains alone

The running system, cold proxy, 100 ms, 1 Gbit/s. Single runs at a load average near 45, so differences under 2 s are
noise; the byte counts repeat. Seconds (WAN MB).

| Only this is on | scipy | torch | root | gcc |
|---|---|---|---|---|
| Local disk | 4.2 | 3.4 | 5.8 | 6.9 |
| Nothing | 28.8 (200) | 24.9 (200) | 51.3 (411) | 17.0 (56) |
| Both kinds of read-ahead | 27.0 (205) | 24.2 (206) | 48.2 (427) | 16.6 (60) |
| Catalog prefetch | 26.4 (200) | 23.5 (202) | 46.0 (412) | 15.2 (56) |
| Libraries | 26.1 (212) | 16.8 (272) | 42.6 (438) | 17.7 (56) |
| Widening | 16.5 (270) | 17.4 (390) | 30.0 (593) | 13.0 (76) |
| Everything | 17.3 (264) | 14.8 (386) | 23.9 (579) | 12.2 (74) |

The model was right about bytes and wrong about time. Of 9.5 s that scipy waited, about half was in waits of the
expected length. The rest was TCP: 0.8 s for each pack on a new connection, and packs that took 1 to 3 s after a burst
had overflowed the queue. [wan-connections.md](wan-connections.md) continues from there.

A listing was expected to be an early signal for content. It is not: Python lists a package just before it reads from
it. Listings only drive catalog prefetch, for programs such as `find`. Catalog prefetch waits for a second file, so that
reading one file fetches nothing else; a program that is read out of order counts as being executed and starts it too.

Two programs that played no part in the tuning: R went from 13.7 to 7.8 s (2.4 s on local disk; WAN 93 to 150 MB), and
Java from 7.9 to 6.3 s (1.5 s; 48 to 108 MB). A cold `find` over the corpus went from 36.7 to 9.2 s.

Behind Squid there are no hints, so the worker fetches the guesses itself: torch took 13.5 s and 396 MB on the LAN. The
first version treated every slow response as a miss, which would have made an overloaded Squid attract more load. It now
believes `Age` and `X-Cache`.

## Read-ahead on the LAN

Each predictor has a credit that fetching spends and use refunds, so waste is bounded without any tuning per job.
The difficulty was to serve both a job that reads 88% of each package and real jobs that read under half.

| Refund for a hit | LAN MB: scipy, root, gcc | Requests for 5,000 generated files of 150 KB |
|---|---|---|
| No speculation | 83, 281, 23 | 5,641 |
| Sequential read-ahead only, 1.25 times | 90, 318, 27 | 2,321 |
| With directories, 1.5 times | **104**, 326, **31** (over the limit) | 1,051 |
| With directories, 1.35 times; sequential 1 time | not run | 2,146 |
| **1 time, but 2 times above a hit rate of 72% (directories) or 88% (sequential)** | 90, 311, 26 | 1,429 |

A constant bonus has a break-even hit rate, and a job just under it wastes a multiple of its initial credit. A threshold
has no such region. On the real jobs, read-ahead saves few requests (root 3,650 to 3,325; scipy none): the next block of
a mapped library or a Python package is simply not predictable from the last.

## The cost of a read at a warm proxy

The first version spent about 2 ms of CPU per fetched block, ten times its hashing and decompression. A profile showed
50,000 context switches for root's 6,900 reads, across seven kinds of thread, and no hot function. Three changes went in
together and were not measured apart: the reader sends its own request instead of handing it to the network thread,
predictors run on the reader's thread, and cache writes and decoding tasks are batched. Client CPU fell from 3.3, 2.5,
6.7 and 1.4 s to 2.3, 1.7, 5.5 and 0.7 s, speculation included; the mount's polling changed in the same period.

What remains is the kernel's upcalls: one lookup and one read per small file, and one read per 128 KiB fault. On one
core, 10,000 small files took 1.27 s, of which the client's own code was 9% of the daemon's samples.

## Memory

With 32 jobs on one mount the daemon peaked at 259 MB, although its caches hold 104 MiB. Limiting glibc to 6, 4 or 2
malloc arenas gave 178, 171 and 172 MB at the same CPU time; the mount uses 6. A job of 190,000 files peaks at 230 MB.
Shrinking the two caches by 24 MiB brought that to 217 MB, and was not kept: the catalogs of one prefetched subtree
would no longer fit.

## Not done

- **Pushing predicted pages into the kernel** (`NOTIFY_STORE`) is the only way to remove those upcalls. Two obstacles:
  reads that never reach the daemon cannot refund credit or advance a profile, and a thread that waits for a page lock
  inside the notification could keep a killed daemon from exiting. [preloading.md](preloading.md) later solved both.
- **Learning profiles at the proxy** from the first worker of a storm would give later workers a profile for free. It
  needs a way to tell concurrent jobs apart, or it spends LAN bytes, the storm's scarcest resource.
