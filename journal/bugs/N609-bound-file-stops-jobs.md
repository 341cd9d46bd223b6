# N609: A bound file of a numbered revision or a previous mount stops jobs

## Found

A model found it in a review of the fix for Z39. The reports and scripts of N604 to N609 were lost, so these entries, and their order, are
inferred from the fixes and tests.

## Symptom

A nested job was refused beside a file that was bound from `.zenith/revisions/N`, with advice about containers. A file that was bound from a
previous mount counted as an orphaned bind mount, which stops all jobs.

## Cause

Only directories got the marker of a mount by number, and the search for orphans did not tell files from directories. A mounted file keeps
its bytes, so neither can show a later revision.

## Fix

A numbered file is marked by a second mount of itself. Only directories count as orphans.

## Failed attempts

None is recorded.

## Cost

None.

## Tests

`test_file_of_a_numbered_revision_or_a_previous_mount_stops_no_job` fails without the fix.
