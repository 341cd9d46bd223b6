# N4451: A mount point goes back after another repository has used it

## Found

A model found it by reading the fix for N4054.

## Symptom

A mount point showed revision 2, and then another repository. With a new `--cache` and only a lagging mirror, it then showed revision 1.

## Cause

A mount point names only its last floor, and the other repository's mount replaces that name.

## Fix

A mount point has an append-only list of its floors. The daemon reads them all before it drops its privileges, and obeys the highest of the same
repository. The list is a new file, because version 0.4.0 overwrites its `.last` in place; the name in that file joins the list.

## Failed attempts

A name per repository was not built: the repository's identity is unknown when the daemon opens the file.

## Cost

A mount reads one small file for each cache directory, root key and host name that its mount point has had.

## Tests

`test_mount_point_does_not_go_back_after_another_repository` and `test_floor_of_a_released_mount_applies_to_another_cache` in tests/test_mount_tag.py.
