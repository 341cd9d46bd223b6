# N4057: A remount keeps an option that was removed from fstab

## Found

A model found it.

## Symptom

After `tag=production` was removed from fstab, `mount -o remount` succeeded, and jobs stayed on the tag. The manual did not say so.

## Cause

A remount changes only the options that it names. tmpfs does the same: a remount without `size` kept the size.

## Fix

If fstab has the mount point, the helper refuses a remount that omits an option of the running mount which selects the tree: `tag`,
`switch=manual`, `variant` or `variant-symlinks`. Other options stay. The first fix only documented the behaviour.

The helper cannot tell an option that was removed from fstab from one that `zenith reload --set` or an earlier remount has added. Resetting
both would let any remount drop such a tag, and move the mount to an unvalidated revision, from which it never goes back.

## Failed attempts

None.

## Cost

None.

## Tests

`test_remount_changes_options_for_good` and `test_remount_drops_a_tag_that_the_configuration_file_has_lost` check what stays.
`test_remount_is_refused_if_fstab_has_lost_an_option_that_selects_the_tree` checks the refusal.
