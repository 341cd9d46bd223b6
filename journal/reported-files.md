# What a replayed job reports, and when it needs a live trace

This follows [watched-reads.md](watched-reads.md) and [live-traces.md](live-traces.md). Counts are from single runs on a loaded machine.

## Real programs fetched twice what they read

On a new SciPy release, the eight programs that the site had run fetched 410 MB, and 191 without prefetching. A log of each change of the
ranking showed two causes.

- **A few new imports made a job unordered.** Six jumps were enough, and a job that only imports pandas then got matplotlib and scikit-learn.
  That rule was made for jobs that read whole packages in a new order, and inotify now shows which jobs do.
- **Traces held the files of other programs.** A report held whole chunks, in the order in which they were preloaded.
  [An earlier remedy](trace-selection.md) cost a request per file, but inotify now reports those reads anyway.

`bench/run successor --pair scipy`. Each row adds to those above it, except the last two.

| Change | Eight seen programs: LAN MB; misses | Four unseen ones |
|---|---|---|
| Before | 410; 148 | 272; 160 |
| A job that is visibly sparse needs 24 jumps, and distant misses reserve none of its budget | 337; 137 | 237; 185 |
| **A report omits the preloaded files whose reads were not reported** | 303; 146 | 239; 157 |
| Rejected: the order stays at most 32 MiB ahead of the last read chunk | 290; 145 | 245; 168 |
| Rejected: a new leader gets 3 MiB after a miss and 0.5 MiB otherwise, instead of 6 | 290; 156 | 242; 169 |

GCC went from 261 to 240 MB, and from 125 to 111. When the programs ran on the release itself, the trace of the Matplotlib program had 639 files instead of 1,051.

A file that is only mapped causes no `IN_ACCESS`. Watching opens needs Linux 6.11 and doubles the events. Instead, a file is omitted only once
the job has had a report for another file with its extension, on its side of 16 KiB, from which compilers map headers. A job without watches
thus reports as before. So does one whose traces another job of the mount has replayed, because a report reaches only the job that preloaded the file.

What remains is a program that is a prefix of another: the NumPy program ends while the order has just taken 30 MB of SciPy.

## Live traces harmed the jobs that had a trace

In a storm of 40 machines, every job received 50,000 to 420,000 live steps, and mounts served up to twice the requests of a lone one.

| Cause | Change |
|---|---|
| A job whose bundle was still loading, or that overtook its replay, looked like one without a trace | A job that follows one learned trace sends no query |
| Within a job's first packages, any variant matches, and a job kept its source for good | The proxy drops a source with four sampled files out of order, and the worker stops replaying it |
| A live trace repeats the files of the learned ones | A job predicts each step once |
| A dense job in a new order reported the absent names and listings of all other traces as its own | It infers no names. Its next run requests the missing ones, and that report replaces the trace. |
| One seen job in about ten became unordered, for a cause that was not found | A job is ordered again after 96 sampled files in order |

Seven mounts at one proxy ran five variants of 40,000 files within 4 s. Each column has its own history.

| Variant | Before: lookups; live steps | After, in two runs without the last row above |
|---|---|---|
| The first in the history | 13,800; 0 | 31,800 and 14,400; 0 |
| The second | 19,800; 0 | 14,200 and 14,100; 0 |
| The third | 27,300; 30,200 | 15,500 and 15,500; 0 |
| The fourth | 28,000; 12,900 | 12,800 and 16,800; 0 |
| Unseen, 1.5 s after its first job | 34,500; 62,200 | 35,100 and 34,800; 49,500 and 46,800 |
