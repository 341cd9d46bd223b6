# A seen job lost its ordered replay for good

## Found

A model, in storms of 190,000 files on 40 machines. 0.5.0 has the same code.

## Symptom

Of the 14 jobs of the second most popular variant, two took 23 and 25 s instead of about 8, with 2,600 misses instead of 100 and 23,000 `READ`s instead of 3,500.
They wasted no bytes. Another storm had six or more such jobs. The most popular variant never had one.

## Cause

A trace that takes the lead may predict 6 MiB that the earlier leader lacks. That slow start was extended only if the **first** read of an ordered chunk was of such content.
The variants share most files, so all chunks of the first 6 MiB could begin with a shared one. No further chunk was then taken, and so none could be read: only the 2 MiB after each miss were loaded.

It may also explain the slow jobs of the second variant in [separate-machines.md](../separate-machines.md); that was not tested.

**Wrong guesses:** an exhausted budget, the clamp on the job's position, `ProofQuota`, and the job being classed as unordered. The slow jobs had hardly probed their mappings, which shows spare budget,
and had none of the extra lookups of an unordered job.

## Fix

Any requested or reported read of such content extends the slow start, still at most once per chunk. So does a miss of such content in the leader's order while the limit is reached, so that a job
that has passed all chunks can leave that state too. The budget that bounds waste is unchanged.

On the 40 machines, each of five storms without the fix had two or more such jobs. With it, none of the 16 that began 2 s or more after the publish had one.

## Tests

`SlowStartTest` and `ANewLeaderThatSharesMostFilesKeepsItsOrderedReplay` in src/worker/prefetch/trace/trace_replay_test.cc. Without the fix, five of the latter's seven jobs have about 500 misses, where it allows 99.
