# Index pages, and jobs that span packages

**Problem.** With 16,000 traced releases, every job downloaded the 1 MB index and kept its own decoded copy: 48 idle jobs took the
daemon from 18 to 206 MiB. A job that read 200 Spack packages at a cold site took 11.5 s with history and 5.9 s without, because it
waited a WAN round trip for each bundle while the heuristics were held back. All figures below are from a machine with a load of 60 to
110 on 24 cores, behind an emulated WAN of 100 ms and 1 Gbit/s.

## The index

| Option | Verdict |
|---|---|
| One shared copy, updated by deltas | Rejected on paper: a cold worker still pays 1 MB and several round trips of TCP slow start |
| Shards by hash | Rejected on paper: a path needs one shard per ancestor, and a small index would no longer arrive with the manifest |
| A tree of immutable pages | Rejected on paper: one round trip per level, and servers of 514d599 cannot serve it |
| **A query by directory, answered with the largest subtree of up to 128 releases** | Chosen. An older server ignores the query, and its answer is a valid page |

The 48 jobs now take the daemon from 13 to 14 MiB, and under 1 MB from the proxy. An index of up to 128 releases costs the same requests
as before. In a larger one, the page is requested at the lookup of the release's directory, so it overlaps that directory's catalog.
A release that is too small for a catalog of its own gets its bundle one LAN round trip after its first lookup.

Pages have another URL than reports, so Squid no longer purges them. A `store_id` rule does the same for the whole index of older
workers: 0 of 20 requests miss instead of 20.

## The job

| Option | Verdict |
|---|---|
| Store the order of the packages, and load their 200 bundles together | Rejected on paper: a round trip more, 200 replays with a checkpoint each, and no order between files of different packages |
| The same, as `../` steps in the first package's trace | Rejected on paper: jobs that differ only in those steps count as votes for one trace |
| **The whole job as one trace at the packages' common directory** | Chosen. Learning, pushing and replay need nothing new, and workers of 514d599 use it too |

| The job of 200 packages | Seconds | Read misses |
|---|---|---|
| No history | 6.1 to 8.0 | 328 to 421 |
| The packages' own traces only | 6.1 to 6.6 | 281 to 294 |
| **The tree's trace** | 2.5 to 2.6 | 13 to 15 |
| The same files as one release | 2.2 | 16 |
| Another job, with two thirds of the same packages in another order | 3.1, 3.2 | 121, 127 |
| Successors published beside the packages | 3.0, 3.3 | 25, 30 |

The second row is the gain of no longer holding the heuristics back after a job's first four bundles.

A tree differs from a release in that its other content is unrelated. So it gets no nearby packs, no new files from a publish into it,
and no start packs. **A wrong guess** was that a package has one successor: untraced packages with similar files inherited from 19 of the
200 too, and displaced the real ones in the job's trace. Only a name that differs in its version now counts.

**Limits.** A tree keeps as many traces as a release, and a site that runs any of its packages pushes all of them.
[trace-selection.md](trace-selection.md) has how its traces follow smaller rebuilds.

## Memory

The cache of decoded traces was bounded, but what jobs held was bounded only per job. `TraceCache` now charges traces in use and each job's
replay state first. 256 concurrent jobs of 1,000 files peak at 235 MiB and 32 jobs at 183 MiB, and 250 of the 256 start a replay. The heuristics' history
is still bounded only per job, at an estimated few MB for one that reads tens of thousands of blocks.

## A delayed index

With servers paused for 1.5 s at random, a job once never got its traces. A job keeps the first page that it gets, and two timeouts made that page
empty: the mount's of 2 s, and that of a new proxy, which answered with an empty index after waiting 1 s for its upstream. The first guess blamed only
the mount's, which takes two pauses. The proxy's takes one.

A mount now repeats a request that timed out, with 4 s and then 8 s, and a server waits 4 s for its first index. One long timeout was rejected on paper:
a mount sends its first request before it knows which replicas work.
`test_a_job_gets_its_traces_although_the_index_is_delayed` covers both timeouts.

That only raised the number of pauses that lose the traces to three. The cause was that "no index yet" and "no traces" were one answer. A proxy now marks
the first with a header, also after its first poll has failed, and a mount marks the page that stands in for a failed request. A job searches again
for whatever it looked up in such a page, as long as it runs. Status 503 instead of the header was rejected on paper: released workers would take it for
a failure of the route. `test_a_job_gets_its_traces_after_its_first_index_request_has_failed` covers both marks.
