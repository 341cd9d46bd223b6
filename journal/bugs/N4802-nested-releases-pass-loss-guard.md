# N4802: Replacing all releases in a subdirectory needs no `--force`

## Found

A model noticed it, and another reproduced it.

## Symptom

A transaction on `app` removed `v1`, `v2` and `v3` from `app/x86_64`, installed `v4`, and exited with 0. So did a publish of such a tree
to `app`. The same transaction on `app/x86_64` was refused.

## Cause

The guard counts the lost subdirectories of the written directory, and `x86_64` stays.

## Fix

It was first ruled no bug, because a check of deeper levels would refuse a next build that renames its inner directories. A rename keeps their number, however.
So `remove-subdirectories` also refuses a change that leaves a deeper directory with fewer than half as many releases. The search enters no release.
The first version judged a directory by its first name, so a tester's `modulefiles` disabled it; it now counts the releases.

## Cost

The publisher lists each changed directory above the releases. Replacing three releases by three others still passes.

## Tests

`test_no_command_removes_most_releases_of_a_deeper_directory` in tests/test_guards_of_all_commands.py.
