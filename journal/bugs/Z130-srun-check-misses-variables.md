# Z130: The check of srun's files misses three variables

## Found

A model found it by reading Slurm's source.

## Symptom

With `SRUN_INPUT`, `SLURM_REMOTE_CWD` or `SLURM_WORKING_DIR`, a step got an input or a broadcast program of another revision than its job's.

## Cause

An unpinned `srun` reads those files in the live tree, and the plugin found them by imitating its option parser. This is the third error in
that imitation, after N4762 and N4842.

## Fix

In an allocation, the plugin fetches the job's record and executes `srun` anew through `zenith run --revision`, before `srun` parses its
options. Whatever it then opens is of the job's revision, and steps that were refused now succeed. Only the pins of its caller still
override the job's, so an `srun --jobid` does not carry them to another job.

The parser could not be deleted. Three kinds of `srun` cannot have the job's pins:

- One that creates its job, which selects its revisions only when it starts.
- One with `--jobid`, because SPANK names the job only in `slurm_spank_local_user_init`. That is after the broadcast, in a process with
  several threads, which cannot change its mount namespace.
- One on a node where `zenith run` fails. A trial run finds that out, and `srun` continues with a warning.

For these, the tasks still compare checksums. The parser now reads the three variables, and covers both readings of an ambiguous argument
(N4842). The first two kinds pin themselves to their own node's revisions if they may forward a file of a mount. Before, a publish while the
job was queued gave a worker that had stayed on the old revision the new file, unchecked.

## Failed attempts

These were rejected without being built:

- Selecting the revisions at submission would pin every `srun` that creates its job. But a login node that follows the newest revision
  would then override the workers' tag, their manual switches and their fallback for a site's mount.
- Restarting after the options are parsed would know more. But by then `srun` has read `--multi-prog` in the live tree, and has consumed a
  node list from a pipe.
- Reading Slurm's own parsed options needs functions outside its public headers (see Z129).

## Cost

On a node with a mount, each `srun` in the shell of `salloc` runs `zenith run` twice per mount, and an allocation of one node now needs the
step `zenith-pin` too.

A model's review showed that the other kinds of `srun` sent the libraries of `--send-libs` unchecked. The plugin now lists them with `ldd`, as
`srun` does, if the option, `SLURM_SEND_LIBS` or the cluster's configuration asks for them. That costs one `scontrol show config` for
`--bcast`. Comparing them for every broadcast was rejected, because it would refuse steps that load the job's own libraries.

## Tests

In `tests/test_slurm.py`, those from `test_srun_in_an_allocation_forwards_the_files_of_the_job` to
`test_srun_that_pins_itself_keeps_its_environment_and_descriptors`. They ran with Slurm 22.05, which ignores `SRUN_INPUT`, so they show only
that the plugin checks it.
