# An ACL in a vendor's format was ignored

## Found

A model, in a review of the known issues.

## Symptom

A file that an SMB or AFS ACL restricts was published with the mode that its mount shows.

## Cause

The publisher evaluates only POSIX and NFSv4 ACLs.

## Fix

The rule `unknown-acl` refuses an entry with one of eleven such attributes, in directories and archives. The clients of SMB and AFS do not list theirs, so a file system
without POSIX and NFSv4 ACLs is asked for them by name. A tester found that the top directory of an archive had been left out. The test uses a FUSE mock; no real SMB or AFS client was tried.

## Cost

Two more system calls for each entry of such a file system. Its users give `--allow unknown-acl` or `--world-readable`.

## Tests

`test_acl_in_a_vendor_format_is_refused` in tests/test_publish_acls.py.
