# Z110: Checkpoints that hit by chance earn waste

## Found

A model found it: `test_tiny_false_steps_between_true_ones_waste_a_bounded_amount` failed now and then.

## Symptom

A job that read a thirtieth of its trace exceeded twice its needed bytes by up to 69.8 MB, where the manual allows 60.

## Cause

Every requested byte was charged in advance; the credit was wrong. The kernel hides reads of stored pages, so the read of one random block
confirmed its whole slice of 3.3 MB, and allowed 5.5 MB more. The estimate was unbiased, but three hits by chance exceeded the bound.
Besides, a slice after a miss could overdraw the 56 MiB by 3 MiB.

## Fix

Inferred use counts only with its lower confidence bound: the budget withholds three standard deviations, which it estimates from the squares
of the confirmed sizes. So the first nine hits of equal size earn only the blocks that were seen. The withheld amount grows with the square
root of the use, and a job that follows its trace keeps over four fifths of its initial lookahead. To keep it that small, each MiB on the LAN
has its own checkpoint. A slice after a miss overdraws by 1 MiB.

That bound was still statistical, and [proven use](../proven-use.md) has since replaced it. A job that reads exactly the random checkpoints looks like one that reads everything, and only a request per
block could tell them apart.

| 60 runs of that test under load | Before | After |
|---|---|---|
| Worst excess, MB | 65.0 | 50.3 |

## Failed attempts

A stricter accounting reached 53.9 MB, but slowed a first job of 400 MB from 1.0 to 1.9 s.

## Cost

Up to three times as many checkpoints for incompressible content. `bench/run successor --pair synthetic --variants 3 --max-programs 1
--mean-file-size 50000 --lan-rtt-ms 2` gave these medians and ranges of five alternating runs, in seconds. The machine had a load of 120 on 32
cores, so a cost of a tenth is not excluded.

| Variant | Before | After |
|---|---|---|
| Seen | 3.8 (2.7 to 4.0) | 3.9 (3.0 to 4.0) |
| Unseen | 4.6 (3.1 to 5.1) | 5.0 (4.1 to 5.5) |

## Tests

`WasteBudgetTest.AJobThatReadsOnlyCheckpointsStaysWithinTheBound` and `test_a_job_that_reads_only_files_with_checkpoints_wastes_a_bounded_amount`
run the job for which every sample hits.
