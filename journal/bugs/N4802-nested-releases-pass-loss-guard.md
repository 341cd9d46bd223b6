# N4802: Replacing all releases in a subdirectory needs no `--force`

## Found

A model noticed it, and another reproduced it.

## Symptom

A transaction on `app` removed `v1`, `v2` and `v3` from `app/x86_64`, installed `v4`, and exited with 0. So did a publish of such a tree
to `app`. The same transaction on `app/x86_64` was refused.

## Cause

The guard counts the lost subdirectories of the written directory, and `x86_64` stays.

## Fix

None is needed. The user removed those releases, and earlier revisions keep them. A check of deeper levels would refuse a next build that
renames its inner directories. The manual states the depth.

## Failed attempts

None was built.

## Cost

None.

## Tests

Expected to fail: `test_replacing_all_releases_of_a_platform_needs_force` in tests/known_bugs/test_transaction_bugs.py.
