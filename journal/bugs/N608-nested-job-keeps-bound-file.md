# N608: A nested job keeps its caller's revision of a bound file

## Found

A model found it in a review of the fix for Z39. The reports and scripts of N604 to N609 were lost, so these entries, and their order, are
inferred from the fixes and tests.

## Symptom

With one file of the tree bound over another, `zenith run` inside a pinned job started on a new revision, although that file kept the
caller's.

## Cause

A pinned directory is recognized by a tmpfs below it. The copy of a file mount can have none, so it was taken for a mount by number.

## Fix

A nested job on another revision is refused beside such a file.

## Failed attempts

None is recorded.

## Cost

A pilot cannot select a new revision on such a worker.

## Tests

`test_nested_job_never_reads_an_inner_file_of_its_caller` fails without the fix.
