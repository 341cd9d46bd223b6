# A refused publish had already uploaded purged content

## Found

A model, while testing the life cycle of stored data.

## Symptom

The rule `purged-content` refused it, but all servers stored the secret and reported the purge.

## Cause

The review followed the upload.

## Fix

`ReviewBeforeUpload` checks the purges and the conflicts that need no content. A publish id that was applied before a purge uploads nothing.

## Cost

After any purge, a publish with `--publish-id` lists the retained revisions.

## Tests

`test_copy_from_before_a_purge_needs_force` and `test_repeated_publish_uploads_nothing_after_a_purge` in tests/test_purge_overlap.py.
