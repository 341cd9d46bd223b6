# N1102: A switch still detaches a site's file in three cases

## Found

A model found it with `site_file_is_detached`, in a review of the fix for N207.

## Symptom

The site's mount was gone, and new jobs read the published default.

## Cause

The check took an uncached catalog for an absent file. It also skips a file that becomes a symlink or is removed.

## Fix

It fetches the catalog, and refuses the switch if that fails. The other two cases are open. Refusing a removal would stop the live tree
whenever an old release is retired.

## Failed attempts

Refusing the switch to a symlink kept the live tree right, but new jobs still read the published file.

## Cost

If the live revision's catalog no longer exists, the site has to unmount its file even if the published one is unchanged.

## Tests

Only the script, whose first case passes.
