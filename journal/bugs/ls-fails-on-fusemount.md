# `ls` fails on a `--fusemount` that root has mounted

**Found.** By two models, which tested the client and the connectors. The dependence on the name was known as K34, and taken to be harmless.

**Symptom.** `ls` reported "Operation not supported" for a directory of another owner. The same program worked under another name.

**Cause.** To save requests, a caller named `ls` got `EOPNOTSUPP` for an ACL. On such a mount the kernel's permission check asks for the ACL in the caller's
name, and fails for any error but `ENODATA`.

**Fix.** Every caller gets `ENODATA`, on every mount.

**Tests.** `test_absent_acl_has_one_error_for_every_program_name` replaces the assertion that `ls -lR` sends at most two requests for attributes.

**Cost.** On format version 2, `ls -l` sends a request for each file and two for each directory, as other listers always did.
