# After a purge, a cached older revision fails offline

## Found

A model, with random histories of jobs, publishes, repacks and purges that end in an outage.

## Symptom

A job ran on an older revision after a purge. In a later outage, the same job did not start, or every read of a new mount failed.

## Cause

The revision log kept its record from before the purge if the root was unchanged, and such a record resolves no number. If the purge had changed the
root, the job got the old one from the inode table, so the mount never fetched the catalogs that a later mount needs.

## Fix

A lookup after a purge replaces the record. A job that starts on a tree from before a purge makes the mount renew that tree's cached catalogs
towards the rewritten root too.

A revision that no job has used since the purge [still fails](../unfixed-bugs.md#seen-and-left-alone).

## Tests

`test_revision_that_a_purge_has_not_changed_resolves_offline`, `test_job_on_a_revision_that_a_purge_has_rewritten_is_readable_offline`.
