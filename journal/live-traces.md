# A storm that learns from itself

> [reported-files.md](reported-files.md) has later changes to who asks and what matches.

**Problem.** In a storm of 40 machines, jobs of a variant that the site had never run took twice as long as the others, even 28 s after the first had
arrived. A trace reached them only after one job had ended, paused for a second, and been learned by the origin.

## Design

| Question | Options | Choice |
|---|---|---|
| What is sent | Growing reports, or only new steps | New steps. A report of 190,000 files per second and follower would load a proxy with gigabytes. |
| Who sends | Every job, or those whom the proxy asks | The proxy asks a job that matches no live trace, and admits 16 at once. |
| Who matches | The worker, from all live traces; the proxy, from a sample | The proxy. A query has 32 hashes, and it decodes each segment once. |
| How it is replayed | One growing model, or one per response | One per response, started on arrival. A rebuilt model would forget what was predicted. |

## Wrong guesses

Counts are from single runs of `bench/run successor --pair synthetic --variants 3 --files 30000 --tree-files 70000 --lan-rtt-ms 2 --workers 2 --window 14`,
whose workers arrive 3 s apart, on a machine too busy for times.

1. **That misses show a job without a trace.** Dense subtrees are loaded whole, so the unseen job had 16 misses in its first second, but thousands of
   lookups in all. Requests for names now count too.
2. **That the last 32 reads identify a job.** The first query matched nothing, because a worker records the files that it has preloaded together in another
   order than it reads them. The sample now spans the whole job, and may be out of order by 256 files.
3. **That jobs with a trace stay below the threshold.** They send 200 to 300 lookups before their replay is ahead, and so fetched their own trace again from
   each other. A request that a trace holds now costs less, and progress pays the cost off.

| The second worker of an unseen variant | Lookups | Listings | Reads | Misses |
|---|---|---|---|---|
| The first worker, for comparison | 6,250 | 461 | 3,998 | 234 |
| With the first guesses: matched after 2.7 s | 2,469 | 164 | 2,042 | 64 |
| With 1 and 2 corrected: matched after 0.2 s | 1,396 | 32 | 1,510 | 27 |
| With all three, in two runs; their first workers had 6,103 and 6,436 lookups | 1,332; 1,360 | 37; 28 | 1,217; 1,342 | 20; 39 |

In three runs of a variant that the site had run, no job received a live trace.

## Times

The same command with `--files 60000 --tree-files 130000 --cores-per-worker 8 --publish-delay 4`, on an idle VM with 32 cores of an AMD EPYC. Medians and ranges of
three alternating runs, with no other change between the commits.

| | ea4bc737 | a4548032 |
|---|---|---|
| Unseen variant, the worker that arrives 3 s later, s | 4.45 (3.93 to 5.86) | 2.16 (2.05 to 2.30) |
| Unseen variant, the first worker, s | 4.77 (4.55 to 5.53) | 4.86 (4.67 to 5.04) |
| Unseen variant, LAN MB of both | 1,216 | 1,090 |
| Seen variant, the later worker, s | 1.47 (1.42 to 2.41) | 1.39 (1.30 to 1.56) |

The later worker takes 1.55 times as long as with a learned trace, down from 3.0. The target of 1.2 is missed: it ends within 0.4 s of the first worker.

At b3dc10be the first worker took 4.38 s, the later one 2.23 (2.19 to 2.39) and a seen variant 1.47, in three runs with a WAN of 10 ms. The ratio is unchanged.

## Limits

A follower cannot pass its source. One that arrives 3 s after the first job ends with that job at best, so it is as fast as a job with a learned trace only if
the first is at most 3 s slower than that. Private names are filtered per segment, which also drops an absent name whose parts occur only in other segments.
