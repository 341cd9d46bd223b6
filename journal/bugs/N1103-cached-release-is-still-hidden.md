# N1103: A sibling's publish still hides a cached release in two cases

## Found

A model found it with `cached_release_is_hidden`, in a review of the fix for Z77.

## Symptom

Cached files were unreadable in an outage: after publishes in quick succession over a slow link, and after a manual mount had read them from
a revision older than the adopted one and was mounted again.

## Cause

An adoption renews only the catalogs of the previously adopted revision that are cached at that moment.

## Fix

None. The bug is open.

## Failed attempts

Renewing also from the roots of incomplete renewals, for the first case, was drafted but not tested.

## Cost

None.

## Tests

Only the script.
