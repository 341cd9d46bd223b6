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
