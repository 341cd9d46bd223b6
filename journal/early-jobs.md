# A job that starts right after a publish

**Problem.** On 40 machines, a job of 190,000 files took 25 s if it started 2 s after the publish, and 9 s after 15 s. The origin needed 9 to 13 s to inherit the traces, a job
asked for them only once, and the push waited for them too. `bench/run successor` hid that: it waited 15 s and restarted the servers, and an origin finishes inheriting before it exits.

## Method

`bench/run successor --pair synthetic --variants 3 --files 190000 --max-programs 1 --cores-per-worker 8 --lan-rtt-ms 2 --scenario seen --publish-delay N`, which now publishes to running
servers before each job. The predecessor's bundle has two traces, 490,000 steps and 7.6 MB, and the release has 245 MB that the site lacks. Servers and worker shared ten cores of a
machine with a load of 30 to 130. These are single runs, and a repetition differed by up to 1.7 s.

| Change, cumulative | Job at adoption, s | After 2 s | After the push | MB pushed after 2 s | LAN MB |
|---|---|---|---|---|---|
| None | | 16.0 | 5.8 | 2 | 1,391 |
| The predecessor's bundle is listed at once | | 6.6 | | 3 | 1,229 |
| Faster inheritance | 8.1 | 7.4; 7.9 | 6.9 | 2 | 1,230 |
| A bundle of only the objects is listed next | 6.8 | 5.6 | 5.2 | 37 | 1,230 |
| 43fb6b53, with the faster preloading, alternating | 6.5; 6.3 | 4.9; 4.8 | 4.5; 4.1 | 34; 48 | 1,230 |

Real programs at adoption, on four cores with a LAN of 0.3 ms, alternating before and after all three changes: ROOT took 9.7 and 9.6 s, and then 5.6 and 6.1. SciPy took 3.2 and 2.3 s, and then 3.3 and 2.4.
A publish of one file beside the large bundle had medians of 26 to 96 ms before and 25 to 94 ms after, in nine alternating series. The disk was busy, so that shows no small difference.

## The trace

| Option | Verdict |
|---|---|
| The worker loads the bundle of a release with a similar name | A prototype had 20 misses instead of 1,000. It needs no new origin, but misses renamed releases and directories of over 128 releases, and repeats the origin's search with less knowledge. |
| The worker repeats its request | Alone, 492 misses. Kept for traces that come late, for a page that Squid has cached, and for an origin of 0.5.0. |
| Inheriting during the upload | Rejected on paper: the tree is known only at the commit, which would have to wait |
| A provisional bundle with the predecessor's traces and the new objects | Rejected on paper: 0.6 s to encode, and 7.6 MB cross the WAN twice |
| **The origin lists the predecessor's own bundle** | Chosen. Every replica and every site that ran the predecessor has it already, and programs of 0.5.0 need to know nothing. |

The entry is served within 0.12 s of the publish's end, and keeps the index's old revision, so a replica has it before the manifest. It has a thread of its own, because learning one
large report holds the learner's lock for seconds. That thread also samples each new large bundle in advance, so that a search among 24 candidates decodes none.
Bundles under 64 KiB get no such entry, since mapping them takes less time than a replica's sync.

A job keeps the provisional bundle. Until the mapped one is listed, it lacks the new files, and the aligned ranges of rebuilt libraries. It also does not recognize its own reads in a renamed
directory, such as `python3.12`. The [bound on waste](proven-use.md) covers it like any wrong trace.

## The push

**Wrong guess: the job's own hints would do.** On one machine they nearly did. On 40 machines the median was still 15.2 s against 9.1: the WAN sent 10 to 20 MB/s until the inherited
bundle arrived, 6.5 s after the publish. So the origin now first resolves the predecessor's steps in the new tree, without mapping them, and lists only the resulting objects.

A proxy of 0.5.0 pushes any new entry whose predecessor its site has run. So that list is an entry of its own, `RELEASE/.zenith-push`, and the format is unchanged. Pushing all new packs
of a commit was rejected: most of a rebuilt release is never read. A proxy that resolves the steps itself would wait a WAN round trip per catalog.

| Seconds after the publish's end | Event |
|---|---|
| 0.1 | The replica serves the predecessor's bundle for the release |
| 0.5 | It serves the manifest |
| 0.6 | It serves the list of objects |
| 0.9 | The push begins, with 9 MB of catalogs |
| 1.8 | It fills the link |
| 3.6 | The replica serves the inherited bundle, whose push adds 3 MB |
| 4.1 | The push is complete. The link alone needs 2 s. |

**Failed: alternating 16 catalogs with one pack,** to fill the link during that first second. It had 29 MB instead of 20 after 1.9 s, but 107 MB after 2.75 s like before, and its last catalogs came
0.9 s later. Probably the growth of the connections' windows limits the start, and not the order; that is untested.

## The inheritance

An origin repeats the same inheritance after its state is reset. The resulting bundle has the same hash in each row.

| Change, cumulative | Seconds | CPU s of the process |
|---|---|---|
| None | 7.4; 7.6 | 10.4; 10.5 |
| Directories are compared once, in path order and in parallel; paths are interned once instead of per step; traces are summarized in parallel | 4.4 | 8.3 |
| The bundle's objects are resolved in parallel | 3.7; 4.0 | 8.6; 8.8 |

## What remains

- **A job at adoption takes 2.0 to 2.2 s more than one after the push,** and the target was 2 s. Its new content needs 2 s on the WAN.
- **The push begins 0.4 s after a job can see the release,** and needs another 0.9 s to fill the link.
- About 2.5 s of the inheritance are serial: encoding both versions of the bundle 0.6 s, joining the stored traces 0.5, building the mapped set 0.4, nearby packs 0.25, and decoding twice 0.2.
  Nothing waits for them now but the mapped ranges and the new files.
- The list of objects costs the origin about 1.3 CPU s more per large release.
- At a site that has not run the predecessor, a proxy of 0.5.0 answers an early job by pushing the predecessor's objects. So does a new one in the moment between the two entries.
- A commit while the origin is still computing the previous commit's list waits for that, about 0.5 s for each of up to four releases.
