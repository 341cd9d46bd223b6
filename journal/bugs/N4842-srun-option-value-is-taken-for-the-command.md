# N4842: An option's value is taken for the command of a heterogeneous step

## Found

A model found it, in a review of the fix for N4762.

## Symptom

After `-J test`, a heterogeneous step got an `--input` or `--bcast` file of another revision.

## Cause

`test` is also a program, so the check skipped the rest of the component.

## Fix

In an allocation, `srun` itself is pinned, so the parser's result no longer matters (Z130). Elsewhere, an argument after an option without
`=` counts both as that option's value and as the command.

## Failed attempts

A table of 24 options whose values are skipped missed the others, as in `--open-mode truncate`. It is deleted.

## Cost

In a heterogeneous step whose `srun` lacks the job's pins, `-l program -i FILE` is refused if `FILE` differs in the job's revision. A `--`
before the program avoids that.

## Tests

`test_heterogeneous_step_gets_the_input_of_the_job_after_ambiguous_options` and
`test_srun_that_cannot_pin_itself_forwards_only_files_that_equal_those_of_the_job`.
