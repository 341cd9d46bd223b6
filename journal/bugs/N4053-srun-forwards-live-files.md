# N4053: `srun --input` and `--bcast` give a pinned step files of the live tree

## Found

A model found it.

## Symptom

In the shell of `salloc`, after a publish, a step ran the new program or read the new input against the job's old tree.

## Cause

That `srun` is not pinned, reads both files itself, and forwards their bytes. The check in the task sees only a pipe.

## Fix

`srun` finds the two options in its command line, and passes the revision and checksum of each live file to its tasks. A task on another
revision compares the checksum, and does not start if it differs. Comparing only the revisions would refuse it after any unrelated publish.
In an allocation, `srun` checks again when its step has got its resources.

Slurm opens the file a moment before or after that check, so a switch in between is missed. The libraries of `--send-libs` are not compared.
Neither case was reproduced.

## Failed attempts

The first version refused only in `srun`, in `slurm_spank_local_user_init`. Slurm 22.05 then keeps the step's resources, also after
`slurm_kill_job_step`, and the next step waited without limit.

## Cost

`srun` reads such a file up to twice more, and after a publish each task reads it. If it changes while the step waits for resources, the
refused step keeps them until the allocation ends.

## Tests

`test_attached_srun_forwards_only_files_that_equal_those_of_the_job`. Since Z130, an `srun` in an allocation pins itself instead.
