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

## Lost reads

After 0.5.0, the same job ran repeatedly on one release, each time on a new worker of eight cores, with a WAN of 100 ms and everything in tmpfs. On local disk it took 8.7 and 10.1 s. The machine had a load of
30 to 130, and a dentry hash table of only 131,072 buckets. These are single runs. A complete sample has 183,320 files.

| Run of the program | Before: s | Files of its report | Traces afterwards | After: s | Files of its report | Traces afterwards |
|---|---|---|---|---|---|---|
| First | 91 | 123,280 | 1 | 78 | 154,068, marked as truncated | 1 |
| Second, also with the first one's live trace | 38 | 143,567 | 2 | 31 | 183,320 | 1 |
| Later | 21; 25; 24 | 183,320; 148,248 | 4 | 24; 24 | | 1 |
| Their misses | 156; 135; 157 | | | 32; 33 | | |

"After" includes the changes of that time to the preloading pipeline, so its seconds and misses do not isolate [this fix](bugs/million-files-lose-reads.md). Without those changes, the
first two reports had 153,931 and 183,320 files too. A seen job took about 2.5 times as long as on local disk both before and after. On the final traces, 0.5.0 took 47 s.

| Option | Verdict |
|---|---|
| Sixteen times the memory and the watches | A prototype kept 998,610 reads. Rejected: the user's other programs need watches too. |
| Pausing the preloading while the table of watches is full | Rejected on paper: directories that the job never enters would stop it for good |
| **Forgetting entered directories first, and marking any other loss** | Chosen |

A job also counted the files that the sample omits as untraced. After 16 of them it had left its trace, and asked for a live one. They now count as neither.

## What remains

- A first job without a trace still drops 24,000 watches, because its subtree loader runs more than 32,768 directories ahead. The second job completes the trace.
- **A bundle has room for the absent names of one such program.** A second variant got a truncated trace of 115,929 files and 328 other steps, and the first lost 19,000 steps. That variant took 42 to 49 s when unseen; its next run was not measured.
  The names are random, and 8 MiB is the limit of released replicas.
- The job on an inherited trace was not measured again.
- The mount uses about 100 CPU s and 620 to 750 MB.
