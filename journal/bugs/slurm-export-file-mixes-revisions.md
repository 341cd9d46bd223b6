# `sbatch --export-file` runs a batch script of another revision

## Found

A model, testing the check of batch scripts before its release, with `slurm_export_file_mixes_revisions`.

## Symptom

The old script ran on the new revision. Also, `sbatch copy.sh /sw/job.sh` ran the new `job.sh` instead of the user's identical copy.

## Cause

With that option, `sbatch` clears the environment that held the script's path.

## Fix

The job control environment has the path too. A mount's script is ignored if an earlier argument has the same content.

## Tests

`test_queued_job_runs_the_batch_script_of_its_own_revision`.
