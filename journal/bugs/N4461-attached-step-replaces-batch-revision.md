# N4461: An attached Slurm step replaces the revision of the batch script

## Found

A model, testing `sbatch --batch` with `srun --jobid`.

## Symptom

The batch script ran on the job's second node. An `srun` that had the job's Slurm variables, but not its record, ran its tasks on a newer
revision.

## Cause

It asked the first node, which selected anew, and copied that record over the batch script's.

## Fix

In an auxiliary step, the batch script's node keeps its record. If the nodes then differ, a further step gives all of them that record. A
second such `srun` that asked the first node before these steps had ended still got the newer revision. So the first node reports its record
as new until a step of the job's own has inherited one there, and until then each `srun` without a record asks all nodes.

## Failed attempts

None.

## Cost

One more auxiliary step if the nodes differ.

## Tests

`test_attached_step_gets_the_revision_of_a_batch_script_on_the_second_node` fails without the fix: `[alone-job_variables]`, and
`[interleaved-job_variables]` for the second `srun`.
