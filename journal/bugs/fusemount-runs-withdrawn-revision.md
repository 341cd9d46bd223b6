# A `--fusemount` job runs on a withdrawn revision

## Found

A model, testing the connectors, with `fusemount_runs_withdrawn_revision`.

## Symptom

After `zenith tag --move-back`, each container on a machine that had run the withdrawn revision read it again, without a message.

## Cause

Only the control command `pin` checked the tag, and an external mount never gets that command.

## Fix

`SelectJobRevision` holds all rules. `pin` calls it, and so does an external mount before it answers the kernel. Its warning reaches the job's
standard error through the supervisor.

## Tests

tests/test_job_starts.py runs every launcher, and fails when a source file selects or mounts a revision that it does not list.
