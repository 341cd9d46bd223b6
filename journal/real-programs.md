# Real programs after the exact bound on waste

**Problem.** No real program with a history had been timed since [the bound became exact](proven-use.md) and [traces were regrouped](directory-traces.md).

## Method

The histories and jobs of `bench/run successor --lan-rtt-ms 0.3`, with 4 cores per worker, on an idle VM with 32 cores of an AMD EPYC. Four environments were
measured at once, on separate cores. Seen programs are the first four, and unseen ones the ninth and tenth; ROOT has two and one. Seconds are sums, as the
median (range) of three alternating runs. "After" is b3dc10be. Local disk ran beside each version, and drifted by up to a third between runs. R tuned nothing.

| Programs | 0.4.0, s | Times local | After, s | Times local | LAN MB: 0.4.0, after |
|---|---|---|---|---|---|
| SciPy, seen | 6.84 (6.73–7.01) | 2.0 | 7.14 (6.33–7.62) | 2.0 | 229, 198 |
| Unseen | 4.25 (4.16–4.35) | 2.1 | 4.71 (4.26–5.69) | 1.9 | 138, 147 |
| PyTorch, seen | 11.69 (11.57–11.93) | 1.4 | 14.44 (13.00–16.23) | 1.6 | 355, 362 |
| Unseen | 5.72 (5.30–5.77) | 1.4 | 7.12 (5.88–7.79) | 1.6 | 177, 192 |
| GCC, seen | 5.85 (5.80–5.89) | 1.4 | 6.27 (5.80–6.71) | 1.4 | 128, 125 |
| Unseen | 4.71 (4.58–4.87) | 1.4 | 5.43 (4.86–6.18) | 1.2 | 54, 54 |
| R, seen | 3.25 (3.17–3.57) | 1.4 | 3.33 (3.10–3.73) | 1.4 | 84, 85 |
| Unseen | 2.49 (2.14–2.57) | 1.4 | 2.94 (2.42–3.14) | 1.3 | 51, 51 |
| ROOT, seen | 5.58 (5.38–5.63) | 3.1 | 6.99 (6.62–7.65) | 4.1 | 527, 634 |
| Unseen | 2.77 (2.50–2.91) | 6.4 | 3.13 (3.01–3.36) | 6.8 | 284, 321 |

No target is met, and the two programs that map large files had become slower.

## Checkpoints in mapped files

inotify reports no page fault, so such a job must request half of its blocks. A checkpoint was a whole extent: a request of 128 KiB, whose block often had left
the cache of decoded blocks. ROOT sent 3,000 `READ`s, and 660 without the bound. In the same runs, with only the worker changed:

| ROOT | Seen: s; mount's CPU s; misses; LAN MB | Unseen |
|---|---|---|
| Whole extents | 6.99; 8.8; 567; 634 | 3.13; 4.3; 371; 321 |
| Prove every block from the start | 7.01; 9.2; 308; 635 | 3.00; 4.2; 234; 320 |
| **Nine pages around the boundary of two blocks** | 6.72; 6.8; 890; 576 | 2.68; 3.5; 515; 314 |
| Both | 6.68; 6.8; 797; 581 | 2.71; 3.5; 483; 319 |
| No bound on waste, for comparison | 3.62; 5.3; 93; 597 | 1.65; 2.7; 102; 320 |

The chosen row halves the requests, and the preload process returns its pages, so no block is decompressed twice. A job does not touch every such
checkpoint, so the budget grows more slowly and ROOT misses more. **Its seen programs remain a fifth slower than with 0.4.0,** and the difference to whole extents is
within their range. PyTorch was not timed with it. In single runs its `READ`s fell from 964 to 270 and from 1,358 to 270, and those of the `mapped` pair from 1,540 to 1,120.

- Three or five pages missed more than nine. Groups of 512 KiB of a file, instead of 4 MiB, changed nothing.
- **The bound costs ROOT about half of its time,** although it moves nearly the same bytes without it. Its budget holds blocks of libCling that it reads much later.

**A proof without requests,** [built later](mapped-pages.md). If the preload process maps a stored page, bit 56 of its own `/proc/self/pagemap` clears when a job maps that page too. In a trial
on a local file, one page fault showed the 16 pages that the kernel maps around it. Such a run of pages proves a block only if it lies wholly within that block. The process
would have to keep the files mapped, which keeps the mount busy, and poll.

## A long search path

The `modules` job has 330 packages on its search paths. A seen program still sent 1,900 lookups, of which 1,530 were the loader's searches for libraries in `lib`
directories. Names such as `libm.so.6` have no published part, so reports dropped them as private. The C library's names are now public.

| Two unseen programs after that change | Seconds | Local disk |
|---|---|---|
| Unchanged | 3.40 (3.26–3.59) | 2.32 (2.04–2.79) |
| `isatty` returns at once, through `LD_PRELOAD` | 3.19 (2.80–3.33) | 2.25 (2.03–2.26) |
| `PATH` and `LD_LIBRARY_PATH` are one local directory of links | 3.15 (3.04–3.71) | 2.03 (1.79–2.39) |

By the medians, `isatty` costs 6% of the start, and absent names 7%, about as much as on local disk. That is under the fifth at which
[EROFS is to be reconsidered](kernel-interfaces.md), but the ranges overlap, and the first run alone gave 25%.

## No predictor could be deleted

`worker/prefetch` was to shrink, so each heuristic was turned off in turn: no history, a cold site at 100 ms, two runs on a loaded machine.

| Without | SciPy's fourth program: s; misses; WAN MB | PyTorch's fourth |
|---|---|---|
| Nothing | 6.2, 6.2; 387; 213 | 7.1, 7.5; 388; 320 |
| Entered directories | 6.7, 7.0; 485; 213 | 7.2, 7.4; 447; 320 |
| Libraries | 8.0, 7.7; 406; 216 | 9.8, 9.6; 432; 319 |
| Nearby packs | 7.8, 7.2; 380; 151 | 8.2, 8.7; 392; 270 |
| Following files | 6.5, 5.8; 335; 214 | 7.3, 7.0; 355; 317 |

The last gained nothing here, nor for `tar`. It has about 60 lines, and stays because mounts without inotify, which get no whole subtrees, were not measured.
