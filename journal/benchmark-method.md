# How job start is measured

## The WAN

**Problem.** The first measurements put a TCP relay between proxy and server. A relay ends TCP on both sides, so
it shows neither the handshake nor slow start nor the window limit, and those decide what a 2 MiB pack costs. The
development kernel has no netem.

**Choice.** A user-space delay line between two TUN devices, one per network namespace. With nginx and curl at
100 ms and 1 Gbit/s (BBR, the host's default; 4 MiB send buffers):

| Request | Time | A relay would show |
|---|---|---|
| 100 bytes, new connection | 203 ms | 100 ms |
| 100 bytes, second request | 101 ms | 100 ms |
| First 2 MiB on that connection | 803 ms | 100 ms |
| Second 2 MiB | 171 ms | 100 ms |
| One long transfer | 22 MB/s in its first 4 s | unlimited |

**A wrong guess.** I expected segmentation offload (a virtio header on the TUN device) to be enough for speed.
It was not: TCP sizes offloaded packets by pacing rate and round trip, so 48 flows at 100 ms sent 3 KB packets.
Each `write` runs the receiver's stack and wakes it, about 30 us on this VM, so the line became the bottleneck, and
BBR then kept the rate and the packets small.

| 48 flows for 5 s at 100 ms, slow start included | Packets | Goodput | CPU of the line |
|---|---|---|---|
| 1 Gbit/s, default packet sizing | 111,000 | 64 MB/s | 7.5 s |
| 1 Gbit/s, `tcp_tso_rtt_log=20` | 9,600 | 102 MB/s | 2.3 s |
| 10 Gbit/s, `tcp_tso_rtt_log=20` | 68,000 | 869 MB/s | 6.5 s |

The congestion window still counts 1,448-byte segments: the first 2 MiB took 776 ms. The price is that a drop loses
up to 64 KiB at once. The line therefore sets this in both namespaces. CUBIC was not measured: the kernel does not
allow it as the default of a namespace here.

## Counting

Metrics of the system under test would make the peer, the baseline 47c292e and the head count different things. So the delay
line logs each HTTP request line that it forwards, which also gives fetches per distinct object, and bytes are
interface counters, headers included. CPU and memory come from `/proc`. Both clients detach, and the peer's forks
twice more, so processes are attributed by an inherited environment variable and not by parentage. nginx overwrites
its environment in its master process and showed 0 CPU s; it now runs as a single process.

## Checking every byte

| Option | Verdict |
|---|---|
| Regenerate the content and compare | The generator makes about 1.5 GB/s, which would add 2 s to a 3 GB job; it cannot check the real corpus |
| SHA-256 of each file | 1 GB/s; it would hide the client's own cost behind the job's |
| **XXH3 digests in a plan** | Chosen. The faults to catch are not adversarial. 20,000 files take 0.3 s on local disk |

A real program cannot check its own reads. Its output is compared with local disk's, and after the timed runs every
file that `strace` saw it open is compared on the same mounts, through the same page cache.

## The corpus

The first corpus had 652 stale `.pyc` files in the scipy job, because installation changes the mtime of sources.
Python then reads and compiles the source on every start. In the new corpus, recompiled after installation, the scipy job opens
2,465 files (before: 3,543) and the torch job 1,155 (2,061), so the peer's times are lower than in the first survey.
R and Java were added as programs that nobody tunes on.

The peer runs with its default chunking and compression, one nested catalog per environment, and a Squid that keeps
everything in memory and collapses misses. It is built against Debian's SQLite. Its proxy timeout is 60 s and not 5 s,
so that load cannot fail its jobs.

## The generator

Random bytes do not compress and a repeated pattern decompresses unrealistically fast, so content is a random LZ77
stream with a vocabulary per package. zstd level 3 on 128 KiB pieces:

| Tree | Ratio | Compress | Decompress | Median file |
|---|---|---|---|---|
| The scipy environment | 3.00 | 179 MB/s | 1,066 MB/s | 2.8 KB (whole corpus) |
| Generated | 3.08 | 185 MB/s | 1,358 MB/s | 2.8 KB |

A job takes packages in Zipf order, but the directories of a package and the files of a directory in random order.
Sorted order would equal pack order and flatter every read-ahead.

## Isolation

A run executes itself again in new PID, mount and network namespaces. Ports are then fixed, concurrent runs cannot
meet, and the kernel removes every process and FUSE mount when a run is killed. A published repository is cached and
cloned by hard links, so repeating a run on the 9 GB corpus costs no publish.

Two defects of the benchmark were found by its own checks. Recording the reference output of a job let fontconfig write
28 files into the corpus, after it had been published; the `find` job then failed on a count. The corpus is now read-only
inside a run. And the job runner took a short read for the end of the file, so an I/O error after some good pages was
reported as a wrong digest. It now reads once more after a short read of whole pages.

## Noise

An idle VM is not a steady one. With nearly the same binary on both sides, gcc with a warm proxy took 8.1 to 12.2 s, and
the same job on local disk 6.2 to 8.3 s. WAN-bound times repeat within 2%: the peer's scipy start took 68.6 to 69.3 s at
20 ms on a busy machine. Byte and request counts repeat within a few percent. So a limit of 1.05 times local disk cannot be
decided by three runs, and changes were judged by counts and CPU time first. The peer was installed only on the busy VM.
Its WAN-bound times are compared across machines; the two CPU-bound targets were run side by side there.

## The roofline of 3 GB in 20,000 files

Each stage alone, on the job's own bytes (3,147 MB, 1,121 MB compressed), in CPU seconds:

| The job | TCP receive | SHA-256 | Cache write | zstd | Page cache fill | Total / 4 cores |
|---|---|---|---|---|---|---|
| 0.65 | 0.38 | 0.80 | 0.80 | 1.79 | 1.22 | 1.41 s |

This omits FUSE requests and assumes perfect parallelism, so it is strict: 1.5 times it leaves about 70 us per file on
the job's thread. A profile taken at 12.2 s showed the one request thread with 44% of the client's CPU time, decompression
threads with 27%, HTTP with 14% and the cache writer with 11%.

## What the request timeline showed

Object requests per half second at 100 ms, soon after speculation was added. The link carries about 29 packs in that time.

| Job | Requests |
|---|---|
| scipy | 7 0 5 47 4 12 28 5 9 14 9 2 9 1 0 5 0 1 7 13 0 4 5 3 |
| scipy, with a profile | 8 10 38 28 24 36 19 |
| root, with a profile | 5 8 41 42 28 17 40 16 31 22 30 15 |

Without a profile the link is mostly idle, and yet scipy has used 94% of its limit on WAN bytes: more speculation of the same
accuracy cannot reach the time target inside the byte target. A surprise points the same way: a synthetic job starts faster
with a *wrong* profile (5.8 s, 321 MB) than with none (7.5 s, 146 MB), because the wrong one pulls most of the release's packs.

Fetching every opened file whole, as the peer nearly does, was ruled out by a count: the files over 1 MiB that root and torch
open compress to 340 and 194 MB, above the peer's 328 and 140 MB on the LAN.
