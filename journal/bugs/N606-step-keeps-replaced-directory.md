# N606: A Slurm step writes to a bound directory that the host has replaced

## Found

A model found it in a review of the fix for Z44. The reports and scripts of N604 to N609 were lost, so these entries, and their order, are
inferred from the fixes and tests.

## Symptom

The host unmounted a bind mount, renamed or removed its source, and bound a new directory of the same name. The next step's result was not
in it.

## Cause

Inherited mounts were recorded by their root's path. A rename changes that path, so the copy counted as the job's own, and a removed root
matched its successor.

## Fix

They are recorded by their ID in the job's namespace, and compared with the host's by their present root and whether it is removed.

## Failed attempts

None is recorded.

## Cost

None.

## Tests

Both cases of `test_step_writes_to_the_directory_that_has_replaced_a_bound_one` fail without the fix.
