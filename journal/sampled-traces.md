# Traces of a million files

**Problem.** A job of a million files [hardly gained from its traces](dense-jobs.md#a-million-files).

## Method

`bench/run successor --pair synthetic --variants 3 --files 1000000 --mean-file-size 1000 --scenario seen --max-programs 1 --lan-rtt-ms 2 --wan-rtt-ms 10`, in tmpfs,
with 10 to 25 s for each report. The machine had a load of 160 to 350, and times varied by half between runs, so the table has counts of single runs. A wait is a voluntary
context switch of the job.

## Cause

`zenith profile show` marked every trace as truncated. The generated names are random, so a step takes about 14 bytes, and the job's trace about twice the 8 MiB of a message.
It was shortened by quarters, names before reads. That left 496,016 reads and no absent name, and a second trace got 80,026 reads. The unit test of a million files has names of
four letters, which is why it fitted.

## Options

| Option | Verdict |
|---|---|
| A larger message | Rejected on paper. An object has at most 16 MiB, and a replica of 0.4.0 that meets a bundle over 8 MiB stops copying the whole index. |
| Stronger compression | Rejected on paper: the names are near their entropy |
| Keeping the first half of the job whole | Rejected on paper: it gains half as much |
| **An eighth of the small files, and all other steps** | Chosen. A listing holds the small files, but only a trace can tell the absent names. |

The sample depends on the hashes of the names, so that reports of one program agree. A worker loads all small files of a directory with at most 32 names per sampled file.

| Version | Waits | `READ`s | Misses | LAN MB |
|---|---|---|---|---|
| Truncated, two runs | 395,000 in one | 80,000; 82,000 | 986; 1,013 | 510; 517 |
| Sampled | 274,000 | 33,000 | 139 | 503 |
| And the origin keeps the absent names | 144,000 | 46,000 | 251 | 513 |
| And a lookahead of at most about 100,000 files, two runs | 165,000; 205,000 | 43,000; 30,000 | 182; 238 | 514 in one |

- **Wrong guess: sampling alone would do.** The origin removes an absent name whose parts are in no other step, and seven eighths of those steps were gone. For a sampled
  trace it now also accepts the parts of the published names in the trace's directories.
- The limit on the lookahead is meant to keep the mount from forgetting watches before their files are read. These runs show no gain from it. On the predecessor itself, with fewer
  traces, the job waited 94,000 and 132,000 times with it.
- No time was measured on an idle machine.

## What remains

- The report of a replayed job lacks about a fifth of the sample, so the origin stores it as a further trace. Two sampled traces fill a message, and the others lose absent names.
- In one logged run such a copy became the leader, and after three fifths of the job its coarse order made the job count as unordered. That mode has no limit on its lookahead.
  392,000 inotify events of the run matched no watched file, and 672,000 did; the queue never overflowed.
- Not tried: counting a sampled report as a vote at a lower similarity, and limiting the lookahead by the number of watched files in every mode.
- The mount's CPU time, 130 to 170 s at that load, did not fall, and its 240,000 listing requests remain.
