# Which traces a release keeps

## Problem

At 514d599 a report voted for any trace that contained it, and the twelve oldest traces could not be evicted. One `tar` therefore absorbed
every later program (42 misses instead of 7, 33 MB instead of 18), and six false reports made a job 1.6 times slower. Each traced release also added
about 5 MiB to the origin.

All figures are counts from single runs, because the machine had a load of 80 to 260 on 32 cores. `bench/run week` was written for this.

## What was tried

| Rule | Result |
|---|---|
| A program without a trace collects votes in a MinHash sketch of its files | Two reports of two thirds of a release's pages have 78% of their files in common, and confirmed each other. The job took 55 MB instead of 18. |
| **The sketch of its pages must match too** | None of the six is served: 19 MB before and after. |
| A scan is a trace that is much larger than the popular ones | Not built. A 3 GB job beside a popular `python --version` looks the same. |
| A scan visits each directory in order | Dropped before it was measured: a worker sorts the files of a replayed chunk, so most reports have that order. |
| A scan finds its files in listings and probes no absent name. It stays until a program reports. | That first program had replayed the scan, and reported 2,451 files of which it read 2,000. Later jobs repeated them. |
| **A scan needs two reports, and the reports of its replays leave with it** | After one `tar`, the successor's trace is identical to that of a clean history. |
| Partial reports vote for any container of up to four times their size; any absent name counts against a scan | In the week, a trace of 3,800 of the release's 4,000 files had four votes. |
| **They vote only for confirmed traces, and a report that exhausts its directories loses its absent names** | Such traces kept their single report. Changed together. One more rule drops them once the release has 32 other votes. |
| Any report with 85% of an inherited trace's files replaces it | Warm workers' reports were inherited as traces of a third to a half of a program. |
| **A job that only looks up a trace's first file is a warm run of it** | Such a report replaces nothing and is not inherited. |
| **Twelve wasted regions are free** | A Spack package no longer keeps a trace per subset of its modules. A job on 20 packages misses 30 times instead of 38, and 25 times on a clean history. |

Popularity is a trace's votes, divided by one plus its idle hours. All counts are halved when their sum exceeds 512, but never below two: with a
floor of zero, one storm would erase every other program. The price is that votes are free, so whoever repeats false reports can now displace
established traces. A flood of different reports cannot.

With 110 generated programs, of which the 32 least popular ran first, a job of the eight most popular then missed 11.5 times and took 4.3 MB.
Ranks 21 to 28 had 13.6 and 5.6, ranks 51 to 58 had 13.5 and 5.8, and unseen programs 13.5 and 6.7.

## Jobs in a package tree

Once the tree itself had traces, a cold Spack job's misses rose all week, because each rebuild gives the job other paths. The stale versions filled the slots,
and the new ones changed again before they had the votes to enter. Now a trace of up to three reports is evicted first if a newer one resembles it.

| Mean misses on day | 1 | 3 | 5 | 7 | Clean history |
|---|---|---|---|---|---|
| Before | 13.8 | 22.9 | 31.0 | 35.4 | 14.1 |
| After | 11.4 | 14.2 | 18.9 | 20.3 | 11.2 |

With the 110 programs, the four figures above became 10.0, 10.8, 10.9 and 11.0 misses.

We first blamed the rest of the rise on the simulated days, which last a minute, so that no trace loses weight by being idle. Comparing each stored
trace with the programs' true files showed four other causes. Each row adds to the one above, and is one run at a load of 30 to 140.

| Rule | Cause | Cold Spack jobs on day 7, and on a clean history: misses; LAN MB |
|---|---|---|
| | | 20.9, 11.9; 5.7, 6.0 |
| Each publish upgrades the traces in place | They followed only publishes of eight or more of their packages. | 9.8, 6.4; 5.9, 4.1 |
| Jobs check which files they use (below; removed later) | | 8.6, 5.6; 5.1, 2.9 |
| Reports that a publish overtakes are upgraded too; warm runs without unknown files are not stored; a single inexact report yields to any newer one | Half of the slots held the partial reports of warm workers, and a new program needed three reports to displace one. | 7.3, 6.3; 4.2, 2.9 |
| A publish refills the release's limit of changes | Replacing the upgraded traces used up its 64 changes by day 3, and the tree froze. | 10.5, 7.7; 3.8, 3.0 |

- Only a trace that names a package's newest version is upgraded. Spack environments pin their versions, and would otherwise lose packages at each publish.
- A reported trace stays beside an upgrade that changes over 30% of its files. A smaller upgrade does not count as inherited: each warm report had
  replaced it, and one program's trace eroded to 222 of its 257 files.
- Reporting a warm job's lookups as reads was not built. Where preloaded names hide some of them, the report would look like that of a smaller cold job.

In one week, a scan voted for a false report of 3,967 of the 4,000 files, which then stayed for good. A scan now confirms only scans.

## Traces do not grow, but start too large

A program that first runs beside the traces of similar ones reports whole chunks of those. Its trace then has typically 15% and up to 70% more files than it
reads, and keeps them, because each later job repeats them. The excess does not compound: the most popular program's was 171, 171 and 174 files of 800 on
releases 15, 23 and 31, and a program that was recorded exactly stayed within 5. The origin cannot remove it, since a report does not say which
steps were observed.

| Evidence of use | Verdict |
|---|---|
| Access times | FUSE inodes have none. |
| The pages' referenced bits | Rejected on paper: they need root and a mapping of each file. |
| More checkpoints | Rejected on paper: each is a read that waits for a block, and tests one file. |
| The preloaded name is already expired, so its first use is one LOOKUP | The week's median trace has 800 files, as its programs do, instead of 880 to 950. |
| The same for all names, and the ranking sees those lookups | ROOT made 7,000 more requests. GCC took 46 MB instead of 30, probably because a `stat` counted as a file that its trace lacks. |
| Only for files that a trace reads, and only the report sees them | 0 to 1,700 more requests for SciPy, GCC and ROOT. |

Commits 178513f and 8d4d9c3 built the last row. A job checked its files once it matched no trace, and otherwise with a probability of one over its
trace's reports. What was preloaded before that stayed unchecked, and so did files whose inodes the kernel already had.

We had guessed 20 µs per file, but it costs about 100, with the preloader's second lookup. Medians of seven on a loaded machine, without and with the check:

| Generated job of small files | Up to 4,096 checked | Up to 1,024 |
|---|---|---|
| 800 files | 0.09 s, 0.17 s | 0.10 s, 0.18 s |
| 20,000 files | 1.71 s, 2.13 s | 1.54 s, 1.72 s |

**So we removed the check again.** It saved later jobs one miss and a fifth of their LAN bytes, which is a few milliseconds. But it made a job of under
two seconds over 10% slower, and nearly every first job on a new release checked, because its inherited trace lacks some file. The rows that follow
it in the table above, and the week below, were measured with the check.

## The week

On an otherwise idle machine, with up to 4,096 checked files. Cells are day 7, and then the clean history.

| | Cold: p99 times local disk | Misses | LAN MB | Long-lived: p99 | Misses |
|---|---|---|---|---|---|
| 993cbf0, seed 1 | 14.0, 12.3 | 15.0, 9.7 | 5.8, 5.1 | 10.4, 7.1 | 7.0, 4.4 |
| Now, seed 1 | 10.9, 10.2 | 8.9, 6.5 | 4.0, 3.0 | 9.1, 9.9 | 4.1, 2.9 |
| Seed 2 | 16.0, 31.9 | 10.4, 11.4 | 5.5, 4.9 | 11.9, 13.9 | 3.8, 3.1 |
| Seed 3 | 22.3, 9.8 | 11.2, 7.0 | 3.5, 3.2 | 13.2, 7.2 | 4.9, 2.4 |

The p99 of 30 jobs is their maximum, so one job decides it. The clean history also has a trace for every program that the week has run, whereas 40 programs
share 32 slots, and the Spack tree still spends about a third of them on partial reports. The worker's replay changed between the first two rows too.

Inferring a chunk from the trace that fits the whole job, instead of its recent files, left fewer holes with 10 programs. With 40 it took 3.6 MB per
cold job instead of 3.7, and missed 20.7 times instead of 19.6, so it was not kept.

## Repeated false reports

Six false reports, each sent four times, become confirmed traces. The job then took 24 MB instead of 21, but sites would push 209 MiB. They cannot be told
from a job that really reads those files. Counting one vote per address was rejected on paper: the origin sees only proxies and replicas, which anyone may
address directly.

## Memory

The origin held each trace's steps as strings, and each release's decoded catalogs in two caches of 64 MiB. It now holds the steps compressed, trims both
caches at each commit, and returns freed memory. Anonymous memory in MiB, with releases of 4,000 files that inherit eight programs' traces:

| Releases | 1 | 10 | 20 | 30 |
|---|---|---|---|---|
| 514d599 | 18 | 73 | 119 | 167 |
| Now | 11 | 33 | 37 | 42 |

In the week, the origin still grew by 1.3 MB per publish. A model's review continued such publishes, each with up to four reports, and found that its caches
were filling. Anonymous memory in MiB, in one run with a mean file size of 1 kB:

| Releases | 40 | 120 | 200 | 280 | 320 | 380 |
|---|---|---|---|---|---|---|
| Origin | 85 | 110 | 138 | 192 | 178 | 181 |

The histories fill 32 MiB. The committer's catalog cache, which no commit trims, keeps each version of the parent directory, so it grows
quadratically until it reaches 64 MiB. The replica's growth is freed memory in malloc's arenas: with files of 40 kB, it had 130 MiB after 100 releases, of which 2 were in use.
