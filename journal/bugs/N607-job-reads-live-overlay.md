# N607: A pinned job reads the live tree through an overlay

## Found

A model found it in a review of the fix for Z39. The reports and scripts of N604 to N609 were lost, so these entries, and their order, are
inferred from the fixes and tests.

## Symptom

A job started without a warning beside the host's overlay mount of a live directory, which no pin covers.

## Cause

An overlay holds its lower directories outside the mount table, where pinning neither replaces nor checks them.

## Fix

No job starts beside an overlay whose `lowerdir` names a live directory. One below a directory that only root can enter is exempt, because a
container engine keeps its containers' root filesystems there.

## Failed attempts

The first version had no exemption, so one container on a published image would have drained the worker.

## Cost

Such a site must use a lower directory below `.zenith/revisions`. The mount table has the path as it was typed, so a relative one, or one
through a symbolic link, is not recognized.

## Tests

`test_job_does_not_start_beside_an_overlay_of_the_live_tree` fails without the fix.
`test_job_starts_beside_the_private_overlay_of_a_container` covers the exemption.
