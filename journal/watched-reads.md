# Proving the use of small files with inotify

This follows [proven-use.md](proven-use.md), and keeps its principle and its bound.

## Problem

A correctly predicted job had to request half of its blocks, and each such checkpoint blocks it. A job of 190,000 files sent 11,100 `READ`s.
Preloading also hid a job's reads from its recorder, so nothing could be stored that no trace held.

## Design

proven-use.md rejected inotify because it names a file and not its blocks. But the bound counts blocks, and most files lie within one.
`IN_ACCESS` for such a file proves its block as well as a request does. The same holds for all blocks of a file of one page.

- The preload process adds one watch to each directory in which it stores pages. The daemon reads the events every 2 ms.
- An open proves nothing. It is watched only where no trace holds the files, so that a mapped file is still recorded.
- An event for a file of several blocks proves none of them. Those keep their checkpoints, but only for what the small files of their slice leave unproven.
- Before Linux 6.11 the preload process waited for a page with `pread`, which would have counted as proof. It now maps the page.
- The instance exists only until 15 s after its last use, because a user has 128 by default. Without one, everything works as before.
- An event on the live tree counts only while the planned revision is live.

A watch adds 1.0 µs to an open, read and close (6.0 to 7.1 µs from Python, tmpfs, four runs each).

## Results

Counts are single runs of `bench/run successor --pair synthetic --variants 3 --files 190000 --lan-rtt-ms 2` on a loaded machine, with only the worker changed.

| Seen variant | `READ`s | Misses | LAN MB |
|---|---|---|---|
| Checkpoints only | 11,109 | 59 | 1,224 |
| With watches | 3,730 and 4,425 | 57 and 45 | 1,225 |

The load made the job overtake its replay, so not all of the remaining `READ`s are checkpoints. [bulk-subtrees.md](bulk-subtrees.md#times) has times. There a job of
6,000 files of 150 KB, whose loss in proven-use.md was 14 to 27%, went from 1.22 s (1.21 to 1.37) to 1.04 (1.03 to 1.10).

## Not done

- Large files still need checkpoints, and a `READ` is still planned before its reply unless the job is dense.
- A store cannot set the kernel's read-ahead mark on a page, so no asynchronous request can replace a checkpoint. This is from memory of the kernel, and was not tried.
- One event per chunk reaches the ranking of traces, whose thresholds were tuned on samples. Reports still infer the traced files of a chunk.
