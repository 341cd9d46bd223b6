# Access profiles

> Its replay is superseded by [trace-replay.md](trace-replay.md), and then by [prefetch-pipeline.md](prefetch-pipeline.md).

**Problem.** Speculation still waits for about 25 packs per job, and cannot predict blocks on the LAN at all. A recorded
run can, but it must be cheap to make, survive the next release, and be harmless when wrong.

## Recording

| Option | Verdict |
|---|---|
| Ask the running mount to log its reads | Rejected: it never sees pages that the kernel has cached, and it serves other jobs too |
| Trace system calls | Rejected: page faults in mapped libraries are most of root's and torch's bytes |
| **A second mount with empty caches, over the first, in a private namespace** | Chosen. It sees exactly the reads that a cold worker will, kernel read-ahead included |

The four real jobs give 2,400 to 4,700 ranges.

## Format

Paths and byte ranges, as text. Pack and catalog hashes would save two or three round trips, but they name one packing
of one release. Paths also mean that every block reference comes from a verified catalog.

A profile from the previous scipy environment (other versions of pandas and scikit-learn) did as well as the release's
own: 207 against 202 MB on the WAN, 875 against 849 LAN requests. Without a profile it is 264 MB and 1,780 requests.

## Replay

- **Trigger.** A profile is looked for only when a program is read or a second file follows, so reading one data file
  in a release fetches nothing extra.
- **Lead.** Replaying everything at once is simplest, but all Python jobs of a release start with the same file, and
  each would pull every profile over the LAN. So the prefetch distance starts at 16 MiB and grows by what the job confirms.
- **Resolving paths.** The first version blocked on one whole path at a time while starting one fetch for each of the
  others. Torch's catalogs then took about ten round trips, during which the WAN idled. Now it waits for one catalog at
  a time, so all paths descend together, and it hints the packs that are known early.
- **Decompressing ahead** stays 6 MiB before the job. The rest waits on disk, compressed, so memory does not depend on
  the job's size.

Cold proxy, 100 ms, single runs on a loaded machine:

| | Without | With | WAN MB | LAN requests |
|---|---|---|---|---|
| scipy | 15.4 to 17.6 s | 12.4 to 13.1 s | 264 to 202 | 1,780 to 849 |
| torch | 12.3 to 15.9 s | 7.6 to 9.5 s | 386 to 204 | 1,290 to 695 |
| root | 23.9 to 28.8 s | 17.6 to 19.0 s | 579 to 414 | 3,480 to 2,020 |

**A wrong guess:** that a perfect profile would leave only the WAN. With a warm proxy, root fetched nothing on demand and
still took twice its local time on that machine. Its 11,000 upcalls each put it to sleep, and its own user time rose by
more than a second, probably from waking on other cores. See [speculation.md](speculation.md).
