# A bound on waste that holds for every job

This replaces the random checkpoints of [checkpoints.md](checkpoints.md).

## Principle

**Charge every speculative byte before it is requested, and credit a block only when the kernel has requested that block.** Traces, samples and
estimates may decide what to fetch and where to put checkpoints. They must never add to the budget. Then a wrong decision costs time, and no
decision can break the bound. A redesign of prefetching should keep this split.

## Problem

The manual promises that wrong traces cost about 60 MB plus as much as the job uses. The read of one random block confirmed a group of 1 MiB, and
[withholding three standard deviations](bugs/Z110-chance-hits-earn-waste.md) made an excess rare but not impossible. A job that uses `mincore` to read
only the files with checkpoints is the run in which every sample hits. With 0.4.0 it needed 23 MB and fetched 157, where its test allows 110.

## What any design must pay

The kernel reports no read of a stored page. Take a job that reads its whole trace, and a second that makes the same requests but reads nothing else.
The mount cannot tell them apart, and fetches the same F bytes for both. The second uses only the P bytes of the requested blocks, so the bound needs
F ≤ 2P + 60 MB. **A correctly predicted job must therefore request half of its LAN bytes beyond the first 60 MB.** With one checkpoint per k blocks, the
only bound that holds for every job is 2k times the use. A cheaper proof needs another signal from the kernel.

## Design

- Each fetched block has its own charge, which any request for it confirms. Unconfirmed fetches stay under 57 MiB, plus the last step, plus 0.95 times
  the proven and missed bytes. Catalogs and the traces themselves are not charged, and any job of the mount can confirm a block.
- Chunk boundaries rarely fall on page boundaries, so the page that two extents share proves two blocks. The largest stored sizes are chosen first.
- The preload process returns a checkpoint's page to the daemon, which used to decompress that block again.
- While over half of the initial budget is free, a slice in a trace's order has one checkpoint, so a small job pays nothing more. Then it proves 55%,
  which keeps the lookahead constant, or everything while the lookahead is short. The surroundings of a miss prove 55% and then everything.

## Measurements

`bench/run successor --pair synthetic --variants 3 --max-programs 1 --files 6000 --mean-file-size 150000 --lan-rtt-ms 2 --wan-rtt-ms 10 --wan-mbit 10000`
is a job of 900 MB. Every design moved 344 MB for the seen variant, and 377 or 378 MB for the unseen one. The table has seconds for three alternating
runs, and medians of the counts. Other work shared the 32 cores, so compare only within a series.

| Series, load | Design | Seen | `READ`s | Misses | Unseen | `READ`s | Misses |
|---|---|---|---|---|---|---|---|
| 1, about 20 | Samples | 0.91, 0.92, 0.97 | | | 1.84, 1.85, 1.88 | | |
| | Prove every block | 1.78, 1.80, 2.07 | | | 1.76, 1.83, 2.16 | | |
| | 55% or everything, from the start | 1.22, 1.29, 1.41 | | | 1.74, 1.76, 2.06 | | |
| | No proof in the first half of the budget | 1.07, 1.17, 1.22 | | | 2.12, 2.20, 2.23 | | |
| 2, 35 to 53 | Samples | 0.86, 0.88, 0.92 | 498 | 10 | 1.58, 1.70, 1.74 | 1,192 | 145 |
| | 55% or everything, from the start | 1.13, 1.29, 1.35 | 2,575 | 10 | 1.73, 1.82, 2.04 | 3,967 | 72 |
| | No proof in the first half of the budget | 1.07, 1.08, 1.16 | 2,539 | 10 | 2.07, 2.09, 2.14 | 3,495 | 216 |
| 3, about 90 | Samples | 3.19, 3.80, 3.83 | 1,201 | 32 | 1.94, 2.21, 2.81 | 1,352 | 176 |
| | **No proof in the first half, except 55% around misses** | 4.03, 4.35, 4.51 | 3,125 | 17 | 2.02, 2.18, 2.77 | 3,667 | 155 |

**So the exact bound costs a large, correctly predicted job 14 to 27% of its time,** about 0.1 ms per checkpoint, and no bytes or misses. The `mapped`
pair moved the same bytes under every design of series 1, but a load of 160 made its times meaningless. No real release was measured.

## Rejected on paper

| Option | Why |
|---|---|
| Sparse checkpoints at fixed positions, or a fixed seed | A job with the same stride then exceeds the bound in every run |
| `inotify` or `OPEN` requests as proof | They name a file, not its blocks |
| The referenced bits in `/proc/kpageflags` | They need root, which the daemon drops |

## What remains

[watched-reads.md](watched-reads.md) has since removed most checkpoints of small files.
The request for a checkpoint runs the planner and may wake the executor before its reply. Replying first was not tried. In a file that is mapped and
not read whole, a checkpoint was a whole extent until [real-programs.md](real-programs.md).
