# `zenith import-cvmfs` exited with 0 for an unconfirmed import

## Found

A model read the command against the promise of a durable publish, before a release had the command.

## Symptom

Exit code 0, although the import, or a part of it, was only on the origin's disk or already lost with it.

| Variant | History |
|---|---|
| 1 | An import exits with 3. Any other revision follows, such as the import's own change of tags. The repetition says "imported already" and exits with 0, while every replica is still down. |
| 2 | With `--tags`, the first of two revisions stays unconfirmed. The origin loses its disk, and confirms the second. The first and its tags are gone. |

## Cause

1. The repetition waited for a confirmation only if the import was the newest revision.
2. The exit code was that of the last commit, whose confirmation covers only its ancestors.

## Fix

1. Behind other revisions, the repetition sets the import's tag to the revision that it already names, and waits for that commit. Later repetitions
   reuse its publish id.
2. One unconfirmed commit, other than a checkpoint, makes the exit code 3.

## Options not taken

| Option | Why not |
|---|---|
| Always repeat the import's commit | It does not cover a later change of tags, and a purge or `repack` changes its operations. |
| Read the confirmed revision from the origin's status | That status is not signed. |
| A request that only waits for a confirmation | It would save the empty revision, but changes the protocol, and needs an origin that has it. |

## Cost

Up to one empty revision for each import, and one more whenever `gc` has expired it.

## Tests

In `tests/test_import_cvmfs.py`: `test_repeated_import_waits_for_a_confirmation_behind_later_revisions` and
`test_import_whose_first_revision_is_lost_is_not_confirmed`. Both fail without the fix.
