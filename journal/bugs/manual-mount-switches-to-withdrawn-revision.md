# A manual mount switches to a withdrawn revision that it never had

## Found

A model, testing the client, with `manual_mount_switches_to_withdrawn_revision`.

## Symptom

After a reload and `zenith tag --move-back`, the mount refused jobs, and `zenith switch` moved it to the withdrawn release.

## Cause

The new daemon took the number that another mount of the cache had followed for its own, and the switch checked the tag only afterwards.

## Fix

Each mount has [its own records](../mount-records.md). A new daemon of a manual mount also ignores a followed number above its live tree's, and
`zenith switch` checks the tag first.

## Tests

`test_manual_mount_never_gets_the_revision_that_another_has_followed`.
