# Deduplication that keeps a release's locality

## Problem

Successive releases mostly repeat each other. If a publish references every piece that is already
stored, the 30th release is spread over the blocks and packs of 29 others, and each of those also holds
content that it no longer uses. Workers download whole blocks and sites whole packs, so they pay for
that content. Storing it all again costs storage instead. The targets are at most 1.3 times the bytes
of the same release published alone, and at most 1.5 times the storage of the distinct content.

## Method

`zenith-bench generate` wrote releases 1 to 30 (25,000 files, about 290 MB each), and `zenith publish` put each
at its own path on a real origin. In every release a fifth of the packages is rebuilt, which replaces a
random half of their files. That is harsher than real software, where the same files tend to change
each time. The figures come from the catalogs of release 30: the stored size of the blocks (LAN) and of
the packs (WAN) that it references, for the whole release and for a job that reads a fifth of the
packages (mean of ten such jobs).

The **budget** is the content that a publish may store again per byte of new content. The
**thresholds** are the utilization below which it abandons a block or a pack.

| Policy | LAN MB | WAN MB | Packs | Job's WAN MB (packs) | Stored MB |
|---|---|---|---|---|---|
| Release 30 alone | 99 | 99 | 48 | 42 (20) | |
| Reference everything | 196 | 420 | 216 | 187 (96) | 485 |
| Budget 0.35, thresholds 0.75 and 0.5 | 112 | 177 | 92 | 98 (50) | 619 |
| Budget 0.45 | 109 | 171 | 91 | 91 (49) | 652 |
| + files over 1 MB in their own packs | 110 | 172 | 96 | 93 (50) | 652 |
| + packs end at gaps of 1 MB, once over 256 KiB | 109 | 151 | 138 | 62 (55) | 650 |
| + gaps of 300 KB, thresholds 0.5 and 0.75 | 109 | 138 | 174 | 50 (64) | 643 |
| The same without the block threshold | 117 | 129 | 135 | 50 (51) | 636 |
| The same with a budget of 0.55 | 107 | 130 | 158 | 47 (56) | 673 |
| The same with packs of at least 500 KB | 108 | 137 | 132 | 54 (54) | 644 |
| **Chosen:** budget 0.48, thresholds 0.5 and 0.6, gaps of 256 KiB, packs of at least 512 KiB | 109 | 136 | 142 | 53 (57) | 650 |

The chosen policy gives 1.10 times the LAN bytes, 1.37 times the WAN bytes (1.27 for the job), and 1.34
times the storage. Catalogs are 37 MB of that; against the distinct content alone, without catalogs, it is
about 1.46 times.

On the running system (100 ms, 1 Gbit/s, a job that reads four fifths of the files, three runs) release 30 took
8.4 to 9.6 s after its history and 7.9 to 12.2 s alone; both slow runs overlapped other work. It moved 104 against
94 MB on the LAN, and 134 against 98 MB on the WAN. **The WAN bytes miss the target of 1.3.** With this rate of change,
both byte targets and the storage target hold together only without the block threshold, and barely. That
would cost every worker 8% more to save each site 5%, so it was rejected.

## What was learned

- **A budget, not only a threshold.** A threshold alone has no bound on storage: if 5% of the files change at
  random in each release, a threshold of 0.75 stores everything again every sixth release, about 4.5
  times the distinct content (calculated, not run). A budget bounds the overhead for any workload, and
  makes a publish without new content upload nothing.
- **Blocks matter as much as packs.** The first design looked only at packs, on the guess that block waste
  follows pack waste. It does roughly, but blocks are paid by every worker and packs once per site, so
  they get the budget first. That trades 7 MB of WAN for 8 MB of LAN.
- **Where a pack ends matters more than the last part of the budget.** An incremental publish used to fill one pack
  with the new files of several unrelated packages, which are later replaced at different times and read
  by different jobs. Ending the pack where the source skips deduplicated content lowered the job's WAN
  bytes by a third at no cost in storage. The price is more, smaller packs.
- **Separate packs for large files gained nothing alone,** but 5 to 10% of the WAN bytes together with gaps (151 MB
  without, 138 to 142 with; those runs also differ in their block threshold).
- **Stricter thresholds made it worse.** With 0.9 for blocks, the budget went to nearly full blocks in early
  windows and none was left for empty packs: 157 MB of WAN.
- A budget of 0.55 comes closer to the WAN target. It was not chosen: it stores 1.51 times the distinct content.

## On the real corpus

Five environments, published one after another. They share much (Python, the C++ runtime, and two
releases of the scipy environment), in whole packages.

| Policy | WAN MB of scipy, torch, root, gcc | Stored MB |
|---|---|---|
| Reference everything | 210, 230, 424, 70 | 1,840 |
| Pack threshold 0.5 | 190, 207, 421, 56 | 1,945 |
| Pack threshold 0.75 | 186, 204, 426, 55 | 2,001 |

LAN bytes differ by less than 1%. The threshold of 0.6 is a compromise between these and the table above.

## Other rules

- The origin remembers up to four copies of a piece, and the publish takes the one whose pack and block it
  uses most. With only the newest copy, two product lines that share a file would take turns storing it again.
- A file that is unchanged at its path keeps its extents unless new content pays for moving it. So an
  unchanged tree gives identical catalogs, even when its pieces have newer copies elsewhere.
- Duplicates within one publish follow the same policy. Their packs do not exist yet when it runs, so
  ranges of the new content stand in for them.
