# The WAN waits of a cold job

> Its predictors are superseded by the last part of [speculation.md](speculation.md).

**Problem.** At 100 ms and 1 Gbit/s, the WAN added 6.4, 7.4, 12 and 2.5 s to scipy, torch, root and gcc, whose packs need
1.7, 1.7, 3.5 and 0.5 s on the link. This continues [speculation.md](speculation.md) and [wan-connections.md](wan-connections.md).

**Method.** The mount's log of every read was joined with the proxy's debug log of every fetch. The tables give the seconds
that the job waited for objects that had not reached the proxy. That sum repeats within about 0.3 s on a loaded machine, where
the job's time varies by seconds. It omits the mount (0.26 s). Until "Predictors", it includes 0.1 to 0.3 s from the
benchmark's verification pass.

## The first timeline

| Waits (seconds) | scipy | torch | root | gcc |
|---|---|---|---|---|
| A pack that was not hinted | 22 (5.9) | 16 (4.1) | 35 (9.5) | 6 (1.2) |
| A hinted pack, queued or in flight | 9 (1.4) | 8 (2.7) | 14 (1.7) | 2 (0.4) |
| A catalog | 4 (0.4) | 3 (0.3) | 6 (0.8) | 6 (0.6) |

A miss averaged 270 ms against a floor of 118, so the transport was a larger loss than the predictors. `TCP_INFO` on the replica
showed three causes:

- **BBR paced a pack at 35 MB/s.** One pack per round trip measures as 12 MB/s, and startup paces at 2.9 times that. BBR was
  restarted only if the congestion window was too small, which it rarely was.
- **Bursts overflowed the path's queue.** A window of requests started at once. After the losses, single packs took 1.5 s.
- **Packs landed on new connections,** at 0.8 to 1 s each, because catalogs or other packs held the twelve warm ones.

## Transport

Single runs; each row adds to the previous one unless it is in italics.

| | scipy | torch | root |
|---|---|---|---|
| Start | 7.2 | 6.9 | 12.3 |
| *Only: restart BBR before every pack* | 5.8 | 9.2 | 13.3 |
| A pool for catalogs; at most 10 hints and 12 fetches of packs | 5.0 | 5.5 | 9.9 |
| Paced starts and an adaptive window instead of those constants | 4.7 | 5.1 | 9.0 |
| **Restart BBR before every pack** | 4.2 | 3.9 | 7.9 |
| *And 2.25 MiB of padding instead of 1* | 4.0 | 3.8 | 7.1 |

- **A wrong guess:** that faster pacing on the replica helps by itself. Without the proxy's pacing it only loses more packets.
- Pacing also orders a burst. Before, a miss and the seven hints that it triggered all arrived after 230 ms.
- Growing the window by a whole pack per delivery on an empty path gave 703 instead of 880 Mbit/s at 1 Gbit/s, and was no faster
  at 5 Gbit/s. It grows by a quarter, and only under a backlog.
- A limit in bytes still let small packs take a thirteenth connection, in 8 of 12 runs. So the window counts connections too.
- The larger padding helps only the first pack of each connection, once per proxy start, for 16 MB more. Not adopted.
- A replica's first sync, which has no such window, took 6.9 and 7.2 s against 6.7 and 6.7 s, not alternating and on a busy machine.

| `bench/run wan-miss`, two runs | Hints before, Mbit/s | After | A miss during hints before, ms | After |
|---|---|---|---|---|
| 100 Mbit/s | 70, 81 | 87, 83 | 1,062, 565 | 510, 673 |
| 1 Gbit/s | 832, 708 | 893, 888 | 226, 182 | 173, 171 |
| 5 Gbit/s | 2,114, 2,170 | 1,760, 2,414 | 562, 323 | 151, 169 |

## Predictors

| Median of three runs: seconds (WAN MB) | scipy | torch | root | gcc |
|---|---|---|---|---|
| With packages and small files | 2.5 (250) | 2.5 (331) | 5.4 (567) | 1.4 (74) |
| Without packages | 3.4 (250) | 3.1 (337) | 7.2 (562) | 1.5 (72) |
| Without small files | 2.9 (240) | 2.6 (316) | 5.7 (517) | 1.4 (69) |
| **Both, and a second widening pass over 96 MiB** | 2.3 (248) | 2.6 (338) | 5.1 (582) | 1.3 (76), two runs |

- **Packages.** Script, native module, library and the library's library were four waits in a row. The first version also fired
  for scattered reads (539 to 816 MB) and for a compiler's sysroot (gcc: 67 to 86 MB). Hence the credit, which only `execve` and
  loaded modules earn, and the rule about versioned libraries.
- **Widening no longer enters large libraries.** It had wasted 37 of 50 such packs on torch and 54 of 82 on root. Torch fell from
  387 to 315 MB.
- **`execve` starts a job.** The kernel leaves `__FMODE_EXEC` in the flags of a FUSE read. That replaces the guess from a jump in
  the offsets, and overlaps the catalogs with the program's first pack: catalog waits fell by 0.2 to 0.4 s.
- **Hints for the catalogs below a large directory:** 5,000 files of a release of 100,000 took 5.1 instead of 6.0 s, and a cold
  `find` 5.2 to 5.7 instead of 5.7 s (single runs).
- One widening pass over 96 MiB gained as much on root, but cost that generated job 0.5 s: it waited for catalogs before its first hint.

No gain beyond the noise, and dropped:

| Idea | Note |
|---|---|
| After repeated misses in a directory, the packs with most files of that extension | Right for root's `.pcm` files, which widening finds anyway |
| No widening around libraries, or only after an unpredicted read | Root lost 0.4 to 0.7 s |
| A library's small segments before its code | In those phases the link is full, and the job needs nearly every pack |
| The newest hints first; neighbours of libraries as background hints | |
| Following four modules per package instead of two | |
| A widening window that starts or grows twice as large | |
| Pacing a tenth slower, and shrinking the window at a fifth of a round trip of queue | |

## Result

Job times in seconds on an idle VM (32 vCPUs of an AMD EPYC), ten jobs at once, commits `4829f02` and `d36dcfe` alternating.

| | Before | After | WAN MB before, after |
|---|---|---|---|
| scipy | 12.9, 12.9, 12.6 | 8.4, 8.3, 7.7 | 250, 236 |
| torch | 10.7, 11.0, 10.4 | 7.0, 7.1, 6.5 | 379, 334 |
| root | 21.4, 20.4, 20.5 | 14.6, 14.2, 13.4 | 581, 579 |
| gcc | 10.2, 11.5, 10.4 | 10.4, 9.9, 9.2 | 74, 76 |
| scipy with a profile | 6.5, 7.0, 6.3 | 5.4, 5.3, 4.8 | 198, 198 |
| torch with a profile | 5.4, 6.0, 5.7 | 4.5, 4.3, 4.1 | 201, 201 |
| root with a profile | 11.0, 10.2, 10.0 | 8.4, 8.3, 7.9 | 418, 418 |
| gcc with a profile | 9.4, 9.0, 8.5 | 8.6, 7.9, 7.9 | 56, 57 |
| R (held out) | 5.2, 5.8, 5.2 | 4.3, 4.2, 4.0 | 159, 174 |
| Java (held out) | 4.4, 4.6, 3.8 | 3.3, 3.3, 3.1 | 110, 114 |

WAN bytes omit the padding of a starting proxy, which grew from 13 to 15 MB.

Other links, medians on a busy machine: torch went from 7.6 to 7.2 s at 0 ms, 8.9 to 7.6 s at 20 ms and 24 to 20 s at 200 Mbit/s, and
root from 19.2 to 15.0 s at 5 Gbit/s. At 200 Mbit/s, three or four of 250 requests crossed the link again after 0.3 s although no
fetch failed: probably TCP retransmissions, because the initial window overflows that queue.

## What remains

- The manifest, the catalogs on the program's path and its first pack are four to six waits in a row: 0.6 to 0.9 s.
- Torch and root keep the link nearly full while they load their large files, and so does a profile from its first pack on. Only
  fewer bytes would help there: torch reads 66 MB of its 201 MB of packs.
- Root's link idles for 2 s before it reads 200 MB of `.pcm` files that nothing announces.
- **Not built: sending the demanded block first.** It could save at most the 20 to 40 ms by which a miss now exceeds a round trip,
  less whenever the job goes on to another block of that pack, and the proxy would have to serve from unverified objects.
