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

The rest of the rise is not explained. Its simulated days last a minute, so no trace loses weight by being idle. With the 110 programs, the four figures
above became 10.0, 10.8, 10.9 and 11.0 misses.

## Traces do not grow, but start too large

A program that first runs beside the traces of similar ones reports whole chunks of those. Its trace then has typically 15% and up to 70% more files than it
reads, and keeps them, because each later job repeats them. The excess does not compound: the most popular program's was 171, 171 and 174 files of 800 on
releases 15, 23 and 31, and a program that was recorded exactly stayed within 5. The origin cannot remove it, since a report does not say which
steps were observed. That distinction, or an occasional exact report, is the next step.

Inferring a chunk from the trace that fits the whole job, instead of its recent files, left fewer holes with 10 programs. With 40 it took 3.6 MB per
cold job instead of 3.7, and missed 20.7 times instead of 19.6, so it was not kept.

## Memory

The origin held each trace's steps as strings, and each release's decoded catalogs in two caches of 64 MiB. It now holds the steps compressed, trims both
caches at each commit, and returns freed memory. Anonymous memory in MiB, with releases of 4,000 files that inherit eight programs' traces:

| Releases | 1 | 10 | 20 | 30 |
|---|---|---|---|---|
| 514d599 | 18 | 73 | 119 | 167 |
| Now | 11 | 33 | 37 | 42 |
