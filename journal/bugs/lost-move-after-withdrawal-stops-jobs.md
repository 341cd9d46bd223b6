# A lost tag move after a withdrawal stopped all jobs

## Found

A model found it.

## Symptom

The tag went from 3 back to 1, and then to 2, which the origin lost. Mounts at 2 refused every job.

## Cause

The index showed that the tag had reached 3, which a mount took for the withdrawal of each revision up to that.

## Fix

The mount compares the tag's history with that in the manifest from which it followed the tag. If the later index has an earlier last change, the move is lost, and the mount only warns.
If its cache lacks the earlier index, or the tag has changed again since the loss, it still takes the revision for withdrawn.

## Tests

`test_jobs_start_after_the_origin_has_lost_a_move_that_follows_a_withdrawal`.
