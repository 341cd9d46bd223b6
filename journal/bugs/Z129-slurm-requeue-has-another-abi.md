# Z129: `slurm_requeue` has another ABI from Slurm 26.05

## Found

A model found it by reading Slurm's source. No cluster of that release was run.

## Symptom

A node that drains itself would send a request, as root, to requeue a job whose ID is whatever the stack holds.

## Cause

The plugin declared `slurm_requeue` with two integers. From 26.05 its first parameter is a structure, passed by value. The plugin takes on
the version of the Slurm that loads it, so Slurm's version check does not notice.

## Fix

The plugin runs `scontrol requeue`. Its other imports were compared in the public headers of the first version of each release from 20.11
to 26.11: the six `spank_*` functions, `slurm_error`, `slurm_api_version`, three `slurm_hostlist_*` functions, and the constants for the
context, job, step and batch script. The only other change is that 23.11 moved the pointer out of the `hostlist_t` typedef, which keeps the
ABI. The two items of job arrays were compared in four releases across that range.

## Failed attempts

The first version passed the numeric job ID to `scontrol`. slurmctld's source shows that it treats a textual ID as a whole array if it is
that of the array, as it is for the last task. One unfit node would have restarted all running tasks. That task is now named `ID_INDEX`.

## Cost

One more process when a node drains itself.

## Tests

`test_plugin_imports_only_functions_whose_abi_is_the_same_in_all_releases` and `test_drained_node_requeues_only_its_own_task_of_an_array`.
