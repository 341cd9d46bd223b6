# Replaying access traces

> Superseded by [prefetch-pipeline.md](prefetch-pipeline.md), which replaced its windows, budgets and sampled jobs.

## Problem

A profile made a cold job three times faster on 100 machines (p99 27 s to 9.6 s), but a similar job's profile was slower than none
(32 to 35 s against 28 to 31 s), and replay fetched nearly the union of a release's profiles. State was per mount, so a busy worker replayed
a profile once.

## What a prototype had shown

62 model-written programs, simulated, as seen / unseen:

| Worker's rule | Coverage % | Waste % | Serial misses |
|---|---|---|---|
| None | 0 | 0 | 1,353 |
| Union of all traces | 100 / 98 | 61 | 0 / 32 |
| The most similar trace, whole | 100 / 97 | 10 / 43 | 2 / 37 |
| The next 16 MiB of all traces that contain this read, where they agree | 99 / 96 | 0 / 16 | 18 / 58 |
| The same, among traces whose prefix resembles the job's | 100 / 97 | 1 / 30 | 3 / 40 |

That simulation saw every read. A mount does not: a stored page produces no request. So the rule needs checkpoints, and a budget for
traces that are wrong.

## Simulation of the real class

`TraceReplay` does no I/O, so a throwaway program drove it with page-exact profiles of the programs of `bench/programs/programs.toml`
(scipy, torch, root and gcc; r was kept out), with 8 programs as history and 4 unseen. "Inherited" is history from the older
environments, which have another Python, compiler and libraries. "Generated" is the job of 20,000 files of 15 KB, in an order that
differs for each variant. Each cell is the mean number of 128 KiB regions that a job missed, and the waste in such regions. Without
traces, the real programs miss 2,125 and the generated job 20,580.

| Variant | Seen | Unseen | Inherited, seen | Generated, unseen |
|---|---|---|---|---|
| First version: window 2 MiB doubling to 64, last 32 reads matched, waste ratio 0.5 | 2, 0% | 154, 23% | 392, 35% | 1,182, 12% |
| The prototype's rule: fixed 16 MiB, only the current read matched | 3, 0% | 155, 28% | 388, 39% | 1,408, 12% |
| Only the current read matched (the seen generated job: 542 misses instead of 34) | 3, 0% | 154, 20% | 385, 31% | 1,112, 12% |
| First window 0.5 MiB; 8 MiB | 3; 2 | 153, 22%; 156, 29% | 406; 391 | 916; 1,440 |
| Waste ratio 0.2; 1 | 3; 2 | 168, 20%; 152, 28% | 560, 24%; 317, 45% | 2,476; 737 |
| No budget, window 64 MiB | 2, 0% | 151, 43% | 215, 66% | 90, 12% |
| Ranges of rebuilt files padded by 0, or 128 KiB, instead of 32 KiB | | | 322, 43%; 477, 31% | |
| **Those ranges extended to whole blocks** | 2, 0% | 154, 23% | 421, 26% | 1,185, 12% |
| That, with two thirds of the traces agreeing instead of all | 2, 3% | 153, 25% | 404, 29% | 862, 12% |
| That, with a first window of a tenth of the job's progress | 2, 0% | 155, 30% | 397, 37% | 1,384, 12% |

- About 150 misses of an unseen program are in no trace, so no rule avoids them. The rules differ mainly in waste.
- Unanimity stayed, although a majority saves some misses. With it, any number of false traces cannot add a byte while the true one
  matches.
- Padding the ranges of a rebuilt file made things worse, against our guess. A checkpoint on a page that has moved is never read, so the
  budget drains. A block is what a miss costs, so ranges extend to blocks.
- The first version let every miss that a trace held earn 64 KiB of budget. A trace with nine false steps after each true one then
  doubled the job's bytes. The earning is now scaled by the square of the hit rate.
- The first version topped the window up after every checkpoint, in ever smaller pieces with a checkpoint each: 3,300 for the 3 GB job.
  Requests are now whole chunks, eight to a window.

## What a replayed job reports

The design had it report only its misses. Such a trace says nothing about which known parts the program does *not* use, so a
program that first ran after another could never get its own trace, except by sampling. A replayed job therefore reports what it requested
plus the chunks whose checkpoints it read, marked as inexact.

Sampled jobs were first drawn at 0.5%. That can hit the first job of a cold worker, which sets a storm's p99, and it made tests of
preloading fail at random. Counting every 200th job was tried next, but a worker has few cold starts, so its first useful
sample would come after months. Jobs are now drawn, except a mount's first 64.

## Page-exact recording

| Option | Outcome |
|---|---|
| Set the mount's read-ahead to 0 while a job records | Needs root, affects every job, and turns `read` into single pages too |
| A permanent read-ahead of one page, with the daemon storing the rest | A store can wait for a page that a request has locked, so it must come from another process, and every read would race with it |
| **Refuse a read-ahead request; the kernel then asks for the page that the job needs** | Per job and file, and unprivileged. A self-test checks that the kernel behaves so |

## Identifying a job

`/proc/TID/ns/mnt` needs the right to trace the requester, which the unprivileged daemon lacks, and `/proc/TID/stat` takes a lock that
`execve` holds. The first mount ID of `mountinfo`, `cgroup` and `getsid` need neither.

A process that stays alive across revisions, such as a shell, first kept the traces and residency of its first revision. State is now
per job and revision. Concurrent jobs share chunks, because the first to read a checkpoint hides it from the others.

## What exact pages cost

We expected about 25 us per page, and recorded every job without history exactly, as the design said. An idle 32-core VM, five cores per
job, WAN 100 ms, LAN 0.3 ms, two runs each, in seconds:

| | scipy | torch | root | gcc |
|---|---|---|---|---|
| 19ae344, cold site | 7.8, 7.9 | 6.2, 6.4 | 12.4, 12.1 | 9.7, 10.5 |
| No exact pages | 8.0, 8.8 | 6.9, 7.3 | 14.1, 13.6 | 8.7, 10.2 |
| All pages exact | 9.8, 9.3 | 8.2, 8.3 | 19.2, 19.1 | 8.6, 10.0 |
| Requests, and MB in the trace, without exact pages (simulated on similar programs) | 634, 110 | 1,326, 154 | 6,230, 565 | 270, 36 |
| The same with all pages exact | 7,499, 74 | 16,616, 90 | 81,198, 310 | 2,600, 18 |
| The same, giving up on a file once 35% of its refused pages are touched | 5,029, 83 | 5,425, 146 | 42,085, 470 | 2,582, 19 |

A page costs about 90 us, and there is no cheap subset: the largest libraries are about half touched everywhere. With exact pages
only in sampled jobs, start packs for scipy's next minor release saved 25% instead of 39%. The compromise is 4,096 pages per job, in files of
up to 32 MiB.

## Heuristics

The same series turned each heuristic off in turn, with all pages exact, at a cold site. Seconds (root has one run):

| Without | scipy | torch | root | gcc | WAN MB saved |
|---|---|---|---|---|---|
| (nothing) | 9.8, 9.3 | 8.2, 8.3 | 19.2, 19.1 | 8.6, 10.0 | |
| Catalogs | 9.7, 10.6 | 8.7, 9.3 | 21.6 | 10.6, 10.5 | 0 to 47 |
| Neighbours | 11.6, 11.0 | 9.1, 8.1 | 23.9 | 9.1, 9.5 | 1 to 68 |
| Libraries | 8.1, 7.9 | 8.4, 8.3 | 22.2 | 10.4, 9.6 | 0 |
| Rest of a file | 9.1, 8.4 | 8.1, 7.8 | 21.9 | 9.9, 9.6 | 0 |
| Packages | 9.5, 8.9 | 8.9, 8.6 | 21.3 | 9.2, 9.4 | 0 to 2 |
| Read-around | 9.3, 9.0 | 7.9, 8.5 | 21.3 | 8.8, 9.3 | 0 |
| Directory read-ahead | 9.2, 9.6 | 8.1, 8.9 | 20.3 | 9.2, 9.3 | 0 to 2 |
| Read-ahead | 8.9, 9.4 | 8.3, 8.4 | 20.2 | 8.9, 8.6 | 0 |
| Small files | 9.3, 9.3 | 8.1, 8.2 | 20.0 | 10.0, 9.2 | 6 to 47 |

Small files gained nothing and was deleted. `tar` needs the two kinds of read-ahead (8.5 s instead of 7.6 without either). Libraries,
rest of a file and packages are within the noise of this series, and stay until a longer one decides. With history, only the WAN
heuristics as a group were examined: they hinted 145 and 183 MB for jobs that needed 33 and 22, so they are off while a job follows a trace.

Heuristics at first stopped preloading, because that hides reads from the recorder. `tar` from a warm proxy then took 3.6 s instead of 2.8.
We let directory read-ahead preload again once it was accurate, and recorded its groups like a replay's chunks (0df5d01). The first job
gained a tenth (2.45 s to 2.21, one run), but its trace had holes, and the next release paid: on 400 machines, read misses rose two- to
sevenfold and p99 from 14.9 to 19.0 s. The storm matters more, so heuristics do not preload.

Limiting exact pages also stopped the refusal of read-ahead in files that a trace knows. That was wrong for page-exact traces with start packs:
each checkpoint, and each fault that overtook the replay, read 128 KiB around itself, from ordinary packs that no proxy had. With a profile and
a repack at a cold site, root took 17.7 s against 9.2 s for 19ae344 (medians of three). Refusing read-ahead where the trace is sparse gave
6.8 s against 8.5 s (one run, another machine).

## Rebuilt libraries

Inherited traces leave ROOT about 960 misses of 3,900, in its rebuilt compiler library and precompiled headers. Requesting the traced ranges
within 1 MiB, 4 MiB or the whole file around each miss changed nothing (957 to 964), because the budget is the limit. Without a
budget, 523 misses remain and waste rises from 22% to 31%. Neither was kept.
