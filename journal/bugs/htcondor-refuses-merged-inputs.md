# HTCondor jobs fail although all nodes have one revision

## Found

A model, testing [the check of transferred files](htcondor-transferred-executable-mixes-revisions.md) before its release, with
`htcondor_refuses_merged_inputs`.

## Symptom

A job was refused if two inputs merged into one directory, or if its own `directory/`, a URL or a `PreCmd` replaced a file of a mount.

## Cause

Every difference between a copy and one source counted as another revision.

## Fix

Merged directories are compared file by file, and a URL's name counts as the user's. The worker cannot know what an own `directory/` or a `PreCmd` has
written, so a difference then gives a warning.

## Tests

`test_job_starts_although_its_own_input_has_replaced_a_transferred_file`, and the case `merged` of the other tests of transfers.

## Cost

Such a job starts, with that warning, also if the file really is of another revision.
