# Speculation without a profile

> Its predictors and budgets are superseded by its [last part](#one-executor-and-one-waste-rule).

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

## One executor and one waste rule

**Problem.** Eight heuristics had nine budgets and three queues, beside the executor that replays traces. Their constants had been chosen to
move no more LAN bytes than the peer, which left ROOT 1,900 serial misses. And their WAN budgets slowed random reads on a link of 100 Mbit/s by
a third.

**Method.** No history, WAN 100 ms and 1 Gbit/s, LAN 0.3 ms, programs of `bench/programs/programs.toml`. The machine's load average was 60 to
200 on 32 cores, and a first series of 162 timed runs decided nothing: one variant took 12 to 40 s. So a temporary counter summed the job's
waits of over 30 ms, which are those for the WAN. That sum repeats within about 0.3 s. Misses and bytes repeat within a few percent.

### Ablation

Medians of three at a cold site: seconds of WAN waits (their number).

| Without | SciPy 0 | SciPy 1 | PyTorch 0 | PyTorch 1 | ROOT 1 |
|---|---|---|---|---|---|
| (the eight old heuristics) | 2.1 (17) | 2.1 (19) | 2.7 (20) | 2.6 (20) | 6.4 (44) |
| (nothing) | 2.2 (17) | 2.2 (18) | 2.6 (20) | 2.3 (19) | 6.2 (42) |
| Neighbours | 2.5 (20) | 2.9 (22) | 3.5 (26) | 5.0 (39) | 12.8 (98) |
| Libraries | 2.8 (21) | 3.0 (23) | 5.0 (36) | 4.9 (37) | 8.2 (59) |
| Catalogs | 2.7 (28) | 2.8 (27) | 3.5 (33) | 3.4 (30) | 8.1 (82) |
| Packages | 2.7 (22) | 2.6 (21) | 2.9 (22) | 3.1 (22) | 6.2 (45) |
| Rest of a file | 2.0 (15) | 2.0 (15) | 2.6 (18) | 2.7 (19) | 6.8 (50) |

Without the last, one sequential reader of 630 MB took 9.6 s instead of 6.3. Misses at a warm proxy, single runs:

| Without | SciPy 0 | PyTorch 0 | ROOT 1 | `tar` of 6,000 files |
|---|---|---|---|---|
| (the eight old heuristics) | 427 | 706 | 1,920 | 164 |
| (nothing) | 218 | 460 | 722 | 126 |
| The window in a file | 393 | 996 | not run | not run |
| Entered directories | 296 | 538 | 750 | 518 |
| Following files | 221 | 429 | 916 | 1,499 |

**We expected to delete three, and every rule gains somewhere.** So they were merged into five predictors, not four: file (both kinds of
read-ahead inside a file), directory (entered directories and following files), packs (neighbours and the rest of a file), libraries (with
packages) and catalogs.

### Guesses

A trace's batch waits for its budget. A guess is out of date by then, so the executor charges it when it is submitted, and drops what the budget
does not cover. The trusted hit rates became one parameter of the waste rule: an unpredicted byte earns a fraction of what a hit earns.

| Change, by itself | Gain | Cost |
|---|---|---|
| The window in a file is a multiple of the bytes read of it, with a waste ratio of 0.8 | ROOT: 1,920 to about 700 misses | LAN 241 to 352 MB |
| A miss earns 0.5 of a hit instead of 0.2; not kept | PyTorch: 460 to 362 misses | 104 to 121 MB, over 1.5 times the 73 before |
| Decompressing only sequential windows | ROOT: 5.9 to 4.1 client CPU s | None measured |
| Reading the nearest 0.5 to 16 MiB back from the disk cache at each read; not kept | 4 to 12% fewer waits, no time | 0.7 to 1.8 CPU s |
| Windows of 2 MiB instead of 8 around page faults | ROOT: 343 to 327 MB | 722 to 737 misses |
| A subtree is predicted when the job enters it, not only at its second child | 3 GB job: 404 to 327 misses with one other variant as history, 200 to 173 with none | None measured |
| Traced reads also trigger the directory predictor, for the untraced files | That job with history: 1,566 to 1,018 misses | 1,235 to 1,248 MB |
| An untraced file of a traced job earns 30 times as much (now 40) | 1,018 to 404 misses | 1,293 MB. A variant that ran before: 1,140 to 1,143 |

About 800 of ROOT's remaining 1,500 waits are for blocks that arrived early and must be read back from the disk cache.

### Random reads

Forty reads at a cold site with a WAN of 100 Mbit/s, in one file of 630 MB or in 6,000 small ones, need 77 MB. The old budgets added 73 to 88 MB and
27 to 47% to the time.

- **A wrong guess:** that one budget which mainly hits refill serves both. It cut the waste to about 35 MB, but ROOT's WAN waits rose from 6.1 to 9.9 s,
  and PyTorch's from 2.5 to 3.6. Tripling the earnings of hits still left 7.7 and 3.3.
- So the one budget has two limits. The larger holds for sequential reads, and while a job keeps opening programs or libraries. Ending that period after
  8 unpredicted packs cost ROOT 2.3 s; it is 32. A program that starts from the mount and then reads at random still wastes as before for that long.
- Without the rule for files that are read in order, `tar` at a cold site took 10.1 s against 8.3.
- The root cause remains: between 60 and a few hundred Mbit/s, the proxy shares the link equally between a miss and the hints in flight.

### Result

Medians (range) of 5 to 13 alternating runs, at a load average of 20 to 70. GCC and R tuned no constant.

| No history, cold site | 19ae344, s | Now, s | Misses | LAN MB |
|---|---|---|---|---|
| SciPy 1 | 4.08 (3.23 to 4.47) | 4.02 (3.57 to 4.66) | 329 to 195 | 32 to 42 |
| PyTorch 0 | 9.13 (7.37 to 10.33) | 8.65 (7.60 to 9.95) | 704 to 413 | 73 to 107 |
| ROOT 1 | 11.42 (10.83 to 12.34) | 11.18 (10.57 to 11.22) | 1,834 to 686 | 236 to 340 |
| GCC 0 | 4.22 (3.76 to 4.59) | 4.18 (3.39 to 4.62) | 218 to 140 | 31 to 38 |
| R 0 | 2.72 (2.36 to 3.07) | 2.83 (2.49 to 2.96) | 91 to 74 | 25 to 32 |

- ROOT at a warm proxy took 0.73 and 0.82 of 514d599's time in two series (5.64 against 7.75 s, 4.38 against 5.37). **The target of 0.66 is missed.**
- Random reads in one file take 15.1 s against 14.6 without prefetching (83 MB). In small files, two series of seven gave 14.9 against 16.2 s, and
  17.1 against 15.2 (85 MB). Single runs range from 14 to 20 s, so only the bytes show that the target of 10% is about met.
- The 3 GB job with one other variant as history, LAN 3 ms, two runs: 6.5 s against 12.5 for 514d599, 280 misses against 2,072, 1.07 times the bytes.
- The mount's peak memory is 15 to 60 MB higher, probably because more guessed blocks wait in its caches.
