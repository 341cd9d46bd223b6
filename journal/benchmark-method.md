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

Metrics of the system under test would make the peer, `baseline` and the head count different things. So the delay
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
