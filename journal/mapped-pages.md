# Proving the use of mapped pages

This follows [real-programs.md](real-programs.md), and keeps the principle and the bound of [proven-use.md](proven-use.md).

## Problem

ROOT started a fifth slower than with 0.4.0. It maps its libraries and modules, and a fault on a stored page causes neither a request nor an inotify event.
So its budget grew only through checkpoints, of which it touches a part, and through misses.

## Design

Bit 56 of an entry of `/proc/self/pagemap` says that a page has no other mapping, and needs no privilege. The preload process maps the stored pages of the
unproven blocks, reads those bits, and unmaps the pages again.

- The journal's earlier sketch kept the files mapped, which keeps the mount busy. That is not needed: the state is the job's own page table, which lasts.
- A probe follows a store or a `READ`, and only while under half of the initial budget is free. There is no timer, because a job whose budget is spent sends requests.
  The pause after it is its own duration, times one more for each probe in a row that proved nothing.
- A fault also maps up to 15 cached pages around it. A mapped page proves its block only if that window cannot leave the block: it is 15 pages from the block's end, or an
  unmapped page lies between. So a job with `MADV_RANDOM` that touches only the edges of blocks earns nothing for their neighbours.
- An evicted page would make the probe fetch it. The probe opens its files with `O_NONBLOCK`, the daemon refuses such a `READ` of its own process, and the block is not probed again.
- The process opens `pagemap` before it changes its user, after which the file belongs to root, but [without `CAP_SYS_ADMIN`](bugs/page-map-shows-physical-addresses.md). Without the file, checkpoints remain as before.
- A probe opens files, which inotify reports. So untraced subtrees, where an open counts as a read, are not probed, and traced files ignore opens.

Two cases can still credit a neighbour of a used block: a fault in the microseconds in which that neighbour is half stored, and a job that unmaps single pages of a window.

Until a probe has proven anything for a job, each has at most 512 spans. Without that limit, a job of a million files that maps nothing had 2 to 17 GB probed in vain, and with it 0.3 in one run.

## Times

An idle machine with 32 cores, sums of two programs, three alternating runs, in seconds. 0.4.0 is patched not to answer `open`, which it does on that kernel.

| Programs | 0.4.0 | With probes, at 5a41fe91 | Local disk |
|---|---|---|---|
| ROOT, seen | 5.74 | 4.86 | 1.66 |
| Unseen | 4.90 | 4.24 | |
| PyTorch, seen | 6.33 | 6.74 | 4.87 |
| Unseen | 5.70 | 5.86 | |

PyTorch, SciPy and R, which tuned nothing, have the same counts with and without probes: 38 and 45 misses against 33 and 45 for PyTorch, 22 and 22 against 19 and 23 for SciPy, and 6
and 8 against 7 and 7 for R. R's budget never ran low, so it had no probe. What PyTorch still loses to 0.4.0 therefore has another cause, which was not found.

## Options

`bench/run successor --pair root --scenario seen --lan-rtt-ms 0.3 --cores-per-worker 4`, with one history and only the worker changed. The machine had a load of 250 to 400,
so these are counts of single runs, for the two programs.

| Worker | `READ`s | Misses |
|---|---|---|
| Checkpoints only, four and three runs | 2,138 to 2,370; 1,949 to 2,467 | 465 to 550; 416 to 719 |
| Probes, with one span of pages per extent, three runs | 1,680 to 2,716; 1,578 to 1,800 | 171 to 314; 210 to 214 |
| The same, where any mapped page proves its block, which breaks the bound | 1,536; 1,172 | 102; 135 |
| **One span per block,** three runs | 1,647 to 1,702; 1,088 to 1,659 | 145 to 161; 132 to 177 |
| The same, and one checkpoint per slice once a probe has proven anything | 2,116; 1,647 | 403; 365 |
| That, with groups of 256 KiB of a file instead of 4 MiB | 1,742; 1,585 | 632; 286 |
| No bound on waste | 619; 370 | 136; 80 |

- **Wrong guess: probes would replace checkpoints.** Without them ROOT missed as often as before. Presumably the kernel's read-around, which requests the checkpoints near a
  fault, proves blocks that a probe cannot.
- The first version cut its spans at each extent and each range. A block of ROOT has two extents of about 32 pages, so few spans were long enough for a proof.
- In one probe, only 98 of 1,138 unproven blocks had any mapped page. So the budget really holds what the job has not used yet, mostly of libCling, and no
  proof can release that. What remains of the gap to an unbounded replay is the price of the bound.
- A probe of 200 MB took about 40 ms at that load, and a ROOT program causes 10 to 25 of them.
