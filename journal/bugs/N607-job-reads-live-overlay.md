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

The mount table has that path as it was typed, which missed a relative one, one through a symlink, and one that the overlay covers. So the
check also looks up `.zenith-overlay-probe` in each overlay. The kernel asks every layer, and the daemon answers `ENOTUNIQ` in a live
directory. The layers of `fuse-overlayfs` are read from its process's arguments and descriptors.

An ordinary user cannot list the descriptors of root's `fuse-overlayfs`, and so missed a relative lower directory in 0.4.0. A layer that
neither the arguments nor the descriptors identify now counts as live. The schedulers check as root, so that refuses only a user's own
`zenith run`.

## Failed attempts

The first version had no exemption, so one container on a published image would have drained the worker. `fuse-overlayfs` 1.10 does not pass
the probe on.

## Cost

Such a site must use a lower directory below `.zenith/revisions`. A job's start makes one lookup per reachable overlay, and scans `/proc` if
there is a `fuse-overlayfs` mount.

## Tests

`test_job_does_not_start_beside_an_overlay_of_the_live_tree` fails without the fix.
`test_job_starts_beside_the_private_overlay_of_a_container` covers the exemption.
`test_overlay_is_found_under_any_name_of_its_lower_directory` and `test_job_does_not_start_beside_a_fuse_overlay_of_the_live_tree` fail with
only the check of `lowerdir`.

`test_user_s_job_is_refused_beside_a_fuse_overlay_of_a_relative_path` covers the unknown layer.
