# A queued job ran the batch script of an older revision

## Found

A model found it while testing the schedulers.

## Symptom

After `sbatch /sw/app/job.sh` and a publish, the old script ran on the new files.

## Cause

`sbatch` copies the script from the live tree, and the job selects its revision when it starts.

## Fix

`sbatch` records the path and checksum of a script in a mount. If it differs in the job's revision, the batch task overwrites its copy, as
the job's user, and warns. A refusal, as for the files of `srun`, would let one publish fail all queued jobs of that script. Only a script
that the revision lacks fails the job.

## Tests

`test_queued_job_runs_the_batch_script_of_its_own_revision`

## Cost

Up to three checksums of such a script. The `#SBATCH` options remain those of the submitted version.
