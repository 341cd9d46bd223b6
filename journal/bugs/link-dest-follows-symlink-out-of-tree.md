# `--link-dest` linked files outside the earlier tree

## Found

A model, while testing the operator's tools.

## Symptom

Where the earlier tree had a symlink to a build directory, the new tree shared that directory's inodes, so a rebuild changed the export.

## Cause

`lstat` and `link` follow symlinks in all but the last name.

## Fix

A file is linked only if each directory above it is a directory of the earlier tree. `openat2` would need Linux 5.6.

## Cost

One `lstat` per directory with `--link-dest`.

## Tests

`test_tree_links_no_file_behind_a_symlink_of_the_earlier_one` in tests/test_export_files.py.
