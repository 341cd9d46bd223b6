# `export --verify` missed an added ACL or capability

## Found

A model, while testing the operator's tools.

## Symptom

A tree passed although an ACL denied a user a file, and `--link-dest` carried that file into the next tree.

## Cause

Only `user.*` attributes were compared.

## Fix

One comparison serves both options. A capability is a difference, and so is a POSIX ACL other than the default ACL of the tree's parent. Counting
every other attribute would fail all trees on Lustre or NFSv4, or below a default ACL.

## Cost

A tree that has inherited an ACL differs once its parent has another one.

## Tests

`test_added_acl_or_capability_is_a_difference` in tests/test_export_files.py.
