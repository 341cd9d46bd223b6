# Mapping traces to a rebuilt release

## Problem

The first job on a new release missed hundreds of blocks although it followed an inherited trace: 415 in ROOT's rebuilt files and 349 in
PyTorch's, plus every file that the predecessor lacks. Ranges were only scaled by the file's size.

There is a constraint. A replayed job reports the chunks that were preloaded, used or not, so whatever a mapping adds returns as the input
of the next one. A margin of one block would cover a whole library after some dozens of releases.

## Rebuilt files

Offline, we mapped the exact profile of one program on the old release, and counted the 128 KiB blocks of the new release's profile that
the result lacks. **Windows** adds the kernel's read-around to the old profile, as an ordinary report has it. Cells are missed blocks /
MiB loaded. ROOT needs 495 MiB, PyTorch 118 and SciPy 26.

| Map | Widening | ROOT, exact | windows | PyTorch, exact | windows | SciPy, exact | windows |
|---|---|---|---|---|---|---|---|
| Scaled | None | 419 / 484 | 272 / 511 | 348 / 112 | 278 / 134 | 27 / 27 | 15 / 31 |
| Sections | None | 260 / 495 | 93 / 524 | 255 / 116 | 195 / 137 | 21 / 26 | 11 / 30 |
| Sections | Margin of 128 KiB | 32 / 539 | 19 / 545 | 155 / 155 | 140 / 166 | 5 / 35 | 3 / 36 |
| Each symbol by itself | None | 258 / 495 | 94 / 524 | 52 / 132 | 32 / 163 | 14 / 27 | 6 / 32 |
| Symbols in order | None | 257 / 495 | 98 / 524 | 124 / 109 | 53 / 140 | 17 / 26 | 7 / 31 |
| Symbols in order | Margin of 64 KiB | 90 / 526 | 37 / 538 | 80 / 134 | 41 / 157 | 10 / 31 | 6 / 35 |
| Symbols in order | Gaps of 256 KiB filled | 170 / 509 | 72 / 528 | 114 / 112 | 49 / 143 | 14 / 27 | 7 / 32 |
| **Symbols in order** | **Gaps of 512 KiB filled** | 57 / 530 | 27 / 539 | 81 / 127 | 34 / 154 | 11 / 29 | 2 / 34 |
| Symbols in order | Gaps of 1 MiB filled | 16 / 543 | 7 / 548 | 58 / 147 | 29 / 163 | 3 / 32 | 2 / 34 |

- **Sections are not enough** for PyTorch, whose code moves inside a `.text` of hundreds of megabytes. Symbols are not enough for ROOT, where
  only 99 of libCling's match.
- **The map is monotonic:** it interpolates through the longest ordered subset of the matches. Mapping each symbol by itself misses less
  without filled gaps, but loads more, and would scatter the unused neighbours of a function further with each release.
- **Filling gaps gains as much as a margin, and is idempotent.** It also takes the misses in ROOT's `.pcm` files, which are no ELF files,
  from 126 to 20 (exact) and from 47 to 10. So we did not build content matching.
- An exact trace gets a margin of 64 KiB, once, which makes it equal to one with windows. Ranges are rounded to the nearest page and no longer
  to extents, because rounding outward also accumulates. The worker extends them.

The publisher uses the same mapping for start packs, but only scales: the old symbol tables are at the origin, and those of `libtorch_cpu.so`
have 400,000 entries. That costs further packs on the WAN, and no misses on the LAN.

## New files

The untraced files that SciPy's job read were 47 new ones in traced directories, 49 in other or new directories, and 45 that the old release had
too. ROOT's new `.pcm` files have up to 3.7 MB. A new file gets the read rate of the old files with its extension in its directory. In a new
directory, it gets the rate at which the trace enters the neighbouring directories, times that of its extension. Files from a rate of 0.1 are
added. Old files that only the new release reads remain unpredicted.

We found no rule without state that keeps unused files from accumulating, because a report cannot tell them from used ones. Dropping all
added files after one release would only postpone their misses. So the origin records them, and they compete with later ones for a quarter of
the trace's bytes. An exact report confirms them.

## First jobs

Reads that waited for the network, and LAN MB, of a cold worker at a site that has pushed the release. Programs 0 and 1 ran on the predecessor,
and 8 did not. These are single runs at a load of 30 to 130 on 32 cores. They include reads that overtook a correct prediction, and each column
pair has its own recorded history. GCC and R tuned nothing; they missed little before, and gain little or nothing.

| | Before: program 0 | 1 | 8 | After: 0 | 1 | 8 |
|---|---|---|---|---|---|---|
| ROOT | 341, 305 | 264, 286 | 487, 295 | 89, 298 | 110, 285 | 195, 299 |
| PyTorch | 178, 96 | 214, 98 | 195, 97 | 63, 79 | 57, 90 | 60, 91 |
| SciPy | 96, 44 | 29, 45 | 103, 52 | 22, 37 | 17, 75 | 26, 43 |
| GCC | 30, 26 | 13, 23 | 66, 25 | 21, 28 | 12, 24 | 67, 24 |
| R | 8, 15 | 7, 19 | 11, 19 | 9, 15 | 11, 24 | 13, 19 |

To check for accumulation, we published the two builds of SciPy alternately as 30 releases, and ran and reported one program on each. The
inherited trace had 67.1 and 82.0 MiB on releases 2 and 3, and 67.6 and 80.3 MiB on releases 28 and 29. The job missed 3 to 13 times.

## Nearby packs

Proxies pushed the packs around every inexact trace. Nearly every replayed job reports one, so a release with dense start packs soon had 180 to
360 MB more to push. But a report includes its job's misses. Only a mapped trace has unknown ones, so only that now causes nearby packs.
